// What a run's outcome must satisfy before it is journalled. A saved record that breaks a replica
// breaks them all, and again at every restart.
#pragma once

#include "journal/journal.h"
#include "model/run.h"

namespace headroom::ledger {

// Enough for options on 16,000 underlyings.
inline constexpr std::size_t outcome_bytes_max = journal::entry_bytes_max / 2;

// Fails unless a run of this portfolio could have given the outcome.
Result<> check_outcome(const model::Portfolio& portfolio, const model::Outcome& outcome);

// Nobody can refuse a fill, so a portfolio may outgrow any record. Closable parts are left out
// first. If that is not enough, the outcome becomes the least limit, and this is false.
[[nodiscard]] bool fit_to_record(model::Outcome& outcome);

}  // namespace headroom::ledger
