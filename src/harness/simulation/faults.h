// Seeded faults of every kind, each with its repair.
//
// Any number may overlap, with one limit: only one keeper of a run ever loses data that it had
// synced. Journals are saved on two of three, so losing two copies is beyond any promise.
#pragma once

#include <set>

#include "simulation/traders.h"

namespace headroom::sim {

class Faults {
public:
    explicit Faults(Cluster& cluster);

    // Half of the faults are then those of faults_prices.cpp.
    void add_blinding_kinds(Traders& traders);
    // A keeper then restarts while another is down, and any site may be lost.
    void add_keeper_kinds();
    void add_slow_links();
    // Over half of the faults are then the loss of an adapter.
    void add_adapter_kinds(Traders& traders);
    // Gateways then restart while an exchange is away.
    void add_exchange_kinds() {
        kinds_.insert(kinds_.end(), 3, &Faults::restart_beside_lost_exchange);
    }
    // Starts about `count` faults within `length`. All are repaired by its end.
    void inject(Duration length, std::uint32_t count);
    [[nodiscard]] std::uint32_t injected() const { return injected_; }
    [[nodiscard]] NodeId unreliable_keeper() const { return unreliable_keeper_; }

private:
    using Fault = Cluster::Fault;

    void strike();
    void schedule_moves(Duration length);
    void move_accounts(Duration end);
    void lose_a_step(Duration length);
    void ambush_move(const MoveRequest& move);
    [[nodiscard]] std::optional<NodeId> claim(std::initializer_list<Role> roles);
    void repair_later(NodeId node, Duration length, std::function<void()> repair);
    void take_down(Fault fault, NodeId node, Duration length);
    void cut_off(NodeId node, Duration length);
    void heal_later(NodeId node, Duration length, const std::function<void()>& undo);

    void crash(Duration length);
    void lose_disk(Duration length);
    void corrupt_disk(Duration length);
    void pause(Duration length);
    void pause_shard(Duration length);
    void freeze(Duration length);
    void isolate(Duration length);
    void cut_partly(Duration length);
    void stall_links(Duration length);
    void cut_power_everywhere(Duration length);
    void lose_centre(Duration length);
    void lose_most_gateways(Duration length);
    void lose_adapter(Duration length);
    void lose_site(Duration length);
    void restart_beside_lost_keeper(Duration length);
    void restart_beside_lost_exchange(Duration length);
    void degrade_disk(Duration length);
    void cap_disks(Duration length);
    void disturb_fills(Duration length);
    void ambush_loan(Duration length);
    void change_drift(Duration length);
    void deafen_successor(Duration length);
    void restart_without_feed(Duration length);
    void restart_under_ladder(Duration length);
    void stop_feed_and_restart(Duration length);
    void slow_down(NodeId node, Duration length);
    void slow_ledger(Duration length);
    void trouble_feed(Duration length);
    void rest_ladders();
    [[nodiscard]] Duration stretched(Duration length);

    Cluster& cluster_;
    World& world_;
    Traders* traders_ = nullptr;
    Random random_;
    NodeId unreliable_keeper_;
    std::vector<void (Faults::*)(Duration)> kinds_;
    std::set<NodeId> faulty_;
    bool moves_prices_ = false;  // Only in the first faults, as later ones may be a night's.
    Duration end_{};
    Duration fault_length_max_{};
    std::uint32_t injected_ = 0;
};

}  // namespace headroom::sim
