// A gateway may hear of a rename or an import before the adapter does. Its requests then wait a
// moment for the adapter to fetch the names, as they might on the network, and keep their order.
#pragma once

#include <vector>

#include "protocol/node.h"

namespace headroom::broker {

class NameWait {
public:
    // Cancels wait too, so a shard 0 that is slow or silent costs only this, once for each change.
    static constexpr Duration wait_max = 200ms;

    // See NamesInUse. True if the adapter is to ask for the names now.
    bool on_in_use(Instant now, std::uint32_t changes, std::uint32_t known) {
        if (changes <= std::max(wanted_, known)) return false;
        wanted_ = changes;
        if (kept_.empty()) until_ = now + wait_max;
        return true;
    }
    // False if it need not wait.
    bool keep(Instant now, std::uint32_t known, NodeId from, Frame frame) {
        if (from.role != Role::gateway || (kept_.empty() && !waits(now, known))) return false;
        kept_.push_back({from, frame.type, {frame.body.begin(), frame.body.end()}});
        return true;
    }
    void release(Instant now, std::uint32_t known, const auto& give) {
        if (kept_.empty() || waits(now, known)) return;
        for (const Kept& each : std::exchange(kept_, {}))
            give(each.from, Frame{each.type, each.body});
    }

private:
    struct Kept {
        NodeId from;
        MessageType type = 0;
        Buffer body;
    };

    [[nodiscard]] bool waits(Instant now, std::uint32_t known) const {
        return wanted_ > known && now < until_;
    }

    std::uint32_t wanted_ = 0;
    Instant until_;
    std::vector<Kept> kept_;
};

}  // namespace headroom::broker
