#include "ledger/bounds.h"

namespace headroom::ledger {
namespace {

// A bound is made again once prices have used up this part of its reach.
constexpr double reach_used_max = 0.35;
// The reach of an account whose run saw no holdings, which no move takes past the threshold.
constexpr double unlimited_reach = model::grid_reach;

}  // namespace

std::uint32_t cover_for(double reach, std::uint32_t present_cover) {
    const double steps = reach / cover_step;
    std::uint32_t cover = 0;
    for (const std::uint32_t wider : {1, 2, 3, 4, 5, 7, 8, 12, 15, 17, 21, 24, 28, 32}) {
        const bool needs_no_slack = wider <= std::max(2U, present_cover);
        if (wider <= (needs_no_slack ? steps : 0.76 * steps)) cover = wider;
    }
    return cover;
}

Quantity uncertified(const AccountBook& book, const model::Outcome& outcome,
                     const ClosingStake& stake, bool absorbed) {
    // An entry lasts as long as its incarnation, so late in the day nearly all are empty.
    const auto is_empty = [](const ClosingStake& each) {
        return each.held() == 0 && each.spent.snapshot == 0;
    };
    if (is_empty(stake)) return 0;
    Quantity held = 0;
    for (const ClosingStake& other : book.closings) {
        if (other.key != stake.key || is_empty(other)) continue;
        if (&other < &stake) return 0;
        held += other.held() - (absorbed ? other.spent.snapshot : 0);
    }
    return held <= 0 ? 0 : std::max<Quantity>(0, held - closable_of(outcome, stake.key));
}

// The largest move of anything that the run saw, from its price then to the reference price. Once
// that is surely past the threshold, an upper bound does.
double Bounds::drift() {
    BoundCache::Cell& cell = cache_.drift;
    const double moved = prices_.odometer() - cell.odometer;
    if (moved == 0) return cell.value;
    if (moved < 1) {
        const double doubt = (1 + cell.value) * std::expm1(moved);
        if (cell.value - doubt > threshold_) return cell.value + doubt;
    }
    cell = {0, prices_.odometer()};
    for (const model::Sensitivity& held : book_.outcome.sensitivities) {
        cell.value = std::max(cell.value,
                              model::move_between(held.price, prices_.all()[raw(held.underlying)]));
    }
    return cell.value;
}

double Bounds::calm_reach() {
    if (book_.outcome.sensitivities.empty()) return unlimited_reach;
    return shocked() ? 0 : std::log((1 + threshold_) / (1 + drift()));
}

// A fill is there to stay, so one that the move has made cheaper pays for one that it has made
// dearer. An order may be cancelled, and gives no such credit.
void Bounds::count_lots() {
    BoundCache::Lots& counted = cache_.lots;
    counted = {{0, prices_.odometer()}, 0, book_.unabsorbed, book_.own.resting};
    for (const auto* lots : {&book_.resting_lots, &book_.fresh_lots, &book_.snapshot_lots}) {
        for (const Lot& lot : *lots) {
            const auto& [multiplier, staleness] = prices_.traits(lot.instrument);
            const model::Quote quotes = prices_.quote(lot.instrument);
            const model::SideQuote quote = lot.side == Side::buy ? quotes.buy : quotes.sell;
            const auto quantity = static_cast<double>(lot.quantity);
            const double over_mark = lot.cost - quantity * quote.mark;
            const double margin = quantity * quote.loss * multiplier;
            const double rise = margin - lot.charged +
                                (lot.side == Side::buy ? over_mark : -over_mark) * multiplier;
            counted.rise.value += lots == &book_.resting_lots ? std::max(0.0, rise) : rise;
            counted.growth += margin * staleness;
        }
    }
}

// A busy account has thousands of lots, so they are counted again only when the fills and moves
// since the last count could come to `doubt_max`. Until then the worst is assumed.
double Bounds::lots_rise(double doubt_max) {
    const BoundCache::Lots& counted = cache_.lots;
    const double moved = prices_.odometer() - counted.rise.odometer;
    if (moved < model::staleness_move_max && book_.own.resting == counted.resting) {
        const double uncounted = std::abs(to_double(book_.unabsorbed - counted.unabsorbed));
        const double doubt = counted.growth * std::expm1(moved) +
                             uncounted * prices_.staleness_max() * model::grid_reach;
        if (doubt <= doubt_max) return counted.rise.value + doubt;
    }
    count_lots();
    return counted.rise.value;
}

double Bounds::charge_at_market(const ClosingKey& key, Quantity quantity) const {
    if (quantity <= 0) return 0;
    const Price mark = price_near(prices_.quote(key.instrument).buy.mark);
    return static_cast<double>(quantity) *
           to_double(prices_.unit_charge(key.instrument, key.side, mark));
}

// A run certifies closings only at its own prices, and its bound still counts on the gains of a
// position that may be gone. So past the threshold they take room like any other order.
double Bounds::closings_charge(double reach) {
    double charge = 0;
    for (const ClosingStake& stake : book_.closings) {
        const double move = std::min(drift() + reach, 1.0);
        charge += charge_at_market(stake.key, stake.held()) *
                  (1 + prices_.traits(stake.key.instrument).staleness * move);
    }
    return charge;
}

// The threshold accepts charges as stale as a move of its own size makes most. Only old orders, or
// orders in names that the run didn't see, can be staler, and the excess counts. So do closing
// orders that a new run no longer certifies.
Money Bounds::calm_capacity() {
    const double accepted = prices_.staleness_median() * threshold_ * to_double(exposure_);
    const double doubt_max = std::max(accepted, to_double(book_.limit - exposure_)) / 4;
    double excess = marks_.rises + lots_rise(doubt_max) - accepted;
    if (excess > 0) excess = marks_.rises + lots_rise(excess / 2) - accepted;
    excess = std::max(0.0, excess);
    for (const ClosingStake& stake : book_.closings) {
        excess += charge_at_market(stake.key, uncertified(book_, book_.outcome, stake, false));
    }
    return book_.limit - money_above(excess);
}

const BoundCache::Cell& Bounds::bound(std::size_t rung) {
    BoundCache::Cell& cell = cache_.bounds[rung];
    const Lean lean = prices_.lean();
    const double moved = prices_.odometer() - cell.odometer;
    // Two holds may lean the same way, but from different prices.
    if (cell.lean == lean && moved <= (lean == Lean::none ? reach_used_max * rungs[rung] : 0)) {
        return cell;
    }
    const double move = std::expm1(rungs[rung]);
    const double low = 1 - (lean == Lean::up ? std::min(move, lean_against_max) : move);
    const double high = 1 + (lean == Lean::down ? std::min(move, lean_against_max) : move);
    const Money limit = model::bound_at(book_.outcome, prices_.all(), (high - low) / (high + low),
                                        (high + low) / 2);
    cell = {to_double(limit), prices_.odometer(), lean};
    return cell;
}

Footing Bounds::at_rung(std::size_t rung) {
    const BoundCache::Cell& cell = bound(rung);
    const double limit = cell.value + to_double(book_.transfers_since_run);
    const double reach = rungs[rung] - (prices_.odometer() - cell.odometer);
    const double move = std::expm1(reach);
    const double exposure = to_double(exposure_);
    const double open = std::max(0.0, to_double(exposure_ - book_.unabsorbed - book_.own.resting));

    // What one unit of budget can come to need, if it is spent on the instrument whose charges go
    // stale fastest. A gateway's prices may be a step from ours, and its use a band from its
    // report.
    const double staleness = prices_.staleness_max();
    const double unswept = staleness * std::expm1(marks_.unswept);
    const double growth = rise_ignored + (1 + rise_ignored) * staleness * (move + step_move);
    const double open_cost = 1 + growth + unswept;
    const double free_cost = 1 + growth + report_band * unswept;

    const double doubt_max = 0.003 * std::abs(limit) + 0.03 * std::abs(limit - exposure);
    double slack = limit - exposure - open * (open_cost - 1) - marks_.rises - lots_rise(doubt_max);
    slack -= cache_.lots.growth * move + closings_charge(move) + staleness * marks_.lagging;
    if (marks_.unmarked > 0) slack -= staleness * marks_.unmarked * std::min(drift(), 1.0);
    const double capacity = std::min(limit, exposure + slack / (slack > 0 ? free_cost : open_cost));
    return {std::min(book_.limit, money_below(capacity)), reach};
}

Money Bounds::prospect() {
    if (calm_reach() >= rungs.front()) return book_.limit;
    const Money limit = money_below(bound(0).value);
    const bool beyond_grid = limit <= money_below(-to_double(money_max) / 2);
    return beyond_grid
               ? book_.limit
               : std::min(room_under(book_.cap, book_.outcome), limit + book_.transfers_since_run);
}

}  // namespace headroom::ledger
