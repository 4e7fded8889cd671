#include "ledger/leftovers.h"

#include "ledger/books/settling.h"

namespace headroom::ledger {

// On a closed day a statement may be about to settle them.
bool Leftovers::on_tick(Instant now) {
    const Books& books = office_.books;
    if (books.standing().day_closed || books.size() == 0) return is_behind_ = false;
    if (std::exchange(day_, books.standing().day) != books.standing().day &&
        !books.final_prices().empty())
        unseen_ = books.size();
    bool has_settled = false;
    std::size_t steps = 0;
    do {
        const AccountId id = books.account_at(next_++ % books.size());
        steps += 1 + books.account(id).holdings.size();
        unseen_ -= unseen_ != 0 ? 1 : 0;
        const auto record = books.leftovers_of(id);
        if (record.prices.empty()) continue;
        office_.commit(record);
        office_.append_if_large(now);
        has_settled = true;
    } while (unseen_ != 0 && steps < settled_per_turn_max);
    is_behind_ = unseen_ != 0;
    return has_settled;
}

}  // namespace headroom::ledger
