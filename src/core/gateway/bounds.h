// The gateway's constants that the promises on prices rest on. A wrong one here approves too much.
#pragma once

#include "protocol/settings.h"

namespace headroom::gateway::bounds {

// How long after a tick an approval may rest on older prices: with no fault, and with any.
inline constexpr Duration prompt_max = 5ms;
inline constexpr Duration promised_max = 50ms;

// Reaching the gateway and the agent's turn after this wait take the rest of `prompt_max`, so until
// then the shard's stops are the only guard.
inline constexpr Duration word_wait = 2ms;
// After a jump by this stretch it doesn't wait.
inline constexpr float gap_stretch = 0.25;
// Prices are copied at most this often, for ticks up to this age. Older ones count by the swing.
inline constexpr Duration copy_interval = 3ms;
inline constexpr Duration copied_age_max = Settings{}.blind_max;

// An agent is held up once it has missed a whole turn, and this much more, while the market slides.
// In a calm one it has longer, since hosts often keep a thread waiting for a few milliseconds.
inline constexpr Duration turn_spare = 500us;
inline constexpr Duration calm_turn_max = 10ms;
inline constexpr Duration opening_memory = 100ms;  // Names open one by one.
// While the agent is held up, prices are taken to stretch this fast: 5% of a usual stock in 100 ms.
// At the opening they are taken to jump first, by about a scan range.
inline constexpr double unseen_stretch_per_s = 4;
inline constexpr double unseen_gap = 1;

static_assert(word_wait + 2 * Settings{}.tick + turn_spare < prompt_max);
static_assert(copy_interval < prompt_max);
static_assert(calm_turn_max < Settings{}.blind_max);
static_assert(Settings{}.blind_max + prompt_max <= promised_max);

}  // namespace headroom::gateway::bounds
