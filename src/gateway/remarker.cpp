#include "gateway/remarker.h"

namespace headroom::gateway {
namespace {
constexpr std::size_t slice_orders = 16384;
}

void Remarker::start() {
    sweeping_ = true;
    next_place_ = 0;
}

bool Remarker::step(const OpenOrders& orders, const model::QuoteBook& quotes) {
    const auto& places = orders.places();
    const std::size_t end = std::min<std::size_t>(places.places(), next_place_ + slice_orders);
    for (; next_place_ < end; ++next_place_) {
        const OpenOrder& order = places[next_place_];
        if (order.unit_charge == Money{}) continue;
        const double rise = rise_of(order.unit_charge,
                                    quotes.unit_charge(order.instrument, order.side, order.price));
        if (rise == 0) continue;
        double& sum = sums_[raw(order.account)];
        if (sum == 0) risen_.push_back(order.account);
        sum += rise * static_cast<double>(order.open());
    }
    if (next_place_ < places.places()) return false;
    rises_.clear();
    for (const AccountId account : risen_) {
        rises_.push_back({account, static_cast<float>(std::exchange(sums_[raw(account)], 0))});
    }
    risen_.clear();
    sweeping_ = false;
    return true;
}

}  // namespace headroom::gateway
