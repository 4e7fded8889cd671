#include "simulation/cluster.h"

#include "base/invariant.h"
#include "history/venue_logs.h"
#include "ledger/node.h"
#include "prices/relay.h"
#include "risk/worker.h"
#include "simulation/adapter_node.h"
#include "simulation/disk_node.h"
#include "simulation/lending_node.h"
#include "simulation/narration.h"
#include "simulation/shard_threads.h"
#include "simulation/true_time.h"
#include "venue/exchange.h"

namespace headroom::sim {
namespace {

history::FaultTarget target_of(Role role) {
    using Target = history::FaultTarget;
    constexpr std::array targets{Target::gateway, Target::ledger,   Target::keeper, Target::risk,
                                 Target::prices,  Target::exchange, Target::feed};
    return targets.at(raw(role));
}

class TimedExchangeLog final : public venue::ExchangeObserver {
public:
    TimedExchangeLog(Cluster& cluster, history::Recorder& recorder, std::uint32_t index,
                     std::vector<Accepted>& accepted, std::deque<ExchangeEvent>& events)
        : cluster_(cluster),
          index_(index),
          log_(recorder, index),
          accepted_(accepted),
          events_(events) {}

    void on_event(Instant /*now*/, const venue::Event& event) override {
        constexpr std::array kinds{"accepted", "rejected",  "amended", "amend_rejected", "fill",
                                   "bust",     "cancelled", "expired", "login_closed"};
        cluster_.world().narrate("exchange: {} {} of account {}, token {:x}/{} at {}",
                                 kinds.at(raw(event.kind)), event.quantity, raw(event.account),
                                 raw(event.token.incarnation), event.token.serial,
                                 to_double(event.token.unit_charge));
        log_.on_event(history_time(cluster_.world().now()), event);
        events_.push_back({cluster_.world().now(), index_, event});
        if (event.kind == venue::EventKind::accepted || event.kind == venue::EventKind::amended) {
            accepted_.push_back({cluster_.world().now(), event.token});
        }
    }

private:
    Cluster& cluster_;
    std::uint32_t index_;
    history::ExchangeLog log_;
    std::vector<Accepted>& accepted_;
    std::deque<ExchangeEvent>& events_;
};

}  // namespace

// Records the outside world on true time.
class Cluster::Venues final : public venue::FeedObserver {
public:
    Venues(Cluster& cluster, history::Recorder& recorder)
        : world_(cluster.world()), feed_(recorder), tape_(cluster.tape_) {
        for (std::uint32_t index = 0; index < cluster.settings().topology.exchanges; ++index) {
            exchanges.emplace_back(cluster, recorder, index, cluster.accepted_, cluster.events_);
        }
    }

    void on_played(Instant /*now*/, std::span<const prices::Tick> ticks) override {
        for (const prices::Tick& tick : ticks) {
            world_.narrate("feed: underlying {} at {}", raw(tick.underlying),
                           to_double(tick.price));
        }
        tape_.push_back({world_.now(), {ticks.begin(), ticks.end()}});
        feed_.on_played(history_time(world_.now()), ticks);
    }

    std::deque<TimedExchangeLog> exchanges;

private:
    World& world_;
    history::FeedLog feed_;
    std::vector<Played>& tape_;
};

Settings small_settings() {
    Settings settings;
    settings.topology = {.gateways = 3, .risk_workers = 2, .exchanges = 2, .shards = 2};
    settings.tick = 5ms;
    settings.gain_wait = 500ms;
    settings.ring_records = 1024;
    settings.open_orders_max = 4096;
    settings.connections_max = 4;
    settings.answers_remembered = 64;
    settings.additions_max = 4;
    return settings;
}

Cluster::Cluster(std::uint64_t seed, Blueprint blueprint)
    : blueprint_(std::move(blueprint)),
      faults_(recorder_.open<history::FaultRecord>(Operator::id)),
      leaders_(settings().topology.shards, NodeId{Role::ledger, 0}),
      world_(std::make_unique<World>(seed, blueprint_.network)),
      market_(*world_, firm()),
      venues_(std::make_unique<Venues>(*this, recorder_)) {
    world_->narrate_to(blueprint_.log);
    world_->on_trace = [this](NodeId node, const Trace& trace) { on_trace(node, trace); };
    world_->on_log = [this](NodeId node, Severity severity, std::string_view text) {
        if (severity == Severity::alert) alerts_.emplace_back(text);
        if (text.ends_with("now counting") && rejoining_.erase(node) != 0)
            record(Fault::start, node, "(rejoined)");
    };
    if (blueprint_.log != nullptr) {
        world_->on_send = [this](NodeId from, NodeId to, Frame frame) {
            narrate_budgets(*world_, from, to, frame);
            return true;
        };
    }
    if (blueprint_.post) post_.emplace(*world_, seed, *blueprint_.post);
    add_nodes();
}

Cluster::~Cluster() {
    for (const NodeId node : world_->nodes()) world_->kill(node);
}

std::unique_ptr<Node> Cluster::make_ledger(Host& host, journal::Disk& disk, std::uint32_t index) {
    const Settings& own = settings_of({Role::ledger, index});
    auto lender = post_ ? std::make_unique<ledger::Lender>(own, founding().accounts().size(), index,
                                                           blueprint_.lenders_spin)
                        : nullptr;
    auto threads = blueprint_.shard_lag_max
                       ? std::make_unique<ShardThreads>(host, *blueprint_.shard_lag_max)
                       : nullptr;
    shard_threads_[index] = threads.get();
    auto node = ledger::make_node(host, disk, own, founding(), index, blueprint_.policies,
                                  blueprint_.replica_sizes, lender.get(), std::move(threads));
    if (blueprint_.wrap_ledger) node = blueprint_.wrap_ledger(std::move(node));
    if (!post_) return node;
    return std::make_unique<LendingNode>(*post_, NodeId{Role::ledger, index}, std::move(lender),
                                         std::move(node));
}

void Cluster::add_nodes() {
    const Topology& topology = settings().topology;
    world_->add(Operator::id, [this](Host&) {
        auto tool = std::make_unique<Operator>(*world_, settings().topology);
        tool_ = tool.get();
        return tool;
    });
    for (std::uint32_t index = 0; index < settings().price_feeds; ++index) {
        world_->add({Role::feed, index}, [this, index](Host& host) {
            Settings& own = settings_of({Role::feed, index});
            if (own.price_feeds == 1)
                return venue::make_feed(host, own, firm(), market_.source(), venues_.get());
            own.tick = Settings{}.tick;  // So that it looks just when its source says.
            return venue::make_feed(host, own, firm(), market_.shared_source(index, *venues_),
                                    nullptr, {}, index);
        });
    }
    for (std::uint32_t index = 0; index < topology.price_relays; ++index) {
        world_->add({Role::prices, index}, [this, index](Host& host) {
            return prices::make_relay(host, settings_of({Role::prices, index}));
        });
    }
    for (std::uint32_t index = 0; index < topology.exchanges; ++index) add_exchange(index);
    for (std::uint32_t index = 0; index < topology.keepers; ++index) {
        add_with_disk({Role::keeper, index}, [this, index](Host& host, journal::Disk& disk) {
            return journal::make_keeper(host, disk, settings_of({Role::keeper, index}), index,
                                        blueprint_.keeper_sizes);
        });
    }
    for (std::uint32_t index = 0; index < topology.ledgers; ++index) add_ledger(index);
    for (std::uint32_t index = 0; index < topology.risk_workers; ++index) add_risk_worker(index);
    for (std::uint32_t index = 0; index < topology.gateways; ++index) {
        Terminal& terminal =
            terminals_.emplace_back(*world_, recorder_, settings_of({Role::gateway, index}),
                                    founding(), *blueprint_.policies.model, index, post());
        world_->add({Role::gateway, index},
                    [&terminal](Host& host) { return terminal.boot(host); });
    }
    for (std::uint32_t index = 0; index < settings().archivers; ++index) {
        add_with_disk({Role::archiver, index}, [this, index](Host& host, journal::Disk& disk) {
            return archive::make_archiver(host, disk, settings_of({Role::archiver, index}), index,
                                          blueprint_.archiver_sizes);
        });
    }
}

void Cluster::add_with_disk(NodeId node, const DiskFactory& make) {
    journal::MemoryDisk& disk = disks_.try_emplace(node, world_->random().next()).first->second;
    world_->add(node, [this, node, &disk, make](Host& host) {
        disk.advance(world_->clock(node));
        return std::make_unique<DiskNode>(disk, make(host, disk));
    });
}

void Cluster::add_exchange(std::uint32_t index) {
    if (blueprint_.has_adapters)
        real_venues_.emplace_back(*world_, index, world_->random().split());
    world_->add({Role::exchange, index}, [this, index](Host& host) -> std::unique_ptr<Node> {
        if (!blueprint_.has_adapters)
            return venue::make_exchange(host, settings(), firm(), &venues_->exchanges[index]);
        return make_adapter(*world_, settings_of({Role::exchange, index}), firm(), index,
                            real_venues_[index], blueprint_.adapters_send_ahead);
    });
}

void Cluster::add_ledger(std::uint32_t index) {
    add_with_disk({Role::ledger, index}, [this, index](Host& host, journal::Disk& disk) {
        return make_ledger(host, disk, index);
    });
}

Settings& Cluster::settings_of(NodeId node) {
    const auto [own, is_new] = own_settings_.try_emplace(node, settings());
    Topology& topology = own->second.topology;
    if (is_new) topology.shards -= std::exchange(topology.added_shards, 0);
    return own->second;
}

void Cluster::restart_with_all_shards(NodeId node) {
    const bool is_recorded = node.role != Role::archiver;
    is_recorded ? apply(Fault::kill, node) : world_->kill(node);
    settings_of(node).topology.shards = settings().topology.shards;
    settings_of(node).topology.added_shards = settings().topology.added_shards;
    is_recorded ? apply(Fault::start, node) : world_->start(node);
    has_added_shards_ = true;
}

void Cluster::add_ledgers(std::uint32_t count) {
    const std::uint32_t all = blueprint_.settings.topology.ledgers += count;
    for (std::uint32_t index = all - count; index < all; ++index) add_ledger(index);
    tool_->on_ledgers_added(count);
}

void Cluster::add_risk_worker(std::uint32_t index) {
    world_->add({Role::risk, index}, [this, index](Host& host) {
        return risk::make_worker(
            host, settings_of({Role::risk, index}),
            risk::make_simulated_executor(1, blueprint_.run_time, blueprint_.run_time_per_holding,
                                          *blueprint_.policies.model),
            *blueprint_.policies.model);
    });
}

Result<> Cluster::wait_until_ready(Duration timeout) {
    const Duration deadline = world_->now() + timeout;
    for (std::uint32_t index = 0; index < terminals_.size(); ++index) {
        while (!terminals_[index].ready()) {
            if (world_->now() > deadline) return failure("gateway:{} did not become ready", index);
            world_->run_for(10ms);
        }
    }
    const Topology& topology = settings().topology;
    const std::uint32_t shards = has_added_shards_ ? topology.shards : topology.founding_shards();
    for (std::uint32_t shard = 0; shard < shards; ++shard) {
        while (!tool_->shard(shard).value_or(ShardView{}).opened) {
            if (world_->now() > deadline) return failure("shard {} did not open", shard);
            world_->run_for(10ms);
        }
    }
    if (ready_at_ == Duration{}) ready_at_ = world_->now();
    return {};
}

void Cluster::on_trace(NodeId node, Trace trace) {
    if (trace.kind == TraceKind::leading) leaders_.at(trace.subject) = node;
    if (trace.kind == TraceKind::lease_renewed) {
        const auto incarnation = static_cast<Incarnation>(trace.values[0]);
        const Instant asked{Duration(trace.values[1])};
        trace.values[1] =
            history_ns(world_->true_time({Role::gateway, gateway_of(incarnation)}, asked));
    }
    if (!trace_logs_.contains(node)) {
        trace_logs_.emplace(node, recorder_.open<history::TraceRecord>(node));
    }
    trace_logs_.at(node).append({history_ns(world_->now()), trace});
    traces_.push_back({world_->now(), node, trace});
    whereabouts_.take(trace, world_->now().count());
    if (trace.kind == TraceKind::reclaimed) {
        const auto incarnation = static_cast<Incarnation>(trace.values[0]);
        const std::uint32_t index = gateway_of(incarnation);
        traces_.back().lease_ran =
            index < terminals_.size() && gateway(index).could_approve(incarnation, trace.subject);
    }
}

void Cluster::record(Fault fault, NodeId node, std::string_view detail) {
    constexpr std::array names{"kill", "start", "pause",    "resume",     "cut",
                               "heal", "wipe",  "rollback", "power_loss", "degrade"};
    world_->narrate("FAULT {} {} {}", names.at(raw(fault)), node_name(node), detail);
    faults_.append({history_ns(world_->now()), node.index, target_of(node.role), fault});
}

void Cluster::copy_disk(NodeId node) { disk_copies_[node] = disk(node).snapshot(); }

void Cluster::pause_shard(NodeId node, std::uint32_t shard, Duration length) {
    INVARIANT(has_shard_threads() && world_->node(node) != nullptr);
    shard_threads_.at(node.index)->pause(shard, world_->clock(node) + length);
}

void Cluster::stop(Fault fault, NodeId node) {
    world_->kill(node);
    trace_logs_.erase(node);
    if (fault == Fault::kill) {
        for (const NodeId peer : world_->nodes()) world_->hang_up(node, peer);
    } else {
        world_->reset_clock(node);
        if (node.role == Role::gateway) gateway(node.index).lose_machine();
    }
    if (!disks_.contains(node)) return;
    disk(node).power_loss();
    if (fault == Fault::wipe) disk(node).wipe();
    if (fault == Fault::rollback) disk(node).rollback(disk_copies_[node]);
}

void Cluster::apply(Fault fault, NodeId node) {
    // A restarted keeper counts only once it has heard from all the others. Until it says so, it is
    // still a faulty machine.
    if (fault == Fault::start && node.role == Role::keeper) {
        rejoining_.insert(node);
    } else {
        record(fault, node);
    }
    switch (fault) {
        case Fault::start:
            return world_->start(node);
        case Fault::pause:
            return world_->pause(node);
        case Fault::resume:
            return world_->resume(node);
        case Fault::cut:
            return world_->isolate(node);
        case Fault::heal:
            return world_->heal(node);
        case Fault::degrade:
            return;
        case Fault::kill:
        case Fault::wipe:
        case Fault::rollback:
        case Fault::power_loss:
            return stop(fault, node);
    }
}

}  // namespace headroom::sim
