// One incarnation's open orders, and the charge that each still holds.
//
// Only the exchange's word frees a charge. A fill frees nothing: its part stays used until a risk
// run has seen it, and then comes back as a new grant.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/serial_map.h"
#include "base/slab.h"
#include "gateway/closings.h"
#include "gateway/purses.h"

namespace headroom::gateway {

struct alignas(64) OpenOrder {
    std::uint64_t serial = 0;        // The token in force. Zero marks a free place.
    std::uint64_t amend_serial = 0;  // Of the pending amend, if there is one.
    Money unit_charge;               // Zero if it rests on closable quantity.
    Price price;
    Money held;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    std::int32_t filled = 0;
    Side side = Side::buy;

    [[nodiscard]] Quantity open() const { return quantity - filled; }
};

class OpenOrders {
public:
    // Memory for `expected` orders is taken at once.
    OpenOrders(Purses& purses, Closings& closings, std::size_t expected)
        : purses_(purses), closings_(closings), places_(expected), by_serial_(2 * expected) {}

    void add(std::uint64_t serial, const RingRecord& approval);
    // False unless the amend fits an open order that has no other amend pending, and was charged
    // for what that order really holds.
    [[nodiscard]] bool amend(std::uint64_t serial, const RingRecord& approval);
    // For an amend that doesn't fit, but that the caller may have sent all the same. It holds its
    // whole charge as an order of its own, and ends the one that it replaces if it takes effect.
    void add_unfitting_amend(std::uint64_t serial, const RingRecord& approval);
    // A report on an order that has ended is ignored.
    void on_report(const Report& report);

    // Starts loading all that these reports will touch, so that the cache misses overlap.
    void prefetch(std::span<const Report> reports) const;

    // By the serial in force, or that of its pending amend.
    [[nodiscard]] const OpenOrder* find(std::uint64_t serial) const;
    [[nodiscard]] std::size_t size() const { return places_.size(); }
    // With free places among them. An order never moves, so a sweep may go on across changes.
    [[nodiscard]] const Slab<OpenOrder>& places() const { return places_; }

private:
    struct Amend {
        Money unit_charge;
        Price price;
        std::int32_t quantity = 0;
    };

    void settle_amend(OpenOrder& order, bool accepted);
    void take_over(OpenOrder& order, std::uint64_t replaced_serial);
    void end(std::uint32_t place);
    void give_back_closable(const OpenOrder& order);

    Purses& purses_;
    Closings& closings_;
    Slab<OpenOrder> places_;
    SerialMap by_serial_;
    boost::unordered_flat_map<std::uint64_t, Amend> amends_;
    // The serial that each unfitting amend replaces, until the exchange has answered it.
    boost::unordered_flat_map<std::uint64_t, std::uint64_t> unfitting_;
};

}  // namespace headroom::gateway
