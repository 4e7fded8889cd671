#include "protocol/spread.h"

#include <numeric>

namespace headroom {

std::optional<SpreadShape> SpreadShape::of(std::span<const Leg> legs) {
    if (legs.size() < 2 || legs.size() > legs_max) return std::nullopt;
    SpreadShape shape;
    double largest = 0;
    for (const Leg& leg : legs) {
        if (leg.quantity <= 0 || leg.side > Side::sell) return std::nullopt;
        shape.spreads_ = std::gcd(shape.spreads_, leg.quantity);
        largest = std::max(largest, leg.multiplier);
    }
    for (const Leg& leg : legs) {
        const Quantity ratio = leg.quantity / shape.spreads_;
        const double weight = static_cast<double>(ratio) * leg.multiplier / largest;
        if (!(weight <= weight_max) || weight != std::round(weight)) return std::nullopt;
        const auto whole = static_cast<Quantity>(weight);
        if (leg.multiplier != largest && (!leg.is_stock || ratio % whole != 0)) return std::nullopt;
        shape.weights_.push_back(signed_quantity(leg.side, whole));
    }
    return shape;
}

Price SpreadShape::net_of(std::span<const Price> prices) const {
    WideMicros net = 0;
    for (std::size_t leg = 0; leg < weights_.size(); ++leg)
        net += weights_[leg] * billionths_of(prices[leg]);
    return net % 1000 == 0 ? Price{static_cast<std::int64_t>(net / 1000)}
                           : price_of_billionths(static_cast<std::int64_t>(net));
}

double SpreadShape::value_of(std::span<const double> values) const {
    return std::inner_product(weights_.begin(), weights_.end(), values.begin(), 0.0);
}

double SpreadShape::gross_of(std::span<const double> values) const {
    double gross = 0;
    for (std::size_t leg = 0; leg < weights_.size(); ++leg)
        gross += std::abs(static_cast<double>(weights_[leg]) * values[leg]);
    return gross;
}

// The weights have no common factor. So each leg, from the last, can take a few millionths that
// leave a rest which the legs before it can make up.
ByLeg<Price> SpreadShape::share_out(Price net, std::span<const double> values) const {
    const double gross = gross_of(values);
    const double part = gross > 0 ? (to_double(net) - value_of(values)) / gross : 0;
    ByLeg<double> shares;
    for (std::size_t leg = 0; leg < weights_.size(); ++leg) {
        const double value = values[leg];
        const double share = value + (weights_[leg] > 0 ? part : -part) * std::abs(value);
        shares.push_back(value < 0 ? share : std::max(share, std::min(value, share_min)));
    }
    // What a leg can't give up, the other side's legs take on.
    const double lacking = to_double(net) - value_of({shares.data(), shares.size()});
    const auto takes_on = [&](Quantity weight) { return (weight > 0) == (lacking > 0); };
    double takers = 0;
    for (const Quantity weight : weights_)
        takers += takes_on(weight) ? static_cast<double>(weight) : 0;
    ByLeg<Price> prices;
    for (std::size_t leg = 0; leg < weights_.size(); ++leg)
        prices.push_back(
            price_near(shares[leg] + (takes_on(weights_[leg]) ? lacking / takers : 0)));
    const std::int64_t unit = net.is_fine() ? 1 : 1000;  // In billionths.
    const auto add = [&](Price& price, std::int64_t units) {
        price = net.is_fine() ? price_of_billionths(price.billionths() + units)
                              : Price{price.micros + units};
    };
    auto rest = static_cast<std::int64_t>(
        (billionths_of(net) - billionths_of(net_of({prices.data(), prices.size()}))) / unit);
    for (std::size_t leg = weights_.size() - 1; leg > 0; --leg) {
        Quantity factor = 0;
        for (std::size_t other = 0; other < leg; ++other)
            factor = std::gcd(factor, weights_[other]);
        for (; rest % factor != 0; rest -= weights_[leg]) add(prices[leg], 1);
    }
    add(prices.front(), rest / weights_.front());
    return prices;
}

}  // namespace headroom
