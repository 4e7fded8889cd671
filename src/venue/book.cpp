#include "venue/book.h"

namespace headroom::venue {

Slot Book::add(const OpenOrder& order) {
    if (free_.empty()) {
        if (used_ % page_slots == 0) {
            pages_.push_back(std::make_unique<std::array<Entry, page_slots>>());
        }
        free_.push_back(used_++);
    }
    const Slot slot = free_.back();
    free_.pop_back();
    Slot& newest = newest_[raw(order.account)];
    entry(slot) = {order, newest, no_slot};
    if (newest != no_slot) entry(newest).newer = slot;
    newest = slot;
    return slot;
}

void Book::remove(Slot slot) {
    Entry& removed = entry(slot);
    if (removed.older != no_slot) entry(removed.older).newer = removed.newer;
    if (removed.newer != no_slot) {
        entry(removed.newer).older = removed.older;
    } else {
        newest_[raw(removed.order.account)] = removed.older;
    }
    removed = {};
    free_.push_back(slot);
}

std::vector<OpenOrder> Book::orders() const {
    std::vector<OpenOrder> orders;
    orders.reserve(size());
    for (const Slot newest : newest_) {
        for (Slot slot = newest; slot != no_slot; slot = older(slot)) {
            orders.push_back(entry(slot).order);
        }
    }
    std::reverse(orders.begin(), orders.end());
    return orders;
}

}  // namespace headroom::venue
