// Faults that leave a node with old prices, or with only a summary of what is open.
#include "simulation/faults.h"

namespace headroom::sim {
namespace {
constexpr Duration ladder_time = 150ms;
}  // namespace

void Faults::add_blinding_kinds(Traders& traders) {
    traders_ = &traders;
    constexpr std::array all{&Faults::deafen_successor, &Faults::restart_without_feed,
                             &Faults::restart_under_ladder};
    for (std::size_t left = kinds_.size(); left > 0; --left) kinds_.push_back(random_.pick(all));
}

// Most last long enough for prices to go stale and for a new leader to act.
Duration Faults::stretched(Duration length) {
    const Duration least = random_.chance(0.8) ? 1500ms : 0ms;
    return std::min(std::max(length, least), end_ - world_.now());
}

// Only an account that takes all the room that it is given shows whether that is too much.
void Faults::rest_ladders() {
    const std::uint32_t gateways = cluster_.settings().topology.gateways;
    for (int left = 3; left > 0; --left) {
        traders_->rest_ladder(cluster_.gateway(random_.below(gateways)));
    }
}

// Standbys lose the relays, prices move, and then the leader goes. Sometimes it is deaf too, and
// sometimes a gateway restarts meanwhile.
void Faults::deafen_successor(Duration length) {
    length = stretched(length);
    const Topology& topology = cluster_.settings().topology;
    const NodeId leader = cluster_.leader(random_.below(topology.shards));
    const bool is_leader_deaf = random_.chance(0.25);
    for (const NodeId node : world_.nodes()) {
        if (node.role != Role::ledger || faulty_.contains(node)) continue;
        if (node == leader ? !is_leader_deaf : random_.chance(0.15)) continue;
        cluster_.record(Fault::cut, node, "(from the relays)");
        for (std::uint32_t relay = 0; relay < topology.price_relays; ++relay) {
            world_.cut({Role::prices, relay}, node);
        }
        heal_later(node, length, [this, node] { world_.heal(node); });
    }
    const Duration move_at = random_.between(0s, length / 3);
    world_.after(move_at, [this] { cluster_.market().stage(Event::opening_gap); });
    const Duration loss_at = move_at + random_.between(0s, length / 3);
    world_.after(loss_at, [this, leader, left = length - loss_at] {
        if (!faulty_.contains(leader)) {
            take_down(random_.chance(0.6) ? Fault::kill : Fault::power_loss, leader, left);
        }
        const auto gateway = random_.chance(0.4) ? claim({Role::gateway}) : std::nullopt;
        if (gateway) take_down(Fault::kill, *gateway, random_.between(0s, left / 4));
    });
    for (Duration at = loss_at + ladder_time; at + ladder_time < length; at += 2 * ladder_time) {
        world_.after(at, [this] { rest_ladders(); });
    }
}

void Faults::restart_without_feed(Duration length) {
    length = stretched(length);
    if (length <= 2 * ladder_time) return;
    rest_ladders();
    world_.after(ladder_time, [this, length] { stop_feed_and_restart(length - ladder_time); });
}

// Whatever restarts has only the opening prices until the feed is back.
void Faults::stop_feed_and_restart(Duration length) {
    if (faulty_.contains(Market::feed)) return;
    cluster_.apply(Fault::pause, Market::feed);
    repair_later(Market::feed, length, [this] { cluster_.apply(Fault::resume, Market::feed); });
    for (const Role role : {Role::prices, Role::ledger, Role::gateway}) {
        if (random_.chance(0.25)) continue;
        for (const NodeId node : world_.nodes()) {
            if (node.role != role || faulty_.contains(node) || random_.chance(0.1)) continue;
            take_down(Fault::kill, node, random_.between(0s, length / 4));
        }
    }
}

// The ledger adopts the orders, and keeps only their sums and the range of their prices.
void Faults::restart_under_ladder(Duration length) {
    const auto gateway = claim({Role::gateway});
    if (!gateway) return;
    traders_->rest_ladder(cluster_.gateway(gateway->index));
    const Duration wait = std::min(ladder_time, length / 2);
    world_.after(wait, [this, node = *gateway, left = length - wait] {
        const auto ledger = random_.chance(0.3) ? claim({Role::ledger}) : std::nullopt;
        if (ledger) take_down(Fault::kill, *ledger, left);
        if (!faulty_.contains(node)) take_down(Fault::kill, node, random_.between(0s, left));
    });
}

}  // namespace headroom::sim
