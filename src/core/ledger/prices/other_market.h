// What an account's holdings would be worth less, in each scenario, in a whole other market.
//
// All names are there together, so they net against each other. Name by name, a shock of the whole
// market would stop every hedged book.
#pragma once

#include "ledger/prices/doubted_room.h"

namespace headroom::ledger {

struct OtherMarket {
    model::Losses lost{};
    double equity = 0;         // What is lost with no shock,
    double on_fills = 0;       // and the part of that on lots which the run did not see.
    bool prices_cells = true;  // Or else options count only by their values.

    void add(const Basis& basis, const Holding& holding, const Quote& now, const Quote& there,
             const Marks& marks);
};

// With its sudden figures at the low (0) or the high (1) end of their doubts.
Quote at_end(Quote quote, const QuoteDoubt& doubt, std::size_t end);

// The markets that sudden steps have left. There are two only if some figure has come from both
// sides. There is none if the run's own room is as good: it is from before them, with no fill
// since. That is not so `beside_wider` doubts, which come off each market.
std::vector<OtherMarket> markets_left(const Basis& basis, const Marks& marks,
                                      bool beside_wider = false);

// So many of its options have stepped that those markets have only their values, and not their
// margin. Only a run from before the steps then keeps that from being room.
bool has_too_many_in_doubt(const Basis& basis, const Marks& marks);

// With each quiet name at its first estimate, and at its last if any has two. They count from as
// far as its doubt reaches that way, since the room holds there already.
std::vector<OtherMarket> guessed_markets(const Basis& basis, const Marks& marks);

}  // namespace headroom::ledger
