#include "ledger/limits/spread_losses.h"

#include "ledger/prices/doubted_room.h"

namespace headroom::ledger {
namespace {

// Calls visit(values, paid, buys_option, cells) with what each leg is worth, and costs at its
// price.
void for_each_leg(const SpreadLegs& legs, const Reference& reference, const Marks& marks,
                  auto visit) {
    for (const RestingOrder& leg : legs) {
        const Contract contract = marks.live(leg.instrument, reference.contract(leg.instrument));
        const Marks::Slot slot = marks.underlyings().slot_of(leg.instrument);
        const double lots = sign_of(leg.side) * leg.quantity;
        model::CellLosses values{};
        model::value_by_cell(contract, marks.price(slot), lots, values);
        visit(values, lots * to_double(leg.price) * contract.multiplier,
              contract.is_option() && leg.side == Side::buy, marks.underlyings().cells(slot));
    }
}

}  // namespace

const SpreadLegs* SpreadGatherer::add(const RestingOrder& leg) {
    const Handling place{.legs_before = leg.legs_before, .legs_after = leg.legs_after};
    SpreadLegs& legs = spreads_[{leg.token.incarnation, serial_of_leg(leg.token.serial, place, 0)}];
    if (legs.size() == legs_max) return nullptr;
    legs.push_back(leg);
    return legs.size() == leg_count(place) ? &legs : nullptr;
}

void set_netted(const SpreadLegs& legs, const Reference& reference, const Marks& marks,
                model::Losses& losses) {
    losses = {};
    double through = 0;
    for_each_leg(legs, reference, marks,
                 [&](model::CellLosses cells, double paid, bool, const model::CellMap& map) {
                     const double value = cells[model::still];
                     through += paid - value;
                     for (double& cell : cells) cell = value - cell;
                     cells.set_worst();
                     model::add(losses, cells, map);
                 });
    for (double& loss : losses) loss = std::max(0.0, loss + std::max(through, 0.0));
}

void net_legs(const SpreadLegs& legs, const Reference& reference, const Marks& marks,
              model::Losses& use) {
    const auto is_unsure = [&](const RestingOrder& leg) {
        return grade_of(leg.instrument, reference, marks) != Grade::none ||
               !marks.guesses.of(marks.underlyings().slot_of(leg.instrument)).empty();
    };
    if (std::ranges::any_of(legs, is_unsure)) return;
    model::Losses apart{};
    for_each_leg(
        legs, reference, marks,
        [&](model::CellLosses cells, double paid, bool buys_option, const model::CellMap& map) {
            const double cost = std::max(cells[model::still], paid);
            // The sums may count a bid for an option at no more than its price.
            const double most = buys_option ? std::max(paid, 0.0) : HUGE_VAL;
            for (double& cell : cells) cell = std::clamp(cost - cell, 0.0, most);
            cells.set_worst();
            model::add(apart, cells, map);
        });
    model::Losses together;
    set_netted(legs, reference, marks, together);
    for (std::size_t s = 0; s < scenarios_max; ++s) use[s] -= std::max(0.0, apart[s] - together[s]);
}

}  // namespace headroom::ledger
