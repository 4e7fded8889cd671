#pragma once

#include <vector>

#include "headroom/outcome.h"
#include "lookup/shares.h"

namespace headroom::lookup {

// Asks what became of an order id.
struct Question {
    OrderId id;
    AccountId account{};  // An order of any other account is never disclosed.
    // Only the order's own living incarnation may set this. It vouches that the id can no longer
    // be checked, and that any approval of it has been acknowledged.
    bool vouched = false;
    // Also find its amends. An approved order is then unknown until its incarnation is reclaimed.
    bool with_amends = false;
    // The one that the asker was given for it, if any. It stands in for an approval that is
    // deleted.
    Token token;
    Asker asker = nullptr;

    friend auto operator<=>(const Question&, const Question&) = default;
};

// An amend that is known to have taken effect: something rested or traded under it, or under a
// later amend of it.
struct Amendment {
    OrderId id;
    Token token;
    Quantity quantity = 0;
    Price price = market_price;
    Handling handling;  // Plain too if only an exchange knew of it.
};

struct Reply {
    Outcome outcome;
    std::vector<Amendment> amends;  // Oldest first.
};

}  // namespace headroom::lookup
