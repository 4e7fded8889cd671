// Takes a feed's word that the market has left a superseded price. Its holders' runs wait while a
// price may be the repeated close, and a leader that missed the ticks between would wait for ever.
#pragma once

#include "ledger/office.h"
#include "protocol/day_start.h"

namespace headroom::ledger {

// The part that is news to these books, and is of their present contracts.
records::StocksFollowed news_in(const PricesRevisited& word, const Books& books);

}  // namespace headroom::ledger
