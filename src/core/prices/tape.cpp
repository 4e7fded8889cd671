#include "prices/tape.h"

#include <array>
#include <utility>

namespace headroom::prices {

// An earlier generation has departed, and its price is nobody's.
void Tape::put(const Tick& tick) {
    const std::uint32_t index = index_of(tick.underlying);
    if (index >= latest_.size()) {
        block_changed_at_.resize(index / block_size + 1);
        changed_at_.resize(block_changed_at_.size() * block_size);
        latest_.resize(changed_at_.size());
    }
    const std::uint32_t generation = generation_of(tick.underlying);
    if (generation >= generations_max || generation < generation_of(latest_[index].underlying))
        return;
    latest_[index] = tick;
    changed_at_[index] = std::max<std::uint64_t>(place_.sequence, 1);
    block_changed_at_[index / block_size] = changed_at_[index];
}

void Tape::open(std::span<const Tick> ticks) {
    place_.sequence = 1;
    for (const Tick& tick : ticks) put(tick);
}

void Tape::append(std::span<const Tick> ticks) {
    for (const Tick& tick : ticks) {
        ++place_.sequence;
        const std::uint32_t index = index_of(tick.underlying);
        const bool is_repeat = index < latest_.size() && changed_at_[index] != 0 &&
                               latest_[index].underlying == tick.underlying &&
                               latest_[index].price == tick.price &&
                               latest_[index].remark == tick.remark;
        if (!is_repeat) put(tick);
    }
}

void Tape::copy(FeedPlace until, const ChangesView& changes) {
    // Sequences of different lives can't be compared. What an earlier one gave, and this one
    // doesn't, counts as there from the start.
    if (std::exchange(place_, until).life != until.life) {
        for (auto* sequences : {&changed_at_, &block_changed_at_}) {
            for (std::uint64_t& each : *sequences) each = std::min<std::uint64_t>(each, 1);
        }
    }
    changes.for_each([&](const Tick& tick) { put(tick); });
}

void Tape::changes_since(std::uint64_t sequence, Changes& changes) const {
    changes.short_ticks.clear();
    changes.other_ticks.clear();
    for (std::uint32_t block = 0; block < block_changed_at_.size(); ++block) {
        if (block_changed_at_[block] <= sequence) continue;
        // Which names have changed can't be predicted, so they are found without a branch.
        std::array<std::uint32_t, block_size> found{};
        std::uint32_t count = 0;
        for (std::uint32_t index = block * block_size; index < (block + 1) * block_size; ++index) {
            found[count] = index;
            count += changed_at_[index] > sequence;
        }
        for (const std::uint32_t index : std::span(found).first(count)) {
            const Tick& tick = latest_[index];
            ShortTick::holds(tick) ? changes.short_ticks.push_back(ShortTick::of(tick))
                                   : changes.other_ticks.push_back(tick);
        }
    }
}

std::vector<Tick> Tape::snapshot() const {
    std::vector<Tick> ticks;
    for (std::uint32_t index = 0; index < latest_.size(); ++index) {
        if (changed_at_[index] != 0) ticks.push_back(latest_[index]);
    }
    return ticks;
}

}  // namespace headroom::prices
