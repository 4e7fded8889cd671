// The constants behind the ledger's judgement calls. None of them can make an answer wrong: a poor
// value costs orders or CPU. Those of the split are in allocation/split_policy.cpp, with its
// theory.
#pragma once

#include "base/units.h"

namespace headroom::ledger::tuning {

// The work of one call is bounded, so that renewals and fills never wait long behind it.
inline constexpr std::size_t levels_per_call = 96;
inline constexpr std::size_t early_levels_per_call = 24;  // Of accounts that could wait.
inline constexpr std::size_t turns_per_call = 24;
inline constexpr std::ptrdiff_t checks_per_turn = 16;  // Of casual accounts, for new guesses.
inline constexpr std::size_t first_updates_per_call = 16;
// Each of them takes in so many accounts for each of `reviews_per_call`.
inline constexpr std::size_t drafts_per_review = 8;
inline constexpr std::ptrdiff_t holdings_valued_per_call = 3072;
inline constexpr std::ptrdiff_t holdings_swept_per_call = 6144;
inline constexpr int refusals_valued_per_call = 64;
inline constexpr std::size_t passes_waiting_max = 64;
inline constexpr std::size_t usages_per_message = 256;
inline constexpr std::size_t usages_per_call = 768;
inline constexpr std::size_t drop_events_per_call = 384;
// With more batches waiting, they are booked as they come, which holds the exchanges back.
inline constexpr std::size_t drop_batches_waiting_max = 1024;
// A beat waits so long for what is unread, and then its word for the reviews that it needs.
inline constexpr Duration reading_time_min = 3ms;
inline constexpr Duration reading_time_max = 15ms;
inline constexpr Duration word_wait_max = 5ms;
// A new leader reads more in a call, and in so many has all the first reports of a small shard.
inline constexpr std::size_t first_usages_per_call = 8192;
inline constexpr int first_readings_max = 32;
inline constexpr std::size_t reviews_per_call = 512;
inline constexpr std::size_t reviews_per_beat = 256;  // With more for prices, a shard is behind.
// A successor's first updates have so many accounts, and it then opens the others.
inline constexpr std::size_t reopened_first = 128;
inline constexpr std::size_t reopened_per_call = 48;
inline constexpr std::size_t retirements_per_call = 512;
inline constexpr std::size_t cards_per_call = 256;
inline constexpr std::size_t cancels_per_call = 4096;
// What gateways are waiting for goes on after this part of a tick.
inline constexpr int urgent_per_tick = 16;

// A leader that keeps a beat ends each round at this Effort, which it counts every few accounts.
inline constexpr std::ptrdiff_t effort_per_round = 800;
inline constexpr std::size_t accounts_per_step = 8;
inline constexpr std::size_t effort_per_review = 3;  // And one for each holding that it values.
inline constexpr std::size_t effort_per_levelling = 15;
inline constexpr std::size_t reads_per_effort = 4;  // Of a look, or of a pass over blind spots.
// All else has at least as long as a beat has taken, up to this.
inline constexpr Duration beat_rest_max = 4ms;

// Between beats, levelling rests so many times as long as it has taken, and longer while the word
// is late.
inline constexpr int rest_per_levelling = 2;
inline constexpr int late_rest_per_levelling = 5;
inline constexpr Duration levelling_rest_max = 15ms;

// An account's state costs about as much as so many holders do.
inline constexpr std::size_t stakes_per_state = 16;
// With more orders since it woke, its holders get stocks.
inline constexpr std::uint32_t casual_orders_max = 8;

// Every account that is not casual has its turn this often, whatever happens to it.
inline constexpr Duration turn_interval = 500ms;
// However quiet an account is, it waits no longer than this behind busier ones.
inline constexpr double wait_s_max = 0.25;
inline constexpr double casual_wait_s_max = 0.05;
// With so many orders since its last levelling, a slow account has its next among the busy ones.
inline constexpr double woken_by_orders = 32;
// Those orders are taken to have come in this time.
inline constexpr double unlearned_for_s = 0.1;
// While the word is late, a slow account that is stopped is tried so often, and not at each look.
inline constexpr Duration reopening_wait = 50ms;

// Accounts are tried against new blind spots in slices. The next pass waits ten times as long as
// that takes, but no longer than this.
inline constexpr std::size_t blind_tries_per_call = 1536;
inline constexpr Duration blind_rest_per_try = 2500ns;
inline constexpr Duration blind_rest_max = 10ms;

// An account leaves the express lane with this part of the orders that it joins it with.
inline constexpr double express_staying_part = 0.2;

// Prices are looked at no more often than this.
inline constexpr Duration look_interval = 1500us;
// Gateways are told of each look, but on a slow network only so many times in a `price_grace`.
inline constexpr int words_per_grace = 4;
// A look that stops one account in so many is a storm.
inline constexpr std::size_t stormy_one_in = 50;
// A review takes the last look for good, if prices have not called for another, for this long for
// each holding.
inline constexpr Duration look_rest_per_holding = 10us;
inline constexpr double roomy_stretch = 0.03;  // An account with less leeway gets no such rest.
// These parts of what an account can lose before its next review are set aside for its fills, for
// the drift that looks find, and for a new blind spot.
inline constexpr double leeway_for_fills = 0.15;
inline constexpr double leeway_for_drift = 0.7;
inline constexpr double leeway_for_blindness = 0.1;
static_assert(leeway_for_fills + leeway_for_drift + leeway_for_blindness < 1);

// A new leader waits for gateways' first reports as for any other, unless prices have stretched
// this far from those that their orders may be marked at.
inline constexpr double stretch_awaiting_reports_max = 0.1;

// The prices that a successor would count from are journalled this often.
inline constexpr Duration marks_noted_interval = 400ms;
inline constexpr std::size_t marks_per_record = 32768;

// A room is valued again once its bound may be off by this part of the spare, but unless a stop
// depends on it, after a rest that grows with its holdings, and at the latest after
// `valuation_age_max`.
inline constexpr double doubt_part_max = 0.125;
inline constexpr Duration valuation_rest = 20ms;
inline constexpr Duration valuation_rest_per_holding = 20us;
inline constexpr Duration valuation_age_max = 1s;
// An account with fewer orders is stopped on its bound rather than hold up a late word. It is
// valued when it is levelled, which is about when its next order is due.
inline constexpr double quiet_orders_per_s = 20;

// An account's slide is its loss in `slide_time`, and the worst fades in `cushion_memory`.
inline constexpr Duration slide_time = 10ms;
inline constexpr Duration cushion_memory = 300ms;

// A shard with more accounts times gateways keeps some room back, to spare itself reviews.
inline constexpr std::size_t many_stakes = 8192;
// There, gateways get no stock before the first order of an account that this stretch would stop.
inline constexpr double fragile_stretch = 0.5;

// An allotment is changed once it is off by this part.
inline constexpr double allotment_band = 0.1;
// A loan is at most its need and one part in so many of what the lender has beyond that.
inline constexpr std::int64_t extra_one_in = 2;

// A sheet is sent again after `sheet_rest` if it is off by this part of the account's open orders
// and allowance, and after `sheet_age_max` if it is off at all.
inline constexpr double sheet_off_part = 0.25;
inline constexpr double sheet_haste_per_swing = 8;  // With a late word, what it lacks takes room.
inline constexpr Duration sheet_rest = 50ms;
inline constexpr Duration sheet_age_max = 4s;
// A shard sends gateways a row no more often than this, but for a burst. Each costs all their
// agents.
inline constexpr Duration sheet_row_time = 50us;
inline constexpr Duration sheet_burst = 200ms;
// New sessions are sent every sheet, so many rows between them in one call: about 100 MB/s.
inline constexpr std::ptrdiff_t first_rows_per_call = 4096;
inline constexpr std::ptrdiff_t first_rows_each_min = 512;  // After a takeover, all need them.

// Unless an account is nearly full, its ceiling has only this part of its slack. A new leader then
// finds that it fits, though prices have moved a little.
inline constexpr double slack_lent_part = 0.9;
// A nearly full account's lender has slope for so many large orders that lose next to nothing, and
// gets its room for the last so many mean ones.
inline constexpr double steep_orders = 2;
inline constexpr double last_orders = 30;
inline constexpr Duration ceiling_interval = 10ms;

// A fill is counted twice until its gateway reports it. For so many round trips that stops nothing.
inline constexpr int fill_report_round_trips = 6;

// By then the orders and reports that were on their way at a change of the limit have arrived.
inline constexpr Duration reckoning_time = 200ms;
// An account's orders are fetched again this soon while they are in deficit, and otherwise after
// the second time.
inline constexpr Duration inquest_interval = 100ms;
inline constexpr Duration idle_inquest_interval = 1s;
// A deficit that comes with a move of this much may be a bad print's. It stops the
// account at once, but cancels nothing unless it lasts.
inline constexpr double doubtful_move = 0.02;
inline constexpr Duration doubtful_deficit_wait = 5s;

// While reduce-only orders may hold more than the position, the exchange is told so this often.
inline constexpr Duration trim_again_after = 50ms;
// After an order has lacked the right to trade, no gateway is stocked with any for this long.
inline constexpr Duration no_stocks_for = 100ms;

// An order's price may have come back since it was marked. So only the rest of gateways' use,
// beyond this part, proves an account full.
inline constexpr double overcharge_part = 0.01;

}  // namespace headroom::ledger::tuning
