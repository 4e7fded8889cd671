// Prices, and how they have moved since each shard last looked at them. The agent writes it.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <span>

#include "base/huge_pages.h"
#include "base/short_float.h"
#include "gateway/bounds.h"
#include "protocol/lane.h"
#include "protocol/price_cause.h"

namespace headroom::gateway {

// For a number that the agent may be writing.
template <class Number>
Number read_shared(const Number& number) {
    return std::atomic_ref(const_cast<Number&>(number)).load(std::memory_order_acquire);
}
template <class Number>
void write_shared(Number& number, Number value) {
    std::atomic_ref(number).store(value, std::memory_order_release);
}

// A stretch in the upper half of a float, rounded up.
class Stretch {
public:
    constexpr Stretch() = default;
    explicit Stretch(double value) : value_(ShortFloat::from_zero(float_above(value))) {}
    [[nodiscard]] double value() const { return value_.value(); }
    friend bool operator==(Stretch, Stretch) = default;

private:
    ShortFloat value_;
};

struct MoveTable {
    using Copy = std::uint8_t;

    // The copies of prices on either side of a place in the feed.
    struct Origins {
        Copy before = 0;
        Copy after = 0;
    };
    // What prices have done since a shard's last look. All of it is zero unless its word is late.
    struct alignas(8) Look {
        Origins from;  // Young ticks count from these.
        Stretch fall;  // Before that any name may have gone so far, in opening strides.
        Stretch rise;
        Stretch whole;  // The largest move by all ticks.

        [[nodiscard]] bool is_late() const { return from.before != 0; }
        [[nodiscard]] double old_strides() const { return std::max(fall.value(), rise.value()); }
    };
    // What open orders may have grown by since the shard last answered for them all:
    struct alignas(4) Swing {
        Stretch aged;   // by ticks that are `blind_max` old,
        Stretch whole;  // and by all that the agent has seen.
    };
    // The largest change of any since the look.
    struct alignas(8) Volatilities {
        std::uint32_t large_steps = 0;  // How many there had been by then.
        Stretch calm;                   // Among the options that have had none since.
        Stretch whole;
    };
    // The most that any option's discount has grown since the look, in its underlying's strides.
    struct alignas(8) Discounts {
        std::uint32_t large_steps = 0;  // Each growth counts as one.
        Stretch grown;
    };
    // For a check that comes after the agent's next turn was due: the most that the ticks which
    // are `blind_max` old by then have stretched each kind of thing since the word.
    struct alignas(8) Rung {
        Stretch orders;
        Stretch holdings;
        Stretch volatilities;
        Stretch padding;
    };
    static constexpr Duration rung_time = 5ms;
    static constexpr int rungs = 10;  // The last has all ticks.
    // Every check reads this one cache line, and every turn of the agent writes it.
    struct alignas(64) Shard {
        // As `overdue_at`: it has not looked at any prices that the gateway has had.
        static constexpr Instant unvouched = Instant::min();

        std::atomic<Look> look{};
        std::atomic<Instant> look_until{Instant::max()};  // Then its young ticks may be old.
        std::atomic<Volatilities> volatilities{};
        std::atomic<Discounts> discounts{};
        std::atomic<Swing> swing{};
        std::atomic<Instant> overdue_at{Instant::max()};  // From then on the swing counts,
        std::atomic<Instant> aged_until{};                // and from then on all of it.
    };
    static_assert(sizeof(Shard) == 64);
    struct Ladder {
        std::atomic<Instant> from{};
        std::array<std::atomic<Rung>, rungs> steps{};

        // The agent writes the time last, and each rung of a later ladder is for a later time.
        [[nodiscard]] Rung rung_at(Instant now) const {
            const auto rung = (now - from.load(std::memory_order_acquire)) / rung_time;
            return steps[std::clamp<std::int64_t>(rung, 0, rungs - 1)].load(
                std::memory_order_acquire);
        }
    };

    // Besides those for young ticks, one is from before them and one may be being written.
    static constexpr Copy copies = bounds::copied_age_max / bounds::copy_interval + 2;

    explicit MoveTable(std::size_t slots_max, std::size_t options = 0)
        : slots_max(slots_max),
          prices((copies + 1) * slots_max),
          strides(slots_max),
          guesses(slots_max),
          exact(slots_max),
          swung_at(slots_max + options) {}

    // By slot. Copy zero has the present prices, and the others count from one.
    [[nodiscard]] float* copy(std::size_t number) { return &prices[number * slots_max]; }
    [[nodiscard]] const float* copy(std::size_t number) const {
        return &prices[number * slots_max];
    }

    // Each lane of a shard counts as a shard here.
    [[nodiscard]] static constexpr std::uint32_t word_of(std::uint32_t shard, Lane lane) {
        return shard * lane_count + raw(lane);
    }

    [[nodiscard]] bool are_vouched_for(std::uint32_t shard) const {
        return std::ranges::none_of(
            std::span(shards).subspan(word_of(shard, Lane{}), lane_count),
            [](const Shard& each) { return each.overdue_at.load() == Shard::unvouched; });
    }

    const std::size_t slots_max;
    std::atomic<std::uint32_t> slots{0};
    Table<float> prices;
    Table<float> strides;  // As model::opening_stride().
    Table<float> guesses;  // How far QuietNames takes each underlying to have moved unseen.
    Table<Price> exact;    // The present prices as the feed gave them, for the agent's records.
    Table<std::uint32_t> swung_at;  // By index: the number of an option's last large step.

    alignas(64) std::atomic<Instant> watched_until{};  // Past this, prices may move unseen.
    std::atomic<std::uint32_t> copies_begun{0};        // It grows before a copy is written over,
    std::atomic<std::uint32_t> turn{0};                // and this once a turn's losses are kept.
    std::atomic<bool> may_gap{false};
    std::array<Shard, shards_max * lane_count> shards{};    // By word_of(),
    std::array<Ladder, shards_max * lane_count> ladders{};  // and likewise.

    alignas(64) PriceCauseCounts refusals{};  // The check writes these.
};

}  // namespace headroom::gateway
