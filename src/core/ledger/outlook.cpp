#include "ledger/outlook.h"

#include "ledger/prices/room.h"
#include "ledger/tuning.h"
#include "model/lot.h"

namespace headroom::ledger {
namespace {

// A loan keeps a part back, is cut to its steps, and is raised only for a gain that is worth it.
// Together that is less than this part of the largest slack.
constexpr double unlent_part = 3 * tuning::slack_kept_min + 2 / Slack::steps_max;
// Weight is moved to an order only if that saves it a tenth of its cost.
constexpr double money_beside_slack = 0.88;
// Gateways count in floats.
constexpr double rounding = 2e-5;

Quantity lots_within(const model::Losses& left, const model::Losses& lot) {
    double lots = order_quantity_max;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        if (lot[s] > 0) lots = std::min(lots, std::max(left[s], 0.0) / lot[s]);
    }
    return static_cast<Quantity>(lots);
}

}  // namespace

Outlook::Outlook(const Reference& reference, const model::Model& model,
                 std::span<const Price> ticks, const RoomView& held,
                 std::span<const OpenLotsView> gateways)
    : reference_(reference), held_(held), marks_(model) {
    marks_.extend(reference, ticks);
    for (const OpenLotsView& gateway : gateways) {
        if (std::ranges::count(held.seated, gateway.incarnation) == 0) continue;
        model::Losses losses{};
        for (const OpenLots& order : gateway.rows) add(order, losses);
        on_budget_ += std::min(to_double(gateway.used), std::ranges::max(losses));
        for (std::size_t s = 0; s < scenarios_max; ++s) open_[s] += losses[s];
    }
}

void Outlook::add(const OpenLots& order, model::Losses& losses) const {
    if (!reference_.is_listed(order.instrument)) return;
    const Contract contract = marks_.live(order.instrument, reference_.contract(order.instrument));
    const Marks::Slot slot = marks_.underlyings().slot_of(order.instrument);
    model::RiskArray risks;
    const model::LotQuote quote =
        model::quote_of(model::Specification(contract),
                        model::Mark::of(contract, marks_.price(slot)), order.side, risks);
    const Money charge = std::max(
        order.unit_charge, model::unit_charge(quote, contract.multiplier, order.side, order.price));
    model::CellLosses by_cell{};
    std::ranges::copy(model::losses_of(risks, contract.multiplier, charge, order.lots),
                      by_cell.begin());
    model::add(losses, by_cell, marks_.underlyings().cells(slot));
}

// The holdings are all in the outcome, as no price has moved since that run.
Left Outlook::room_after(const model::Outcome& run) {
    const AccountBook book{.closings = held_.closings,
                           .resting = held_.adopted,
                           .cap = held_.cap,
                           .run_completed = 1,
                           .outcome = run};
    Room room;
    room.value({reference_, book}, marks_);
    Left left;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        left.min = std::min(left.min, room.by_scenario()[s] - open_[s] - held_.unlisted[s]);
        left.max = std::min(left.max, room.by_scenario()[s] - open_[s]);
    }
    return left;
}

// The worst place for an order is a gateway with no other. It gets the money that the others'
// orders don't take, and the slack if they need none.
LargestOrder Outlook::largest(InstrumentId instrument, Side side, Price price) const {
    model::Losses lot{};
    add({.price = price, .lots = 1, .instrument = instrument, .side = side}, lot);
    const auto [least, most] = std::ranges::minmax(held_.room);
    const double claimed = (on_budget_ + std::ranges::min(held_.unlisted)) * (1 + rounding);
    const double level = std::max(least + held_.depth, claimed);
    const double money = std::max(0.0, held_.money - claimed) * (1 - rounding);
    // Weight moves between gateways by the probes alone, so slack that must be shared may not come.
    const bool is_shared = std::ranges::max(open_) > 0 || std::ranges::max(held_.unlisted) > 0;
    const double unlent = is_shared ? HUGE_VAL : unlent_part * (most + held_.depth - level);
    model::Losses left;
    model::Losses sure;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double room = held_.room[s] + held_.depth;
        left[s] = room - open_[s];
        sure[s] =
            std::min(money_beside_slack * money + std::max(0.0, room - level - unlent), left[s]);
    }
    LargestOrder largest;
    if (held_.stop == Reason::none && held_.has_doubts == 0) {
        model::Losses money_alone;
        for (std::size_t s = 0; s < scenarios_max; ++s) money_alone[s] = std::min(money, left[s]);
        largest.min = std::max(lots_within(sure, lot), lots_within(money_alone, lot));
    }
    if (!model::has_groups(marks_.model.source)) largest.max = lots_within(left, lot);
    return largest;
}

}  // namespace headroom::ledger
