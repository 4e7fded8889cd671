// The one test of whether an account's books can be valued, for whatever gives room or money.
#pragma once

#include "ledger/books/books.h"

namespace headroom::ledger {

// What must happen before the account's room is known. Empty if it is.
inline std::string_view room_unknown_until(const Books& books, AccountId id) {
    if (books.is_outdated(id)) return "its next risk run";
    // Nothing tells how much room a trade takes that can't be booked.
    if (books.held_counts().contains(id)) return "its held trades are settled";
    if (books.standing().turnover.unconfirmed != 0) return "every gateway has the new contracts";
    return {};
}

inline bool is_room_known(const Books& books, AccountId id) {
    return room_unknown_until(books, id).empty();
}

}  // namespace headroom::ledger
