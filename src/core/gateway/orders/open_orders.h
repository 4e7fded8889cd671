// One incarnation's open orders, and what becomes of them.
//
// Only the exchange's word ends an order. A cancel frees its claim here. A fill takes its charge
// out of the budget, and the ledger, which nets it with the account's others, grants what is left
// again.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/serial_map.h"
#include "base/slab.h"
#include "gateway/closings.h"
#include "gateway/credit/credit.h"
#include "gateway/orders/claims.h"
#include "gateway/orders/ended_orders.h"
#include "gateway/orders/recount.h"
#include "gateway/orders/successors.h"
#include "gateway/purses.h"
#include "protocol/open_lots.h"
#include "protocol/operator.h"
#include "protocol/reminder.h"

namespace headroom::gateway {

// What a protective stop is marked at, so that it is never through the market.
constexpr Price shielded_price(Side side) {
    return {side == Side::buy ? Bid::lowest : -Bid::lowest};
}

class OpenOrders {
public:
    using Place = SerialMap::Place;

    // Memory for `expected` orders is taken at once. Half as many are remembered after their end.
    // An exchange node answers every amend, while a caller's own reports may not.
    OpenOrders(Purses& purses, Closings& closings, Credit& credit, const PriceGuard& prices,
               std::size_t expected, bool hears_each_answer = true)
        : purses_(purses),
          closings_(closings),
          credit_(credit),
          places_(expected),
          claims_(places_, purses, prices, expected),
          ended_(expected / 2),
          successors_(expected / 2),
          hears_each_answer_(hears_each_answer) {
        by_serial_.reserve(2 * expected);
    }

    // `leg` is the handling of a spread's leg, and null for any other order.
    void add(std::uint64_t serial, const RingRecord& approval, const Handling* leg = nullptr);
    // False unless the amend fits an open order that has no other amend pending, and was charged
    // for what that order really holds.
    [[nodiscard]] bool amend(std::uint64_t serial, const RingRecord& approval);
    // For an amend that doesn't fit, but that the caller may have sent all the same. It holds its
    // whole charge as an order of its own, and ends the one that it replaces if it takes effect.
    void add_unfitting_amend(std::uint64_t serial, const RingRecord& approval);
    // Every fill is use, also one beyond its order or after its end. False for a fill whose order
    // it doesn't remember: these books are then wrong for good.
    bool on_report(const Report& report);
    void on_reminder(const Reminder& reminder);

    // The market has reached the stop of the order or amend with this serial, if that is open.
    void unshield(std::uint64_t serial, Price worst_price);

    // The terms of these accounts have changed. Orders that are open already count against them
    // too, once `pass` is done.
    void begin_recount(Recount& pass, std::span<const AccountId> accounts);
    void recount_some(Recount& pass);

    // Before so many are added, from this serial on.
    void prefetch_to_add(std::uint64_t serial, std::size_t count) const {
        places_.prefetch(count);
        for (std::size_t next = 0; next < count; next += cache_line_bytes / sizeof(Place))
            by_serial_.prefetch(serial + next);
    }
    // Calls `take` with each report, once all that on_report() will touch is on its way.
    void for_each_report(std::span<const Report> reports,
                         const std::function<void(const Report&)>& take);

    // By the serial in force, or that of its pending amend.
    [[nodiscard]] const OpenOrder* find(std::uint64_t serial) const;
    // Of an open order, or of all that are open of the spread whose leg it is.
    [[nodiscard]] ByLeg<std::uint64_t> serials_with(std::uint64_t serial) const;
    // The serial that an order has gone on under, after any amends that were taken or rejected.
    [[nodiscard]] std::uint64_t latest_serial(std::uint64_t serial) const {
        return successors_.latest(serial);
    }
    [[nodiscard]] bool may_have_forgotten_amend_of(std::uint64_t serial) const {
        return successors_.may_have_forgotten(serial);
    }
    // For an amend that amend() did not take, and that goes no further.
    void on_amend_dropped(std::uint64_t serial, std::uint64_t replaces) {
        if (replaces < serial) successors_.add(serial, replaces);
    }
    // Both serials of find(), for an open order. The second is zero if no amend is pending.
    [[nodiscard]] std::array<std::uint64_t, 2> serials_of(std::uint64_t serial) const;
    // An open order, or its pending amend.
    struct Leg {
        std::uint64_t serial = 0;
        Price price;
        Money unit_charge;
        std::int32_t open = 0;
        bool is_amend = false;
    };
    void for_each_leg(const auto& visit) const {
        by_serial_.for_each([&](std::uint64_t serial, Place place) {
            const OpenOrder& order = places_[place];
            Leg leg{serial, order.price, order.unit_charge, order.quantity - order.filled};
            if (order.amending) {
                const Amend& amend = amends_.at(place);
                leg.price = amend.old_price;
                if (amend.serial == serial)
                    leg = {serial, amend.price, amend.unit_charge, amend.quantity - order.filled,
                           true};
            }
            visit(order, leg);
        });
    }
    // The newest of the account's, with their holds at present prices.
    void list(ActivityView& view);
    void list(OpenLotsView& view) const;
    [[nodiscard]] std::size_t size() const { return places_.size() - added_claims_; }
    [[nodiscard]] Claims& claims() { return claims_; }
    [[nodiscard]] Credit& credit() { return credit_; }
    // See Credit::on_tree() and StopOrders::worst_prices().
    void begin_credit_recount(const std::map<std::uint64_t, Price>& shielded);
    void recount_some_credit();

private:
    struct Amend {
        std::uint64_t replaces = 0;
        std::uint64_t serial = 0;
        Price old_price;
        Price price;
        Money unit_charge;
        std::int32_t quantity = 0;
        bool closes = false;
        Place added = SerialMap::none;  // Set if the lots that it adds have a claim of their own.
    };

    // What an order holds of the right to trade.
    struct Traded {
        Quantity lots = 0;
        WideMicros cost = 0;
    };

    void recount_credit(Place place, std::uint64_t serial,
                        const std::map<std::uint64_t, Price>& shielded);
    [[nodiscard]] Quantity lots_that_may_fill(Place place) const;
    [[nodiscard]] Traded traded_by(Place place) const;
    void set_traded(Place place, bool has_ended);
    void hold_backing(Place place, bool has_ended = false) {
        if (!covers_.empty() || places_[place].unit_charge == covered_charge) [[unlikely]]
            set_cover(place, has_ended);
        if (!traded_.empty()) [[unlikely]]
            set_traded(place, has_ended);
    }
    void set_cover(Place place, bool has_ended);
    [[nodiscard]] Money held_by(Place place);
    void prefetch(const OpenOrder& order, ReportKind kind, Claims::Stage stage);
    void on_open_report(Place place, const Report& report);
    void on_fill(Place place, Quantity quantity);
    [[nodiscard]] Place claim_added(const OpenOrder& order, const RingRecord& amend);
    void reclaim(Place place);
    void settle_amend(Place place, bool accepted);
    void take_over(Place place, std::uint64_t replaced_serial);
    void end(Place place, std::uint64_t serial);

    Purses& purses_;
    Closings& closings_;
    Credit& credit_;
    Slab<OpenOrder> places_;
    Claims claims_;
    SerialMap by_serial_;
    EndedOrders ended_;
    Successors successors_;
    Recount credit_pass_;
    boost::unordered_flat_map<Place, Traded> traded_;  // Of those that their terms count.
    boost::unordered_flat_map<Place, Amend> amends_;
    boost::unordered_flat_map<Place, Quantity> covers_;
    std::size_t added_claims_ = 0;
    // The serial that each unfitting amend replaces, until the exchange has answered it.
    boost::unordered_flat_map<std::uint64_t, std::uint64_t> unfitting_;
    bool hears_each_answer_;
};

}  // namespace headroom::gateway
