#include "ledger/terms/buying_power.h"

namespace headroom::ledger {
namespace {

auto bound_over(auto& markets, PowerBound bound, auto figure_in) {
    auto figure = figure_in(markets.front());
    for (auto& market : std::span(markets).subspan(1))
        figure = bound_of(bound, figure, figure_in(market));
    return figure;
}

}  // namespace

BuyingPower::BuyingPower(const Books& books, const Marks& marks, AccountId account,
                         PowerBound bound, bool with_adopted, std::span<const Price> ticks)
    : bound_(bound) {
    markets_.emplace_back(books, marks, account, bound, std::nullopt, with_adopted, ticks);
    if (!marks.doubts.has_any(Grade::sudden)) return;
    for (const std::size_t end : {0, 1})
        markets_.emplace_back(books, marks, account, bound, end, with_adopted, ticks);
}

void BuyingPower::add(InstrumentId id, Side side, Quantity lots, std::optional<double> cost) {
    for (MarketPower& market : markets_) market.add(id, side, lots, cost);
}

void BuyingPower::forget(InstrumentId id) {
    for (MarketPower& market : markets_) market.forget(id);
}

double BuyingPower::excess() const {
    return bound_over(markets_, bound_, std::mem_fn(&MarketPower::excess));
}

Quantity BuyingPower::lots_left(InstrumentId id, Side side, double price) {
    return bound_over(markets_, bound_,
                      [&](MarketPower& market) { return market.lots_left(id, side, price); });
}

}  // namespace headroom::ledger
