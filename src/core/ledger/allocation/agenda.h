// Accounts in the order in which they are due, each at most once.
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

    std::optional<std::size_t> take(Instant due_by = Instant::max()) {
        while (!queue_.empty() && queue_.top().first <= due_by) {
            const auto [due, place] = queue_.top();
            queue_.pop();
            if (due_[place] != due) continue;
            due_[place] = Instant::max();
            return place;
        }
        return std::nullopt;
    }

    void remove(std::size_t place) {
        if (place < due_.size()) due_[place] = Instant::max();
    }

    [[nodiscard]] bool empty() const { return queue_.empty(); }

private:
    using Entry = std::pair<Instant, std::size_t>;

    std::vector<Instant> due_;  // By place.
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
};

}  // namespace headroom::ledger
