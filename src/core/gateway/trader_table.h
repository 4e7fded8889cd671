// The traders that are stopped or have a limit, as the check reads them.
//
// A trader has one of the slots that follow its hash. A slot that says nothing may pass to another,
// so the check reads the key again after the rest.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "protocol/traders.h"

namespace headroom::gateway {

class TraderTable {
public:
    struct Word {
        bool is_killed = false;
        bool is_limited = false;
        bool is_latched = false;
        std::uint32_t executions_max = 0;
    };

    // For the check, about an order whose account is on this shard.
    [[nodiscard]] Word word_on(TraderKey key, std::uint32_t shard) const {
        return word_of(key, 1U << shard);
    }
    [[nodiscard]] bool is_killed_on_any_shard(TraderKey key) const {
        return word_of(key, UINT32_MAX).is_killed;
    }
    [[nodiscard]] bool is_told() const { return is_told_; }  // By any shard, ever.

    // For the agent. They replace all that this shard has said before.
    void set(std::uint32_t shard, std::span<const TraderRule> rules);

private:
    static constexpr std::size_t slot_count = 16'384;

    struct Slot {
        std::atomic<TraderKey> key{};
        std::atomic<std::uint32_t> killed{0};  // These two have one bit for each shard.
        std::atomic<std::uint32_t> limited{0};
        std::atomic<std::uint32_t> executions_max{0};  // These two are shard 0's.
        std::atomic<bool> latched{false};

        [[nodiscard]] bool is_free() const { return killed == 0 && limited == 0 && !latched; }
    };

    [[nodiscard]] Word word_of(TraderKey key, std::uint32_t shards) const;
    [[nodiscard]] static std::size_t place_of(TraderKey key, std::size_t step);
    [[nodiscard]] std::size_t take_place(TraderKey key);

    std::vector<Slot> slots_ = std::vector<Slot>(slot_count);
    std::atomic<std::size_t> steps_{0};  // No trader has ever been further from its hash.
    std::vector<std::size_t> taken_;
    std::atomic<bool> is_told_{false};
};

}  // namespace headroom::gateway
