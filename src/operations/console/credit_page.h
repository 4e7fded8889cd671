#pragma once

#include "console/documents.h"
#include "console/json.h"

namespace headroom::console {

// The limits above the account, fullest first.
Result<std::string> credit_json(const Snapshot& snapshot, Query query);
// For the overview: whether their use is known, and the few fullest that have reached a level.
Json credit_summary(const Snapshot& snapshot);

// The least that the firm's limits on margin, and those of the desk if one is named, have left.
// Null if there is none.
Json credit_left(const std::vector<operate::CreditLine>& lines, std::string_view desk = {});
// Every limit that the account counts towards, fullest first.
Json credit_over(const CreditView& credit, const Reference& reference, AccountId account,
                 const Levels& levels);

}  // namespace headroom::console
