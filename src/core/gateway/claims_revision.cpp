// Open orders under new contracts. What they need beyond the budget is a debt, as after a move.
#include "gateway/claims.h"

namespace headroom::gateway {

void Claims::revise(std::uint32_t accounts, std::span<const InstrumentId> instruments,
                    const std::function<void()>& change_contracts) {
    std::vector<bool> is_revised(prices_.underlyings().instruments());
    for (const InstrumentId id : instruments) is_revised[index_of(id)] = true;
    std::vector<Place> places;
    for (std::uint32_t account = 0; account < accounts; ++account) {
        for (Place place = purses_[AccountId{account}].newest; place != SerialMap::none;
             place = orders_[place].older) {
            if (is_revised[index_of(orders_[place].instrument)]) places.push_back(place);
        }
    }
    for (const Place place : places) hold(orders_[place], -1);
    change_contracts();
    for (const InstrumentId id : instruments) {
        for (const Side side : {Side::buy, Side::sell}) reliefs_.erase(2 * raw(id) + raw(side));
    }
    for (const Place place : places) {
        OpenOrder& order = orders_[place];
        alarms_.set(order.slot, order.alarm, mark(order, least_of(order), 0));
        hold(order, 1);
    }
}

}  // namespace headroom::gateway
