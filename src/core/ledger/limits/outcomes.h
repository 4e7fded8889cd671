// What a run's outcome must satisfy before it is journalled. A saved record that breaks a replica
// breaks them all, and again at every restart.
#pragma once

#include "journal/journal.h"
#include "records/shard_records.h"

namespace headroom::ledger {

inline constexpr std::size_t run_prices_max =
    journal::entry_bytes_max / 2 / sizeof(records::RunPrice);

// Fails unless a run could have given the outcome.
Result<> check_outcome(const model::Outcome& outcome);

// Gives the run its portfolio's prices. Nobody can refuse a fill, so a portfolio may outgrow any
// record. The outcome then becomes the least limit, and this is false.
[[nodiscard]] bool add_prices(const Reference& reference, const model::Portfolio& portfolio,
                              records::RunCompleted& run);

}  // namespace headroom::ledger
