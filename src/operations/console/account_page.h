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

// Those of operate::flags_of(), and `warning` and `alarm`.
std::vector<std::string_view> flags_of(const AccountRow& row, const Levels& levels);

}  // namespace headroom::console
