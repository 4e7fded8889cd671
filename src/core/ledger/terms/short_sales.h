// Holds sales of stock to their marks. Those that are not marked short share the holding, and short
// sales share the day's locate. Gateways get both as rights, like any other lots.
//
// Once its exchanges have listed a gateway's orders, the list counts in place of its rights.
#pragma once

#include "ledger/books/books.h"

namespace headroom::ledger {

// What is left for sales that need this right, less `use` of each stake that counts.
Quantity left_to_sell(const Books& books, const ClosingKey& key,
                      const std::function<Quantity(const ClosingStake&)>& use);

// `is_copy` if shard 0 has taken it already.
Result<> check_locates(const Books& books, const Command& command, bool is_copy);

}  // namespace headroom::ledger
