// The simplest policies that are safe.
#pragma once

#include "ledger/policies.h"

namespace headroom::ledger {

// A gateway that has run low gets a fixed helping, while the pool lasts. Nothing is pulled back
// unless the account holds too much.
inline void ask_when_low(const Pot& pot, std::span<Share> shares) {
    double free = 0;
    double spent = 0;
    for (const Share& share : shares) {
        free += share.free;
        spent += share.spent;
    }
    const double helping = (pot.spare + spent) / static_cast<double>(2 * shares.size());
    double pool = pot.spare - free;
    for (Share& share : shares) {
        share.target = pot.spare < free ? share.free * pot.spare / free : share.free;
        if (pool <= 0 || (share.free > helping / 4 && share.free >= share.wanted)) continue;
        const double more = std::min(pool, std::max(helping, share.wanted) - share.free);
        share.target += more;
        pool -= more;
    }
}

// Past the threshold, nothing until a new run.
inline CoverChoice revoke_all(const Situation& situation) {
    const std::uint32_t cover = situation.bounds.calm_cover();
    const Money capacity = cover == 0 ? Money{} - money_max : situation.bounds.calm_capacity();
    return {.cover = cover, .capacity = capacity, .aim = capacity};
}

inline double oldest_first(const RunCandidate& candidate) { return candidate.age_s; }

inline constexpr Policies plain_policies{ask_when_low, revoke_all, oldest_first};

}  // namespace headroom::ledger
