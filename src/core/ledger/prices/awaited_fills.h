// Tells how far the drop copies are behind the fills that gateways have reported.
//
// One that is heard may still be far behind, or late with a single fill.
#pragma once

#include <deque>

#include "ledger/books/books.h"

namespace headroom::ledger {

// A gateway's fills for an account at one exchange, up to some report.
struct ReportedFills {
    AccountId account{};
    FillTotals totals;
    // Once the books have as much, the last fill that they had then. Any of these that they still
    // lack was overtaken, and so is before that one.
    mutable std::optional<std::uint64_t> last_fill;

    [[nodiscard]] bool are_booked(const Books& books) const;
};

class AwaitedFills {
public:
    explicit AwaitedFills(const Books& books) : books_(books) {}

    void on_reported(Instant now, const ReportedFills& fills);
    // What was reported before this moment is in the books.
    Instant booked_until(Instant now);

private:
    struct Report {
        Instant at;
        ReportedFills fills;
    };

    const Books& books_;
    std::deque<Report> reports_;
    std::size_t tidy_at_ = 0;
};

}  // namespace headroom::ledger
