// One incarnation's open orders, and the charge that each still holds.
//
// Only the exchange's word frees a charge. A fill frees nothing: its part stays used until a risk
// run has seen it, and then comes back as a new grant.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/serial_map.h"
#include "base/slab.h"
#include "gateway/closings.h"
#include "gateway/ended_orders.h"
#include "gateway/purses.h"

namespace headroom::gateway {

// There are millions, so it has nothing that only a pending amend needs, and not its own serial.
struct alignas(32) OpenOrder {
    Money unit_charge;  // Zero if it rests on closable quantity, and in a free place.
    Price price;
    AccountId account{};
    InstrumentId instrument : 30 {};
    Side side : 1 = Side::buy;
    bool amending : 1 = false;
    std::int32_t quantity = 0;
    std::int32_t filled = 0;

    [[nodiscard]] Quantity open() const { return std::max(quantity - filled, 0); }
    [[nodiscard]] ClosingKey key() const { return {account, instrument, side}; }
    // The check has already refused any order for which this would overflow.
    [[nodiscard]] Money cost_of(Quantity lots) const { return {unit_charge.micros * lots}; }
};
static_assert(sizeof(OpenOrder) == 32);

class OpenOrders {
public:
    using Place = SerialMap::Place;
    static constexpr std::size_t prefetch_reports_max = 64;

    // Memory for `expected` orders is taken at once. Half as many are remembered after their end.
    OpenOrders(Purses& purses, Closings& closings, std::size_t expected)
        : purses_(purses), closings_(closings), places_(expected), ended_(expected / 2) {
        by_serial_.reserve(2 * expected);
    }

    void add(std::uint64_t serial, const RingRecord& approval);
    // False unless the amend fits an open order that has no other amend pending, and was charged
    // for what that order really holds.
    [[nodiscard]] bool amend(std::uint64_t serial, const RingRecord& approval);
    // For an amend that doesn't fit, but that the caller may have sent all the same. It holds its
    // whole charge as an order of its own, and ends the one that it replaces if it takes effect.
    void add_unfitting_amend(std::uint64_t serial, const RingRecord& approval);
    // Every fill is use, also one beyond its order or after its end. False for a fill whose order
    // it doesn't remember: these books are then wrong for good.
    bool on_report(const Report& report);

    // Starts loading all that these reports will touch, so that the cache misses overlap.
    void prefetch(std::span<const Report> reports) const;

    // By the serial in force, or that of its pending amend.
    [[nodiscard]] const OpenOrder* find(std::uint64_t serial) const;
    // Both of those, for an open order. The second is zero if no amend is pending.
    [[nodiscard]] std::array<std::uint64_t, 2> serials_of(std::uint64_t serial) const;
    // The charge that the order in this place still holds.
    [[nodiscard]] Money held(Place place) const;
    [[nodiscard]] std::size_t size() const { return places_.size(); }
    // With free places among them. An order never moves, so a sweep may go on across changes.
    [[nodiscard]] const Slab<OpenOrder>& places() const { return places_; }

private:
    struct Amend {
        std::uint64_t replaces = 0;
        std::uint64_t serial = 0;
        Money charge;  // Held on top of the order's own.
        Money unit_charge;
        Price price;
        std::int32_t quantity = 0;
    };

    void on_open_report(Place place, const Report& report);
    void on_fill(OpenOrder& order, Quantity quantity);
    void owe(const ClosingKey& key, Money unit_charge, Quantity quantity);
    void settle_amend(Place place, bool accepted);
    void take_over(OpenOrder& order, std::uint64_t replaced_serial);
    void end(Place place, std::uint64_t serial);
    void give_back_closable(const OpenOrder& order);

    Purses& purses_;
    Closings& closings_;
    Slab<OpenOrder> places_;
    SerialMap by_serial_;
    EndedOrders ended_;
    boost::unordered_flat_map<Place, Amend> amends_;
    // The serial that each unfitting amend replaces, until the exchange has answered it.
    boost::unordered_flat_map<std::uint64_t, std::uint64_t> unfitting_;
};

}  // namespace headroom::gateway
