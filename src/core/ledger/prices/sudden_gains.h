// What an account has gained since its run by moves that are sudden and no more.
// A run would only turn that into a limit which can't be used, so it is put off.
#pragma once

#include "ledger/prices/basis.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

// `ticks` are by index. Both are in equity.

// On the fills since the run, which count without a new one. It is not below zero.
double sudden_gain_on_fills(const Basis& basis, const Doubts& doubts, std::span<const Price> ticks);
// On the run's holdings. A loss is negative.
double sudden_gain_on_run(const Basis& basis, const Doubts& doubts, std::span<const Price> ticks);

}  // namespace headroom::ledger
