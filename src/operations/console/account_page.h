// Filters, sorts and pages the accounts, so that a browser never handles all of them.
#pragma once

#include "console/snapshot.h"

namespace headroom::console {

struct AccountPage {
    std::size_t matching = 0;
    std::vector<const AccountRow*> rows;
    std::size_t unknown = 0;  // More that may match, on silent shards.
};

// `query` may have search, desk, flag, ids, sort, order, offset and count.
Result<AccountPage> select_accounts(const Snapshot& snapshot,
                                    std::map<std::string, std::string> query);

// Those of operate::flags_of(), and `warning` and `alarm`.
std::vector<std::string_view> flags_of(const AccountRow& row, const Levels& levels,
                                       OwnCredit credit = {});

}  // namespace headroom::console
