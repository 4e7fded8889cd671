// One incarnation's open spreads, and what each brings to its account's tally.
//
// The legs are open orders with their own rows and holds, but only their spread is counted by
// scenario. Their reports come one at a time, so it counts for as much as any leg has open. A leg
// that has filled meanwhile is held as a fill too, until the ledger has booked them all.
#pragma once

#include "gateway/orders/marker.h"
#include "protocol/spread.h"

namespace headroom::gateway {

class OpenSpreads {
public:
    using Place = SerialMap::Place;

    OpenSpreads(const Slab<OpenOrder>& orders, const Marker& marker, const PriceGuard& prices)
        : orders_(orders), marker_(marker), prices_(prices) {}

    [[nodiscard]] bool empty() const { return by_place_.empty(); }
    // The legs come in their order, with nothing between them.
    void add(Place leg, const Handling& handling);
    // Those that are still open. Empty until the last has been added.
    [[nodiscard]] ByLeg<Place> legs_beside(Place leg) const;
    // Its number from 1, and how many its spread has.
    [[nodiscard]] std::pair<std::uint8_t, std::uint8_t> number_of(Place leg) const;
    // Brings the tally up to its legs' lots and present prices.
    void count(Place leg, Purse& purse);
    void remove(Place leg, Purse& purse);
    // For any order of an account whose tally is blank.
    void forget_count(Place order);

    // However a leg's own price stands, its spread may be at the market.
    [[nodiscard]] Row row_of(const OpenOrder& leg) const;
    [[nodiscard]] Netting::Leg figures_of(const OpenOrder& leg, double lots,
                                          std::optional<MarkSpan> span = {}) const;

private:
    struct Leg {
        Place place = SerialMap::none;  // Once it has ended.
        OpenOrder order;                // As it last was.
    };
    struct Spread {
        ByLeg<Leg> legs;
        bool is_whole = false;
        bool is_counted = false;
        Netted share;
    };

    const Slab<OpenOrder>& orders_;
    const Marker& marker_;
    const PriceGuard& prices_;
    boost::unordered_flat_map<Place, std::shared_ptr<Spread>> by_place_;
    std::shared_ptr<Spread> newest_;
};

}  // namespace headroom::gateway
