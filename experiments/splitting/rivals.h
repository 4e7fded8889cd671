// The split policies that lost.
#pragma once

#include "ledger/policies.h"

namespace headroom::splitting {

// Every gateway holds the same part of the limit, wherever the orders come.
void split_equally(const ledger::Pot& pot, std::span<ledger::Share> shares);
// A gateway that has run low gets a fixed helping, while the pool lasts. Nothing is pulled back
// unless the account holds too much.
void ask_when_low(const ledger::Pot& pot, std::span<ledger::Share> shares);
// Free budget in proportion to recent orders.
void level_in_proportion(const ledger::Pot& pot, std::span<ledger::Share> shares);
// Gives the last unit of budget the same chance of being needed on every gateway.
void level_by_fit(const ledger::Pot& pot, std::span<ledger::Share> shares);
// The busiest gateway holds all but a few orders' worth for each of the others.
void keep_at_home(const ledger::Pot& pot, std::span<ledger::Share> shares);

}  // namespace headroom::splitting
