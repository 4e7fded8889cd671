#include "ledger/bounds.h"

namespace headroom::ledger {

namespace {
// The rises of lots are counted again once prices have moved this far.
constexpr double lots_allowance = 0.0025;
}  // namespace

Quantity uncertified(const AccountBook& book, const model::Outcome& outcome,
                     const ClosingStake& stake, bool absorbed) {
    Quantity held = 0;
    for (const ClosingStake& other : book.closings) {
        if (other.key != stake.key) continue;
        if (&other < &stake) return 0;
        held += other.held() - (absorbed ? other.spent.snapshot : 0);
    }
    return held <= 0 ? 0 : std::max<Quantity>(0, held - closable_of(outcome, stake.key));
}

double Bounds::drift() {
    BoundCache::Cell& cell = cache_.drift;
    if (prices_.odometer() <= cell.until_odometer) return cell.value;
    cell = {0, prices_.odometer()};
    for (const model::Sensitivity& held : book_.outcome.sensitivities) {
        cell.value = std::max(cell.value,
                              model::move_between(held.price, prices_.all()[raw(held.underlying)]));
    }
    return cell.value;
}

std::uint32_t Bounds::calm_cover() {
    if (book_.outcome.sensitivities.empty()) return cover_steps_max;
    if (drift() >= threshold_) return 0;
    const double move = (threshold_ - drift()) / (1 + drift());
    return std::min(static_cast<std::uint32_t>(move / cover_step), cover_steps_max);
}

double Bounds::rises() {
    BoundCache::Cell& cell = cache_.lots_rise;
    if (prices_.odometer() > cell.until_odometer) {
        cell = {0, prices_.odometer() + lots_allowance};
        for (const auto* lots : {&book_.resting_lots, &book_.fresh_lots, &book_.snapshot_lots}) {
            for (const Lot& lot : *lots) {
                const auto quantity = static_cast<double>(lot.quantity);
                const Money needed = prices_.quotes().unit_charge(lot.instrument, lot.side,
                                                                  price_near(lot.cost / quantity));
                cell.value +=
                    quantity *
                    rise_of(Money{static_cast<std::int64_t>(lot.charged / quantity * 1e6)}, needed);
            }
        }
    }
    return cell.value + order_rises_;
}

// A new run may no longer certify closing orders that are open. They are then charged like others.
double Bounds::uncertified_closings() const {
    double charge = 0;
    for (const ClosingStake& stake : book_.closings) {
        const Quantity excess = uncertified(book_, book_.outcome, stake, false);
        if (excess == 0) continue;
        const Price mark = price_near(prices_.quotes().quote(stake.key.instrument).buy.mark);
        charge += static_cast<double>(excess) * to_double(prices_.quotes().unit_charge(
                                                    stake.key.instrument, stake.key.side, mark));
    }
    return charge;
}

// The threshold accepts charges as stale as a move of its own size makes them. Only old orders,
// or orders in names that the account doesn't hold, can be staler, and the excess counts.
Money Bounds::calm_capacity() {
    const double accepted = prices_.quotes().staleness_max() * threshold_ * to_double(exposure_);
    const double excess = std::max(0.0, rises() - accepted) + uncertified_closings();
    return excess == 0 ? book_.limit : book_.limit - money_above(excess);
}

Money Bounds::capacity(std::size_t rung) {
    const double cover = rungs[rung].cover * cover_step;
    BoundCache::Cell& cell = cache_.bounds[rung];
    if (prices_.odometer() > cell.until_odometer) {
        const double reach = (1 + cover) * std::exp(rungs[rung].allowance) - 1;
        cell = {to_double(model::bound_at(book_.outcome, prices_.all(), reach)),
                prices_.odometer() + rungs[rung].allowance};
    }
    const double bound =
        cell.value + to_double(book_.transfers_since_run) - rises() - uncertified_closings();
    const double unseen_move = cover + rungs[rung].allowance + unswept_ + lots_allowance;
    const double staleness = 1 + rise_ignored + prices_.quotes().staleness_max() * unseen_move;
    return std::min(book_.limit, money_below(bound > 0 ? bound / staleness : bound));
}

}  // namespace headroom::ledger
