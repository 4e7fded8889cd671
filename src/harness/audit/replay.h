// Plays one account's orders, fills and runs in time order, and judges every answer.
#pragma once

#include "audit/charges.h"
#include "audit/story.h"

namespace headroom::audit {

struct Moments {
    std::int64_t shock_ns = never;
    std::int64_t books_ns = never;
};

// The least and the most that something may have been while the books were being read.
struct Span {
    double least = INFINITY;
    double most = -INFINITY;

    void include(double low, double high) {
        least = std::min(least, low);
        most = std::max(most, high);
    }
};

struct Replayed {
    Flow flow;
    std::uint64_t option_orders = 0;
    Span exposure;  // Its top allows for the true test.
    Money charges_at_books;
    Money charges_at_end;
};

Replayed replay(const Evidence& evidence, AccountId account, const Story& story, Moments moments,
                Charges& charges, Findings& findings);

// Counts the answers to orders for accounts that don't exist.
Flow count_unknown_accounts(const Evidence& evidence, Findings& findings);

}  // namespace headroom::audit
