// The few accounts that most wanted a run when they were last seen.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/reference.h"

namespace headroom::ledger {

class Ranking {
public:
    struct Entry {
        // Of equals, the one chosen longest ago is first.
        std::pair<double, std::uint64_t> priority;
        double overdue_s = 0;
        AccountId id{};
    };

    void add(const Entry& entry) { entries_.push_back(entry); }
    void remove_if(auto test) {
        std::erase_if(entries_, [&](const Entry& each) { return test(each.id); });
    }
    // It is empty afterwards.
    void hand_out(auto visit) {
        for (const Entry& each : std::exchange(entries_, {})) visit(each.id);
        has_left_out_ = false;
    }

    // The most overdue stays too.
    void keep_the_best(std::size_t count) {
        if (entries_.size() <= count) return;
        has_left_out_ = true;
        std::iter_swap(entries_.begin(), std::ranges::max_element(entries_, {}, &Entry::overdue_s));
        std::ranges::nth_element(entries_.begin() + 1,
                                 entries_.begin() + static_cast<std::ptrdiff_t>(count),
                                 entries_.end(), std::greater{}, &Entry::priority);
        entries_.resize(count);
    }

    [[nodiscard]] std::size_t size() const { return entries_.size(); }
    // It has fewer than these, and has had to drop others.
    [[nodiscard]] bool is_short_of(std::size_t count) const {
        return size() < count && has_left_out_;
    }
    // These two are null if it is empty.
    [[nodiscard]] const Entry* best() const { return most(&Entry::priority); }
    [[nodiscard]] const Entry* oldest() const { return most(&Entry::overdue_s); }

private:
    [[nodiscard]] const Entry* most(auto member) const {
        return entries_.empty() ? nullptr : &*std::ranges::max_element(entries_, {}, member);
    }

    std::vector<Entry> entries_;
    bool has_left_out_ = false;
};

}  // namespace headroom::ledger
