// The tokens that were last taken out of force, for a fill that comes under one all the same.
//
// Every order ends and almost none fills afterwards. So adding is one sequential store, and finding
// searches from the newest.
#pragma once

#include <bit>
#include <span>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "protocol/budget.h"

namespace headroom::gateway {

class EndedOrders {
public:
    struct Entry {
        std::uint64_t serial = 0;
        Money unit_charge;
        AccountId account{};
        InstrumentId instrument{};
    };
    static_assert(sizeof(Entry) == 24);

    explicit EndedOrders(std::size_t capacity) : entries_(std::bit_ceil(capacity)) {}

    void add(std::uint64_t serial, Money unit_charge, AccountId account, InstrumentId instrument) {
        entries_[count_++ & (entries_.size() - 1)] = {serial, unit_charge, account, instrument};
    }

    void prefetch(std::size_t adds) const {
        const auto next = std::span(entries_).subspan(count_ & (entries_.size() - 1));
        prefetch_start(next, adds * sizeof(Entry));
    }

    // Null if it has been forgotten, or was never added.
    [[nodiscard]] const Entry* find(std::uint64_t serial) const {
        const std::uint64_t oldest = count_ - std::min<std::uint64_t>(count_, entries_.size());
        for (std::uint64_t position = count_; position > oldest;) {
            const Entry& entry = entries_[--position & (entries_.size() - 1)];
            if (entry.serial == serial) return &entry;
        }
        return nullptr;
    }

private:
    Table<Entry> entries_;
    std::uint64_t count_ = 0;
};

}  // namespace headroom::gateway
