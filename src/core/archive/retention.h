// Deletes the oldest packs, one at a time, once they are older than the firm wants to keep.
//
// Age is added up from the gaps between the packs' names, and a long gap counts only as a short
// one. So neither a step of the clock nor a time out of use makes anything expire early.
#pragma once

#include "archive/archiver.h"
#include "archive/shelves.h"

namespace headroom::archive {

class Retention {
public:
    // Whether a shard's books can be rebuilt without its entries up to this one.
    using Needless = std::function<bool(JournalId, Index)>;

    Retention(Host& host, journal::Disk& disk, Shelves& shelves, const ArchiverSizes& sizes);

    // Nothing else may be called until this has returned true.
    bool load(Instant now);
    void on_tick(Instant now, const Needless& needless);
    // The journal's last entry that has been deleted. It must not be copied back from the
    // other archiver, and then from this one to that, for ever.
    [[nodiscard]] Index expired(JournalId journal) const;

private:
    [[nodiscard]] Duration gap_after(std::size_t pack) const;
    // False if it must wait.
    bool expire(const Contents& contents, const Needless& needless);
    void write_note(Instant now);

    Host& host_;
    journal::Disk& disk_;
    Shelves& shelves_;
    const Duration keep_for_;
    const Duration gap_max_;
    journal::Job loading_;
    journal::Rereader rereader_;
    std::map<JournalId, Index> expired_;
    std::size_t oldest_ = 0;  // These two are places among the packs.
    std::size_t newest_ = 0;
    Duration age_{};  // Between them.
    std::optional<EndReader> reader_;
    journal::StubbornJob removal_{host_, disk_};
    journal::StubbornJob note_{host_, disk_};
    bool has_news_ = false;
};

}  // namespace headroom::archive
