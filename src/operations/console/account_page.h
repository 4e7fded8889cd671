// Filters, sorts and pages the accounts, so that a browser never handles all of them.
#pragma once

#include "console/snapshot.h"

namespace headroom::console {

struct AccountPage {
    std::size_t matching = 0;
    std::vector<const AccountRow*> rows;
};

// `query` may have search, desk, flag, sort, order, offset and count.
Result<AccountPage> select_accounts(const Snapshot& snapshot,
                                    std::map<std::string, std::string> query);

// The share of the limit that is spent. Above 1 only in deficit.
double usage_of(const AccountRow& row);

}  // namespace headroom::console
