// What a leader notes of prices and volatilities, so that doubt outlives it and the feed.
#pragma once

#include <vector>

#include "protocol/rules.h"

namespace headroom::records {

// While a figure keeps near the one that it came at.
struct Stay {
    float first = 0;
    float last = 0;
};

// See ledger::Doubts.
struct Course {
    InstrumentId instrument{};
    float stated = 0;                // The contract's figure. A new one voids the rest.
    std::uint8_t spans_restart = 0;  // Two starts of the feed disagree about it.
    std::uint8_t is_restated = 0;    // `stated` is later than the feed's last word.
    std::vector<Stay> stays;         // From the last that had lasted to the present one.
};

// For each unit. See ledger::Discounts.
struct Discount {
    InstrumentId option{};
    float lasted = 0;
    float most = 0;  // Zero ends it.
};

// The courses that have changed.
struct CoursesNoted {
    std::uint64_t feed_life = 0;  // As in FeedPlace.
    std::vector<Course> courses;
    std::vector<Discount> discounts;
};

}  // namespace headroom::records
