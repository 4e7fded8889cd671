#include "ledger/prices/awaited_fills.h"

namespace headroom::ledger {

constexpr std::size_t untidy_min = 16384;

// A seat that has been given out again has other totals.
static bool has_as_much(const AccountBook& book, const FillTotals& totals) {
    if (book.in_transit == 0) return true;
    const FillTotals now = book.fills_of(totals.seat, totals.exchange);
    return totals.reported - now.booked <= Money{} || now.reported - now.booked <= Money{};
}

bool ReportedFills::are_booked(const Books& books) const {
    const DropCursor& cursor = books.cursor(totals.exchange);
    if (!last_fill && has_as_much(books.account(account), totals)) last_fill = cursor.last_fill();
    return last_fill && *last_fill <= cursor.fills_through;
}

void AwaitedFills::on_reported(Instant now, const ReportedFills& fills) {
    if (fills.are_booked(books_)) return;
    reports_.push_back({now, fills});
    if (reports_.size() < tidy_at_) return;
    // One fill that never comes must not keep all the later ones here.
    std::erase_if(reports_, [&](const Report& each) { return each.fills.are_booked(books_); });
    tidy_at_ = std::max(2 * reports_.size(), untidy_min);
}

Instant AwaitedFills::booked_until(Instant now) {
    while (!reports_.empty() && reports_.front().fills.are_booked(books_)) reports_.pop_front();
    return reports_.empty() ? now : reports_.front().at;
}

}  // namespace headroom::ledger
