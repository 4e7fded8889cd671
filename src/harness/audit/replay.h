// Plays one account's orders, fills and runs in time order, and judges every answer.
#pragma once

#include "audit/charges.h"
#include "audit/story.h"

namespace headroom::audit {

struct Moments {
    std::int64_t shock_ns = never;
    std::int64_t books_ns = never;
};

struct Replayed {
    Flow flow;
    Money exposure_at_books;
    Money exposure_at_end;
};

Replayed replay(const Evidence& evidence, AccountId account, const Story& story, Moments moments,
                Charges& charges, Findings& findings);

// Counts the answers to orders for accounts that don't exist.
Flow count_unknown_accounts(const Evidence& evidence, Findings& findings);

}  // namespace headroom::audit
