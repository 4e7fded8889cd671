// The tokens that were last taken out of force, for a trade that is reported under one all the
// same.
//
// Every order ends, and almost none is heard of afterwards. So adding is one sequential store. But
// a venue may correct thousands of old fills at once, so a search that goes far back uses an index,
// which it first brings up to date.
#pragma once

#include <bit>
#include <span>

#include "base/huge_pages.h"
#include "base/prefetch.h"
#include "protocol/budget.h"

namespace headroom::gateway {

// An entry has a `serial`.
template <class Entry>
class EndedRing {
public:
    explicit EndedRing(std::size_t capacity)
        : entries_(std::bit_ceil(capacity)), newest_(entries_.size()), earlier_(entries_.size()) {}

    void add(const Entry& entry) { entries_[slot_of(count_++)] = entry; }
    void clear() { count_ = indexed_ = 0; }

    void prefetch(std::size_t adds) const {
        prefetch_start(std::span(entries_).subspan(slot_of(count_)), adds * sizeof(Entry));
    }

    // Call it after each add() where no single search may take long.
    void update_index() {
        for (indexed_ = std::max(indexed_, count_ - size()); indexed_ < count_; ++indexed_) {
            const std::uint32_t slot = slot_of(indexed_);
            earlier_[slot] = std::exchange(newest_[chain_of(entries_[slot].serial)], slot);
        }
    }

    // Null if it has been forgotten, or was never added.
    [[nodiscard]] const Entry* find(std::uint64_t serial) {
        const std::uint64_t unindexed = std::min({count_ - indexed_, size(), scanned_max});
        for (std::uint64_t age = 0; age < unindexed; ++age) {
            const Entry& entry = entries_[slot_of(count_ - 1 - age)];
            if (entry.serial == serial) return &entry;
        }
        update_index();
        // Nothing is ever unlinked. A chain ends at a slot that has been used again.
        const std::uint32_t chain = chain_of(serial);
        std::uint64_t age_min = 0;
        for (std::uint32_t slot = newest_[chain];; slot = earlier_[slot]) {
            const std::uint64_t age = slot_of(count_ - 1 - slot);
            const Entry& entry = entries_[slot];
            if (age < age_min || age >= size() || chain_of(entry.serial) != chain) return nullptr;
            if (entry.serial == serial) return &entry;
            age_min = age + 1;
        }
    }

private:
    static constexpr std::uint64_t scanned_max = 4096;

    [[nodiscard]] std::uint64_t size() const {
        return std::min<std::uint64_t>(count_, entries_.size());
    }
    [[nodiscard]] std::uint32_t slot_of(std::uint64_t position) const {
        return position & (entries_.size() - 1);
    }
    // Neighbouring serials share a cache line of the index, and no stride crowds a chain.
    [[nodiscard]] std::uint32_t chain_of(std::uint64_t serial) const {
        return slot_of(serial + ((serial >> 8) * 0x9e37'79b9'7f4a'7c15 >> 32));
    }

    Table<Entry> entries_;
    Table<std::uint32_t> newest_;   // The first slot of each chain.
    Table<std::uint32_t> earlier_;  // The next of each slot.
    std::uint64_t count_ = 0;
    std::uint64_t indexed_ = 0;
};

struct EndedOrder {
    std::uint64_t serial = 0;
    Money unit_charge;
    AccountId account : account_place_bits{};
    VenueId venue : 8 = usual_venue;
    InstrumentId instrument{};
};
static_assert(sizeof(EndedOrder) == 24);

class EndedOrders : public EndedRing<EndedOrder> {
public:
    using Entry = EndedOrder;
    using EndedRing::EndedRing;

    void add(std::uint64_t serial, Money unit_charge, AccountId account, InstrumentId instrument,
             VenueId venue = usual_venue) {
        EndedRing::add(EndedOrder{serial, unit_charge, account, venue, instrument});
    }
};

}  // namespace headroom::gateway
