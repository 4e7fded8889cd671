#include "rig.h"

#include "base/invariant.h"
#include "journal/keeper.h"
#include "ledger/node.h"
#include "model/models.h"
#include "prices/relay.h"
#include "risk/worker.h"
#include "simulation/disk_node.h"
#include "venue/exchange.h"
#include "venue/feed.h"

namespace headroom::splitting {
namespace {

class TimedNode final : public Node {
public:
    TimedNode(std::unique_ptr<Node> inner, Duration& spent)
        : inner_(std::move(inner)), spent_(spent) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto began = std::chrono::steady_clock::now();
        inner_->on_message(now, from, frame);
        spent_ += std::chrono::steady_clock::now() - began;
    }
    Instant on_tick(Instant now) override {
        const auto began = std::chrono::steady_clock::now();
        const Instant next = inner_->on_tick(now);
        spent_ += std::chrono::steady_clock::now() - began;
        return next;
    }

private:
    std::unique_ptr<Node> inner_;
    Duration& spent_;
};

class Tape final : public venue::TickSource {
public:
    Tape(const Traffic& traffic, const Rig& rig) : left_(traffic.ticks), rig_(rig) {}

    Instant take_due(Instant now, std::vector<prices::Tick>& ticks) override {
        for (; !left_.empty() && left_[0].time_us * 1us <= rig_.now(); left_ = left_.subspan(1))
            ticks.push_back({.underlying = left_[0].underlying, .price = left_[0].price});
        return now + 10ms;
    }

private:
    std::span<const workload::ScheduledTick> left_;
    const Rig& rig_;
};

}  // namespace

Rig::Rig(const Traffic& traffic, const ledger::Policies& policies, Duration round_trip,
         venue::ExchangeObserver& exchange, const std::function<void(const Trace&)>& on_trace)
    : world_(
          std::make_unique<sim::World>(1, sim::Network{round_trip * 2 / 5, round_trip * 3 / 5})) {
    settings_.topology = {.gateways = gateways,
                          .ledgers = 1,
                          .risk_workers = 1,
                          .price_relays = 1,
                          .exchanges = 1,
                          .shards = 1};
    settings_.ring_records = 1U << 14;
    settings_.connections_max = 1;
    settings_.answers_remembered = settings_.additions_max = 4;
    world_->on_trace = [on_trace](NodeId, const Trace& trace) { on_trace(trace); };
    world_->add({Role::exchange, 0}, [&](Host& host) {
        return venue::make_exchange(host, settings_, traffic.reference, &exchange);
    });
    add_centre(traffic, policies);
    for (std::uint32_t index = 0; index < gateways; ++index) add_gateway(traffic.reference, index);

    world_->run_for(2s);
    for (std::uint32_t index = 0; index < gateways; ++index) {
        gateway::Core& core = *terminals_[index].core;
        INVARIANT(core.board().ready(world_->clock({Role::gateway, index})));
        terminals_[index].last.connection = core.checker().open_connection().value_or(Connection{});
    }
    started_ = world_->now();
    ledger_cpu = {};
}

Rig::~Rig() { world_.reset(); }

void Rig::add_centre(const Traffic& traffic, const ledger::Policies& policies) {
    const auto add_with_disk = [&](NodeId id, journal::MemoryDisk& disk, const auto& make) {
        world_->add(id, [&](Host& host) {
            disk.advance(world_->clock(id));
            return std::make_unique<sim::DiskNode>(disk, make(host, disk));
        });
    };
    world_->add({Role::feed, 0}, [&](Host& host) {
        return venue::make_feed(host, settings_, traffic.reference,
                                std::make_unique<Tape>(traffic, *this));
    });
    world_->add({Role::prices, 0}, [&](Host& host) { return prices::make_relay(host, settings_); });
    world_->add({Role::risk, 0}, [&](Host& host) {
        const int slowdown = traffic.run_slowdown;
        return risk::make_worker(host, settings_,
                                 risk::make_simulated_executor(1, 100ms * slowdown, 2ms * slowdown,
                                                               model::adding_charges),
                                 model::adding_charges);
    });
    for (std::uint32_t index = 0; index < 3; ++index) {
        add_with_disk({Role::keeper, index}, disks_[index], [&](Host& host, journal::Disk& disk) {
            return journal::make_keeper(host, disk, settings_, index);
        });
    }
    add_with_disk({Role::ledger, 0}, disks_[3], [&](Host& host, journal::Disk& disk) {
        return std::make_unique<TimedNode>(
            ledger::make_node(host, disk, settings_, traffic.reference, 0, policies), ledger_cpu);
    });
}

void Rig::add_gateway(const Reference& reference, std::uint32_t index) {
    const NodeId id{Role::gateway, index};
    Terminal& terminal = terminals_[index];
    const std::size_t bytes = gateway::Ring::bytes_for(settings_.ring_records);
    terminal.ring.resize(bytes / sizeof(CacheLine));
    const auto ring = gateway::Ring::attach(std::as_writable_bytes(std::span(terminal.ring)));
    INVARIANT(ring.has_value());
    world_->add(id, [&](Host& host) {
        auto core = std::make_unique<gateway::Core>(
            host, settings_, reference, *ring, [this, id] { return world_->clock(id); },
            gateway::CoreOptions{
                .index = index, .deliver_reports = false, .model = &model::adding_charges});
        terminal.core = core.get();
        return core;
    });
}

void Rig::stall_now_and_then(NodeId node) {
    const Duration stall = stalls_.spread(1ms, 30ms);
    world_->after(stalls_.between(0ms, 60ms), [=, this] {
        world_->pause(node);
        world_->after(stall, [=, this] {
            world_->resume(node);
            stall_now_and_then(node);
        });
    });
}

Answer Rig::check(const Arrival& arrival) {
    Terminal& terminal = terminals_[arrival.gateway];
    const workload::ScheduledOrder& order = arrival.order;
    ++terminal.last.sequence;
    return terminal.core->checker().check({.id = terminal.last,
                                           .account = order.account,
                                           .instrument = order.instrument,
                                           .side = order.side,
                                           .quantity = order.quantity,
                                           .price = order.price,
                                           .venue_data = order.venue_data});
}

}  // namespace headroom::splitting
