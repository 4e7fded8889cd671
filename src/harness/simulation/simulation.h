// One seed: a firm, a cluster, a few seconds of trading with faults and price shocks, and a
// verdict.
#pragma once

#include <cstdio>
#include <string>

#include "base/units.h"

namespace headroom::sim {

struct Outcome {
    std::string problem;  // Empty if every promise held and the cluster recovered.
    std::uint64_t orders = 0;
    std::uint64_t approved = 0;
    std::uint64_t faults = 0;
    std::uint64_t reclaims = 0;
    std::uint64_t takeovers = 0;
    std::uint64_t moves = 0;  // Of one account each.
    Duration length{};
    std::uint64_t fingerprint = 0;  // The same for every run of a seed.
};

// From here on, most seeds also leave nodes without prices, and test every deficit.
inline constexpr std::uint64_t first_blinding_seed = 1'000'000;
// From here to the next, only one cash or percentage account trades, and starts with nothing held.
inline constexpr std::uint64_t first_cash_seed = 2'600'000'000;
// From here to the next range, a firm's model gives arrays. See clearer.h.
inline constexpr std::uint64_t first_clearer_seed = 3'000'000'000;
// In the last half of each billion from here to the storage's seeds, contracts have ticks.
inline constexpr std::uint64_t first_tick_seed = 3'500'000'000;
// From here to the adapters' seeds, orders choose their venue.
inline constexpr std::uint64_t first_venue_seed = 4'000'000'000;
// From here on, the exchanges are adapters, and their venues may be slow. See real_venue.h.
inline constexpr std::uint64_t first_adapter_seed = 5'000'000'000;
// From here on, orders also choose between the adapters.
inline constexpr std::uint64_t first_adapter_venue_seed = 6'000'000'000;
// From here on, seeds are only about stored records. See storage.h.
inline constexpr std::uint64_t first_storage_seed = 10'000'000'000;

// In the last three tenths of each billion before those, accounts move between shards.
constexpr bool moves_accounts(std::uint64_t seed) {
    return seed < first_storage_seed && seed % 1'000'000'000 >= 700'000'000;
}

// `log`, if given, gets every fault, order, exchange event, log line and trace.
Outcome simulate(std::uint64_t seed, std::FILE* log = nullptr);

}  // namespace headroom::sim
