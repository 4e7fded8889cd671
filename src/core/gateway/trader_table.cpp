#include "gateway/trader_table.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/invariant.h"

namespace headroom::gateway {

std::size_t TraderTable::place_of(TraderKey key, std::size_t step) {
    return ((static_cast<std::uint64_t>(key) * 0x9e37'79b9'7f4a'7c15 >> 32) + step) % slot_count;
}

TraderTable::Word TraderTable::word_of(TraderKey key, std::uint32_t shards) const {
    for (std::size_t step = 0, steps = steps_.load(); step < steps; ++step) {
        const Slot& slot = slots_[place_of(key, step)];
        if (slot.key != key) continue;
        const Word word{(slot.killed & shards) != 0, (slot.limited & shards) != 0, slot.latched,
                        slot.executions_max};
        if (slot.key == key) return word;
    }
    return {};
}

std::size_t TraderTable::take_place(TraderKey key) {
    for (std::size_t step = 0; step < steps_; ++step) {
        if (slots_[place_of(key, step)].key == key) return place_of(key, step);
    }
    std::size_t step = 0;
    for (; !slots_[place_of(key, step)].is_free(); ++step) INVARIANT(step < slot_count);
    slots_[place_of(key, step)].key = key;
    steps_ = std::max(steps_.load(), step + 1);
    return place_of(key, step);
}

void TraderTable::set(std::uint32_t shard, std::span<const TraderRule> rules) {
    const auto tell = [shard](Slot& slot, const TraderRule& rule) {
        const std::uint32_t bit = 1U << shard;
        slot.killed = rule.killed != 0 ? slot.killed | bit : slot.killed & ~bit;
        slot.limited = rule.executions_max != 0 ? slot.limited | bit : slot.limited & ~bit;
        if (shard != 0) return;
        slot.executions_max = rule.executions_max;
        slot.latched = rule.latched != 0;
    };
    std::set<std::size_t> told;
    for (const TraderRule& rule : rules) {
        const std::size_t place = take_place(rule.key);
        tell(slots_[place], rule);
        told.insert(place);
    }
    for (const std::size_t place : std::exchange(taken_, {told.begin(), told.end()})) {
        if (told.contains(place)) continue;
        tell(slots_[place], {});
        if (!slots_[place].is_free()) taken_.push_back(place);
    }
    is_told_ = true;
}

}  // namespace headroom::gateway
