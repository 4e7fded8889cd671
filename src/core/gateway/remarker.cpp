#include "gateway/remarker.h"

namespace headroom::gateway {
namespace {
constexpr std::size_t slice_orders = 16384;
constexpr std::size_t batch_orders = 256;
}  // namespace

void Remarker::start() {
    sweeping_ = true;
    next_place_ = 0;
}

// Pricing and comparing are two loops. In one, each wrong branch would wait for a whole pricing.
void Remarker::add_up(std::span<const OpenOrder> orders, const model::QuoteBook& quotes) {
    std::array<Money, batch_orders> needed;
    std::ranges::transform(orders, needed.begin(), [&](const OpenOrder& order) {
        if (order.unit_charge == Money{}) return Money{};
        return quotes.unit_charge(order.instrument, order.side, order.price);
    });
    for (std::size_t index = 0; index < orders.size(); ++index) {
        const OpenOrder& order = orders[index];
        const double rise = rise_of(order.unit_charge, needed[index]);
        if (rise == 0) continue;
        double& sum = sums_[raw(order.account)];
        if (sum == 0) risen_.push_back(order.account);
        sum += rise * static_cast<double>(order.open());
    }
}

bool Remarker::step(const OpenOrders& orders, const model::QuoteBook& quotes) {
    const auto& places = orders.places();
    const std::size_t end = std::min<std::size_t>(places.places(), next_place_ + slice_orders);
    while (next_place_ < end) {
        const auto batch = places.run_from(next_place_, batch_orders);
        add_up(batch, quotes);
        next_place_ += batch.size();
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
