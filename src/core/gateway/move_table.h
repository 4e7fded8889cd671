// How prices have moved since each shard last looked at them. The agent writes it.
#pragma once

#include "gateway/sheet_table.h"
#include "protocol/settings.h"

namespace headroom::gateway {

struct MoveTable {
    // Which copies of prices a shard's last look lies between.
    struct alignas(8) Look {
        float stretch = 0;  // The largest of any price since either.
        std::uint8_t before = 0;
        std::uint8_t after = 0;
        std::uint8_t is_overdue = 0;
        std::uint8_t padding = 0;

        friend bool operator==(const Look&, const Look&) = default;
    };

    // Each shard may hold on to two, and a few more bring it up to date in small steps.
    static constexpr std::size_t copies_spare = 8;

    MoveTable(std::size_t shards, std::size_t slots_max)
        : slots_max(slots_max),
          copies(2 * shards + copies_spare),
          prices((copies + 1) * slots_max) {}

    // Copy zero has the present prices, and the others count from one.
    [[nodiscard]] std::atomic<float>* copy(std::size_t number) {
        return &prices[number * slots_max];
    }
    [[nodiscard]] SharedPrices copy(std::size_t number) const {
        return &prices[number * slots_max];
    }

    const std::size_t slots_max;
    const std::size_t copies;
    Table<std::atomic<float>> prices;

    alignas(
        64) std::atomic<Instant> watched_until{};  // Past this, prices may move without the agent.
    std::atomic<Instant> heard_until{};  // And past this, a shard's word is overdue for lack of it.
    std::atomic<bool> may_gap{false};
    std::atomic<std::uint64_t> copies_begun{0};  // It grows before a copy is written over.
    std::array<std::atomic<Look>, shards_max> looks{};
};

}  // namespace headroom::gateway
