// The constants behind the gateway's judgement calls, each with its reason. See bounds.h too.
#pragma once

#include "base/units.h"

namespace headroom::gateway::tuning {

// The times of so many batches of prices are kept, which is over `blind_max` of them.
inline constexpr std::size_t milestones_max = 256;
// The check prices so many deltas itself. The agent keeps the loss of an account that has more,
inline constexpr std::uint32_t deltas_checked_max = 192;
// if that has sent an order here within one or two of these.
inline constexpr Duration activity_memory = 100ms;

// An order borrows to bear a loss of at most so many times its charge. A larger one is beyond the
// lender in all likelihood, and waiting for that answer would make the orders behind it late.
inline constexpr double borne_by_loan_orders = 16;

// An order is refused if its charge rose by more than this part while it was being checked. The
// agent books a smaller rise as a debt, a moment later.
inline constexpr double rise_ignored = 0.03;

// Open orders are swept at most this often, but after a gap. An agent whose turns have grown that
// long skips every other, or sweeps would keep it from catching up.
inline constexpr Duration sweep_interval = 2ms;
inline constexpr Duration sweep_interval_max = 5ms;
// An account's open orders may go unswept for as long as this part of its free budget covers them.
inline constexpr double reserved_part = 0.25;
inline constexpr double reserved_part_if_counted = 0.25;
// A reserve is left alone while it is between these parts of that.
inline constexpr double reserve_kept_min = 0.6;
inline constexpr double reserve_kept_max = 1.5;
// After so many markings an order is padded for so many times its last move, within these two
// bounds. See journal/prices-once.md.
inline constexpr int markings_unpadded = 4;
inline constexpr double pad_moves = 4;
inline constexpr double pad_strides_max = 1.0 / 32;
inline constexpr double pad_part_max = 0.1;  // Of what it needs.
// It is marked again when the pad is used up, or its price has gone so many strides the other way.
inline constexpr double padded_drift_max = 2 * pad_strides_max;
// Orders are marked again once that could free this part of what is free. Unless the account has
// few, only those are whose price has gone so many strides. While its budget is wanted, they are
// after the second amount, or in debt after any.
inline constexpr double remark_part = 0.7;
inline constexpr float remark_order_part = 0.08;
inline constexpr float remark_exact_part = 0.01;
inline constexpr std::size_t remark_few_orders = 16;
// So many are marked in a turn, on average and at most.
inline constexpr std::ptrdiff_t remarks_per_turn = 32;
inline constexpr std::ptrdiff_t remarks_saved_max = 2048;

// A miss costs about 200 ns alone, and 10 ns among dozens. So the agent works in batches of so many
// orders or accounts, and asks for all of a batch's memory first. See journal/cold-turns.md.
inline constexpr std::size_t batch_max = 64;

// Memory is taken at the start for so many deltas for each account.
inline constexpr std::size_t deltas_expected = 48;

static_assert(reserved_part * reserve_kept_max < 0.5);

}  // namespace headroom::gateway::tuning
