// The arithmetic of a what-if: an account's room and open orders, by scenario, at one set of
// prices.
//
// It adds no rule of its own. A run's room comes from Room, as in a leader, and what orders lose
// comes from model/lot.h, as in a gateway.
#pragma once

#include "ledger/prices/marks.h"
#include "ledger/room_view.h"
#include "protocol/open_lots.h"

namespace headroom::ledger {

// How many lots of one order fit. Between the two, it depends on the gateway that gets the order,
// as orders share room only within one, and on how finely slack is lent.
struct LargestOrder {
    Quantity min = 0;  // So many pass on any gateway, if the order waits for its budget.
    // More pass on none. Empty if they may get cover, which only the ledger can tell at the time.
    std::optional<Quantity> max;
};

// They differ by what is held for orders and fills that are not listed.
struct Left {
    double min = HUGE_VAL;
    double max = HUGE_VAL;
};

class Outlook {
public:
    // `ticks` has one for each instrument. The first two and `held` must outlive it.
    Outlook(const Reference& reference, const model::Model& model, std::span<const Price> ticks,
            const RoomView& held, std::span<const OpenLotsView> gateways);

    // What would be left in the worst scenario, once a run at these prices had found this.
    [[nodiscard]] Left room_after(const model::Outcome& run);
    // In the leader's present room, so these must be its prices.
    [[nodiscard]] LargestOrder largest(InstrumentId instrument, Side side, Price price) const;
    // The same under a model that gives arrays, by a run that has those of all that is on order.
    [[nodiscard]] LargestOrder largest(const model::Outcome& run, InstrumentId instrument,
                                       Side side, Price price);
    // What one lot of it counts for against a margin limit.
    [[nodiscard]] double charge(InstrumentId instrument, Side side, Price price) const;

private:
    [[nodiscard]] AccountBook book_after(const model::Outcome& run) const;
    void add(const OpenLots& order, model::Losses& losses) const;

    const Reference& reference_;
    const RoomView& held_;
    Marks marks_;
    model::Losses open_{};  // What the listed gateways' orders lose,
};

}  // namespace headroom::ledger
