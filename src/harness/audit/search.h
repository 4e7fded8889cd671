#pragma once

#include <algorithm>
#include <vector>

namespace headroom::audit {

// std::partition_point as an index, searching outwards from `hint`. The audit's look-ups mostly
// land near the last one, where a plain binary search would miss the cache at every step. Any hint
// is safe.
template <class Item, class Predicate>
std::size_t partition_near(const std::vector<Item>& items, std::size_t hint, Predicate is_before) {
    std::size_t low = std::min(hint, items.size());
    std::size_t high = low;
    for (std::size_t step = 1; high < items.size() && is_before(items[high]); step *= 8) {
        low = high + 1;
        high = std::min(high + step, items.size());
    }
    for (std::size_t step = 1; low > 0 && !is_before(items[low - 1]); step *= 8) {
        high = low - 1;
        low -= std::min(step, low);
    }
    return std::partition_point(items.data() + low, items.data() + high, is_before) - items.data();
}

}  // namespace headroom::audit
