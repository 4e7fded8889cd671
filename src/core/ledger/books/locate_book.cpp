#include "ledger/books/locate_book.h"

#include <algorithm>
#include <map>

#include "base/invariant.h"
#include "base/units.h"

namespace headroom::ledger {
namespace {

auto locate_key(const LocateRow& row) { return std::pair{row.account, row.instrument}; }

}  // namespace

void LocateBook::take(Bytes body, const std::function<bool(AccountId)>& owns) {
    const auto given = wire::decode<std::vector<LocateRow>>(body);
    INVARIANT(given.has_value());
    // One at a time, a morning's file would move the rows once for each.
    std::map<std::pair<AccountId, InstrumentId>, LocateRow> added;
    for (const LocateRow& row : *given) {
        if (row.account != any_account && !owns(without_generation(row.account))) continue;
        const auto place = std::ranges::lower_bound(rows, locate_key(row), {}, locate_key);
        if (place != rows.end() && locate_key(*place) == locate_key(row)) {
            place->located = row.located;
        } else {
            added[locate_key(row)] = {row.account, row.instrument, row.located};
        }
    }
    for (const auto& [key, row] : added) rows.push_back(row);
    std::ranges::inplace_merge(rows, rows.end() - std::ssize(added), {}, locate_key);
}

void LocateBook::add(std::span<const LocateRow> more) {
    std::ranges::inplace_merge(rows, rows.insert(rows.end(), more.begin(), more.end()), {},
                               locate_key);
}

void LocateBook::forget(InstrumentId instrument) {
    std::erase_if(rows, [&](const LocateRow& row) { return row.instrument == instrument; });
}

void LocateBook::on_sold(AccountId account, InstrumentId instrument, Quantity shares, bool needed) {
    const std::pair key{account, instrument};
    const auto place = std::ranges::lower_bound(rows, key, {}, locate_key);
    if (place != rows.end() && locate_key(*place) == key) {
        place->sold += shares;
    } else if (needed) {
        rows.insert(place, {account, instrument, 0, shares});
    }
}

LocateRow LocateBook::row_of(AccountId account, InstrumentId instrument) const {
    const std::pair key{account, instrument};
    const auto place = std::ranges::lower_bound(rows, key, {}, locate_key);
    return place != rows.end() && locate_key(*place) == key ? *place
                                                            : LocateRow{account, instrument};
}

}  // namespace headroom::ledger
