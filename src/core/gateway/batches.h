#pragma once

#include <span>

#include "gateway/tuning.h"

namespace headroom::gateway {

// Calls `work` with the items, so few at a time that all their memory can be on its way at once.
template <class Item>
void in_batches(std::span<Item> items, auto work) {
    for (std::size_t count = 0; !items.empty(); items = items.subspan(count)) {
        count = std::min(items.size(), tuning::batch_max);
        work(items.first(count));
    }
}

}  // namespace headroom::gateway
