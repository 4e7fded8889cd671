// The node that stores copies of journals.
#pragma once

#include <memory>

#include "journal/disk.h"
#include "protocol/node.h"
#include "protocol/settings.h"

namespace headroom::journal {

// Sizes of the keeper's files. Small ones suit a disk in memory.
struct KeeperSizes {
    std::uint64_t segment_bytes = 64 << 20;
    std::uint64_t backlog_bytes = 64 << 20;  // With this much unsynced, a log takes no more.

    // The memory for a segment, which may grow a little past its size.
    [[nodiscard]] constexpr std::uint64_t image_bytes() const { return segment_bytes * 5 / 4; }
};

std::unique_ptr<Node> make_keeper(Host& host, Disk& disk, const Settings& settings,
                                  std::uint32_t index, KeeperSizes sizes = {});

}  // namespace headroom::journal
