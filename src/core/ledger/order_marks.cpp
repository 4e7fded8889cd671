#include "ledger/order_marks.h"

namespace headroom::ledger {
namespace {

// A gateway that owes a sweep for longer is counted on its own, or one that is cut off would make
// the orders on all others look stale.
constexpr Duration sweep_wait_max = 25ms;

}  // namespace

void OrderMarks::on_sweep(Instant now, Seat seat, double odometer, std::span<const Rise> rises) {
    sweeps_.resize(books_.holders().size());
    rises_.resize(books_.size());
    Sweep& sweep = sweeps_[seat];
    for (const Rise& rise : sweep.rises) rises_[books_.place_of(rise.account)] -= rise.amount;
    sweep.rises.clear();
    for (const Rise& rise : rises) {
        if (!books_.owns(rise.account)) continue;
        rises_[books_.place_of(rise.account)] += rise.amount;
        sweep.rises.push_back(rise);
    }
    // A reading from the last leader's time may be ahead of ours, but the sweep has just ended.
    odometer = std::min(odometer, odometer_);
    if (sweep.odometer >= odometer) return;
    sweep.odometer = odometer;
    sweep.awaited_since = now;
}

void OrderMarks::on_reclaimed(Seat seat) {
    on_sweep({}, seat, odometer_, {});
    sweeps_[seat] = {};
    std::erase(lagging_, seat);
}

bool OrderMarks::on_tick(Instant now, double odometer) {
    sweeps_.resize(books_.holders().size());
    const bool all_kept_up = lagging_.empty();
    lagging_.clear();
    swept_at_ = odometer;
    for (Seat seat = 0; seat < sweeps_.size(); ++seat) {
        if (books_.holders()[seat].stage == Stage::vacant) continue;
        Sweep& sweep = sweeps_[seat];
        if (sweep.odometer >= odometer_ || sweep.awaited_since == Instant{}) {
            sweep.awaited_since = now;
        }
        if (now - sweep.awaited_since > sweep_wait_max) {
            lagging_.push_back(seat);
        } else {
            swept_at_ = std::min(swept_at_, sweep.odometer.value_or(0));
        }
    }
    odometer_ = odometer;
    return lagging_.empty() != all_kept_up;
}

Marks OrderMarks::of(AccountId id) const {
    const std::size_t place = books_.place_of(id);
    Marks marks{.rises = place < rises_.size() ? std::max(0.0, rises_[place]) : 0,
                .unswept = unswept()};
    const std::vector<Stake>& stakes = books_.account(id).stakes;
    for (const Seat seat : lagging_) {
        if (seat >= stakes.size()) continue;
        const Stake& stake = stakes[seat];
        const double open =
            std::max(0.0, to_double(stake.held - stake.spent.fresh - stake.spent.snapshot));
        const double unswept = odometer_ - sweeps_[seat].odometer.value_or(0);
        marks.lagging += open * std::min(unswept, model::grid_reach);
        if (!sweeps_[seat].odometer) marks.unmarked += open;
    }
    return marks;
}

}  // namespace headroom::ledger
