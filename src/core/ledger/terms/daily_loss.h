// What an account has lost today.
//
// The day can't wait to begin until all prices are sure, as losses until then would be forgotten.
// Nor can it begin at a doubted price: a false print would make a loss, or hide one, all day. So
// such lots stay in the starting equity as lots, until their doubt shows which price was true.
#pragma once

#include "ledger/books/books.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

// The present book, with none of its lots priced yet.
records::StartingEquity start_of_day(const AccountBook& book);
// Prices the lots that it can, which needs fresh marks. True if it has changed anything.
bool price_start(records::StartingEquity& start, const Books& books, const Marks& marks);
// A price in doubt makes no loss, and no gain that could hide one. Unpriced lots have made none.
Money loss_since(const records::StartingEquity& start, const Books& books, const Marks& marks,
                 AccountId id);

}  // namespace headroom::ledger
