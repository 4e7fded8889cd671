// What an account has lost today.
//
// The day can't wait to begin until all prices are sure, as losses until then would be forgotten.
// Nor can it begin at a doubted price: a false print would make a loss, or hide one, all day. So
// such lots stay in the starting equity as lots, until their doubt shows which price was true.
#pragma once

#include <boost/container/flat_map.hpp>

#include "ledger/books/books.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

// The present book, with none of its lots priced yet.
records::StartingEquity start_of_day(const AccountBook& book);
// Prices the lots that it can, which needs fresh marks. True if it has changed anything.
bool price_start(records::StartingEquity& start, const Books& books, const Marks& marks);

struct HeldLots {
    Quantity lots = 0;      // Their present doubt, if any, counts for these in full.
    double calm_worth = 0;  // Of one, when none of its holdings was last in doubt.
    Quantity traded = 0;    // Net, during their present doubt,
    double cost = 0;        // and what one of those has cost on average.
};
using HeldThrough = boost::container::flat_map<InstrumentId, HeldLots>;
// `before` is what the last look gave, or null if there was none. It leaves out unpriced lots.
HeldThrough held_through(const HeldThrough* before, const records::StartingEquity& start,
                         const Books& books, const Marks& marks, AccountId id);
// Lots that trade during a doubt gain by it as far as their price is not the one that shows.
void add_fill(HeldThrough& held, const DropEvent& fill, const Reference& reference,
              const Marks& marks);
// Shares that an exercise delivers gain by a doubt as far as its options were held through that.
void add_delivery(HeldThrough& held, const Adjustment& delivery, const Reference& reference,
                  const Marks& marks);
// Keeps in `start` what a successor could not tell of that. True if it has changed anything.
bool note_held(records::StartingEquity& start, const HeldThrough& held, const Books& books,
               const Marks& marks, AccountId id);

// A price in doubt makes no loss in the first two, and nor do unpriced lots.
struct DailyLoss {
    Money sure;
    Money believed;  // Without the gains that are in doubt.
    Money shown;     // If every price is true.
};
DailyLoss loss_since(const records::StartingEquity& start, const HeldThrough& held,
                     const Books& books, const Marks& marks, AccountId id);

}  // namespace headroom::ledger
