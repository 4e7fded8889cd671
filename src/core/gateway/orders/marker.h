// Prices an open order, and keeps its account's charges and tally in step with what it holds.
//
// An order remembers what it has brought, so it leaves without being priced, and a new mark changes
// the tally once, by the difference. For a stock or a future that takes one number, and for an
// option its loss in each cell.
//
// A mark at a jump that is in doubt may be false. The order holds what it needs at the worst of the
// span, but proves its account full only by what it needs at the best. After a lesser step, it
// holds what it needed before that step, for as long as the step is in doubt.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/slab.h"
#include "gateway/orders/open_order.h"
#include "gateway/orders/rows.h"
#include "gateway/price_guard.h"
#include "gateway/purse.h"

namespace headroom::gateway {

// So many lots at this price. Each holds at least `unit_charge`.
struct Claim {
    Price price;
    Money unit_charge;
    Quantity lots = 0;
};

class Marker {
public:
    using Place = SerialMap::Place;

    Marker(const PriceGuard& prices, std::size_t orders_expected)
        : prices_(prices), options_(orders_expected / counted_options_one_in) {}

    // With `padded_from`, the price of its last mark, it is padded for some more such moves.
    Row mark(Place place, OpenOrder& order, Purse& purse, const Claim& claim,
             const float* padded_from = nullptr);
    // It then holds nothing.
    [[gnu::noinline]] void clear(Place place, OpenOrder& order, Purse& purse);
    void on_new_contracts() { valued_.reset(); }

    // The orders whose marks were in doubt.
    [[nodiscard]] const boost::unordered_flat_set<Place>& doubted() const { return doubted_; }
    [[nodiscard]] bool is_in_doubt(Place place, const OpenOrder& order) const {
        return span_of(place, order).is_jump();
    }
    // Where its figures may truly be.
    [[nodiscard]] MarkSpan span_of(Place place, const OpenOrder& order) const;
    // It was open at this mark, which a sudden step has left. Mark it next.
    [[gnu::noinline]] void on_left(Place place, OpenOrder& order, model::Mark left);
    // What these lots would lose if they were open.
    [[nodiscard]] Prospect prospect(InstrumentId instrument, Side side, Money unit_charge,
                                    double lots);

    void prefetch_to_clear(const OpenOrder& order) const {
        if (!order.is_counted) return;
        prices_.underlyings().prefetch_cells(order.slot);
        if (order.is_option) prefetch_whole(options_[order.option_losses]);
    }

private:
    static constexpr std::size_t counted_options_one_in = 64;

    struct alignas(64) OptionLosses {
        std::array<float, model::worst_cell + 1> cells;
        Money slope;
    };
    struct Lot;

    const model::OptionValues& values_of(InstrumentId option, model::Mark mark);
    Row set_hold(Place place, OpenOrder& order, Purse& purse, const Claim& claim,
                 const float* padded_from);
    void count(OpenOrder& order, Tally& tally, const Lot& lot, Quantity lots);
    [[nodiscard]] Share share_of(const OpenOrder& order) const;
    [[gnu::noinline]] Share option_share(OpenOrder& order, const Lot& lot, Quantity lots);
    [[gnu::noinline]] static Money feared_for(const Lot& lot, model::LotQuote quote, float guess,
                                              Side side, Price price);
    // Widens it to the marks that the order has left, as far as those may still be true.
    [[nodiscard, gnu::noinline]] MarkSpan with_left(Place place, const OpenOrder& order,
                                                    MarkSpan span) const;
    [[gnu::noinline]] void doubt(Place place, OpenOrder& order);
    [[gnu::noinline]] float unproved_of(const OpenOrder& order, const Lot& lot);
    [[gnu::noinline]] void forget_doubt(Place place, OpenOrder& order);

    const PriceGuard& prices_;
    Slab<OptionLosses> options_;
    boost::unordered_flat_set<Place> doubted_;
    boost::unordered_flat_map<Place, MarkSpan> left_;  // Of some of those.
    // The two sides of a quote come one after the other.
    InstrumentId valued_option_{};
    std::optional<model::OptionValues> valued_;
};

}  // namespace headroom::gateway
