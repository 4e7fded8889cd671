// Fills a Store from the disk when a keeper starts.
//
// Whatever is torn, damaged or missing is passed over. That can only make the disk look older than
// it is, which a keeper assumes anyway until it has heard from its peers. But that allows for one
// bad disk, and one passing fault can fail the reads of all three. So those are repeated, and a
// file that stays unreadable is passed over only once the peers are known to have read theirs.
#pragma once

#include <functional>

#include "journal/rereader.h"
#include "journal/store.h"

namespace headroom::journal {

class Loader {
public:
    using Belongs = std::function<bool(JournalId)>;

    Loader(Host& host, Disk& disk, Store& store, Belongs belongs);

    // True once the store is ready. It never is if the files are of another version, or hold
    // a journal that doesn't belong on this keeper.
    bool on_tick(Instant now, bool peers_have_loaded);
    // The folder has segments, and doesn't say whose they are.
    [[nodiscard]] bool found_no_owner() const { return found_no_owner_; }

private:
    struct Segment {
        std::uint32_t log = 0;
        std::uint32_t number = 0;
        std::uint64_t size = 0;
        bool summarized = false;
    };

    bool has_outcome(Instant now, bool peers_have_loaded);
    void on_listed(const DiskJob& job);
    void read_next();
    bool load_summary(const Segment& segment, Bytes file);
    void scan(const Segment& segment, Buffer file);
    void replay(const Record& record);
    bool check_version(const Record& record);
    bool check_journal(JournalId journal);
    void refuse(std::string_view reason);
    void finish();

    Host& host_;
    Disk& disk_;
    Store& store_;
    Belongs belongs_;
    Job job_;
    Rereader rereader_;
    std::deque<Segment> segments_;
    std::array<std::uint32_t, log_count> next_numbers_{};
    bool found_no_owner_ = false;
    bool refused_ = false;
};

}  // namespace headroom::journal
