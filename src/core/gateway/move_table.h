// Prices, and how they have moved since each shard last looked at them. The agent writes it.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <span>

#include "base/huge_pages.h"
#include "protocol/price_cause.h"
#include "protocol/settings.h"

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
    explicit Stretch(double value)
        : bits_((std::bit_cast<std::uint32_t>(float_above(value)) + 0xffff) >> 16) {}
    [[nodiscard]] double value() const { return std::bit_cast<float>(std::uint32_t{bits_} << 16); }
    friend bool operator==(Stretch, Stretch) = default;

private:
    std::uint16_t bits_ = 0;
};

struct MoveTable {
    using Copy = std::uint8_t;

    // The copies of prices that a sheet's loss counts from.
    struct Origins {
        Copy before = 0;  // The shard's last look lies between these two.
        Copy after = 0;
        std::array<Copy, 2> peaks{};  // In later looks, each name may have been at either.
    };
    // All of it is zero unless the shard's word is late.
    struct alignas(8) Look {
        Origins from;
        Stretch prices;  // The largest move since, of a price and of a volatility.
        Stretch volatilities;

        [[nodiscard]] bool is_late() const { return from.before != 0; }
    };
    // What open orders may have grown by since the shard last answered for them all:
    struct alignas(4) Swing {
        Stretch aged;   // by ticks that are `blind_max` old,
        Stretch whole;  // and by all that the agent has seen.
    };
    // Options that have had no large step since the look have moved by no more than this.
    struct alignas(8) Calm {
        std::uint32_t swings = 0;  // How many such steps there had been by then.
        float volatilities = HUGE_VALF;
    };
    struct Shard {
        // As `overdue_at`: it has not looked at any prices that the gateway has had.
        static constexpr Instant unvouched = Instant::min();

        std::atomic<Look> look{};
        std::atomic<Calm> calm{Calm{0, HUGE_VALF}};
        std::atomic<Swing> swing{};
        std::atomic<Instant> overdue_at{Instant::max()};  // From then on the swing counts,
        std::atomic<Instant> aged_until{};                // and from then on all of it.
    };

    // Each shard holds on to its origins. The newest are all kept, as they may become peaks, and
    // the rest are for ranges of peaks, and for a shard that is further behind.
    static constexpr std::size_t copies_held = sizeof(Origins);
    static constexpr std::size_t copies_new = 16;
    static constexpr std::size_t copies_spare = 10;
    static_assert(copies_held * shards_max + copies_new + copies_spare <= UINT8_MAX);

    MoveTable(std::size_t shards, std::size_t slots_max)
        : slots_max(slots_max),
          copies(copies_held * shards + copies_new + copies_spare),
          prices((copies + 1) * slots_max),
          guesses(slots_max),
          exact(slots_max),
          swung_at(slots_max) {}

    // By slot. Copy zero has the present prices, and the others count from one.
    [[nodiscard]] float* copy(std::size_t number) { return &prices[number * slots_max]; }
    [[nodiscard]] const float* copy(std::size_t number) const {
        return &prices[number * slots_max];
    }

    [[nodiscard]] bool are_vouched_for() const {
        return std::ranges::none_of(
            shards, [](const Shard& each) { return each.overdue_at.load() == Shard::unvouched; });
    }

    const std::size_t slots_max;
    const std::size_t copies;
    std::atomic<std::uint32_t> slots{0};
    Table<float> prices;
    Table<float> guesses;  // How far QuietNames takes each underlying to have moved unseen.
    Table<Price> exact;    // The present prices as the feed gave them, for the agent's records.
    Table<std::uint32_t> swung_at;  // By index: the number of an option's last large step.

    alignas(64) std::atomic<Instant> watched_until{};  // Past this, prices may move unseen.
    std::atomic<std::uint32_t> copies_begun{0};        // It grows before a copy is written over,
    std::atomic<std::uint32_t> turn{0};                // and this once a turn's losses are kept.
    std::atomic<bool> may_gap{false};
    std::array<Shard, shards_max> shards{};

    alignas(64) PriceCauseCounts refusals{};  // The check writes these.
};

}  // namespace headroom::gateway
