// What each open order holds of its account's budget, kept up to date as prices move.
//
// A buy at 100 that was charged 12 needs 16.4 once the price is 95. Orders are listed by
// instrument, so a new quote visits only its own, and the rise comes out of this gateway's budget
// at once. An order never holds less than its token says, since an amend is charged only for the
// difference.
#pragma once

#include "base/slab.h"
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

    Claims(Slab<OpenOrder>& orders, Purses& purses, const PriceGuard& prices)
        : orders_(orders), purses_(purses), prices_(prices) {}

    void open(Place place, const Claim& claim);
    void change(Place place, const Claim& claim);
    void close(Place place);

    void on_quotes(std::span<const InstrumentId> requoted);
    // Adds the account's orders to its tally, which has just begun to count.
    void count(AccountId account);

    // What these lots would lose if they were open.
    void losses_of(InstrumentId instrument, Side side, Money unit_charge, double lots,
                   model::CellLosses& losses);

    [[nodiscard]] Price price(const OpenOrder& order) const { return entry_of(order).price; }
    [[nodiscard]] Money unit_held(const OpenOrder& order) const { return entry_of(order).held; }

    void prefetch_list(InstrumentId instrument, Side side) const;
    // Once prefetch_list() and the account's purse have come.
    void prefetch_opening(AccountId account, InstrumentId instrument, Side side) const;
    void prefetch_entry(const OpenOrder& order) const;

private:
    struct Entry {
        Price price;
        Money held;  // For one lot.
        AccountId account{};
        std::int32_t lots = 0;
        Place place = 0;
        float risen = 0;  // No more than `held` is above the token's charge.
    };
    static_assert(sizeof(Entry) == 32);

    // One side of one instrument.
    struct List {
        std::vector<Entry> entries;
        std::unique_ptr<model::Reliefs> reliefs;  // Once an account here counts by scenario.
    };

    static std::size_t index_of(InstrumentId id, Side side) { return 2 * raw(id) + raw(side); }
    [[nodiscard]] const Entry& entry_of(const OpenOrder& order) const {
        return lists_[index_of(order.instrument, order.side)].entries[order.entry];
    }
    static void prefetch_tally(const Purse& purse, const List& list);
    List& list_of(InstrumentId instrument, Side side);
    const model::Reliefs& reliefs_of(InstrumentId instrument, Side side);
    void fill_in(Entry& entry, const OpenOrder& order, const Claim& claim) const;
    void hold(InstrumentId instrument, Side side, const Entry& entry, int times);
    void tally(InstrumentId instrument, Side side, const Entry& entry, int times);
    void remark(InstrumentId instrument, Side side);
    void reshape(InstrumentId instrument, Side side);

    Slab<OpenOrder>& orders_;
    Purses& purses_;
    const PriceGuard& prices_;
    std::vector<List> lists_;
};

}  // namespace headroom::gateway
