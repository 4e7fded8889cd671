// Lets a reader pass over the stretches of a journal that can't hold what it wants.
//
// The archive notes what each block of entries is about as marks, and a reader says what it wants
// as marks too. What they mean is not this module's business: see archive/topics.h.
#pragma once

#include <cstdint>
#include <vector>

namespace headroom::journal {

// A range of values under a key, which is the first three fields.
struct Mark {
    std::uint32_t topic = 0;
    std::uint32_t detail = 0;
    std::uint64_t subject = 0;
    std::uint64_t low = 0;
    std::uint64_t high = UINT64_MAX;

    [[nodiscard]] constexpr bool has_key_of(const Mark& other) const {
        return topic == other.topic && detail == other.detail && subject == other.subject;
    }
    friend constexpr auto operator<=>(const Mark&, const Mark&) = default;
};

// A reader with an empty one wants everything.
using Sieve = std::vector<Mark>;

// Sorts the marks, and closes the narrowest gaps until no key has more than `ranges_max` ranges.
// What they covered stays covered.
void condense(std::vector<Mark>& marks, std::size_t ranges_max);

// These two take condensed marks.
bool overlap(const std::vector<Mark>& left, const std::vector<Mark>& right);
bool covers(const std::vector<Mark>& marks, const Mark& mark);

}  // namespace headroom::journal
