// What an audit found. Each thread fills one Findings, and they are merged at the end.
#pragma once

#include <fmt/core.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "audit/histogram.h"

namespace headroom::audit {

enum class Violation : std::uint8_t {
    overspend,
    stale_approval,
    lost_approval,
    unacknowledged,
    double_charge,
    leaked_budget,
    fill_count,
    fill_late,
    unanswered,
    wrong_limit,
    undercharge,
    over_credit_margin,
    over_daily_value,
    beyond_terms,
    late_reaction,
    broken_spread,
    off_tick,
};
inline constexpr std::size_t violation_kinds = 17;
std::string_view name_of(Violation violation);

// Where the room was, for an order that had room and was denied.
enum class Cause : std::uint8_t { elsewhere, release, prices, counted_apart, fault, not_margin };
inline constexpr std::array cause_names{"on_another_gateway", "in_a_release",   "held_for_prices",
                                        "counted_apart",      "behind_a_fault", "not_margin"};

inline constexpr std::int64_t never = INT64_MAX / 2;
inline constexpr std::int64_t window_ns = 100'000'000;
inline constexpr std::int64_t answer_ns_max = 50'000;
// How long after a tick an approval may rest on older prices: with no fault, and with any.
inline constexpr std::int64_t reaction_allowed_ns = 5'000'000;
inline constexpr std::int64_t blind_ns_max = 50'000'000;
// How old the prices behind a close verdict may be.
inline constexpr std::int64_t price_resolution_ns = 1'000'000;
// The least that a round trip between two machines takes.
inline constexpr std::int64_t network_trip_ns = 10'000;

// What became of some set of orders. Repeats of an order id count only as `orders` and `late`.
struct Flow {
    std::uint64_t orders = 0;
    std::uint64_t late = 0;
    std::uint64_t had_room = 0;
    std::uint64_t denied_valid = 0;
    std::uint64_t late_valid = 0;  // Had room and was approved, but late.
    std::uint64_t approved = 0;
    std::uint64_t ideal = 0;
    std::uint64_t floor_had_room = 0;  // For a central checker that learns of releases late.
    std::uint64_t floor_denied = 0;
    double had_room_charge = 0;
    double missed_charge = 0;
    double approved_charge = 0;
    double ideal_charge = 0;

    Flow& operator+=(const Flow& other);
    [[nodiscard]] std::optional<double> yield() const;
};

// A change of a shard's leader that a fault caused.
struct LeaderChange {
    std::uint32_t shard = 0;
    bool was_killed = false;
    std::int64_t fault_ns = 0;
    std::int64_t first_grant_ns = 0;
    std::int64_t last_grant_ns = 0;  // Of the gateways that had no fault of their own meanwhile.
};

// When, where and why an order that had room was denied.
struct Denial {
    static constexpr std::int64_t step_ns = 10'000'000;

    std::int64_t step = 0;  // From the start.
    std::uint32_t shard = 0;
    std::uint8_t reason = 0;

    friend auto operator<=>(const Denial&, const Denial&) = default;
};

// Entry i is for accounts with room for fewer than 10^i mean orders; the last is for the rest.
inline constexpr std::size_t scarcity_classes = 6;

// Counts that threads add up.
enum class Count : std::uint8_t {
    fills,
    asked,
    closing_approvals,
    unsound_closings,
    over_true_limit,
    over_true_limit_after_reaction,
    over_by_passed_bids,
    over_pending_limit,
    overspend_in_doubt,
    unacknowledged_lost,
    unseen_by_client,
    expired_on_sound_gateway,  // No fault had hit it for a lease term.
    runs_below_model,
    accounts_shocked,
    accounts_recomputed,
};
inline constexpr std::size_t count_kinds = static_cast<std::size_t>(Count::accounts_recomputed) + 1;

struct Findings {
    static constexpr std::uint64_t examples_max = 5;

    std::array<std::uint64_t, violation_kinds> violations{};
    std::vector<std::string> examples;  // The first few violations of each kind, as sentences.
    std::uint64_t orders = 0;
    std::uint64_t approved = 0;

    std::array<std::uint64_t, count_kinds> counts{};
    std::array<std::uint64_t, 256> answers{};       // By Reason.
    std::array<std::uint64_t, 256> denied_valid{};  // By Reason.
    std::array<std::uint64_t, cause_names.size()> causes{};
    std::vector<Flow> timeline;  // By the window of the intended arrival.
    std::map<Denial, std::uint64_t> denials;
    std::array<Flow, scarcity_classes> by_scarcity;
    Flow hot;  // The busiest 1% of accounts.
    Flow cold;
    Flow busiest;
    Flow first_orders;    // Of each account.
    Flow option_traders;  // Accounts with options in a quarter of their orders.
    Flow shock_second;
    double linear_charge = 0;   // For approved stocks and futures, with the product that it is
    double linear_product = 0;  // compared with.
    Histogram check_ns, answer_ns, saved_ns, fill_lag_ns, run_age_ns, run_cpu_ns;
    Histogram local_check_ns, asked_answer_ns;
    Histogram reaction_ns;  // Of each unsound approval on a connected gateway.
    std::string slowest_reaction;
    Histogram recomputed_ns;  // From the shock to each shocked account's next calm run.

    // These are set once, for the whole history.
    std::uint64_t accounts = 0;
    std::uint64_t ticks = 0;
    std::uint32_t share_index = 0;
    std::uint32_t share_count = 1;
    std::int64_t start_ns = 0;
    std::optional<std::int64_t> shock_ns;  // The first tick past the threshold.
    std::optional<std::int64_t> reclaim_ns_max;
    std::vector<LeaderChange> failovers;
    std::size_t clocks = 1;
    std::int64_t clock_doubt_ns = 0;
    std::int64_t tape_doubt_ns = 0;
    // By CreditLevel and CreditKind: the largest part of such a limit that an approval left in use.
    std::array<std::array<double, 2>, 4> credit_used{};

    [[nodiscard]] std::uint64_t count(Violation kind) const {
        return violations[static_cast<std::size_t>(kind)];
    }
    [[nodiscard]] std::uint64_t count(Count kind) const {
        return counts[static_cast<std::size_t>(kind)];
    }
    [[nodiscard]] bool clean() const { return violations == decltype(violations){}; }
    [[nodiscard]] Flow total() const;

    void add(Count kind) { ++counts[static_cast<std::size_t>(kind)]; }
    template <class... Args>
    void add(Violation kind, std::int64_t time_ns, fmt::format_string<Args...> what,
             Args&&... args) {
        if (++violations[static_cast<std::size_t>(kind)] > examples_max) return;
        examples.push_back(fmt::format("{} at {:.6f} s: {}", name_of(kind),
                                       static_cast<double>(time_ns - start_ns) * 1e-9,
                                       fmt::format(what, std::forward<Args>(args)...)));
    }
    void merge(const Findings& other);
};

}  // namespace headroom::audit
