// What one account's books use of the limits above it.
#pragma once

#include "ledger/books/books.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

struct AccountUse {
    ByKind most;  // These two are as in Booked.
    ByKind least;
};

// The margin of its holdings at present prices and the day's trades, with its adopted orders. A
// figure that is in doubt counts at its worst in `most`, and at its best in `least`.
AccountUse use_of(const Books& books, AccountId id, Marks& marks);

}  // namespace headroom::ledger
