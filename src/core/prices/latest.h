// The latest item for each name, and where in the feed each came. Finding those that came after a
// recent place costs nothing for the names that had none.
#pragma once

#include "base/huge_pages.h"
#include "base/prefetch.h"

namespace headroom::prices {

template <class Item>
class Latest {
public:
    // A subscriber that is further behind costs a pass over all names.
    static constexpr std::size_t recent_max = 1 << 15;

    // A sequence is above zero, and none is less than an earlier one.
    void put(std::uint32_t index, const Item& item, std::uint64_t sequence) {
        if (index >= entries_.size()) entries_.resize(index + 1);
        Entry& entry = entries_[index];
        Put& put = recent_[++puts_ % recent_max];
        prefetch_to_read(&recent_[(puts_ + puts_ahead) % recent_max]);
        recent_after_ = std::max(recent_after_, put.came_at);
        entry.item = item;
        entry.came_at = put.came_at = sequence;
        entry.number = puts_;
        put.index = index;
    }
    [[nodiscard]] const Item* find(std::uint32_t index) const {
        return index < entries_.size() && entries_[index].came_at != 0 ? &entries_[index].item
                                                                       : nullptr;
    }
    void prefetch(std::uint32_t index) const {
        if (index < entries_.size()) prefetch_to_read(&entries_[index]);
    }
    // All that it has counts as there from the first place.
    void restart() {
        for (Entry& entry : entries_) entry.came_at = std::min<std::uint64_t>(entry.came_at, 1);
        std::ranges::fill(recent_, Put{});
        recent_after_ = 1;
    }

    // In no order.
    void for_each_since(std::uint64_t sequence, auto&& visit) const {
        if (sequence < recent_after_) {
            for (const Entry& entry : entries_) {
                if (entry.came_at > sequence) visit(entry.item);
            }
            return;
        }
        for (std::uint32_t number = puts_; puts_ - number < recent_max; --number) {
            const Put& put = recent_[number % recent_max];
            if (put.came_at <= sequence) return;
            if (entries_[put.index].number == number) visit(entries_[put.index].item);
        }
    }

private:
    static constexpr std::uint32_t puts_ahead = 32;

    struct alignas(32) Entry {
        Item item;
        std::uint64_t came_at = 0;  // Zero before the first.
        std::uint32_t number = 0;
    };
    struct Put {
        std::uint64_t came_at = 0;
        std::uint32_t index = 0;
    };

    Table<Entry> entries_;
    std::vector<Put> recent_{recent_max};  // By number.
    std::uint64_t recent_after_ = 1;       // It has all that came later.
    std::uint32_t puts_ = 0;
};

}  // namespace headroom::prices
