// Pulls a journal's entries in order, from whichever keeper has them.
#pragma once

#include <deque>

#include "journal/messages.h"

namespace headroom::journal {

class Cursor {
public:
    struct Item {
        Stamp stamp;
        Buffer bytes;
    };

    Cursor(Host& host, const Topology& topology, JournalId journal, Index first);

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    std::optional<Item> next();
    [[nodiscard]] Index next_index() const {
        return ready_.empty() ? wanted_ : ready_.front().stamp.index;
    }
    void skip_to(Index first) { wanted_ = std::max(wanted_, first); }

    // Besides the entries that a keeper knows to be saved, takes those of this lineage.
    void accept(Lineage lineage);
    // Asks this copy next, and at once.
    void prefer(std::size_t copy);

private:
    void on_fetched(Instant now, std::size_t copy, Fetched& reply);
    void adapt_timeout(Instant now, const Fetched& reply);
    void turn_to_next_copy(Instant now);

    Host& host_;
    JournalId journal_;
    Placement placement_;
    ClientId client_;
    Lineage accepted_;
    Index wanted_;
    std::deque<Item> ready_;
    std::size_t ready_bytes_ = 0;
    std::size_t copy_;
    Duration reply_timeout_;
    Index repeated_ = 0;  // The start of the latest batch that came twice.
    bool waiting_ = false;
    Instant asked_at_;  // For the first time, for these entries.
    Instant ask_at_;
    std::array<Instant, copy_count> shunned_until_{};
};

}  // namespace headroom::journal
