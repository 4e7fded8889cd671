// Injected faults. A test writes them to a small mapped file, which the node's loop reads.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "protocol/node.h"

namespace headroom::runtime {

struct Faults {
    static constexpr std::size_t peers_max = 16;
    static constexpr std::uint32_t every_index = UINT32_MAX;

    // Frames are lost silently. Tools are never cut off or delayed, so they can watch.
    bool cut_in = false;
    bool cut_out = false;
    // If not zero, the cut holds only for the first so many `peers`, where every_index stands for
    // a whole role.
    std::uint16_t peer_count = 0;
    // How much faster the node's clock runs, per million. A gateway's clock never drifts, because
    // its check thread reads the real one; drift the ledgers to get the same difference.
    std::int32_t drift_ppm = 0;
    std::array<NodeId, peers_max> peers{};
    Duration link_delay{};  // Added to all that the node sends.
    Duration disk_delay{};  // Added to each sync.

    [[nodiscard]] bool covers(NodeId peer) const;
};

class FaultFile {
public:
    // Creates the file, with no faults, if it is missing.
    static Result<std::unique_ptr<FaultFile>> open(const std::filesystem::path& path);
    virtual ~FaultFile() = default;
    virtual void write(const Faults& faults) = 0;  // One writer at a time.
    // Updates `faults` if they changed since the last call. It never waits.
    virtual void refresh(Faults& faults) = 0;
};

}  // namespace headroom::runtime
