// Whether a statement's price of a stock or the feed's is the one that fits the statement's books.
//
// Usually the feed's does: where they differ, the market has moved since the statement was cut. But
// a statement that has a split's new shares, or a dividend's cash, is ahead of the feed. Neither
// need be marked in the files, so both are told from what has happened to the stock's holders.
// Where that can't tell a dividend from a fall, and the books would differ, the files must say.
#pragma once

#include "operate/ex_dividend.h"

namespace headroom::operate {

// The cluster as a load would leave it.
struct Loaded {
    const Reference& reference;
    std::span<const AccountDetail> books;  // Of the accounts that it had before.
    std::span<const Price> prices;         // By index: the statement's, or else the market's.
    const Reference& stated;
    std::span<const InstrumentId> left_out_options;
    const ExpiringByStock& expiring;
    const std::map<InstrumentId, Price>& dividends;  // See csv::Statement.
};

// Makes the stocks that split wait for the feed, and has the feed's price superseded for those that
// went ex-dividend. Then it objects to each account's change that none of this explains. Fails if
// an option that is held would keep its terms from before a split.
Result<> reprice(Plan& plan, const Firm& firm, const Loaded& loaded);

}  // namespace headroom::operate
