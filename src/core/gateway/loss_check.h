// The gateway's own guard: what prices have cost an account since its shard last looked.
//
// While the shard's word is prompt, its stops are the guard and this prices nothing. Otherwise the
// account's allowance takes the loss first, and the rest must stay free in this gateway's budget.
// All gateways keep all of it free, since none knows what the others have left.
#pragma once

#include "gateway/board.h"

namespace headroom::gateway {

struct Unborne {
    double amount = 0;
    PriceCause cause = PriceCause::other;  // Of the largest part of the loss.
};

// How much `spare`, which an order leaves free here, falls short of that, or zero. It is infinite
// if that can't be told, as when the terms are no longer `terms` in what they stop.
[[nodiscard]] Unborne unborne_loss(const Board& board, AccountId account, Terms terms, Instant now,
                                   double spare);

// The largest stretch of any figure since the shard's word, once that word is overdue.
double unheard_stretch(const Board& board, AccountId account, Instant now);

}  // namespace headroom::gateway
