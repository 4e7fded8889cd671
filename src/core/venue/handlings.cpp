#include "venue/handlings.h"

namespace headroom::venue {
namespace {

// The complement turns the order of prices round, and can't overflow.
std::int64_t turned(Side side, Price price) {
    const auto count = static_cast<std::int64_t>(
        std::clamp<WideMicros>(billionths_of(price), INT64_MIN, INT64_MAX));
    return side == Side::buy ? count : ~count;
}

bool waits_for_stop(const Handled& handled) {
    return handled.waits != 0 && handled.handling.is_stop();
}

}  // namespace

void Handlings::add(Slot slot, const OpenOrder& order, const Handled& handled) {
    by_slot_[slot] = handled;
    if (!waits_for_stop(handled)) return;
    stops_[{order.instrument, order.side}].emplace(turned(order.side, handled.handling.stop_price),
                                                   slot);
}

Handled Handlings::take(Slot slot, const OpenOrder& order) {
    const Handled handled = by_slot_.extract(slot).mapped();
    if (!waits_for_stop(handled)) return handled;
    const auto stops = stops_.find({order.instrument, order.side});
    stops->second.erase({turned(order.side, handled.handling.stop_price), slot});
    if (stops->second.empty()) stops_.erase(stops);
    return handled;
}

std::vector<Slot> Handlings::reached(const LatestPrice& latest_price) const {
    std::vector<Slot> slots;
    for (const auto& [key, stops] : stops_) {
        const auto latest = latest_price(key.first);
        for (const auto& [stop, slot] : stops) {
            if (!latest || stop > turned(key.second, *latest)) break;
            slots.push_back(slot);
        }
    }
    return slots;
}

}  // namespace headroom::venue
