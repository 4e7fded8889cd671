// Copies the entries of blocks that can't be read, from the keepers or the other archiver, into a
// new pack. The damaged pack is left as it is. A block that nobody has stays on the list, so
// the archiver is not whole until its pack is restored or moved away.
#pragma once

#include "archive/shelves.h"
#include "journal/cursor.h"

namespace headroom::archive {

class Mender {
public:
    Mender(Host& host, const Settings& settings, Shelves& shelves)
        : host_(host), settings_(settings), shelves_(shelves) {}

    bool on_message(Instant now, NodeId from, Frame frame) {
        return cursor_ && cursor_->on_message(now, from, frame);
    }
    // True if it has added a block to the open pack.
    bool on_tick(Instant now);

private:
    void finish(Instant next_at);

    Host& host_;
    const Settings& settings_;
    Shelves& shelves_;
    JournalId journal_{};
    Block block_;
    std::optional<journal::Cursor> cursor_;
    Draft draft_;
    Instant next_at_;
};

}  // namespace headroom::archive
