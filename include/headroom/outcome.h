// What became of one order id, for a client that missed its answer or its reports.
#pragma once

#include "headroom/types.h"

namespace headroom {

// An order that is called approved is so for good. One with any other known fate is never live.
// The numbers never change.
enum class Fate : std::uint8_t {
    unknown = 0,   // It can't be told yet, and the order may be live. Ask again.
    absent = 1,    // It has no acknowledged answer, reached no exchange, and never will.
    denied = 2,    // Its answer was a block or a refusal.
    approved = 3,  // Its approval is saved.
    // Only under the stricter answer settings. Its record is saved, but its gateway was lost before
    // it could add whether it had answered in time. It reached no exchange, and never will.
    unsent = 4,
};

struct Outcome {
    Fate fate = Fate::unknown;
    // The cluster has taken over from the order's gateway. Only then are the last three set. They
    // cover this id's token alone: an amend carries on under a token of its own.
    bool reclaimed = false;
    Answer answer;
    Quantity resting = 0;  // Still open at the exchange.
    Quantity filled = 0;
    Price average_price;
};

}  // namespace headroom
