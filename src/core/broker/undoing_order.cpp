#include "broker/undoing_order.h"

#include <algorithm>

namespace headroom::broker {
namespace {

auto place_of(const std::vector<Trade>& trades, const Trade& one) {
    return std::ranges::find_if(trades, [&](const Trade& each) {
        return each.keys[0] == one.keys[0] || (one.keys[1] != 0 && each.keys[1] == one.keys[1]);
    });
}

}  // namespace

bool UndoingOrder::may_be_older(const Trade& fill, const Trade& undoing) {
    const auto found = by_fill_.find(fill.keys[0]);
    if (found == by_fill_.end()) return false;
    Standing& standing = found->second;
    if (standing.time_s != 0 && undoing.time_s > standing.time_s) return false;
    if (place_of(standing.unplaced, undoing) == standing.unplaced.end())
        standing.unplaced.push_back(undoing);
    touched_.note(found->first);
    return true;
}

std::vector<Trade> UndoingOrder::on_booked(const Trade& fill, const Trade& undoing,
                                           bool is_from_copy) {
    Standing& standing = by_fill_[fill.keys[0]];
    standing.key = undoing.keys[0];
    standing.time_s = undoing.time_s;
    std::vector<Trade> overruled;
    if (const auto place = place_of(standing.unplaced, undoing);
        is_from_copy || place != standing.unplaced.end()) {
        overruled.assign(standing.unplaced.cbegin(), place);
        by_fill_.erase(fill.keys[0]);
    }
    touched_.note(fill.keys[0]);
    if (by_fill_.size() > fills_max) touched_.note(by_fill_.extract(by_fill_.begin()).key());
    return overruled;
}

std::vector<Trade> UndoingOrder::on_copied(const Trade& fill, const Trade& undoing) {
    const auto found = by_fill_.find(fill.keys[0]);
    if (found == by_fill_.end() || found->second.key != undoing.keys[0]) return {};
    touched_.note(found->first);
    return std::move(by_fill_.extract(found).mapped().unplaced);
}

void UndoingOrder::restore(const Saved& saved) {
    by_fill_ = {saved.begin(), saved.end()};
    for (const auto& [key, standing] : saved) touched_.note(key);
}

}  // namespace headroom::broker
