#include "journal/sieve.h"

#include <algorithm>
#include <functional>
#include <span>

namespace headroom::journal {

namespace {

// Joins neighbours whose gap is at most `gap_max`.
void add_joined(std::vector<Mark>& out, std::span<const Mark> sorted, std::uint64_t gap_max) {
    for (const Mark& mark : sorted) {
        const bool joins = !out.empty() && out.back().has_key_of(mark) &&
                           (mark.low <= out.back().high || mark.low - out.back().high <= gap_max);
        if (joins) {
            out.back().high = std::max(out.back().high, mark.high);
        } else {
            out.push_back(mark);
        }
    }
}

bool lies_before(const Mark& left, const Mark& right) {
    return left.has_key_of(right) ? left.high < right.low : left < right;
}

}  // namespace

void condense(std::vector<Mark>& marks, std::size_t ranges_max) {
    std::sort(marks.begin(), marks.end());
    std::vector<Mark> apart;
    add_joined(apart, marks, 1);
    marks.clear();
    std::vector<std::uint64_t> gaps;
    for (auto begin = apart.begin(); begin != apart.end();) {
        gaps.clear();
        auto end = begin + 1;
        for (; end != apart.end() && end->has_key_of(*begin); ++end) {
            gaps.push_back(end->low - std::prev(end)->high);
        }
        std::uint64_t gap_max = 0;
        if (gaps.size() >= ranges_max) {
            const auto widest_closed = gaps.begin() + static_cast<std::ptrdiff_t>(ranges_max - 1);
            std::nth_element(gaps.begin(), widest_closed, gaps.end(), std::greater{});
            gap_max = *widest_closed;
        }
        add_joined(marks, {begin, end}, gap_max);
        begin = end;
    }
}

bool overlap(const std::vector<Mark>& left, const std::vector<Mark>& right) {
    return std::any_of(left.begin(), left.end(), [&](const Mark& mark) {
        const auto next = std::lower_bound(right.begin(), right.end(), mark, lies_before);
        return next != right.end() && !lies_before(mark, *next);
    });
}

bool covers(const std::vector<Mark>& marks, const Mark& mark) {
    const auto next = std::lower_bound(marks.begin(), marks.end(), mark, lies_before);
    return next != marks.end() && next->has_key_of(mark) && next->low <= mark.low &&
           next->high >= mark.high;
}

}  // namespace headroom::journal
