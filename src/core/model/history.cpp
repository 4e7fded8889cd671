#include "model/history.h"

#include <mutex>
#include <vector>

namespace headroom::model {
namespace {

constexpr std::uint32_t history_ticks = 16'384;
constexpr std::uint32_t block_ticks = 512;
constexpr std::uint32_t blocks_per_path = 24;
constexpr std::int64_t path_deviation = 13'900;  // Of the sum of one path's ticks.

// The difference of two uniform numbers, and one time in 32 a jump of four times the size.
std::int64_t tick_of(std::uint32_t series, std::uint32_t time) {
    const std::uint64_t bits = scramble(std::uint64_t{series} << 32 | time);
    const auto move = static_cast<std::int64_t>(bits & 255) - std::int64_t(bits >> 8 & 255);
    return (bits >> 16 & 31) == 0 ? move * 4 : move;
}

// `sum_block(start)` gives the sum of the block_ticks ticks from `start` on. Half of the blocks are
// mirrored, so that a series' chance drift is not repeated on every path.
template <class SumBlock>
Returns returns_from(SumBlock sum_block) {
    Returns returns{};
    for (std::size_t path = 0; path < path_count; ++path) {
        std::int64_t total = 0;
        for (std::uint32_t block = 0; block < blocks_per_path; ++block) {
            const std::uint64_t bits = scramble(~(path * blocks_per_path + block));
            const std::int64_t sum = sum_block((bits >> 1) % (history_ticks - block_ticks));
            total += (bits & 1) != 0 ? sum : -sum;
        }
        returns[path] = static_cast<std::int16_t>(total * return_deviation / path_deviation);
    }
    return returns;
}

Returns tabulate(std::uint32_t series) {
    std::vector<std::int64_t> before(history_ticks + 1);
    for (std::uint32_t time = 0; time < history_ticks; ++time) {
        before[time + 1] = before[time] + tick_of(series, time);
    }
    return returns_from(
        [&](std::uint32_t start) { return before[start + block_ticks] - before[start]; });
}

}  // namespace

Returns walk_series(std::uint32_t series) {
    return returns_from([series](std::uint32_t start) {
        std::int64_t sum = 0;
        for (std::uint32_t time = start; time < start + block_ticks; ++time) {
            sum += tick_of(series, time);
        }
        return sum;
    });
}

const Returns& tabulated_series(std::uint32_t series) {
    static std::array<std::once_flag, series_count> filled;
    static std::array<Returns, series_count> table;
    std::call_once(filled[series], [series] { table[series] = tabulate(series); });
    return table[series];
}

}  // namespace headroom::model
