#include "simulation/faults.h"

#include "journal/keeper_view.h"
#include "protocol/loan.h"

namespace headroom::sim {
namespace {

bool has_disk(NodeId node) { return node.role == Role::keeper || node.role == Role::ledger; }
bool is_ours(NodeId node) { return node.role <= Role::prices; }

}  // namespace

Faults::Faults(Cluster& cluster)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random().split()),
      unreliable_keeper_{Role::keeper, random_.below(cluster.settings().topology.keepers)} {
    // Each run draws on only some kinds, and so goes deeper into their combinations.
    constexpr std::array all{&Faults::crash,
                             &Faults::crash,
                             &Faults::lose_disk,
                             &Faults::corrupt_disk,
                             &Faults::pause,
                             &Faults::freeze,
                             &Faults::isolate,
                             &Faults::cut_partly,
                             &Faults::cut_partly,
                             &Faults::stall_links,
                             &Faults::cut_power_everywhere,
                             &Faults::lose_centre,
                             &Faults::degrade_disk,
                             &Faults::disturb_fills,
                             &Faults::change_drift,
                             &Faults::lose_most_gateways};
    for (std::uint32_t left = 2 + random_.below(8); left > 0; --left) {
        kinds_.push_back(random_.pick(all));
    }
    if (cluster.post() != nullptr) kinds_.insert(kinds_.end(), 2, &Faults::ambush_loan);
    if (cluster.has_shard_threads()) kinds_.insert(kinds_.end(), 2, &Faults::pause_shard);
    if (cluster.settings().price_feeds > 1)
        kinds_.insert(kinds_.end(), kinds_.size(), &Faults::trouble_feed);
    if (random_.chance(0.6)) change_drift({});
}

void Faults::add_keeper_kinds() {
    kinds_.insert(kinds_.end(), 2, &Faults::restart_beside_lost_keeper);
    if (cluster_.settings().keeper_sites[0] != 0)
        kinds_.insert(kinds_.end(), 2, &Faults::lose_site);
}

void Faults::inject(Duration length, std::uint32_t count) {
    moves_prices_ = end_ == Duration{};
    end_ = world_.now() + length;
    fault_length_max_ = length * 2 / 3;
    for (const NodeId node : world_.nodes()) {
        if (!has_disk(node)) continue;
        cluster_.copy_disk(node);
        world_.after(random_.between(0s, length), [this, node] { cluster_.copy_disk(node); });
    }
    if (cluster_.moves_accounts()) schedule_moves(length);
    Duration at{};
    for (; count > 0; --count) {
        // A fault often comes while the cluster is still reacting to the last.
        at = random_.chance(0.4) ? at + random_.spread(1ms, 1500ms) : random_.between(0s, length);
        if (at < length) world_.after(at, [this] { strike(); });
    }
}

void Faults::strike() {
    const Duration length =
        random_.chance(0.5) ? random_.spread(1ms, 1s) : random_.between(800ms, fault_length_max_);
    (this->*random_.pick(kinds_))(std::min(length, end_ - world_.now()));
}

// A node of one of the roles that has no fault yet. Of ledgers, most often a leader.
std::optional<NodeId> Faults::claim(std::initializer_list<Role> roles) {
    const Role role = roles.begin()[random_.below(roles.size())];
    std::vector<NodeId> nodes = world_.nodes();
    std::erase_if(nodes, [&](NodeId node) { return node.role != role; });
    NodeId node = random_.pick(nodes);
    if (role == Role::ledger && random_.chance(0.6)) {
        node = cluster_.leader(random_.below(cluster_.settings().topology.shards));
    }
    if (faulty_.contains(node)) return std::nullopt;
    return node;
}

void Faults::repair_later(NodeId node, Duration length, std::function<void()> repair) {
    ++injected_;
    faulty_.insert(node);
    world_.after(length, [this, node, repair = std::move(repair)] {
        repair();
        faulty_.erase(node);
    });
}

void Faults::take_down(Fault fault, NodeId node, Duration length) {
    cluster_.apply(fault, node);
    repair_later(node, length, [this, node] { cluster_.apply(Fault::start, node); });
}

void Faults::cut_off(NodeId node, Duration length) {
    cluster_.apply(Fault::cut, node);
    heal_later(node, length, [this, node] { world_.heal(node); });
}

void Faults::heal_later(NodeId node, Duration length, const std::function<void()>& undo) {
    repair_later(node, length, [this, node, undo] {
        undo();
        cluster_.record(Fault::heal, node);
    });
}

void Faults::crash(Duration length) {
    const auto node = claim({Role::gateway, Role::gateway, Role::ledger, Role::ledger, Role::keeper,
                             Role::risk, Role::prices});
    if (node) take_down(random_.chance(0.6) ? Fault::kill : Fault::power_loss, *node, length);
}

// The next large loan is in no journal when its leader dies, and its borrower can't tell of it.
void Faults::ambush_loan(Duration length) {
    Post& post = *cluster_.post();
    post.on_send = [this, length, is_set = true](NodeId from, NodeId to, Frame frame) mutable {
        if (!is_set || frame.type != LoanReply::type) return;
        const LoanReply reply = wire::decode<LoanReply>(frame.body).value_or(LoanReply{});
        if (reply.amount.micros <= reply.left.micros / 4) return;
        is_set = false;
        world_.after(1us, [this, length, from, to] {
            const Duration lasting = std::min(length, end_ - world_.now());
            if (lasting <= 0s || faulty_.contains(from) || faulty_.contains(to)) return;
            take_down(Fault::kill, from, lasting);
            cut_off(to, lasting);
        });
    };
    world_.after(end_ - world_.now(), [&post] { post.on_send = nullptr; });
}

void Faults::lose_disk(Duration length) {
    auto node = claim({Role::gateway, Role::ledger});
    if (random_.chance(0.6)) node = unreliable_keeper_;
    if (!node || faulty_.contains(*node)) return;
    take_down(random_.chance(0.5) ? Fault::wipe : Fault::rollback, *node, length);
}

void Faults::corrupt_disk(Duration length) {
    const auto node = random_.chance(0.7) ? unreliable_keeper_ : claim({Role::ledger});
    if (!node || faulty_.contains(*node)) return;
    cluster_.record(Fault::degrade, *node, "(corrupt bytes)");
    for (std::uint32_t left = 1 + random_.below(30); left > 0; --left) {
        cluster_.disk(*node).corrupt_byte();
    }
    cluster_.record(Fault::heal, *node);
    if (random_.chance(0.7)) take_down(Fault::kill, *node, length);
}

void Faults::pause(Duration length) {
    const auto node = claim({Role::gateway, Role::gateway, Role::ledger, Role::ledger, Role::keeper,
                             Role::risk, Role::prices, Role::feed, Role::exchange});
    if (!node) return;
    if (node->role == Role::gateway) {
        cluster_.gateway(node->index).set_agent_only_pause(random_.chance(0.3));
    }
    cluster_.apply(Fault::pause, *node);
    repair_later(*node, length, [this, node] { cluster_.apply(Fault::resume, *node); });
}

// Its front goes on, and so its prices and its connections do.
void Faults::pause_shard(Duration length) {
    const auto node = claim({Role::ledger});
    if (!node || !world_.running(*node)) return;
    const std::vector shards = cluster_.settings_of(*node).topology.shards_on(node->index);
    if (shards.empty()) return;
    const std::uint32_t shard = random_.pick(shards);
    cluster_.record(Fault::pause, *node, fmt::format("(the thread of shard {})", shard));
    cluster_.pause_shard(*node, shard, length);
    repair_later(*node, length, [this, node] { cluster_.record(Fault::resume, *node); });
}

// On waking it approves on a lease that is over, which it can't know and the audit won't allow. So
// its clients stay away for a term, and what it had approved before is put to the test. The tests
// named Frozen send it orders as it wakes.
void Faults::freeze(Duration length) {
    const auto node = claim({Role::gateway});
    if (!node) return;
    Terminal& terminal = cluster_.gateway(node->index);
    if (terminal.has_waiting_orders()) return;
    const Settings& settings = cluster_.settings();
    cluster_.record(Fault::pause, *node, "(with its clock)");
    terminal.keep_clients_away(length + settings.lease_term + settings.lease_margin);
    world_.freeze(*node);
    repair_later(*node, length, [this, node] { cluster_.apply(Fault::resume, *node); });
}

void Faults::isolate(Duration length) {
    const auto node = claim({Role::gateway, Role::gateway, Role::ledger, Role::ledger, Role::keeper,
                             Role::risk, Role::prices, Role::exchange});
    if (node) cut_off(*node, length);
}

// From one role, from all but the price relays, or from nodes at random; inbound, outbound or both.
void Faults::cut_partly(Duration length) {
    const auto node = claim({Role::gateway, Role::gateway, Role::ledger, Role::keeper});
    if (!node) return;
    constexpr std::array roles{Role::ledger,  Role::ledger,   Role::ledger, Role::keeper,
                               Role::gateway, Role::exchange, Role::prices};
    const Role role = random_.pick(roles);
    const std::uint32_t pattern = random_.below(3);
    const std::uint32_t ways = 1 + random_.below(3);
    std::string detail = std::array{"", "inbound from", "outbound to", "both ways with"}.at(ways);
    for (const NodeId peer : world_.nodes()) {
        const std::array hit{peer.role == role, peer.role != Role::prices, random_.chance(0.5)};
        if (!hit.at(pattern)) continue;
        if ((ways & 1) != 0) world_.cut(peer, *node);
        if ((ways & 2) != 0) world_.cut(*node, peer);
        detail += " " + node_name(peer);
    }
    cluster_.record(Fault::cut, *node, detail);
    heal_later(*node, length, [this, node] { world_.heal(*node); });
}

void Faults::stall_links(Duration length) {
    const auto node =
        claim({Role::gateway, Role::ledger, Role::keeper, Role::risk, Role::exchange});
    if (!node) return;
    cluster_.record(Fault::cut, *node, "(stalled links)");
    for (const NodeId peer : world_.nodes()) {
        if (random_.chance(0.5)) world_.stall(peer, *node, random_.between(length / 2, length));
        if (random_.chance(0.5)) world_.stall(*node, peer, random_.between(length / 2, length));
    }
    heal_later(*node, length, [] {});
}

void Faults::cut_power_everywhere(Duration length) {
    for (const NodeId node : world_.nodes()) {
        if (!is_ours(node)) continue;
        if (faulty_.contains(node)) continue;
        take_down(Fault::power_loss, node, random_.between(length / 2, length));
    }
}

// All ledgers, all keepers or both, while the gateways run on.
void Faults::lose_centre(Duration length) {
    const std::uint32_t roles = 1 + random_.below(3);
    for (const NodeId node : world_.nodes()) {
        const std::uint32_t role = node.role == Role::ledger ? 1 : 2;
        if (!has_disk(node) || (roles & role) == 0 || faulty_.contains(node)) continue;
        if (random_.chance(0.5)) {
            take_down(Fault::kill, node, length);
        } else {
            cluster_.apply(Fault::pause, node);
            repair_later(node, length, [this, node] { cluster_.apply(Fault::resume, node); });
        }
    }
}

// All but one at once, as with a rack that loses its power or its network.
void Faults::lose_most_gateways(Duration length) {
    const std::uint32_t gateways = cluster_.settings().topology.gateways;
    const std::uint32_t spared = random_.below(gateways);
    const bool is_cut = random_.chance(0.5);
    for (std::uint32_t index = 0; index < gateways; ++index) {
        const NodeId node{Role::gateway, index};
        if (index == spared || faulty_.contains(node)) continue;
        is_cut ? cut_off(node, length) : take_down(Fault::power_loss, node, length);
    }
}

// The nodes of other roles are in three sites in turn.
void Faults::lose_site(Duration length) {
    const std::uint32_t lost = 1 + random_.below(3);
    for (const NodeId node : world_.nodes()) {
        if (!is_ours(node) || faulty_.contains(node)) continue;
        const std::uint32_t site = node.role == Role::keeper
                                       ? cluster_.settings().keeper_sites.at(node.index)
                                       : 1 + node.index % 3;
        if (site == lost) take_down(Fault::power_loss, node, length);
    }
}

// The operator vouches only for a disk that never loses anything.
void Faults::restart_beside_lost_keeper(Duration length) {
    if (const auto lost = claim({Role::keeper})) take_down(Fault::power_loss, *lost, length);
    const auto node = claim({Role::keeper});
    if (!node) return;
    take_down(Fault::power_loss, *node, length / 8);
    if (node == unreliable_keeper_) return;
    for (const int quarter : {1, 2, 3}) {
        world_.after(length * quarter / 4, [this, keeper = *node] {
            world_.host(Operator::id).send(keeper, journal::KeeperQuery{.vouches = 1});
        });
    }
}

// It is cut off, so it goes on filling orders.
void Faults::restart_beside_lost_exchange(Duration /*length*/) {
    const Duration length = end_ - world_.now();
    if (const auto lost = claim({Role::exchange}))
        cut_off(*lost, random_.between(length / 2, length));
    for (int left = 2; left > 0; --left) {
        world_.after(random_.between(0s, length * 2 / 3), [this, length] {
            if (const auto node = claim({Role::gateway}))
                take_down(Fault::kill, *node, length / 50);
        });
    }
}

// Two keepers at once, so that no quorum hides it.
void Faults::cap_disks(Duration length) {
    for (int left = 2; left > 0; --left) {
        const auto node = claim({Role::keeper});
        if (!node) continue;
        journal::MemoryDisk& disk = cluster_.disk(*node);
        const std::uint32_t rate = 10U << random_.below(4);
        cluster_.record(Fault::degrade, *node, fmt::format("({} disk operations a second)", rate));
        disk.set_operations_per_s(rate);
        if (random_.chance(0.3)) {
            disk.share_with_neighbour(static_cast<std::uint32_t>(rate * seconds_in(length)));
        }
        heal_later(*node, length, [&disk] { disk.restore_speed(); });
    }
}

void Faults::degrade_disk(Duration length) {
    if (random_.chance(0.4)) return cap_disks(length);
    const auto node = claim({Role::keeper, Role::keeper, Role::ledger});
    if (!node) return;
    journal::MemoryDisk& disk = cluster_.disk(*node);
    const bool full = random_.chance(0.5);
    cluster_.record(Fault::degrade, *node, full ? "(full disk)" : "(slow disk)");
    disk.set_full(full);
    if (!full) disk.set_latency(random_.spread(5ms, 300ms));
    heal_later(*node, length, [&disk] {
        disk.set_full(false);
        disk.restore_speed();
    });
}

void Faults::disturb_fills(Duration length) {
    const auto node = claim({Role::exchange});
    if (!node) return;
    using venue::ExchangeAction;
    if (random_.chance(0.3)) {
        cluster_.record(Fault::degrade, *node, "(stalled fills)");
        cluster_.tool().control(node->index,
                                {.action = ExchangeAction::stall_fills, .stall = length});
        return heal_later(*node, length, [] {});
    }
    ++injected_;
    world_.narrate("FAULT misbehaving fills on {}", node_name(*node));
    const venue::Mischief mischief{0.3, 0.3, 0.2, 0.1, random_.spread(1ms, 300ms)};
    cluster_.tool().control(node->index, {.action = ExchangeAction::set_mischief,
                                          .mischief = mischief,
                                          .overtrading = {0.05, 0.05}});
}

// Most often the worst that the lease margin allows: slow gateways and fast ledgers.
void Faults::change_drift(Duration /*length*/) {
    const Settings& settings = cluster_.settings();
    const double most = 0.99 * seconds_in(settings.lease_margin) / seconds_in(settings.lease_term);
    const bool worst = random_.chance(0.6);
    ++injected_;
    world_.narrate("FAULT {} clock drift", worst ? "worst" : "random");
    for (const NodeId node : world_.nodes()) {
        if (!is_ours(node)) continue;
        const double against_us = node.role == Role::gateway ? -most : most;
        world_.set_drift(node, worst ? against_us : random_.between(-most, most));
    }
}

}  // namespace headroom::sim
