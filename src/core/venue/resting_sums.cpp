#include "venue/resting_sums.h"

namespace headroom::venue {

void RestingSums::add(const DropEvent& resting, Price stop) {
    const Money unit = resting.token.unit_charge;
    if (unit < Money{} || resting.quantity <= 0) return;
    const Money charge = times(unit, resting.quantity).value_or(money_max);
    const std::uint32_t sort = stop != no_stop ? DropEvent::protective : resting.connection;
    const std::size_t first = sort == DropEvent::ordinary     ? 0
                              : sort == DropEvent::protective ? 4
                                                              : 8;
    const bool is_short = resting.short_sale != ShortSale::none;
    auto& places = places_[first + (is_short ? 12 : 0) + (resting.side == Side::buy ? 0 : 2) +
                           (unit == Money{} ? 0 : 1)];
    const std::uint64_t key = std::uint64_t{raw(resting.account)} << 32 | raw(resting.instrument);
    std::size_t& place = places.try_emplace(key, sums_.size()).first->second;
    if (place == sums_.size() || sums_[place].event.quantity > INT32_MAX - resting.quantity ||
        sums_[place].charge + charge > money_max) {
        place = sums_.size();
        sums_.push_back(
            {.event = {.token = {.incarnation = resting.token.incarnation},
                       .account = resting.account,
                       .instrument = resting.instrument,
                       .connection = sort,
                       .kind = DropKind::resting_sum,
                       .side = resting.side,
                       .short_sale = is_short ? ShortSale::short_sale : ShortSale::none}});
        sums_.back().event.set_prices(resting.price, resting.price);
    }
    Sum& sum = sums_[place];
    sum.event.quantity += resting.quantity;
    sum.event.is_leg = sum.event.is_leg || resting.is_leg;
    sum.charge += charge;
    sum.event.set_prices(std::min(sum.event.lowest_price(), resting.price),
                         std::max(sum.event.highest_price(), resting.price));
    sum.cost += to_double(resting.price) * resting.quantity;
    sum.has_fine = sum.has_fine || resting.price.is_fine() || stop.is_fine();
    if (stop == no_stop) return;
    const double slip = sign_of(resting.side) * (to_double(resting.price) - to_double(stop));
    sum.slip = std::max(sum.slip, price_near(slip, sum.has_fine));
}

std::vector<DropEvent> RestingSums::events() const {
    std::vector<DropEvent> events;
    for (const Sum& sum : sums_) {
        DropEvent event = sum.event;
        event.price = price_near(std::clamp(sum.cost / event.quantity, -4e12, 4e12), sum.has_fine);
        if (event.connection == DropEvent::protective) event.price = sum.slip;
        const auto dearer = static_cast<std::int32_t>(sum.charge.micros % event.quantity);
        event.token.unit_charge = {sum.charge.micros / event.quantity};
        event.quantity -= dearer;
        events.push_back(event);
        if (dearer == 0) continue;
        event.token.unit_charge += Money{1};
        event.quantity = dearer;
        events.push_back(event);
    }
    return events;
}

}  // namespace headroom::venue
