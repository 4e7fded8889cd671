// The shipped nodes in a simulated world: 60 gateways, one shard, and all that they need.
#pragma once

#include "gateway/core.h"
#include "journal/memory_disk.h"
#include "ledger/policies.h"
#include "traffic.h"
#include "venue/observer.h"
#include "world/world.h"

namespace headroom::splitting {

class Rig {
public:
    // It returns once every gateway is ready. The traffic's time zero is then.
    Rig(const Traffic& traffic, const ledger::Policies& policies, Duration round_trip,
        venue::ExchangeObserver& exchange, const std::function<void(const Trace&)>& on_trace);
    ~Rig();

    [[nodiscard]] sim::World& world() { return *world_; }
    [[nodiscard]] Duration now() const { return world_->now() - started_; }
    // As on a machine with too few cores. A gateway's checks go on while its agent is stalled.
    void stall_now_and_then(NodeId node);
    Answer check(const Arrival& arrival);
    [[nodiscard]] const gateway::AccountLine& line(std::uint32_t gateway, AccountId id) const {
        return terminals_[gateway].core->board().accounts[raw(id)];
    }

    Duration ledger_cpu{};  // Real time, in the ledger's handlers.

private:
    struct alignas(64) CacheLine {
        std::byte bytes[64];
    };
    struct Terminal {
        std::vector<CacheLine> ring;
        gateway::Core* core = nullptr;
        OrderId last;
    };

    void add_centre(const Traffic& traffic, const ledger::Policies& policies);
    void add_gateway(const Reference& reference, std::uint32_t index);

    Settings settings_;
    std::array<journal::MemoryDisk, 4> disks_;
    std::vector<Terminal> terminals_{gateways};
    std::unique_ptr<sim::World> world_;
    Duration started_ = 1h;
    sim::Random stalls_{1};  // Its own, so that every policy meets the same stalls.
};

}  // namespace headroom::splitting
