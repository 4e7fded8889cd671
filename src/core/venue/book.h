// The open orders of one exchange, in slots that never move, chained by account.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/prefetch.h"
#include "base/slab.h"
#include "base/units.h"

namespace headroom::venue {

using Slot = std::uint32_t;
inline constexpr Slot no_slot = UINT32_MAX;

struct OpenOrder {
    std::uint64_t serial = 0;  // Of the token in force.
    // The other serial of its last amend. A cancel that raced the amend may name either.
    std::uint64_t alias = 0;
    Money unit_charge;
    Price price;
    Instant due;              // Of the next step of its script, if steps_left is not zero.
    Duration step{};          // Between steps.
    std::uint32_t login = 0;  // Its place in Logins.
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    std::int32_t filled = 0;
    std::int32_t fill_target = 0;
    Side side = Side::buy;
    std::uint8_t is_market = 0;
    std::uint8_t steps_left = 0;
    ShortSale short_sale = ShortSale::none;
    std::uint8_t reduce_only = 0;
    std::uint8_t is_handled : 1 = 0;  // Handlings has the rest.
    // Release 4b40c14 told no exchange which orders were reduce-only, and gave them no expiry.
    std::uint8_t is_told : 7 = 0;
    // Of the first wish to cancel it, as in a Report. A real venue confirms that only later.
    std::uint16_t cause : 4 = 0;
    std::uint16_t asker : 12 = 0;

    [[nodiscard]] std::int32_t open_quantity() const { return quantity - filled; }
};
static_assert(sizeof(OpenOrder) == 80);

class Book {
public:
    explicit Book(std::size_t accounts) : newest_(accounts, no_slot) {}

    Slot add(const OpenOrder& order, Instant arrived);
    // The slot's order is then blank, until the slot is used again.
    void remove(Slot slot);

    OpenOrder& operator[](Slot slot) { return entries_[slot].order; }
    const OpenOrder& operator[](Slot slot) const { return entries_[slot].order; }
    void prefetch(Slot slot) const {
        prefetch_to_read(&entries_[slot].order);
        prefetch_to_read(&entries_[slot].newer);
    }
    void prefetch_neighbours(Slot slot) const {
        for (const Slot other : {entries_[slot].older, entries_[slot].newer}) {
            if (other != no_slot) prefetch_to_read(&entries_[other].newer);
        }
    }
    [[nodiscard]] Slot newest(AccountId account) const { return newest_[raw(account)]; }
    [[nodiscard]] Slot older(Slot slot) const { return entries_[slot].older; }
    [[nodiscard]] Instant arrived(Slot slot) const { return entries_[slot].arrived; }
    // Newest first. Only the first call for an account passes over all its orders.
    std::vector<Slot> slots_in(AccountId account, InstrumentId instrument);
    [[nodiscard]] std::size_t accounts() const { return newest_.size(); }
    [[nodiscard]] std::size_t size() const { return entries_.size(); }
    // Each account's orders, oldest first.
    [[nodiscard]] std::vector<OpenOrder> orders() const;
    [[nodiscard]] std::vector<Instant> arrivals() const;  // In the same order.

private:
    // So that it lies in two cache lines, and never in three.
    struct alignas(32) Entry {
        OpenOrder order;
        Slot older = no_slot;
        Slot newer = no_slot;
        Instant arrived;
    };
    template <class Field>
    std::vector<Field> list(Field Entry::*field) const;

    // An account's slots, oldest first. Those that have been emptied or used again stay in it, so
    // it is dropped once it has doubled.
    struct Index {
        boost::unordered_flat_map<InstrumentId, std::vector<Slot>> slots;
        std::size_t additions_left = 1024;
    };

    Slab<Entry> entries_;
    std::vector<Slot> newest_;
    boost::unordered_flat_map<AccountId, Index> indexes_;
};

}  // namespace headroom::venue
