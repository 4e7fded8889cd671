#include "trial.h"

#include <ctime>
#include <numeric>

#include "csv/reference_files.h"
#include "simulation/cluster.h"
#include "venue/script.h"
#include "workload/folder.h"
#include "workload/generator.h"

namespace headroom::storms {
namespace {

Duration thread_cpu() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

struct Stopwatch {
    bool running = false;
    std::vector<Duration> turns;
    Duration spent{};  // In all handlers, by the wall clock.
};

class TimedNode final : public Node {
public:
    TimedNode(std::unique_ptr<Node> inner, Stopwatch& stopwatch)
        : inner_(std::move(inner)), stopwatch_(stopwatch) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto began = std::chrono::steady_clock::now();
        inner_->on_message(now, from, frame);
        stopwatch_.spent += std::chrono::steady_clock::now() - began;
    }
    Instant on_tick(Instant now) override {
        const auto began = std::chrono::steady_clock::now();
        const Duration cpu = stopwatch_.running ? thread_cpu() : Duration{};
        const Instant next = inner_->on_tick(now);
        if (stopwatch_.running) stopwatch_.turns.push_back(thread_cpu() - cpu);
        stopwatch_.spent += std::chrono::steady_clock::now() - began;
        return next;
    }

private:
    std::unique_ptr<Node> inner_;
    Stopwatch& stopwatch_;
};

// These are fitted to the table in docs/internals/risk-model.md.
constexpr Duration run_time = 260ms;
constexpr Duration run_time_per_holding = 7400us;
constexpr std::ptrdiff_t costly_holdings_max = 200;

Duration one_round(const Reference& firm) {
    Duration sum{};
    for (const Account& account : firm.accounts())
        sum += run_time +
               run_time_per_holding * std::min(std::ssize(account.positions), costly_holdings_max);
    return sum;
}

sim::Blueprint blueprint_for(const Trial& trial, const Reference& firm, Stopwatch& stopwatch) {
    sim::Blueprint blueprint{.firm = firm,
                             .settings = {},
                             .network = {trial.round_trip / 4, trial.round_trip * 3 / 4},
                             .keeper_sizes = {},
                             .replica_sizes = {},
                             .run_time = run_time,
                             .run_time_per_holding = run_time_per_holding,
                             .policies = trial.policies};
    blueprint.network.centre_trip = trial.centre_trip;
    blueprint.settings.topology.gateways = trial.recipe.gateways;
    blueprint.settings.topology.risk_workers = trial.risk_cores;
    blueprint.settings.tick = trial.tick;
    blueprint.settings.price_grace = trial.price_grace;
    blueprint.settings.blind_max = trial.blind_max;
    if (trial.loan_round_trip > Duration{}) {
        blueprint.post = {trial.loan_round_trip * 4 / 10, trial.loan_round_trip * 6 / 10};
    }
    blueprint.lenders_spin = trial.lenders_spin;
    blueprint.settings.ring_records = 1U << 17;
    blueprint.settings.connections_max = 4;
    blueprint.settings.open_orders_max /= trial.one_in;
    blueprint.wrap_ledger = [&stopwatch](std::unique_ptr<Node> node) {
        return std::make_unique<TimedNode>(std::move(node), stopwatch);
    };
    return blueprint;
}

void count_chatter(sim::World& world, Chatter& chatter) {
    world.on_send = [&](NodeId from, NodeId to, Frame frame) {
        chatter.messages_out += from.role == Role::ledger && to.role == Role::gateway;
        chatter.messages_in += from.role == Role::gateway && to.role == Role::ledger;
        if (frame.type == PriceWord::type) chatter.bytes_out["words"] += frame.body.size();
        Host& host = world.host(to);
        host.dispatch<BudgetReport>(
            frame, [&](const BudgetReport& report) { chatter.usages += report.usage.size(); });
        host.dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
            std::size_t rest = frame.body.size();
            const auto count = [&](std::string_view part, const auto& items) {
                chatter.bytes_out[part] += std::span(items).size_bytes();
                rest -= std::span(items).size_bytes();
            };
            count("terms", update.terms);
            count("sheets", update.sheets);
            count("stocks", update.stocks);
            count("repayments", update.repayments);
            count("budgets", update.budgets);
            count("spans", update.spans);
            chatter.bytes_out["headers"] += rest;
            chatter.terms += update.terms.size();
            Sheet sheet;
            for (Bytes bytes = update.sheets; wire::take(bytes, sheet);) ++chatter.terms;
            chatter.stocks += update.stocks.size();
            chatter.budgets += update.budgets.size();
            for (const Budget& budget : update.budgets) {
                chatter.recalls += budget.keep >= 0;
            }
        });
        return true;
    };
}

void plan_faults(sim::Cluster& cluster, Duration shock) {
    using Fault = sim::Cluster::Fault;
    const auto plan = [&](Duration time, Fault fault, Fault repair, NodeId node) {
        cluster.world().after(time, [&cluster, fault, node] { cluster.apply(fault, node); });
        cluster.world().after(time + 2s, [&cluster, repair, node] { cluster.apply(repair, node); });
    };
    plan(shock - 50ms, Fault::cut, Fault::heal, {Role::gateway, 1});
    plan(shock + 50ms, Fault::kill, Fault::start, cluster.leader(0));
}

// A hostile workload's, which all hit gateways.
void plan_own_faults(sim::Cluster& cluster, const workload::Recipe& recipe) {
    using Fault = sim::Cluster::Fault;
    using enum workload::Action;
    const std::map<workload::Action, Fault> simulated{
        {kill, Fault::kill},     {start, Fault::start}, {pause, Fault::pause},
        {resume, Fault::resume}, {cut, Fault::cut},     {heal, Fault::heal}};
    for (const workload::Fault& each : workload::draw_faults(recipe)) {
        const auto index = std::stoul(each.node.substr(each.role().size() + 1));
        const NodeId node{Role::gateway, static_cast<std::uint32_t>(index)};
        cluster.world().after(each.time_us * 1us, [&cluster, fault = simulated.at(each.action),
                                                   node] { cluster.apply(fault, node); });
    }
}

// These are not recorded as faults, so the audit excuses nothing.
void plan_stalls(sim::Cluster& cluster, const Trial& trial) {
    sim::World& world = cluster.world();
    sim::Random random(trial.recipe.seed);
    const auto plan = [&](NodeId node, Duration stall) {
        if (stall == Duration{}) return;
        const auto gap = [&] {
            return std::llround(random.between(0.0, 2.0) * 1000) * (100ms - stall) / 1000;
        };
        for (Duration at = gap(); at + stall < trial.recipe.length_us() * 1us;
             at += stall + gap()) {
            world.after(at, [&world, node] { world.pause(node); });
            world.after(at + stall, [&world, node] { world.resume(node); });
        }
    };
    for (std::uint32_t index = 0; index < cluster.settings().topology.ledgers; ++index) {
        plan({Role::ledger, index}, trial.ledger_stall);
    }
    for (std::uint32_t index = 0; index < trial.recipe.gateways; ++index) {
        cluster.gateway(index).set_agent_only_pause(trial.agent_stall != Duration{});
        plan({Role::gateway, index}, trial.agent_stall);
    }
    // Relays that share cores stall together.
    for (std::uint32_t index = 0; index < cluster.settings().topology.price_relays; ++index) {
        random = sim::Random(trial.recipe.seed + 1);
        plan({Role::prices, index}, trial.relay_stall);
    }
}

// Each wait is traced as a real node traces it, so the audit holds the node to the long bound.
void plan_turns(sim::Cluster& cluster, const Trial& trial) {
    constexpr Duration awake = 200us;
    sim::World& world = cluster.world();
    sim::Random random(trial.recipe.seed + 2);
    const auto plan = [&](NodeId node, std::array<int, 2> turn_ms) {
        if (turn_ms[1] == 0) return;
        for (Duration at{};;) {
            Duration wait =
                random.between(Duration{turn_ms[0] * 1ms}, Duration{turn_ms[1] * 1ms}) - awake;
            const auto [part, mean_ms] = trial.long_waits;
            if (node.role == Role::gateway && part > 0 && random.between(0.0, 1.0) < part)
                wait -= std::chrono::round<Duration>(1ms * mean_ms *
                                                     std::log(random.between(0.01, 1.0)));
            if (at + wait >= trial.recipe.length_us() * 1us) return;
            if ((at + 500ms) % 1s < trial.late_ms_a_second * 1ms) {
                world.after(at, [&world, node] { world.pause(node); });
                world.after(at + wait, [&world, node, wait] {
                    world.host(node).trace(
                        make_trace(TraceKind::stalled, 0, wait.count(), wait.count()));
                    world.give_turn(node);
                });
            }
            at += wait + awake;
        }
    };
    for (std::uint32_t index = 0; index < cluster.settings().topology.ledgers; ++index)
        plan({Role::ledger, index}, trial.leader_turn_ms);
    const bool is_hostile = trial.recipe.kind == workload::Kind::hostile;
    for (std::uint32_t index = 0; index < trial.recipe.gateways; ++index) {
        // A turn must not end a pause that the workload has planned.
        const auto hits = [&](const workload::Fault& each) {
            return each.node == fmt::format("gateway:{}", index) &&
                   each.action == workload::Action::pause;
        };
        if (trial.agent_turn_ms[1] == 0 ||
            (is_hostile && std::ranges::any_of(workload::draw_faults(trial.recipe), hits)))
            continue;
        cluster.gateway(index).set_agent_only_pause(true);
        plan({Role::gateway, index}, trial.agent_turn_ms);
    }
}

struct Script {
    Reference firm;
    std::vector<workload::ScheduledTick> ticks;
    std::vector<std::vector<workload::ScheduledOrder>> orders;  // By gateway.
};

Result<Script> script_for(const Trial& trial) {
    Script script{.firm = {},
                  .ticks = {},
                  .orders = {trial.recipe.gateways, std::vector<workload::ScheduledOrder>{}}};
    const auto add_tick = [&](const auto& tick) { script.ticks.push_back(tick); };
    const auto add_order = [&](std::uint32_t gateway, const auto& order) {
        script.orders[gateway % script.orders.size()].push_back(order);
    };
    if (trial.folder.empty()) {
        const workload::Generator generator(trial.recipe);
        script.firm = generator.reference();
        generator.ticks(add_tick);
        for (std::uint32_t index = 0; index < trial.recipe.gateways; ++index)
            generator.orders(index, add_order);
        return script;
    }
    return csv::load_reference(trial.folder)
        .and_then([&](Reference firm) {
            script.firm = std::move(firm);
            return workload::read_ticks(trial.folder, script.firm, add_tick);
        })
        .and_then([&] { return workload::read_orders(trial.folder, script.firm, add_order); })
        .map([&](const std::string& /*remark*/) { return std::move(script); });
}

// An amend is played as a new order, so the order that it amends must end then.
void end_amended(std::vector<workload::ScheduledOrder>& orders) {
    std::map<std::uint32_t, workload::ScheduledOrder*> by_handle;
    for (workload::ScheduledOrder& order : orders) {
        workload::ScheduledOrder* last = std::exchange(by_handle[order.handle], &order);
        if (order.amends && last != nullptr)
            last->venue_data = venue::fill_after(order.time_us - last->time_us, 0);
    }
}

// Keeps accounts of every degree of activity. Wholesalers are ranked first, so that one is kept.
void thin(std::size_t one_in, Script& script) {
    const auto accounts = script.firm.accounts();
    std::vector<std::size_t> sent(accounts.size());
    for (const auto& orders : script.orders) {
        for (const auto& order : orders) ++sent[raw(order.account)];
    }
    std::vector<std::size_t> ranked(accounts.size());
    std::iota(ranked.begin(), ranked.end(), 0);
    std::ranges::stable_sort(ranked, std::greater{}, [&](std::size_t id) {
        return std::pair{accounts[id].positions.size() > 1000, sent[id]};
    });
    std::map<std::size_t, AccountId> kept;
    for (std::size_t rank = one_in * 4 / 10; rank < ranked.size(); rank += one_in)
        kept[ranked[rank]] = {};
    Reference firm;
    for (const Instrument& each : script.firm.instruments()) firm.add(each).value();
    for (auto& [id, new_id] : kept) new_id = firm.add(accounts[id]).value();
    for (auto& orders : script.orders) {
        std::erase_if(orders, [&](const auto& each) { return !kept.contains(raw(each.account)); });
        for (auto& order : orders) order.account = kept[raw(order.account)];
        orders.shrink_to_fit();
    }
    script.firm = std::move(firm);
}

void add_jitter(const Trial& trial, Script& script) {
    sim::Random random(trial.recipe.seed);
    std::vector<double> factors(script.firm.instruments().size(), 1);
    for (workload::ScheduledTick& tick : script.ticks) {
        double& factor = factors[raw(tick.underlying)];
        factor *= 1 + trial.jitter * random.between(-1.0, 1.0);
        tick.price = price_near(to_double(tick.price) * factor);
    }
}

template <class Row>
std::span<const Row> take_due(std::span<const Row>& rows, std::int64_t time_us) {
    const auto end = std::find_if(rows.begin(), rows.end(),
                                  [&](const Row& row) { return row.time_us > time_us; });
    const std::span<const Row> due(rows.begin(), end);
    rows = rows.subspan(due.size());
    return due;
}

}  // namespace

Result<Observed> play(const Trial& trial) {
    const workload::Recipe& recipe = trial.recipe;
    Result<Script> script = script_for(trial);
    if (!script) return tl::unexpected(script.error());
    std::ranges::for_each(script->orders, end_amended);
    if (trial.one_in > 1) thin(trial.one_in, *script);
    add_jitter(trial, *script);
    const auto& [firm, ticks, orders] = *script;

    Stopwatch stopwatch;
    Chatter chatter;
    sim::Cluster cluster(recipe.seed, blueprint_for(trial, firm, stopwatch));
    if (const auto ready = cluster.wait_until_ready(); !ready) return tl::unexpected(ready.error());
    if (trial.faults) plan_faults(cluster, recipe.shock_us() * 1us);
    if (recipe.kind == workload::Kind::hostile) plan_own_faults(cluster, recipe);
    plan_stalls(cluster, trial);
    plan_turns(cluster, trial);
    count_chatter(cluster.world(), chatter);
    if (cluster.post())
        cluster.post()->on_send = [&](NodeId from, NodeId, Frame frame) {
            const bool is_ask = from.role == Role::gateway && frame.type == LoanAsk::type;
            chatter.asks += frame.type == ScenarioAsk::type ||
                            (is_ask && wire::decode<LoanAsk>(frame.body)->account != any_account);
        };
    stopwatch.spent = {};

    std::span<const workload::ScheduledTick> ticks_left(ticks);
    std::vector<std::span<const workload::ScheduledOrder>> left(orders.begin(), orders.end());
    const std::int64_t step_us = trial.step / 1us;
    for (std::int64_t time_us = step_us; time_us <= recipe.length_us(); time_us += step_us) {
        stopwatch.running = time_us >= recipe.shock_us() && time_us < recipe.shock_us() + 100'000;
        cluster.world().run_for(step_us * 1us);
        const auto due = take_due(ticks_left, time_us);
        for (const auto& tick : due) cluster.market().set(tick.underlying, tick.price);
        if (!due.empty()) cluster.world().wake(sim::Market::feed);
        for (std::uint32_t index = 0; index < recipe.gateways; ++index) {
            for (const auto& order : take_due(left[index], time_us)) {
                cluster.gateway(index).send({.account = order.account,
                                             .instrument = order.instrument,
                                             .side = order.side,
                                             .quantity = order.quantity,
                                             .price = order.price,
                                             .venue_data = order.venue_data});
            }
        }
    }
    cluster.world().on_send = nullptr;
    chatter.ledger_time = stopwatch.spent;
    // With hundreds of cores some run is always completing, and the books would never be at rest.
    for (std::uint32_t index = 0; index < trial.risk_cores; ++index)
        cluster.world().kill({Role::risk, index});
    std::sort(stopwatch.turns.begin(), stopwatch.turns.end());
    return cluster.finish().map([&](audit::Findings findings) {
        PriceCauseCounts sums{};
        for (std::uint32_t index = 0; index < recipe.gateways; ++index) {
            const GatewayView view = cluster.tool().gateway(index).value_or(GatewayView{});
            std::ranges::transform(sums, view.price_moves, sums.begin(), std::plus{});
        }
        return Observed{std::move(findings), std::move(stopwatch.turns), chatter, sums,
                        one_round(script->firm) / trial.risk_cores};
    });
}

}  // namespace headroom::storms
