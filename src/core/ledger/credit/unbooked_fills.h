// The fills that dead gateways have reported, and that an absent exchange has yet to tell.
//
// Such a gateway's own list stands for its open orders there, so these fills are all that its
// purses of credit are still needed for. Only their charges are known, and not their value.
#pragma once

#include <map>

#include "ledger/books/books.h"

namespace headroom::ledger {

class UnbookedFills {
public:
    // Takes the absentees off the statement's seats, and puts their fills in its sums. Unless
    // `charges_are_margin`, one that has fills keeps its seat.
    void state(const Books& books, bool charges_are_margin, CreditStatement& statement);

private:
    using Charges = std::vector<std::pair<AccountId, Money>>;

    // They only fall, so one look at all accounts will do until an exchange comes back.
    std::map<std::pair<Incarnation, std::uint32_t>, Charges> found_;
};

}  // namespace headroom::ledger
