#include "ledger/prices/room.h"

#include "protocol/threshold.h"

namespace headroom::ledger {
namespace {

// The largest from the prices that these were added at, as a move of a usual stock.
double move_since(const Slopes& slopes, const model::Underlyings& underlyings) {
    const double usual = model::staleness(threshold_scan_range);
    double largest = 0;
    for (std::size_t each = 0; each < slopes.size(); ++each) {
        const Slopes::Block& block = slopes.blocks()[each / Slopes::width];
        const Marks::Slot slot = block.slots[each % Slopes::width];
        const double then = block.prices[each % Slopes::width];
        const double move = std::abs(underlyings.snapshot()[slot] - then);
        if (move == 0) continue;
        const double size = std::min(std::abs(then), usual * underlyings.stride(slot));
        largest = std::max(largest, move / size);
    }
    return largest;
}

}  // namespace

void Room::value(const Basis& basis, Marks& marks, Unloaded* unloaded) {
    move_of_fills_ = std::max(move_of_fills_, move_since(exposure_.rest, marks.underlyings()));
    ledger::value(basis, marks, moves_, exposure_, last_, unloaded);
    valued_ = exposure_.rest.size();
    guesses_ = marks.guesses.version();
    discounts_ = marks.discounts.version();
    doubts_ = marks.doubts.version();
    is_capped_ = basis.is_capped();
    drift_ = doubt_ = vega_risen_ = 0;
    has_doubted_fills_ = false;
    if (!moves_.is_sliced()) return;
    look(marks);
    last_.deficit_at_best -= doubt_;
}

bool Room::has_new_guesses(const Marks& marks) {
    const auto holds_any = [&](auto is_such) {
        return exposure_.held.has_any(is_such) || exposure_.rest.has_any(is_such);
    };
    const Doubts& doubts = marks.doubts;
    if (last_.has_doubts && doubts_ != doubts.version()) {
        const std::uint64_t seen = std::exchange(doubts_, doubts.version());
        if (holds_any([&](Marks::Slot slot) { return doubts.has_price_changed(slot, seen); }) ||
            exposure_.options.has_any(
                [&](auto index) { return doubts.has_volatility_changed(index, seen); })) {
            return true;
        }
    }
    if (std::exchange(guesses_, marks.guesses.version()) == marks.guesses.version()) return false;
    return last_.has_guesses ||
           holds_any([&](Marks::Slot slot) { return !marks.guesses.of(slot).empty(); });
}

bool Room::has_new_discounts(const Marks& marks) {
    const std::uint64_t seen = std::exchange(discounts_, marks.discounts.version());
    return seen != discounts_ && exposure_.options.has_any([&](auto index) {
        return marks.discounts.has_grown(index, seen);
    });
}

// After a crash most names are in doubt, and a busy account has a fill between any two looks.
bool Room::add_fill(const Reference& reference, const DropEvent& fill, Marks& marks) {
    if (last_.is_cut) return false;
    const Contract contract = marks.live(fill.instrument, reference.contract(fill.instrument));
    const auto lots = static_cast<double>(signed_quantity(fill.side, fill.quantity));
    double feared = 0;
    if (marks.doubts.has_any(Grade::wide)) {
        const Quote now =
            Quote::of(fill.instrument, reference.contract(fill.instrument), marks.ticks());
        const auto doubt = QuoteDoubt::of(fill.instrument, now, marks.doubts, Grade::wide);
        feared = steepest_swing(lots, contract, doubt);
        has_doubted_fills_ = has_doubted_fills_ || doubt.grade() != Grade::none;
    }
    const double cost = lots * contract.multiplier * to_double(fill.price);
    model::Losses use;
    use.fill(cost + 4e-15 * std::abs(cost));
    model::add(use, value_lots(fill.instrument, contract, lots, is_capped_, marks, exposure_),
               marks.underlyings().cells(marks.underlyings().slot_of(fill.instrument)));
    // A fill that seems to gain at once may be newer than our prices. A valuation credits that.
    const double unearned = std::max(worth_of(contract, lots, marks) - cost, 0.0) + feared;
    last_.unseen += unearned + feared;
    model::for_scenarios([&](std::size_t s) { last_.room[s] -= use[s] += unearned; });
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        last_.by_run.probes[probe] -= use[marks.model.probes[probe]];
    }
    // With a fill, any move counts. And a model of few scenarios nets only in a valuation.
    if (exposure_.rest.size() == valued_ + 1) look(marks);
    if (marks.model.probes.front() == marks.model.probes.back())
        last_.unseen += 2 * std::abs(use[0]);
    return true;
}

void Room::look(const Marks& marks) {
    const Slopes::Drift drift = gauge().read(marks);
    // Only a valuation can tell whether a gain on fills just undoes their loss.
    drift_ = std::max(drift.loss, 0.0);
    doubt_ = drift.doubt + drift_ - drift.loss;
    if (marks.volatility_changes() == 0) return;
    vega_risen_ = model::volatility_shock * Gauge{.options = &exposure_.options}.read(marks).doubt;
}

}  // namespace headroom::ledger
