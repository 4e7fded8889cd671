// The right to close that unmarked orders hold, because it has spared them a doubted jump.
//
// Only the ledger can keep the orders of all gateways within one holding, and it does that for this
// right. It is not told that they rest, since they are no ground to block a reduce-only order.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/serial_map.h"
#include "gateway/closings.h"

namespace headroom::gateway {

class ExcusedLots {
public:
    using Place = SerialMap::Place;

    explicit ExcusedLots(Closings& closings) : closings_(closings) {}

    [[nodiscard]] bool empty() const { return entries_.empty(); }

    // No doubt of today is left by `until`.
    void add(Place place, const ClosingKey& key, Quantity lots, Quantity open, Instant until) {
        Entry& entry = entries_[place];
        entry = {key, entry.lots + lots, open, until};
        ends_.emplace_back(until, place);
        closings_.set_aside(key, lots);
    }
    // The order has so many lots open now. True if that frees some of the right.
    bool follow(Place place, Quantity open) {
        const auto found = entries_.find(place);
        if (found == entries_.end()) return false;
        Entry& entry = found->second;
        const Quantity gone = std::exchange(entry.open, open) - open;
        const Quantity freed = open == 0 ? entry.lots : std::clamp<Quantity>(gone, 0, entry.lots);
        closings_.set_aside(entry.key, -freed);
        entry.lots -= freed;
        if (entry.lots == 0) entries_.erase(found);
        return freed != 0;
    }
    [[nodiscard]] Quantity lots_of(Place place) const {
        const auto found = entries_.find(place);
        return found != entries_.end() ? found->second.lots : 0;
    }
    // Each must then be followed as if it had no lots open.
    void for_each_expired(Instant now, auto visit) {
        for (; !ends_.empty() && ends_.front().first <= now; ends_.pop_front()) {
            const auto found = entries_.find(ends_.front().second);
            if (found != entries_.end() && found->second.until <= now) visit(Place{found->first});
        }
    }

private:
    struct Entry {
        ClosingKey key;
        Quantity lots = 0;
        Quantity open = 0;
        Instant until;
    };

    Closings& closings_;
    boost::unordered_flat_map<Place, Entry> entries_;
    std::deque<std::pair<Instant, Place>> ends_;
};

}  // namespace headroom::gateway
