#pragma once

#include "headroom/outcome.h"

namespace headroom::lookup {

// Asks what became of an order id.
struct Question {
    OrderId id;
    AccountId account{};  // An order of any other account is never disclosed.
    // Only the order's own living incarnation may set this. It vouches that the id can no longer
    // be checked, and that any approval of it has been acknowledged.
    bool vouched = false;
};

}  // namespace headroom::lookup
