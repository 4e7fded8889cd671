#include "ledger/allocation/stocker.h"

#include <numeric>

namespace headroom::ledger {
namespace {

// An account is nearly full once its spare is less than this part of what its open orders take,
// plus as much again, up to so many mean orders. It stays so until it has twice that.
constexpr double full_orders = 60;
constexpr double full_part = 0.25;
// Slack is lent if it is at least this part of the spare, and the spare is less than so many large
// orders or the last part of the slack.
constexpr double slack_part_min = 0.25;
constexpr double slack_within_orders = 16;
constexpr double spare_part_min = 0.02;
// A shard with no more than so many accounts times gateways lends it before it sees any order.
constexpr std::size_t blind_stakes_max = 8192;
constexpr Duration slack_after_refusal = 5s;

// With a late word slope takes room too. If that is this part of the spare, money serves while it
// can.
constexpr double dear_part = 0.01;

// Without quick loans, stocks get this part of the slack. The rest bears fills and prices, so that
// they stop nothing.
constexpr double slow_stocked_part = 0.8;
// A scenario with less than this part of the largest slack may be the next to be full.
constexpr double unstocked_part = 0.01;
// Stocks are looked at this often, and one is changed if it is off by this part.
constexpr Duration stock_interval = 100ms;
constexpr double stock_band = 0.25;
// Each stock is a long message. So the more gateways there are, the larger one must be,
constexpr double sliver_orders_per_gateway = 0.6;
constexpr std::size_t few_gateways = 8;
// but among many open orders any part lets some offset.
constexpr double sliver_halved_by_orders = 100;

// A refused order gets up to this part more, so that it can be repriced.
constexpr float wanted_extra = 0.25;
// Gateways count in floats, and report their open orders rounded down.
constexpr float rounding = 1e-4;
constexpr float rounding_extra = 0.005;

const Pool::Holder nobody;

bool is_served(const Want& want) { return want.is_by_scenario && want.served; }

}  // namespace

double Stocker::times_within_room(AccountId id, const Safety& safety, const Allocation& allocation,
                                  const Want& want) const {
    const Pool* pool = escrow_.pool(id);
    model::Losses open = pool != nullptr ? pool->open() : model::Losses{};
    for (std::size_t probe = 0; probe < probe_count; ++probe)
        open[model_.probes[probe]] = allocation.open[probe];
    const model::RoughLosses losses = want.by_scenario();
    const double depth = std::max(-safety.least, 0.0);
    return -model::most_of([&, depth, &room = safety.room.by_scenario()](std::size_t s) {
        const double times = (room[s] + depth - open[s]) / (losses[s] > 0 ? losses[s] : 1);
        return losses[s] > 0 ? -times : -HUGE_VAL;
    });
}

Counting Stocker::counting_for(Instant now, const Safety& safety,
                               const Allocation& allocation) const {
    if (allocation.habit == Habit::casual) return Counting::money;
    const Flow& flow = allocation.flow;
    const double used = allocation.used_of(safety.fit.claimed);
    const double spare = safety.fit.capacity - used;
    const double open = used + safety.least - safety.capacity.all;
    const auto is_beyond_money = [&](const Want& want) {
        return is_served(want) && want.worst() > safety.fit.capacity;
    };
    if (safety.fit.swing * (safety.most - safety.least + open) > dear_part * spare &&
        safety.fit.swing > 0 && spare > flow.mean &&
        std::ranges::none_of(allocation.wants.all(), is_beyond_money)) {
        return Counting::money;
    }
    const double near = std::min(full_orders * flow.mean, open) + full_part * open;
    if ((near > 1e-3 && spare < near * (allocation.counting == Counting::whole ? 2 : 1)) ||
        std::ranges::any_of(allocation.wants.all(), is_served)) {
        return Counting::whole;
    }
    const double slack = safety.most - safety.least;
    if (slack <= 1e-3) return Counting::money;
    if (allocation.refused_at != Instant{} && now - allocation.refused_at < slack_after_refusal)
        return Counting::slack;
    const double lenience = allocation.counting == Counting::money ? 1 : 2;
    const bool is_needed =
        office_.books.size() * office_.settings.topology.gateways <= blind_stakes_max ||
        spare < lenience * spare_part_min * slack ||
        (flow.orders_per_s > 0.1 && spare < lenience * slack_within_orders * flow.large);
    return is_needed && lenience * slack > slack_part_min * spare ? Counting::slack
                                                                  : Counting::money;
}

double Stocker::stocked_part(const Allocation& allocation) const {
    const bool is_stocked = allocation.counting != Counting::money && roster_.loans != Loans::quick;
    return is_stocked ? slow_stocked_part : 0;
}

void Stocker::begin_plans(const Pool& pool, const Safety& safety, const Allocation& allocation) {
    const double beside =
        safety.room.drift() + allocation.used_of(safety.fit.claimed) - safety.own_deficit();
    model::for_scenarios([&, beside, &room = safety.room.by_scenario()](std::size_t s) {
        free_[s] = room[s] - beside - pool.held()[s];
    });
    plans_.resize(roster_.seats.size());
    for (std::size_t place = 0; place < plans_.size(); ++place) {
        Plan& plan = plans_[place];
        plan.seat = roster_.seats[place];
        plan.holder = pool.holder(plan.seat) != nullptr ? pool.holder(plan.seat) : &nobody;
        plan.is_wanted = plan.is_urgent = false;
        plan.share = plan.slope = 0;
        if (!plan.holder->has_stock) continue;
        model::for_scenarios([this, &holder = *plan.holder](std::size_t s) {
            const float unused = holder.held[s] - holder.open[s] * (1 + 10 * rounding);
            free_[s] += unused > 0 ? unused : 0;
        });
    }
}

// False if it doesn't fit.
bool Stocker::plan_want(const Want& want, Plan& plan) {
    const Pool::Holder& holder = *plan.holder;
    const model::RoughLosses losses = want.by_scenario();
    const float step = 4 * (want.worst() / ByScenario::steps_max + holder.open.step);
    const auto kept = [&](std::size_t s) {
        const float open = holder.open[s] * (1 + 10 * rounding);
        return holder.has_stock ? std::min(holder.held[s], open) : holder.held[s];
    };
    const auto least = [&](std::size_t s) {
        return (holder.open[s] + losses[s]) * (1 + rounding) + holder.open.step;
    };
    bool is_met = true;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        plan.wanted[s] = 0;
        if (losses[s] <= 0) continue;
        const double left = free_[s] + kept(s) - least(s) - step;
        if (left < 0) return false;
        const double extra = wanted_extra * losses[s] + rounding_extra * holder.open[s];
        plan.wanted[s] = least(s) + static_cast<float>(std::min(extra, left / 2));
        is_met = is_met && holder.stock[s] >= least(s);
    }
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        if (losses[s] > 0) free_[s] -= std::max(plan.wanted[s] + step - kept(s), 0.0F);
    }
    plan_slope(want, plan);
    plan.is_urgent = plan.is_urgent || !is_met;
    return true;
}

void Stocker::plan_slope(const Want& want, Plan& plan) {
    const Pool::Holder& holder = *plan.holder;
    plan.slope = (1 + rounding_extra) * holder.open.slope + (1 + wanted_extra) * want.slope;
    plan.is_wanted = true;
    plan.is_urgent = holder.stocking == Pool::Stocking::unknown ||
                     holder.stock.slope < holder.open.slope + want.slope;
}

// Among rivals, one that was helped last stays ahead. But of rivals for one position, only the one
// that has the right to close it can use any room.
void Stocker::plan_wants(AccountId id, const Allocation& allocation) {
    for (int rank = 0; rank < 3; ++rank) {
        for (const Want& want : allocation.wants.all()) {
            const auto plan = std::ranges::lower_bound(plans_, want.seat, {}, &Plan::seat);
            if (!is_served(want) || plan == plans_.end() || plan->seat != want.seat) continue;
            const bool has_right =
                sessions_.all()[want.seat].has_unspent(office_.books.account(id), Right::close);
            const bool was_helped = model::largest(plan->holder->stock) >= want.worst();
            if (rank != (has_right ? 0 : was_helped ? 1 : 2) || plan_want(want, *plan)) continue;
            // A sale of worthless options loses only by rounding, which its gateway leaves out.
            plan->wanted.fill(0);
            plan_slope(want, *plan);
        }
    }
}

void Stocker::plan_shares(const Allocation& allocation, double largest) {
    shares_.assign(plans_.size() + roster_.expected, {});
    double open = 0;
    for (std::size_t place = 0; place < plans_.size(); ++place) {
        const Plan& plan = plans_[place];
        const SeatState& seated = allocation.seats[plan.seat];
        shares_[place].weight = seated.visits;
        shares_[place].free = plan.holder->stock.slope;
        open += std::max(seated.used, plan.holder->open.slope);
    }
    Flow flow = allocation.flow;
    const double open_orders = flow.mean > 0 ? open / flow.mean : 0;
    flow.mean *= sliver_orders_per_gateway / (1 + open_orders / sliver_halved_by_orders) *
                 static_cast<double>(std::max(shares_.size(), few_gateways) - few_gateways);
    stock_by_demand({.spare = largest, .flow = flow}, shares_);
    double all = 0;
    for (const Share& share : shares_) all += share.target;
    for (std::size_t place = 0; all > 0 && place < plans_.size(); ++place)
        plans_[place].share = shares_[place].target / all;
}

ByScenario Stocker::stock_for(const Plan& plan, double largest) const {
    const ByScenario& open = plan.holder->open;
    static constexpr model::RoughLosses nothing{};
    const auto amount = [&, share = plan.share,
                         &wants = plan.is_wanted ? plan.wanted : nothing](std::size_t s) {
        const double own = share * free_[s];
        const double wanted = wants[s];
        const double opened = open[s];
        return own > 0 ? own + (opened > wanted ? opened : wanted) : wanted;
    };
    const double slope = plan.share > 0
                             ? plan.share * largest + std::max<double>(open.slope, plan.slope)
                             : plan.slope;
    return model::rounded(model::Rounding::up, amount, slope);
}

// With less than was planned, if that doesn't fit yet: just what an order waits for, or the cuts.
bool Stocker::restock(AccountId id, const Safety& safety, Plan& plan, ByScenario stock,
                      bool must_cut) {
    const auto grant = [&] {
        const model::Losses& room = safety.room.by_scenario();
        if (!escrow_.grant_stock(id, plan.seat, stock, room, safety.fit.bound)) return false;
        stocked_.push_back(plan.seat);
        return true;
    };
    if (grant()) return true;
    if (plan.is_urgent && std::exchange(plan.share, 0) > 0) {
        stock = stock_for(plan, 0);
        if (grant()) return true;
    }
    if (!must_cut) return false;
    const ByScenario& before = plan.holder->stock;
    const float slope = std::min(stock.slope, before.slope);
    stock = model::rounded(model::Rounding::down,
                           [&](std::size_t s) { return std::min(stock[s], before[s]); });
    stock.slope = slope;
    grant();
    return false;
}

Stocker::Outcome Stocker::level(Instant now, AccountId id, const Safety& safety,
                                Allocation& allocation) {
    stocked_.clear();
    const Counting counting = counting_for(now, safety, allocation);
    if (std::exchange(allocation.counting, counting) != counting) {
        allocation.stocks_due = {};
        return {.needs_review = true, .is_unfinished = true};
    }
    const Pool* pool = escrow_.pool(id);
    const double part = stocked_part(allocation);
    const bool has_wants = std::ranges::any_of(allocation.wants.all(), is_served);
    const bool is_in_the_way =
        safety.capacity.where_stocked <=
        std::max(safety.capacity.all,
                 safety.room.drift() + safety.fit.claimed - safety.own_deficit());
    const double wanted_before = std::exchange(allocation.wanted_money, 0);
    const double slope_before = std::exchange(allocation.wanted_slope, 0);
    if (pool == nullptr || roster_.seats.empty() ||
        (!has_wants && part == 0 && !pool->has_stocks()) ||
        (!has_wants && !is_in_the_way && now < allocation.stocks_due)) {
        return {.needs_review = wanted_before > 0};
    }

    begin_plans(*pool, safety, allocation);
    plan_wants(id, allocation);
    const double money = std::max(model::least(free_), 0.0);
    const double most = model::most_of([&](std::size_t s) { return free_[s]; }) - money;
    const double largest = part * (1 - unstocked_part) * most;
    model::for_scenarios([this, part, level = money + unstocked_part * most](std::size_t s) {
        free_[s] = part * (free_[s] - level);
    });
    if (largest > 1e-3) plan_shares(allocation, largest);

    const bool is_urgent = std::ranges::any_of(plans_, &Plan::is_urgent);
    const bool is_due = now >= allocation.stocks_due;
    Outcome outcome;
    for (const bool urgent_turn : {true, false}) {
        for (Plan& plan : plans_) {
            const Pool::Holder& holder = *plan.holder;
            if (plan.is_urgent != urgent_turn) continue;
            if (!plan.is_wanted && plan.share == 0 && holder.stock.empty()) continue;
            if (!plan.is_wanted && !is_due && !is_urgent && !is_in_the_way) continue;
            const ByScenario stock = stock_for(plan, largest);
            const float rise =
                model::most_of([&](std::size_t s) { return stock[s] - holder.stock[s]; });
            const float cut = model::most_of([&](std::size_t s) {
                return holder.stock[s] - stock[s] -
                       0.05F * std::max(stock[s] - holder.open[s], 0.0F);
            });
            const double band = stock_band * plan.share * largest + stock.step;
            const bool must_cut = holder.stocking == Pool::Stocking::unknown || stock.empty() ||
                                  cut > (is_urgent || is_in_the_way ? 0 : band);
            if (!plan.is_urgent && !must_cut && !(is_due && rise > band)) continue;
            if (restock(id, safety, plan, stock, must_cut)) continue;
            outcome.is_unfinished = safety.terms.lets_trade() && safety.fit.has_prices;
            allocation.wanted_slope += std::max(stock.slope - holder.held.slope, 0.0F);
            if (plan.is_urgent) {
                const double spare = safety.fit.capacity - allocation.used_of(safety.fit.claimed);
                allocation.wanted_money = std::max(spare - money, 1e-6);
                outcome.lacks_room = true;
            }
        }
    }
    if (is_due && !outcome.is_unfinished) allocation.stocks_due = now + stock_interval;
    outcome.stocked = stocked_;
    outcome.needs_review = !stocked_.empty() || allocation.wanted_money != wanted_before ||
                           allocation.wanted_slope > slope_before;
    return outcome;
}

}  // namespace headroom::ledger
