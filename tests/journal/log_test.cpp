#include "journal/log.h"

#include <gtest/gtest.h>

#include "journal/site.h"

namespace headroom::journal {
namespace {

// The size of the segment's file after each of four small writes.
std::vector<std::size_t> sizes_with(Duration latency) {
    Site site{1, {.gateways = 0}};
    MemoryDisk disk;
    disk.set_latency(latency);
    Log log(site.world.host(keeper(0)), disk, ledger_log, {});
    log.open(1);
    std::vector<std::size_t> sizes;
    Instant now;
    for (Index index = 1; index <= 4; ++index) {
        log.append({.kind = RecordKind::entry, .epoch = 1, .index = index}, Buffer(4000, 7));
        log.write(now);
        disk.advance(now = disk.next_due());
        EXPECT_TRUE(log.finish_write(now));
        const Buffer written = disk.snapshot().at(log.segment_file(1)).written;
        Buffer expected = log.open_segment().bytes;
        expected.resize(written.size());
        EXPECT_EQ(written, expected);
        sizes.push_back(written.size());
    }
    return sizes;
}

TEST(Log, OnlyASlowDiskGetsZerosForLaterWritesToReplace) {
    using Sizes = std::vector<std::size_t>;
    EXPECT_EQ(sizes_with(1ms), (Sizes{4096, 8192, 12288, 16384}));
    EXPECT_EQ(sizes_with(50ms), (Sizes{4096, piece_bytes, piece_bytes, piece_bytes}));
}

}  // namespace
}  // namespace headroom::journal
