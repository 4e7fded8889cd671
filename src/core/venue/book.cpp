#include "venue/book.h"

namespace headroom::venue {

Slot Book::add(const OpenOrder& order) {
    Slot& newest = newest_[raw(order.account)];
    const Slot slot = entries_.take();
    Entry& entry = entries_[slot];
    entry.order = order;
    entry.older = newest;
    entry.newer = no_slot;
    if (newest != no_slot) entries_[newest].newer = slot;
    newest = slot;
    return slot;
}

void Book::remove(Slot slot) {
    Entry& removed = entries_[slot];
    if (removed.older != no_slot) entries_[removed.older].newer = removed.newer;
    if (removed.newer != no_slot) {
        entries_[removed.newer].older = removed.older;
    } else {
        newest_[raw(removed.order.account)] = removed.older;
    }
    removed = {};
    entries_.remove(slot);
}

std::vector<OpenOrder> Book::orders() const {
    std::vector<OpenOrder> orders;
    orders.reserve(size());
    for (const Slot newest : newest_) {
        for (Slot slot = newest; slot != no_slot; slot = older(slot)) {
            orders.push_back(entries_[slot].order);
        }
    }
    std::reverse(orders.begin(), orders.end());
    return orders;
}

}  // namespace headroom::venue
