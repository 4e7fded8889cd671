// What the exchange keeps for the few open orders that aren't plain.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "venue/book.h"

namespace headroom::venue {

struct Handled {
    Handling handling;
    std::uint64_t script = 0;  // Packed. It starts once the order no longer waits.
    std::uint64_t waits = 0;   // For its stop, or for the close.
};

class Handlings {
public:
    // What an instrument last traded at, if that is known.
    using LatestPrice = std::function<std::optional<Price>(InstrumentId)>;

    void add(Slot slot, const OpenOrder& order, const Handled& handled);
    Handled take(Slot slot, const OpenOrder& order);
    [[nodiscard]] const Handled& at(Slot slot) const { return by_slot_.at(slot); }
    [[nodiscard]] const std::map<Slot, Handled>& all() const { return by_slot_; }
    [[nodiscard]] bool has_stops() const { return !stops_.empty(); }
    // The waiting stops that the market has reached.
    [[nodiscard]] std::vector<Slot> reached(const LatestPrice& latest_price) const;

private:
    // Prices are turned so that the first stop of each side is the next to be reached.
    using Stops = std::set<std::pair<std::int64_t, Slot>>;

    std::map<Slot, Handled> by_slot_;
    std::map<std::pair<InstrumentId, Side>, Stops> stops_;
};

}  // namespace headroom::venue
