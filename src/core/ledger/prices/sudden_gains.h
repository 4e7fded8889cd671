// What an account has gained since its run by moves that are sudden and no more.
//
// They net against each other, or a shock of the whole market would stop every hedged book.
#pragma once

#include "ledger/prices/basis.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

// `ticks` are by index. The first two are in equity.

// On the fills since the run, which count without a new one. It is not below zero.
double sudden_gain_on_fills(const Basis& basis, const Doubts& doubts, std::span<const Price> ticks);
// On the run's holdings. A loss is negative.
double sudden_gain_on_run(const Basis& basis, const Doubts& doubts, std::span<const Price> ticks);
// What the run has in its limit already, with the margin that shorts were spared. An account is run
// in spite of a doubt if it is in deficit, or can't trade without.
double sudden_gain_in_run(const Basis& basis, const Doubts& doubts, std::span<const Price> ticks);

}  // namespace headroom::ledger
