#include "audit/central_checker.h"

namespace headroom::audit {

using history::OrderRecord;

Lot CentralChecker::fill_of(const Ending& ending) const {
    Lot fill = ending.order;
    fill.quantity = fill.quantity < 0 ? -ending.filled : ending.filled;
    if (!ending.is_market) return fill;
    const Contract& contract = evidence_.reference.contract(fill.instrument);
    std::size_t hint = 0;
    const Price price = price_near(
        value_at(contract, evidence_.chart_of(fill.instrument).at(ending.time_ns, hint)));
    fill.price = fill.quantity < 0 ? std::max(price, fill.price) : std::min(price, fill.price);
    return fill;
}

void CentralChecker::end(std::int64_t time_ns, const Ending& ending) {
    use_.swap(time_ns, {ending.order, {ending.order.instrument}});
    if (ending.filled > 0) use_.add_fill(time_ns, fill_of(ending));
}

void CentralChecker::learn(std::int64_t time_ns) {
    for (; !open_.empty() && open_.top().time_ns <= time_ns; open_.pop()) {
        on_their_way_.push_back(open_.top());
    }
    for (; !on_their_way_.empty() && on_their_way_.front().time_ns + delay_ns_ <= time_ns;
         on_their_way_.pop_front()) {
        end(time_ns, on_their_way_.front());
    }
}

bool CentralChecker::fits_if_told(Room& room, std::int64_t time_ns, const Swap& swap) {
    if (on_their_way_.empty()) return false;
    for (const Ending& ending : on_their_way_) end(time_ns, ending);
    const Fit fit = room.fit(use_, time_ns, swap);
    for (const Ending& ending : on_their_way_) {
        use_.swap(time_ns, {{ending.order.instrument}, ending.order});
        if (ending.filled > 0) use_.add_fill(time_ns, fill_of(ending).reversed());
    }
    return static_cast<bool>(fit);
}

CentralChecker::Answer CentralChecker::check(Room& room, std::int64_t time_ns,
                                             const OrderRecord& order, const Lot& lot) {
    learn(time_ns);
    const Swap swap{{lot.instrument}, lot};
    if (!room.fit(use_, time_ns, swap)) return {.had_room = fits_if_told(room, time_ns, swap)};
    use_.swap(time_ns, swap);
    const bool is_amend = order.has(OrderRecord::amend);
    open_.push({time_ns + std::int64_t{order.life_us} * 1000, lot,
                is_amend ? 0 : std::clamp(order.fill_quantity, 0, order.quantity),
                order.has(OrderRecord::market)});
    return {true, true};
}

}  // namespace headroom::audit
