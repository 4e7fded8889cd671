#include "venue/book.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace headroom::venue {

Slot Book::add(const OpenOrder& order, Instant arrived) {
    Slot& newest = newest_[raw(order.account)];
    const Slot slot = entries_.take();
    Entry& entry = entries_[slot];
    entry.order = order;
    entry.older = newest;
    entry.newer = no_slot;
    entry.arrived = arrived;
    if (newest != no_slot) entries_[newest].newer = slot;
    newest = slot;
    if (indexes_.empty()) return slot;
    if (const auto index = indexes_.find(order.account); index != indexes_.end()) {
        index->second.slots[order.instrument].push_back(slot);
        if (--index->second.additions_left == 0) indexes_.erase(index);
    }
    return slot;
}

std::vector<Slot> Book::slots_in(AccountId account, InstrumentId instrument) {
    if (raw(account) >= accounts()) return {};
    const auto [place, is_new] = indexes_.try_emplace(account);
    Index& index = place->second;
    if (is_new) {
        for (Slot slot = newest(account); slot != no_slot; slot = older(slot)) {
            index.slots[entries_[slot].order.instrument].push_back(slot);
            ++index.additions_left;
        }
        for (auto& [id, slots] : index.slots) std::ranges::reverse(slots);
    }
    const auto listed = index.slots.find(instrument);
    if (listed == index.slots.end()) return {};
    std::vector<Slot> open;
    boost::unordered_flat_set<Slot> seen;
    for (auto next = listed->second.rbegin(); next != listed->second.rend(); ++next) {
        const OpenOrder& order = entries_[*next].order;
        if (order.quantity > 0 && order.account == account && order.instrument == instrument &&
            seen.insert(*next).second) {
            open.push_back(*next);
        }
    }
    listed->second.assign(open.rbegin(), open.rend());
    return open;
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

template <class Field>
std::vector<Field> Book::list(Field Entry::*field) const {
    std::vector<Field> all;
    all.reserve(size());
    for (const Slot newest : newest_) {
        for (Slot slot = newest; slot != no_slot; slot = older(slot)) {
            all.push_back(entries_[slot].*field);
        }
    }
    std::reverse(all.begin(), all.end());
    return all;
}

std::vector<OpenOrder> Book::orders() const { return list(&Entry::order); }

std::vector<Instant> Book::arrivals() const { return list(&Entry::arrived); }

}  // namespace headroom::venue
