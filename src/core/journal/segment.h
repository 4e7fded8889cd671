// One file of a keeper's log, in which the records of many journals are interleaved.
//
//   NAME-NUMBER.log       | records ... | zeros to a block | a table of Ranges for each journal |
//   NAME-NUMBER.summary   a SegmentSummary, and then a record of Holdings for each journal
//
// The tables and then the summary are written once the segment is full. A restart reads only the
// summaries, and the segments that have none.
#pragma once

#include <map>

#include "journal/disk.h"
#include "journal/record.h"
#include "journal/runs.h"

namespace headroom::journal {

struct SegmentSummary {
    struct Row {
        JournalId journal{};
        std::uint64_t table_offset = 0;
        std::uint64_t bytes = 0;
        std::vector<Run> runs;
    };
    std::vector<Row> rows;
    std::vector<std::pair<JournalId, CopyState>> states;  // As the segment left them.

    [[nodiscard]] bool valid(std::uint32_t log, std::uint32_t number) const;
};

// A segment that is in memory, because it is being written or has just been.
struct SegmentImage {
    struct Table {
        std::vector<Range> places;
        std::uint64_t bytes = 0;
        Runs runs;
    };

    std::uint32_t log = 0;
    std::uint32_t number = 0;
    Buffer bytes;
    std::map<JournalId, Table> tables;

    // Notes a record that is in `bytes`. For an entry, it returns where that is.
    std::optional<Run> note(const RecordHeader& header, Range place);
    // The request that writes the tables, but for its file and lane. Fills in the summary's rows.
    [[nodiscard]] DiskRequest write_tables(SegmentSummary& summary) const;
};

constexpr std::uint64_t round_up_to_block(std::uint64_t size) {
    return (size + block_bytes - 1) / block_bytes * block_bytes;
}

}  // namespace headroom::journal
