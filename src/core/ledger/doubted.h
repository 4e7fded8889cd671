#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

// Whether the leader is unsure of a listed instrument's price or volatility.
inline bool is_doubted(const Budgets& budgets, const Books& books, InstrumentId id) {
    const Marks& marks = budgets.marks();
    return marks.beliefs.doubts_any(id, books.reference().contract(id), marks.ticks()) ||
           std::ranges::count(books.noted_figures().doubted_closes, id) != 0;
}

}  // namespace headroom::ledger
