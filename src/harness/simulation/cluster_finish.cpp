// The end of a run: what must come true once the faults have stopped, and then the audit.
#include "audit/audit.h"
#include "audit/collect.h"
#include "simulation/checks.h"
#include "simulation/credit.h"
#include "simulation/true_time.h"

namespace headroom::sim {
namespace {

constexpr Duration settle_time_max = 10s;
constexpr Duration poll_interval = 100ms;
constexpr Duration round_trip_max = 20ms;
constexpr NodeId collector_id{Role::tool, 1};

bool has_retired(const Operator& tool, std::uint32_t exchange) {
    return std::ranges::any_of(tool.given(), [&](const Operator::Given& each) {
        return each.command.kind == CommandKind::retire_exchange &&
               each.command.target == exchange && !each.is_rejected;
    });
}

}  // namespace

Result<> Cluster::settled() {
    const Topology& topology = settings().topology;
    for (std::uint32_t index = 0; index < topology.exchanges; ++index) {
        const auto view = tool_->exchange(index, venue::ExchangeAction::cancel_all);
        if (!view) return failure("exchange:{} does not answer", index);
        if (view->open_orders == 0 && has_retired(*tool_, index)) continue;  // Nobody hears it.
        if (view->drop_backlog + view->open_orders + view->report_backlog != 0) {
            return failure("exchange:{} has {} drop copy events and {} reports unconfirmed", index,
                           view->drop_backlog, view->report_backlog);
        }
    }
    for (std::uint32_t index = 0; index < topology.gateways; ++index) {
        const auto view = tool_->gateway(index);
        if (!view || view->ready == 0) return failure("gateway:{} is not ready", index);
        if (view->open_orders + view->unsaved_records != 0) {
            return failure("gateway:{} has {} open orders and {} unsaved records", index,
                           view->open_orders, view->unsaved_records);
        }
    }
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        const auto view = tool_->shard(shard);
        if (!view) return failure("shard {} has no leader", shard);
        for (const HolderRow& holder : view->holders) {
            const bool alive =
                gateway(gateway_of(holder.incarnation)).incarnation() == holder.incarnation;
            if (holder.state == (alive ? HolderState::leased : HolderState::adopted)) continue;
            return failure("shard {} holds the {} incarnation {:x} in state {}", shard,
                           alive ? "live" : "dead", raw(holder.incarnation), raw(holder.state));
        }
        for (const AccountRow& row : view->accounts) {
            if (row.limit_pending == 0) continue;
            return failure("the lower limit of account {} stays pending", raw(row.account));
        }
    }
    if (!rejoining_.empty()) return failure("{} does not rejoin", node_name(*rejoining_.begin()));
    if (!tool_->idle()) return failure("a command never came into force");
    return {};
}

// Runs keep completing and moving budget, so the books are read until they stand still throughout.
Result<> Cluster::record_books() {
    const auto same_held = [](const AccountDetail& a, const AccountDetail& b) {
        const auto same = [](const HolderRow& x, const HolderRow& y) { return x.held == y.held; };
        return a.row.held == b.row.held && std::ranges::equal(a.holders, b.holders, same);
    };
    for (const Duration deadline = world_->now() + settle_time_max; world_->now() < deadline;) {
        history::Books books{.asked_ns = history_ns(world_->now())};
        const auto before = tool_->accounts(firm().accounts().size());
        world_->run_for(round_trip_max);
        for (std::uint32_t index = 0; index < terminals_.size(); ++index) {
            auto view = tool_->gateway(index);
            if (!view) return failure("gateway:{} does not show its accounts", index);
            books.gateways.push_back(std::move(*view));
        }
        world_->run_for(round_trip_max);
        const auto after = tool_->accounts(firm().accounts().size());
        if (!before || !after) return failure("a shard does not show its accounts");
        if (!std::ranges::equal(*before, *after, same_held)) continue;
        books.accounts = *after;
        recorder_.write(books);
        return {};
    }
    return failure("budgets keep moving although nobody trades");
}

Result<> Cluster::record_journals() {
    audit::Collector* collector = nullptr;
    world_->add(collector_id, [&](Host& host) {
        auto made = std::make_unique<audit::Collector>(host, settings(), recorder_);
        collector = made.get();
        return made;
    });
    if (!world_->run_until([&] { return collector->done(); }, settle_time_max)) {
        return failure("the journals can't be read back");
    }
    return collector->outcome();
}

Result<> Cluster::settle() {
    const Duration end = world_->now();
    world_->narrate("settling");
    Network lossless = blueprint_.network;
    lossless.loss_chance = 0;
    world_->set_network(lossless);
    // Twice in a row, as the first round's cancels still have to reach the ledger's books.
    for (int calm_rounds = 0; calm_rounds < 2;) {
        Result<> state = settled();
        if (!state && world_->now() > end + settle_time_max) return state;
        if (!state) tool_->confirm_doubted_prices();
        calm_rounds = state ? calm_rounds + 1 : 0;
        world_->run_for(poll_interval);
    }
    return {};
}

Result<audit::Findings> Cluster::finish() {
    const Duration end = world_->now();
    const Result<> progress = settle().and_then([this] { return record_books(); }).and_then([this] {
        return record_journals();
    });
    if (const auto safe = check_inner_rules(*this); !safe) return tl::unexpected(safe.error());
    if (!progress) return failure("no progress: {}", progress.error());

    for (const RealVenue& venue : real_venues_) venue.record(recorder_);
    history::Setup setup{settings(), firm().instruments(), firm().accounts(), history_ns(ready_at_),
                         history_ns(end)};
    for (const Terminal& terminal : terminals_) setup.orders_scheduled += terminal.tickets().size();
    if (const Network& network = blueprint_.network; network.loss_chance == 0)
        setup.hop_ns = (network.delay_max + (network.centre_trip + network.site_trip) / 2).count();
    add_credit_periods(*tool_, setup);
    recorder_.write(setup);
    return recorder_.history().and_then(
        [&](const auto& history) { return audit::audit(history, {.arrays = blueprint_.arrays}); });
}

}  // namespace headroom::sim
