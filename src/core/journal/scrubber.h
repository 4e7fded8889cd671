// Reads a keeper's full segments again and again, so that damage is found while other copies can
// still mend it. An entry that fails is forgotten, which makes Repair fetch it.
#pragma once

#include "journal/store.h"

namespace headroom::journal {

class Scrubber {
public:
    Scrubber(Host& host, Disk& disk, Store& store) : host_(host), disk_(disk), store_(store) {}

    // Call it at least every 10 ms.
    void on_tick(Instant now);

private:
    struct Held {
        JournalId journal{};
        Run run;
    };

    void begin_segment(Instant now);
    void read_piece(Instant now);
    void on_piece(Instant now);
    void list_entries();
    void check_some(Instant now);
    [[nodiscard]] bool is_sound(const Held& held) const;
    void end_segment();
    [[nodiscard]] std::string file() const { return store_.log(log_).segment_file(*segment_); }

    Host& host_;
    Disk& disk_;
    Store& store_;
    std::uint32_t log_ = 0;
    std::uint32_t next_number_ = 0;
    std::optional<std::uint32_t> segment_;
    Job job_;
    Instant asked_at_;
    Instant due_;
    Buffer bytes_;
    std::string error_;  // Of a read that may succeed another time.
    bool is_read_ = false;
    std::vector<Held> unchecked_;
    std::uint64_t damaged_ = 0;
};

}  // namespace headroom::journal
