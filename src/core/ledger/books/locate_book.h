// The day's locates, and the short sales that have been booked against them.
#pragma once

#include <functional>

#include "base/wire.h"
#include "protocol/locates.h"

namespace headroom::ledger {

struct LocateBook {
    std::vector<LocateRow> rows;  // By account and instrument, ascending.

    void take(Bytes body, const std::function<bool(AccountId)>& owns);
    void add(std::span<const LocateRow> more);  // Ascending, and none is here yet.
    void forget(InstrumentId instrument);
    // Accounts go by their full ids. A sale with no locate counts only if it `needed` one.
    void on_sold(AccountId account, InstrumentId instrument, Quantity shares, bool needed);
    [[nodiscard]] LocateRow row_of(AccountId account, InstrumentId instrument) const;
    [[nodiscard]] bool is_easy(InstrumentId instrument) const {
        return row_of(any_account, instrument).located != 0;
    }
};

}  // namespace headroom::ledger
