// Who may use how much of an account's slack. Weight follows the orders, and a refused one first.
//
// Weight is one share for all scenarios, so sales of two holdings may each need over half of it,
// though they never lose in the same one. Gateways then earmark what their open orders rest on, and
// the weight is shared out afresh, over a loan of the rest.
#include <numeric>

#include "ledger/allocation/leveller.h"

namespace headroom::ledger {
namespace {

// Each gateway with weight is sent every new loan. So the more there are, the larger a part must
// be.
constexpr double sliver_orders_per_gateway = 0.6;
// But among many open orders any part lets some offset, so it is less the more there are.
constexpr double sliver_halved_by_orders = 100;
// A refused order that the probes don't explain gets at least this much more.
constexpr double sliver_part = 1.0 / 40;
// Weights are looked at this often, and moved unasked only if so much is in the wrong place.
constexpr Duration weigh_interval = 100ms;
// A probe sets a gateway's use if it explains this much of it.
constexpr double binding_part_min = 0.9;
constexpr double misplaced_part_max = 0.15;
// Covers a small move in the price before a refused order comes again.
constexpr double wanted_margin = 1.03;
// If there is weight to spare it gets this much, so that it can then be repriced.
constexpr double wanted_ample = 1.25;

}  // namespace

ScenarioSeat& Leveller::scenario_seat(Seat seat, Allocation& allocation) const {
    if (seat >= allocation.scenario_seats.size()) {
        allocation.scenario_seats.resize(sessions_.all().size());
    }
    return allocation.scenario_seats[seat];
}

// Weights are not saved. No update of an earlier session can reach a gateway any more, so its first
// report says just what it holds.
void Leveller::note_scenario_use(Seat seat, const Usage& usage, bool is_first,
                                 Allocation& allocation) {
    const bool is_blank = usage.weight_granted == 0 && usage.weight == 0 && usage.open == Probes{};
    if (is_blank && seat >= allocation.scenario_seats.size()) return;
    ScenarioSeat& counted = scenario_seat(seat, allocation);
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        allocation.open[probe] += static_cast<double>(usage.open[probe]) - counted.open[probe];
    }
    allocation.overheld += static_cast<double>(usage.overheld) - counted.overheld;
    if (is_first) counted = {.granted = usage.weight_granted};
    allocation.wants.on_opened(seat, counted.open, usage.open);
    counted.open = usage.open;
    counted.overheld = usage.overheld;
    const Weight weight = usage.weight + (counted.granted - usage.weight_granted);
    if (weight < std::exchange(counted.weight, weight)) allocation.weighed_at = {};
    if (usage.recalled != 0) counted.recalling = counted.keep != whole_weight;
    if (usage.recalled != 0) counted.leans = usage.leans != 0;
}

void Leveller::on_new_slack(AccountId id, Allocation& allocation) {
    for (Seat seat = 0; seat < allocation.scenario_seats.size(); ++seat) {
        ScenarioSeat& counted = allocation.scenario_seats[seat];
        counted.has_slack = false;
        if (counted.weight != 0) mark_changed(seat, id, allocation);
    }
}

double Leveller::earmark_in(AccountId id, Seat seat, std::size_t probe) const {
    const Earmark* earmark = office_.books.earmarks().find(id, seat);
    return earmark != nullptr ? (*earmark)[model_.probes[probe]] : 0;
}

// Finds the least weight that makes the order as cheap as any can, going by the probes.
void Leveller::weigh_want(AccountId id, Want& want, const Safety& safety,
                          Allocation& allocation) const {
    want.charge = want.cost;
    if (!safety.loan || safety.loan->lent().empty()) return;
    const ScenarioSeat& counted = scenario_seat(want.seat, allocation);
    if (want.weight < 0) want.weight = counted.has_slack ? part_of(counted.weight) : 0;
    const double used = allocation.seats[want.seat].used;
    const auto lent_in = [&](std::size_t probe) {
        return safety.loan->lent()[model_.probes[probe]];
    };
    const auto need_in = [&](std::size_t probe) {
        return want.losses[probe] * wanted_margin +
               (counted.open == Probes{} ? 0 : counted.open[probe] - used) -
               earmark_in(id, want.seat, probe);
    };
    const auto cost_at = [&](double weight) {
        double cost = 0;
        for (std::size_t probe = 0; probe < probe_count; ++probe) {
            cost = std::max(cost, need_in(probe) - weight * lent_in(probe));
        }
        return cost;
    };
    const double least = cost_at(1);
    const double saved = cost_at(want.weight) - least;
    // What the probes don't explain is lost in another scenario. If there is no money for that,
    // more weight is all that can help.
    const double spare = safety.fit.capacity - allocation.used_of(safety.fit.claimed);
    if (want.cost - saved > std::max(spare, 0.0) && least <= 0.1 * want.cost) {
        want.weight_wanted = std::min(1.0, 1.5 * want.weight + sliver_part);
    }
    if (saved <= 0.1 * want.cost) return;
    want.charge = std::clamp(want.cost - saved, least / wanted_margin, want.cost);
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        if (lent_in(probe) == 0) continue;
        const double weight = std::min((need_in(probe) - least) / lent_in(probe), 1.0);
        want.weight_wanted = std::max(want.weight_wanted, weight);
    }
}

// A gateway that this leader has never heard from may hold all that the others don't.
int Leveller::spare_weight(const Allocation& allocation) const {
    int spare = whole_weight;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (office_.books.holders()[seat].stage == Stage::vacant) continue;
        if (seat >= allocation.seats.size() || !allocation.seats[seat].reported) return 0;
        spare -= allocation.scenario_seats[seat].weight;
    }
    return spare;
}

// Weight is stocked like money, but none is kept back, as no order can borrow it.
void Leveller::aim_weights(const Allocation& allocation, double lent) {
    shares_.assign(seats_.size() + expected_, {});
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        shares_[place].weight = allocation.seats[seats_[place]].orders;
        shares_[place].free = lent * part_of(allocation.scenario_seats[seats_[place]].weight);
    }
    Flow flow = allocation.flow;
    double used = 0;
    for (const SeatState& seated : allocation.seats) used += seated.used;
    const double open_orders = flow.mean > 0 ? used / flow.mean : 0;
    flow.mean *= sliver_orders_per_gateway / (1 + open_orders / sliver_halved_by_orders) *
                 static_cast<double>(std::max(shares_.size(), few_gateways) - few_gateways);
    stock_by_demand({.spare = lent, .flow = flow}, shares_);
    double stock = 0;
    for (const Share& share : shares_) stock += share.target;
    aims_.clear();
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        aims_.push_back(stock > 0 ? shares_[place].target / stock : 0);
    }
}

// If its use keeps the account stopped and more weight would lower that, the weight that would end
// it. Otherwise zero.
double Leveller::weight_owed(AccountId id, Seat seat, const Safety& safety,
                             const Allocation& allocation) const {
    const double used = allocation.seats[seat].used;
    const ScenarioSeat& counted = allocation.scenario_seats[seat];
    if (used <= 0 || allocation.used_of(safety.fit.claimed) <= safety.least) return 0;
    const double weight = part_of(counted.weight);
    double owed = 0;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double lent = safety.loan->lent()[model_.probes[probe]];
        const double open = counted.open[probe] - earmark_in(id, seat, probe);
        if (open - weight * lent < binding_part_min * (used - allocation.seats[seat].reserved))
            continue;
        if (lent == 0) return 0;
        double slack = safety.room.by_scenario()[model_.probes[probe]] - safety.least;
        for (const Seat other : seats_) slack -= earmark_in(id, other, probe);
        owed = std::max(owed, std::min(1.0, open / std::max(slack, lent)));
    }
    return owed > part_of(counted.weight + 1) ? owed : 0;
}

// Those that lack least go first, so among rivals the one that was helped last stays ahead. But
// of rivals for one position, only the one that has the right to close it can use any weight.
void Leveller::serve_wants(AccountId id, const Safety& safety, const Allocation& allocation) {
    gaps_.clear();
    for (const Want& want : allocation.wants.all()) {
        const auto found = std::ranges::lower_bound(seats_, want.seat);
        if (want.weight_wanted <= 0 || found == seats_.end() || *found != want.seat) continue;
        const int rank = has_right(id, want.seat, Right::close) ? 0 : want.served ? 1 : 2;
        const double lacking =
            want.weight_wanted - part_of(allocation.scenario_seats[want.seat].weight);
        gaps_.push_back({.urgency = static_cast<int>((2 * rank + lacking) * whole_weight),
                         .amount = want.weight_wanted,
                         .place = static_cast<std::size_t>(found - seats_.begin())});
    }
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const double owed = weight_owed(id, seats_[place], safety, allocation);
        if (owed > 0 && std::ranges::find(gaps_, place, &Gap::place) == gaps_.end())
            gaps_.push_back({.urgency = INT_MAX, .amount = owed, .place = place});
    }
    std::ranges::sort(gaps_);
    double wanted = 0;
    std::erase_if(gaps_, [&](const Gap& gap) {
        const bool fits = wanted + gap.amount <= 1;
        wanted += fits ? gap.amount : 0;
        return !fits;
    });
    if (gaps_.empty()) return;
    const double ample = std::min(wanted_ample, 1 / wanted);
    double aimed = 0;
    bool suffices = true;
    for (const Gap& gap : gaps_) {
        aimed += aims_[gap.place];
        suffices = suffices && aims_[gap.place] >= gap.amount * ample;
    }
    if (suffices) return;
    const double scale = aimed < 1 ? std::min(1.0, (1 - wanted * ample) / (1 - aimed)) : 0;
    for (double& aim : aims_) aim *= scale;
    for (const Gap& gap : gaps_) aims_[gap.place] = gap.amount * ample;
}

// The order was refused with all the weight that recalls could bring, and is not known to lack
// room.
bool Leveller::needs_earmarks(Instant now, const Want& want, const Safety& safety,
                              const Allocation& allocation) const {
    if (!want.is_pressing() || !safety.fit.is_sure ||
        now - allocation.earmarked_at < weigh_interval ||
        want.weight < part_of(allocation.scenario_seats[want.seat].weight) / wanted_margin) {
        return false;
    }
    if (!safety.may_have_room(allocation, want, model_)) return false;
    return std::ranges::any_of(seats_, [&](Seat seat) {
        return seat != want.seat && allocation.scenario_seats[seat].leans;
    });
}

// All are asked, as earmarks make the loan smaller for whoever still rests on it. False once all
// have answered.
bool Leveller::ask_for_earmarks(AccountId id, Allocation& allocation) {
    bool is_awaited = false;
    for (const Seat seat : seats_) {
        ScenarioSeat& counted = allocation.scenario_seats[seat];
        counted.leans = false;
        is_awaited = is_awaited || counted.weight != 0;
        if (counted.weight == 0 || counted.recalling) continue;
        counted.keep = 0;
        counted.recalling = counted.must_earmark = true;
        mark_changed(seat, id, allocation);
    }
    return is_awaited;
}

void Leveller::level_weights(Instant now, AccountId id, const Safety& safety,
                             Allocation& allocation) {
    if (!safety.loan || safety.loan->lent().empty() || seats_.empty()) return;
    scenario_seat(sessions_.all().size() - 1, allocation);
    const auto is_unmet = [&](const Want& want) {
        return want.weight_wanted > part_of(allocation.scenario_seats[want.seat].weight + 1);
    };
    const auto& wants = allocation.wants.all();
    const auto unmet = std::ranges::find_if(wants, is_unmet);
    if (allocation.is_earmarking || safety.earmarks_asked_at > allocation.earmarked_at ||
        (unmet != wants.end() && needs_earmarks(now, *unmet, safety, allocation))) {
        allocation.earmarked_at = now;
        allocation.is_earmarking = ask_for_earmarks(id, allocation);
        if (allocation.is_earmarking) return;
    }
    if (unmet == wants.end() && now - allocation.weighed_at < weigh_interval) return;
    if (safety.fit.is_sure) allocation.weighed_at = now;

    aim_weights(allocation, safety.loan->lent().step * Slack::steps_max);
    serve_wants(id, safety, allocation);
    gaps_.clear();
    double lacking = 0;
    bool is_needed = unmet != wants.end();
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        const Weight weight = allocation.scenario_seats[seats_[place]].weight;
        const double gap = std::floor(aims_[place] * whole_weight) - weight;
        const bool is_wanting = gap > 0 && std::ranges::any_of(wants, [&](const Want& want) {
                                    return want.seat == seats_[place] && is_unmet(want);
                                });
        const bool is_owed = gap > 0 && weight_owed(id, seats_[place], safety, allocation) > 0;
        is_needed = is_needed || is_owed;
        if (gap > 0 && (is_wanting || is_owed || gap > 0.25 * weight))
            gaps_.push_back({is_wanting, gap, place});
        lacking += std::max(gap, 0.0);
    }
    std::ranges::sort(gaps_, std::greater<>());
    int spare = safety.fit.is_sure ? spare_weight(allocation) : 0;
    for (const Gap& gap : gaps_) {
        const int added = std::min(static_cast<int>(gap.amount), spare);
        if (added <= 0) break;
        ScenarioSeat& counted = allocation.scenario_seats[seats_[gap.place]];
        counted.granted += added;
        counted.weight += added;
        spare -= added;
        lacking -= added;
        mark_changed(seats_[gap.place], id, allocation);
    }
    if (lacking - spare <= (is_needed ? 0 : misplaced_part_max * whole_weight)) return;
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        ScenarioSeat& counted = allocation.scenario_seats[seats_[place]];
        // Unless another order needs it, those that rest on it keep enough to be repriced.
        double aim = aims_[place];
        for (std::size_t probe = 0; probe < probe_count && !is_needed; ++probe) {
            const double lent = safety.loan->lent()[model_.probes[probe]];
            const double leant = counted.open[probe] - allocation.seats[seats_[place]].used -
                                 earmark_in(id, seats_[place], probe);
            if (lent > 0) aim = std::max(aim, std::min(1.0, wanted_ample * leant / lent));
        }
        const auto keep = static_cast<Weight>(aim * whole_weight);
        if (counted.recalling || counted.weight <= keep + keep / 16) continue;
        counted.keep = keep;
        counted.recalling = true;
        mark_changed(seats_[place], id, allocation);
    }
}

}  // namespace headroom::ledger
