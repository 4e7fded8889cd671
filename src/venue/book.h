// The open orders of one exchange, in slots that never move, chained by account.
#pragma once

#include <array>
#include <memory>
#include <vector>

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
    std::uint8_t padding[5]{};

    [[nodiscard]] std::int32_t open_quantity() const { return quantity - filled; }
};
static_assert(sizeof(OpenOrder) == 80);

class Book {
public:
    explicit Book(std::size_t accounts) : newest_(accounts, no_slot) {}

    Slot add(const OpenOrder& order);
    // The slot's order is then blank, until the slot is used again.
    void remove(Slot slot);

    OpenOrder& operator[](Slot slot) { return entry(slot).order; }
    const OpenOrder& operator[](Slot slot) const { return entry(slot).order; }
    void prefetch(Slot slot) const {
        __builtin_prefetch(&entry(slot).order);
        __builtin_prefetch(&entry(slot).newer);
    }
    [[nodiscard]] Slot newest(AccountId account) const { return newest_[raw(account)]; }
    [[nodiscard]] Slot older(Slot slot) const { return entry(slot).older; }
    [[nodiscard]] std::size_t accounts() const { return newest_.size(); }
    [[nodiscard]] std::size_t size() const { return used_ - free_.size(); }
    // Each account's orders, oldest first.
    [[nodiscard]] std::vector<OpenOrder> orders() const;

private:
    struct Entry {
        OpenOrder order;
        Slot older = no_slot;
        Slot newer = no_slot;
    };
    static constexpr Slot page_slots = 1024;

    [[nodiscard]] Entry& entry(Slot slot) const {
        return (*pages_[slot / page_slots])[slot % page_slots];
    }

    std::vector<std::unique_ptr<std::array<Entry, page_slots>>> pages_;
    Slot used_ = 0;
    std::vector<Slot> free_;
    std::vector<Slot> newest_;
};

}  // namespace headroom::venue
