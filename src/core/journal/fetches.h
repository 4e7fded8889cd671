// Answers requests for entries: at once from a segment in memory, or else in two reads, first of
// the segment's table and then of the records.
#pragma once

#include <functional>
#include <list>

#include "journal/messages.h"
#include "journal/store.h"

namespace headroom::journal {

class Fetches {
public:
    using Answer = std::function<void(NodeId asker, const Fetched& reply)>;

    Fetches(Host& host, Disk& disk, Store& store, Answer answer)
        : host_(host), disk_(disk), store_(store), answer_(std::move(answer)) {}

    void on_fetch(NodeId from, const Fetch& fetch);
    void on_tick(Instant now);

private:
    struct Reading {
        NodeId from;
        Fetched reply;
        Run run;
        std::uint64_t table_offset = 0;
        bool urgent = false;
        Job job;  // Only the first has one.
    };

    [[nodiscard]] std::optional<Run> locate(const Fetch& fetch) const;
    void read_table(Reading& reading);
    bool gather_records(Reading& reading);
    void take_records(Reading& reading);
    // Its entries have been dropped or moved meanwhile, so its segment may be gone.
    [[nodiscard]] bool is_outdated(const Reading& reading, Index first) const;
    void report_failure(Instant now, const Reading& reading);
    void report_damage(const Reading& reading, Index first, std::uint32_t count);

    Host& host_;
    Disk& disk_;
    Store& store_;
    Answer answer_;
    std::list<Reading> readings_;
    Instant alert_after_;
};

}  // namespace headroom::journal
