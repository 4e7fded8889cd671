// Measures a price shock, and compares orders of risk runs, on simulated time.
#include <CLI/CLI.hpp>

#include "trial.h"

namespace headroom::storms {
namespace {

using audit::Count;

double millis(std::int64_t nanoseconds) { return static_cast<double>(nanoseconds) * 1e-6; }
double part(std::uint64_t some, std::uint64_t all) {
    return static_cast<double>(some) / static_cast<double>(std::max<std::uint64_t>(all, 1));
}

void print_yields(const audit::Findings& found) {
    const audit::Flow total = found.total();
    double worst = 1;
    for (const audit::Flow& window : found.timeline)
        worst = std::min(worst, window.yield().value_or(1));
    fmt::print("yield {:.4f}  shock_yield_1s {:.4f}  worst_100ms {:.4f}  missed_ppm {:.0f}\n",
               total.yield().value_or(NAN), found.shock_second.yield().value_or(NAN), worst,
               1e6 * part(total.denied_valid, total.had_room));
    fmt::print("orders {}  approved {:.4f}  missed by the busiest 1% {}, by the rest {}\nmissed:",
               found.orders, part(found.approved, found.orders), found.hot.denied_valid,
               found.cold.denied_valid);
    for (std::size_t reason = 0; reason < found.denied_valid.size(); ++reason) {
        if (found.denied_valid[reason] == 0) continue;
        fmt::print("  {} {}", name_of(static_cast<Reason>(reason)), found.denied_valid[reason]);
    }
    fmt::print("\nby cause: {}  asked_ppm {:.0f}  busiest account's yield {:.4f}\n",
               fmt::join(found.causes, " "), 1e6 * part(found.count(Count::asked), found.orders),
               found.busiest.yield().value_or(NAN));
    const audit::Flow& options = found.option_traders;
    fmt::print("option traders: had room {}  missed_ppm {:.0f}\n", options.had_room,
               1e6 * part(options.denied_valid, options.had_room));
}

void print_price_moves(const PriceCauseCounts& counts) {
    fmt::print("all price_move:");
    for (std::size_t cause = 0; cause < counts.size(); ++cause)
        fmt::print("  {} {}", price_cause_names[cause], counts[cause]);
    fmt::print("\n");
}

void print_safety(const audit::Findings& found) {
    fmt::print(
        "violations {}  over_true_limit {}  after_reaction {} ({} by passed bids)  reaction_ms "
        "{:.2f}  {}\n",
        std::accumulate(found.violations.begin(), found.violations.end(), 0UL),
        found.count(Count::over_true_limit), found.count(Count::over_true_limit_after_reaction),
        found.count(Count::over_by_passed_bids), millis(found.reaction_ns.max()),
        found.slowest_reaction);
    for (const std::string& example : found.examples) fmt::print("  {}\n", example);
}

void print_work(const Observed& observed) {
    const audit::Findings& found = observed.findings;
    fmt::print(
        "runs {}  run_age_s p50 {:.2f}  shocked {}  recomputed {}, 90% after {:.1f} s, the last "
        "after {:.1f} s, one round {:.1f} s\n",
        found.run_cpu_ns.count(), millis(found.run_age_ns.quantile(0.5)) / 1000,
        found.count(Count::accounts_shocked), found.count(Count::accounts_recomputed),
        millis(found.recomputed_ns.quantile(0.9)) / 1000, millis(found.recomputed_ns.max()) / 1000,
        seconds_in(observed.one_round));
    const auto& turns = observed.storm_turns;
    if (turns.size() < 30) return;
    fmt::print(
        "ledger CPU in the fall, ms: longest turn {:.2f}, 30th longest {:.2f}, a node {:.0f}\n",
        millis(turns.back().count()), millis(turns[turns.size() - 30].count()),
        millis(std::accumulate(turns.begin(), turns.end(), Duration{}).count()) / 3);
}

void print_chatter(const Chatter& chatter, double seconds) {
    const auto rate = [&](std::uint64_t count) { return static_cast<double>(count) / seconds; };
    fmt::print(
        "a second: messages in {:.0f} out {:.0f}  usages {:.0f}  budgets {:.0f}  recalls {:.0f}  "
        "stocks {:.0f}  terms {:.0f}  asks {:.0f}  ledger_cores {:.2f}\n",
        rate(chatter.messages_in), rate(chatter.messages_out), rate(chatter.usages),
        rate(chatter.budgets), rate(chatter.recalls), rate(chatter.stocks), rate(chatter.terms),
        rate(chatter.asks), seconds_in(chatter.ledger_time) / seconds);
    fmt::print("MB/s to gateways:");
    for (const auto& [part, bytes] : chatter.bytes_out)
        fmt::print(" {} {:.1f}", part, static_cast<double>(bytes) / seconds / 1e6);
    fmt::print("\n");
}

void print_timeline(const audit::Findings& found) {
    fmt::print("yield by 100 ms:");
    for (const audit::Flow& window : found.timeline)
        fmt::print(" {:.3f}", window.yield().value_or(NAN));
    fmt::print("\nmissed per 1000:");
    for (const audit::Flow& window : found.timeline)
        fmt::print(" {:.1f}", 1000 * part(window.denied_valid, window.had_room));
    fmt::print("\n");
}

// The order of runs that lost: the account that has waited longest since its last.
double first_come(const ledger::RunCandidate& candidate) { return candidate.age_s; }

int run(int count, char** words) {
    const std::map<std::string, decltype(ledger::Policies::run_priority)> schedules{
        {"need", ledger::best_policies.run_priority}, {"first-come", first_come}};
    Trial trial{.recipe = {.seconds = 4.5, .orders_per_s = 300'000, .gateways = 12}};
    std::string kind = "shock";
    std::string shape = "market";
    std::string schedule = "need";
    int round_trip_us = 400;
    int loan_round_trip_us = 15;
    int centre_trip_ms = 0;
    int tick_us = 500;
    int ledger_stall_ms = 0;
    int agent_stall_ms = 0;
    int relay_stall_ms = 0;
    int blind_ms = static_cast<int>(trial.blind_max / 1ms);
    int grace_ms = static_cast<int>(trial.price_grace / 1ms);
    bool timeline = false;

    CLI::App app("Plays a workload through the shipped nodes on simulated time");
    app.add_option("--workload", kind)->check(CLI::IsMember(workload::kinds_by_name()));
    app.add_option("--folder", trial.folder, "A workload folder, in place of a generated one");
    app.add_option("--shape", shape)->check(CLI::IsMember(workload::shock_shapes_by_name()));
    app.add_option("--schedule", schedule)->check(CLI::IsMember(schedules));
    app.add_option("--fall", trial.recipe.shock_fall);
    app.add_option("--jitter", trial.jitter)->check(CLI::Range(0.0, 0.01));
    app.add_option("--rate", trial.recipe.orders_per_s);
    app.add_option("--tick-rate", trial.recipe.ticks_per_s);
    app.add_option("--seconds", trial.recipe.seconds);
    app.add_option("--seed", trial.recipe.seed);
    app.add_option("--gateways", trial.recipe.gateways);
    app.add_option("--accounts", trial.recipe.accounts);
    app.add_option("--risk-cores", trial.risk_cores)->check(CLI::Range(1, 1024));
    app.add_option("--round-trip-us", round_trip_us)->check(CLI::PositiveNumber);
    app.add_option("--centre-trip-ms", centre_trip_ms, "Added on the ledgers' links alone")
        ->check(CLI::Range(0, 1000));
    app.add_option("--one-in", trial.one_in, "Keeps one account in so many")
        ->check(CLI::Range(1, 100));
    app.add_option("--loan-round-trip-us", loan_round_trip_us, "0 for no lenders");
    app.add_option("--lenders-spin", trial.lenders_spin);
    app.add_option("--hot-limit", trial.recipe.hot_limit_orders);
    app.add_option("--tick-us", tick_us)->check(CLI::PositiveNumber);
    app.add_option("--ledger-stall-ms", ledger_stall_ms)->check(CLI::Range(0, 90));
    app.add_option("--agent-stall-ms", agent_stall_ms)->check(CLI::Range(0, 90));
    app.add_option("--relay-stall-ms", relay_stall_ms)->check(CLI::Range(0, 90));
    app.add_option("--agent-turn-ms", trial.agent_turn_ms, "The least and the most between turns");
    app.add_option("--leader-turn-ms", trial.leader_turn_ms, "The same for ledger nodes");
    app.add_option("--long-waits", trial.long_waits, "Their part of the gaps, and their mean ms");
    app.add_option("--late-ms-a-second", trial.late_ms_a_second)->check(CLI::Range(0, 1000));
    app.add_option("--blind-ms", blind_ms)->check(CLI::PositiveNumber);
    app.add_option("--grace-ms", grace_ms)->check(CLI::PositiveNumber);
    app.add_flag("--routed", trial.recipe.routed);
    app.add_flag("--faults", trial.faults);
    app.add_flag("--timeline", timeline);
    CLI11_PARSE(app, count, words);

    trial.recipe.kind = workload::kinds_by_name().at(kind);
    trial.recipe.shock_shape = workload::shock_shapes_by_name().at(shape);
    trial.policies.run_priority = schedules.at(schedule);
    trial.round_trip = round_trip_us * 1us;
    trial.loan_round_trip = loan_round_trip_us * 1us;
    trial.centre_trip = centre_trip_ms * 1ms;
    trial.tick = tick_us * 1us;
    trial.ledger_stall = ledger_stall_ms * 1ms;
    trial.agent_stall = agent_stall_ms * 1ms;
    trial.relay_stall = relay_stall_ms * 1ms;
    trial.blind_max = blind_ms * 1ms;
    trial.price_grace = grace_ms * 1ms;
    const auto observed = validate(trial.recipe).and_then([&] { return play(trial); });
    if (!observed) {
        fmt::print(stderr, "{}\n", observed.error());
        return 1;
    }
    print_yields(observed->findings);
    print_price_moves(observed->price_moves);
    print_safety(observed->findings);
    print_work(*observed);
    print_chatter(observed->chatter, trial.recipe.seconds);
    if (timeline) print_timeline(observed->findings);
    return 0;
}

}  // namespace
}  // namespace headroom::storms

int main(int count, char** words) { return headroom::storms::run(count, words); }
