// What decides whether an account may trade, and how much may be granted.
#pragma once

#include <optional>

#include "ledger/escrow/pool.h"
#include "ledger/prices/sheets.h"
#include "ledger/statements/pledge.h"
#include "ledger/statements/sizing.h"

namespace headroom::ledger {

// A new limit that doesn't cover what gateways hold takes two steps.
enum class Step : std::uint8_t {
    in_force,  // The books have the latest limit that is known.
    pledged,   // They don't. What is held fits it, but not beside an allowance that is still out.
    frozen,    // It goes in once what is held fits it, or no gateway can approve.
};

// How what gateways hold compares with the room, as of the last review.
struct Fit {
    double claimed = 0;   // All budgets and debts, and fills that are on their way.
    double capacity = 0;  // What they may come to, beside what is held by scenario.
    double ceiling = 0;   // How much of that is worth leasing.
    double cushion = 0;
    Pace pace = Pace::one_of_few;
    bool is_fragile = false;  // A shock could take all of its spare.
    double swing = 0;        // What each unit of slope takes of the allowance, as the word is late.
    double by_scenario = 0;  // So much of the capacity is meant to go out by scenario,
    double with_lender = 0;  // and so much is in the lender's drawer.
    Bound bound;
    double unleasable = 0;  // Of the capacity. No order could pass without so much allowance.
    double leasable = 0;    // The ceiling but for the pledge.
    // No grant may use this part of the capacity, as a gateway that is cut off may be leaning on
    // it.
    double pledged = 0;
    bool awaits_pledge = false;  // More would be granted but for that.
    bool keeps_pledge = false;   // What is claimed, with its debts, is within it.
    // `claimed` fits in each scenario in which a gateway could approve. Nothing is granted
    // otherwise.
    bool is_sure = false;
    bool is_open = false;     // That is every scenario.
    bool has_prices = false;  // Without fresh ones nothing is sure, granted or blocked.

    [[nodiscard]] bool may_grant() const { return is_open && has_prices; }
};

struct Safety {
    Terms terms;
    std::uint64_t stop_version = 0;  // The version that carries the present stop, or its end.
    Terms told;                      // The last that went to gateways.
    std::uint64_t confirmed = 0;     // The version that all who may have terms have confirmed.
    Pledges pledges;
    bool wants_pledge = false;  // An order needs what is pledged.
    bool terms_changed = false;
    std::array<bool, lane_count> has_new_debt{};  // It waits for a review in that lane.
    Step step = Step::in_force;
    std::optional<records::RunCompleted> pending_run;
    // Set while that waits for a pledge to end. The room then rests on the run that the books have,
    // and the allowance is at most this.
    std::optional<double> run_leaves;
    Fit fit;

    bool needs_valuing = true;  // The room may be too high.
    bool needs_summing = true;  // The three below are out of date.
    double least = 0;
    double most = 0;
    Capacity capacity;
    Instant valued_at;
    double valued_least = 0;  // Before the fills since.

    // Fills that were booked a moment ago, and that their gateways may still be counting.
    double just_booked = 0;
    Instant just_booked_until;

    double slide = 0;  // What prices have cost lately.
    double slide_max = 0;
    Instant looked_at;
    bool is_roomy = false;
    std::uint64_t looked_at_version = 0;
    Instant terms_set_at;
    double listed_lately = 0;
    Instant listed_at;
    Instant ceiling_due;
    double ceiling_part = 0;

    Instant reckoned_at;  // When an operator, a fill with no token or a takeover last called for a
    Instant judged_at;    // ruling, and when the orders of the last whole one were asked for.
    Instant run_at;       // When a run confirmed its prices, until a ruling has followed.
    // While it is suspect: the last run that began before it was. That one confirms no prices.
    std::optional<std::uint64_t> run_before_suspicion;
    Instant inquest_at;
    double proved_excess = 0;  // By the last ruling, unless the positions alone explain it.
    std::uint8_t proved_in = 0;
    Instant deficit_since;
    Instant alerted_at;
    Instant moved_at;  // When its prices were last far from its run's.

    Room room;
    Listing listing;

    void value(Instant now, const Basis& basis, Marks& marks) {
        room.value(basis, marks);
        valued_at = now;
        valued_least = model::least(room.by_scenario());
        needs_valuing = false;
        needs_summing = true;
    }

    // The pending run, if the room rests on it.
    [[nodiscard]] const records::RunCompleted* tried_run() const {
        return pending_run && !run_leaves ? &*pending_run : nullptr;
    }
    // An order that can't deepen it has room.
    [[nodiscard]] double own_deficit() const { return std::clamp(-least, 0.0, room.depth_max()); }
    // In a ruling.
    [[nodiscard]] bool do_prices_count() const {
        return run_at != Instant{} || deficit_since != Instant{};
    }
    [[nodiscard]] bool is_shocked(double threshold) const {
        return room.largest_move() > threshold;
    }
};

}  // namespace headroom::ledger
