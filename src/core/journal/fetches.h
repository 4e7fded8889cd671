// Answers requests for entries: at once from a segment in memory, or else in two reads, first of
// the segment's table and then of the records.
#pragma once

#include <list>

#include "journal/messages.h"
#include "journal/store.h"

namespace headroom::journal {

class Fetches {
public:
    Fetches(Host& host, Disk& disk, Store& store) : host_(host), disk_(disk), store_(store) {}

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
    void report_failure(Instant now, const Reading& reading);
    void report_damage(const Reading& reading, Index first, std::uint32_t count);

    Host& host_;
    Disk& disk_;
    Store& store_;
    std::list<Reading> readings_;
    Instant alert_after_;
};

}  // namespace headroom::journal
