// Frees the segments that only sessions and adapters' books still need, by writing those entries
// again at the end of the log.
//
// Such journals are not archived. Their writers drop entries only now and then, and never while
// they are down, so a few entries in each segment would keep all of a disk from being freed.
// The same goes for an idle gateway's last entry, which is never dropped.
#pragma once

#include "journal/fetches.h"

namespace headroom::journal {

class Compactor {
public:
    Compactor(Host& host, Disk& disk, Store& store);

    void on_tick(Instant now);

private:
    void choose_segment();
    // False if the journal has nothing more in the segment.
    bool read_next(Copy& copy);
    void on_read(const Fetched& read);

    Disk& disk_;
    Store& store_;
    Fetches fetches_;
    std::optional<std::uint32_t> segment_;
    std::set<JournalId> journals_;  // Those that may still have entries in it.
    bool is_reading_ = false;
    Store::Mark moved_{};
    Instant choose_at_;
};

}  // namespace headroom::journal
