// Tells lone leaps, which may be stray prints, from a gap of a market. A leap is a sudden step from
// one tick to the next. See journal/lone-leaps.md.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/units.h"

namespace headroom::model {

class LeapCount {
public:
    static constexpr Duration moment = 1s;

    // `clock` may be any, and may be set back.
    void add(Duration clock, std::uint32_t index) {
        if (leapt_.empty() || clock < first_at_ || clock - first_at_ >= moment) {
            first_at_ = clock;
            leapt_.clear();
        }
        if (leapt_.size() <= few_max && std::ranges::count(leapt_, index) == 0)
            leapt_.push_back(index);
    }
    // Whether the figures that have leapt in the moment of the last are few, among so many names.
    [[nodiscard]] bool are_few(std::size_t names) const {
        return leapt_.size() <= std::clamp<std::size_t>(names / 4, 1, few_max);
    }

private:
    static constexpr std::size_t few_max = 16;

    Duration first_at_{};
    boost::container::static_vector<std::uint32_t, few_max + 1> leapt_;
};

}  // namespace headroom::model
