// The month that a future or an option is named for. It need not be that of its last day: May's
// option on a bond future ends in April.
#pragma once

#include "protocol/reference.h"

namespace headroom {

// Of a future's symbol such as ESH27. Empty for one that has no such ending.
struct FutureName {
    std::string_view root;
    std::chrono::year_month month;
};
std::optional<FutureName> parse_future_name(std::string_view symbol, Date today);

// Empty unless the files give it, or leave no doubt of it.
std::optional<std::chrono::year_month> contract_month(const Reference& reference, InstrumentId id);

}  // namespace headroom
