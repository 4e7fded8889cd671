// What each open order holds of its account's budget, kept up to date as prices move.
//
// A buy at 100 that was charged 12 needs 16.4 once the price is 95. So each order's hold is good
// for a range of prices, and is marked again, out of this gateway's budget, when the price leaves
// that. An order never holds less than its token says, since an amend is charged only for the
// difference.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "base/slab.h"
#include "gateway/alarms.h"
#include "gateway/open_order.h"
#include "gateway/price_guard.h"
#include "gateway/purses.h"

namespace headroom::gateway {

class Claims {
public:
    using Place = SerialMap::Place;

    struct Claim {
        Price price;
        Money unit_charge;
        Quantity lots = 0;
    };

    Claims(Slab<OpenOrder>& orders, Purses& purses, PriceGuard& prices)
        : orders_(orders), purses_(purses), prices_(prices) {}

    void open(Place place, const Claim& claim);
    void change(Place place, const Claim& claim);
    void close(Place place);

    // Takes the orders in these instruments out, has their contracts changed, and marks them again.
    void revise(std::uint32_t accounts, std::span<const InstrumentId> instruments,
                const std::function<void()>& change_contracts);
    void on_prices(std::span<const InstrumentId> moved);
    // Adds the account's orders to its tally, which has just begun to count.
    void count(AccountId account);

    // What these lots would lose if they were open.
    void losses_of(InstrumentId instrument, Side side, Money unit_charge, double lots,
                   model::CellLosses& losses);

    // Each in two stages, of which the second needs what the first has fetched.
    void prefetch_to_open(InstrumentId instrument) const;
    void prefetch_to_open(AccountId account, InstrumentId instrument) const;
    void prefetch_to_close(const OpenOrder& order, int stage) const;

private:
    void prefetch_tally(const Purse& purse, std::uint32_t slot) const;
    const model::Reliefs& reliefs_of(InstrumentId instrument, Side side);
    void losses_of(const OpenOrder& order, double times, model::CellLosses& losses);
    Alarms::Range mark(OpenOrder& order, Money least, double spare);
    void hold(const OpenOrder& order, int times);
    void replace(const OpenOrder& before, const model::CellLosses& lost, const OpenOrder& order);
    [[nodiscard]] static Money least_of(const OpenOrder& order);

    Slab<OpenOrder>& orders_;
    Purses& purses_;
    PriceGuard& prices_;
    Alarms alarms_;
    // Of options that accounts which count by scenario have traded, by instrument and side. All of
    // an option's open orders rest on its present quote, and are marked again together.
    boost::unordered_flat_map<std::uint32_t, model::Reliefs> reliefs_;
    std::vector<std::uint32_t> ringing_;
    std::vector<Place> rung_;
    std::vector<model::CellLosses> rung_losses_;
};

}  // namespace headroom::gateway
