#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

// Whether the leader is unsure of a listed instrument's price or volatility.
inline bool is_doubted(const Budgets& budgets, const Books& books, InstrumentId id) {
    const Marks& marks = budgets.marks();
    return grade_of(id, books.reference(), marks) != Grade::none ||
           std::ranges::count(books.noted_figures().doubted_closes, id) != 0;
}

}  // namespace headroom::ledger
