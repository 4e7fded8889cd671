// What became of one order id, for a client that missed its answer or its reports.
#pragma once

#include "headroom/types.h"

namespace headroom {

// The numbers are sent, so they never change.
enum class Fate : std::uint8_t {
    unknown = 0,   // It can't be told yet, and the order may be live. Ask again.
    absent = 1,    // It has no approval in force or on record, and can never get one.
    denied = 2,    // Its answer was a block or a refusal.
    approved = 3,  // Its approval is saved.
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
