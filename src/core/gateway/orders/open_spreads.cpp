#include "gateway/orders/open_spreads.h"

namespace headroom::gateway {
namespace {

constexpr Netted no_spread{};

}  // namespace

void OpenSpreads::add(Place leg, const Handling& handling) {
    if (handling.legs_before == 0) newest_ = std::make_shared<Spread>();
    newest_->legs.push_back({leg, orders_[leg]});
    newest_->is_whole = handling.legs_after == 0;
    by_place_[leg] = newest_;
}

ByLeg<OpenSpreads::Place> OpenSpreads::legs_beside(Place leg) const {
    ByLeg<Place> places;
    const Spread& spread = *by_place_.at(leg);
    for (const Leg& each : spread.legs) {
        if (spread.is_whole && each.place != SerialMap::none) places.push_back(each.place);
    }
    return places;
}

std::pair<std::uint8_t, std::uint8_t> OpenSpreads::number_of(Place leg) const {
    const ByLeg<Leg>& legs = by_place_.at(leg)->legs;
    return {std::ranges::find(legs, leg, &Leg::place) - legs.begin() + 1, legs.size()};
}

Netting::Leg OpenSpreads::figures_of(const OpenOrder& leg, double lots,
                                     std::optional<MarkSpan> span) const {
    const InstrumentLine& line = prices_.instrument(leg.instrument);
    const model::Specification specification = line.specification();
    const model::Mark mark = prices_.mark(leg.instrument);
    const bool is_discounted = bears_discount(specification, leg.side, leg.closes);
    return {
        .line = line,
        .side = leg.side,
        .price = leg.price,
        .lots = lots,
        .unit_charge = std::max(leg.held, leg.unit_charge),
        .mark = mark,
        .span = span ? *span : prices_.span_of(leg.account, leg.instrument, specification, mark),
        .guess = prices_.guess(line.slot.load(std::memory_order_relaxed)),
        .discount = is_discounted ? prices_.discount(leg.instrument) : 0};
}

void OpenSpreads::count(Place leg, Purse& purse) {
    Spread& spread = *by_place_.at(leg);
    if (!purse.counts()) spread.is_counted = false;
    if (!purse.counts() || !spread.is_whole) return;
    double open = 0;
    for (auto& [place, order] : spread.legs) {
        if (place == SerialMap::none) continue;
        order = orders_[place];
        open = std::max(open, static_cast<double>(order.lots) / order.quantity);
    }
    Netted share;
    Netting netting(share);
    for (const auto& [place, order] : spread.legs) {
        const bool has_left = place != SerialMap::none && order.is_doubted;
        netting.add(
            figures_of(order, open * order.quantity,
                       has_left ? std::optional(marker_.span_of(place, order)) : std::nullopt));
    }
    netting.finish();
    purse.tally->replace(std::exchange(spread.is_counted, true) ? spread.share : no_spread, share);
    spread.share = share;
}

void OpenSpreads::remove(Place leg, Purse& purse) {
    const std::shared_ptr<Spread> spread = std::move(by_place_.at(leg));
    by_place_.erase(leg);
    std::ranges::find(spread->legs, leg, &Leg::place)->place = SerialMap::none;
    const auto has_ended = [](const Leg& each) { return each.place == SerialMap::none; };
    if (std::ranges::all_of(spread->legs, has_ended) && spread->is_counted && purse.counts())
        purse.tally->replace(spread->share, no_spread);
}

void OpenSpreads::forget_count(Place order) {
    if (const auto found = by_place_.find(order); found != by_place_.end())
        found->second->is_counted = false;
}

Row OpenSpreads::row_of(const OpenOrder& leg) const {
    const InstrumentLine& line = prices_.instrument(leg.instrument);
    const float price = prices_.mark(leg.instrument).underlying;
    const Price beyond = price_near(price + sign_of(leg.side) * (1 + std::abs(price)));
    return Row::of(
        model::rise_of(line.specification(), price, leg.side, beyond, line.multiplier() * leg.lots),
        0, leg.slot, false);
}

}  // namespace headroom::gateway
