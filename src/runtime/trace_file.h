// One process's traces, in HISTORY/trace-ROLE-INDEX-START.bin (START is nanoseconds since 1970).
//
//   | TraceFileHeader | TraceRecord | TraceRecord | ... | zeros |
//
// The file is mapped, so it survives a killed process. It grows in steps, and a record's time is
// stored last: a reader stops at the first record whose time is zero, or at the end of the file.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "protocol/node.h"

namespace headroom::runtime {

struct TraceFileHeader {
    std::array<char, 8> magic{'H', 'R', 'T', 'R', 'A', 'C', 'E', '\0'};
    std::uint32_t version = 1;
    std::uint32_t padding = 0;
    NodeId node;
    // The two clocks at the same moment, to line up files from several machines roughly.
    std::int64_t boot_ns = 0;
    std::int64_t wall_ns = 0;
    std::int64_t reserved = 0;
};

struct TraceRecord {
    std::int64_t time_ns = 0;  // CLOCK_BOOTTIME, untouched by injected drift.
    Trace event;
};
static_assert(sizeof(TraceFileHeader) == 48 && sizeof(TraceRecord) == 48);

class TraceWriter {
public:
    static Result<std::unique_ptr<TraceWriter>> create(const std::filesystem::path& folder,
                                                       NodeId node);
    virtual ~TraceWriter() = default;
    // False if the disk is full. The history then lacks this event.
    [[nodiscard]] virtual bool append(const Trace& event) = 0;
};

}  // namespace headroom::runtime
