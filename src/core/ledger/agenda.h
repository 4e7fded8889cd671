// The accounts that wait to be levelled. When a shock makes all of them wait at once, those whose
// next order is due soonest go first, and none waits for ever.
#pragma once

#include <optional>
#include <queue>
#include <vector>

#include "base/units.h"

namespace headroom::ledger {

class Agenda {
public:
    // An account that is already waiting keeps the earlier of its two places.
    void add(Instant due, std::size_t place) {
        if (place >= due_.size()) due_.resize(place + 1, Instant::max());
        if (due >= due_[place]) return;
        due_[place] = due;
        queue_.emplace(due, place);
    }

    std::optional<std::size_t> take() {
        while (!queue_.empty()) {
            const auto [due, place] = queue_.top();
            queue_.pop();
            if (due_[place] != due) continue;
            due_[place] = Instant::max();
            return place;
        }
        return std::nullopt;
    }

    [[nodiscard]] bool empty() const { return queue_.empty(); }

private:
    using Entry = std::pair<Instant, std::size_t>;

    std::vector<Instant> due_;  // By place.
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

}  // namespace headroom::ledger
