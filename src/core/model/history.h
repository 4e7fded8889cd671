// The made-up market history that scenarios are drawn from, by a block bootstrap.
//
// The history is a set of independent series of ticks. A path is a list of blocks of it, the same
// for every series, and a series' return on a path is the sum of its ticks in those blocks. Ticks
// are integers, so adding them in any order gives the same bits.
#pragma once

#include <array>
#include <cstdint>

namespace headroom::model {

inline constexpr std::size_t path_count = 192;

// The market and the sectors are made of the common series, and single names of the others.
inline constexpr std::uint32_t common_series = 64;
inline constexpr std::uint32_t name_series = 400;
inline constexpr std::uint32_t series_count = common_series + name_series;

// One series' return on each path. Its standard deviation is about `return_deviation`.
using Returns = std::array<std::int16_t, path_count>;
inline constexpr int return_deviation = 256;

// Walks every path tick by tick. This is where a full run spends its time.
Returns walk_series(std::uint32_t series);

// The same numbers from running totals, worked out on first use and kept. Thread-safe.
const Returns& tabulated_series(std::uint32_t series);

// A fixed hash (the SplitMix64 finaliser), so that every machine draws the same history.
constexpr std::uint64_t scramble(std::uint64_t key) {
    key = (key + 1) * 0x9e3779b97f4a7c15;
    key = (key ^ key >> 30) * 0xbf58476d1ce4e5b9;
    key = (key ^ key >> 27) * 0x94d049bb133111eb;
    return key ^ key >> 31;
}

}  // namespace headroom::model
