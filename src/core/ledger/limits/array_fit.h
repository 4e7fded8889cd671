// Whether an order fits its account by the arrays of a firm's model.
#pragma once

#include "ledger/prices/basis.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

enum class ArrayFit : std::uint8_t {
    free,        // It can deepen no deficit.
    takes_room,  // The account has that much, if its gateways give back their budgets.
    unsure,      // It does not fit now, but that may rest on a doubt.
    beyond,
    unasked,  // The run lacks the arrays of this instrument, or of another that has been traded.
};

// For so many `more` lots of cover, with all of that stake at this `bid`.
[[nodiscard]] ArrayFit fit_by_arrays(const Basis& basis, Marks& marks, const ClosingKey& key,
                                     Incarnation incarnation, Quantity more, Bid bid);

// Those whose arrays the account's next run must keep, beside any that an order waits for.
[[nodiscard]] std::vector<InstrumentId> instruments_on_order(const AccountBook& book);

// Adds holdings of no lots, for the `needed` and for what the account has lately asked about.
void add_asked(const Basis& basis, std::span<const Position> needed, std::span<const Price> ticks,
               model::Portfolio& portfolio);

}  // namespace headroom::ledger
