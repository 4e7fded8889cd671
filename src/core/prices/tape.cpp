#include "prices/tape.h"

#include <utility>

namespace headroom::prices {

// An earlier generation has departed, and its price is nobody's.
inline bool Tape::put(const Tick& tick) {
    const Tick* last = ticks_.find(index_of(tick.underlying));
    const std::uint32_t generation = generation_of(tick.underlying);
    if (generation >= generations_max ||
        (last != nullptr && generation < generation_of(last->underlying)))
        return false;
    ticks_.put(index_of(tick.underlying), tick, std::max<std::uint64_t>(place_.sequence, 1));
    return true;
}

void Tape::put(const Guess& guess) {
    guesses_.put(index_of(guess.underlying), guess, std::max<std::uint64_t>(place_.sequence, 1));
}

void Tape::open(std::span<const Tick> ticks) {
    place_.sequence = 1;
    for (const Tick& tick : ticks) put(tick);
}

bool Tape::append(const Tick& tick) {
    ++place_.sequence;
    const Tick* last = ticks_.find(index_of(tick.underlying));
    const bool is_repeat = last != nullptr && last->underlying == tick.underlying &&
                           last->price == tick.price && last->remark == tick.remark;
    return !is_repeat && put(tick);
}

// Nobody would take back the guesses of a life that the new one knows nothing of.
void Tape::move_to(FeedPlace place) {
    if (place.follows(std::exchange(place_, place))) return;
    ticks_.restart();
    guesses_ = {};
}

void Tape::copy(FeedPlace until, const ChangesView& changes) {
    move_to(until);
    changes.for_each([&](const Tick& tick) { prefetch(index_of(tick.underlying)); });
    changes.for_each([&](const Tick& tick) { put(tick); });
    changes.for_each_guess([&](const Guess& guess) { put(guess); });
    changes.read(digest_);
}

void Tape::changes_since(std::uint64_t sequence, Changes& changes) const {
    changes.cent_ticks.clear();
    changes.short_ticks.clear();
    changes.other_ticks.clear();
    changes.guesses.clear();
    changes.digest.assign(sequence < place_.sequence ? 1 : 0, digest_);
    std::uint32_t page = 0;
    ticks_.for_each_since(sequence, [&](const Tick& tick) {
        if (CentTick::holds(tick)) {
            const std::uint32_t own = index_of(tick.underlying) / CentTick::page_size;
            if (std::exchange(page, own) != own)
                changes.cent_ticks.push_back(CentTick::turn_to(own));
            changes.cent_ticks.push_back(CentTick::of(tick));
        } else if (ShortTick::holds(tick)) {
            changes.short_ticks.push_back(ShortTick::of(tick));
        } else {
            changes.other_ticks.push_back(tick);
        }
    });
    guesses_.for_each_since(sequence,
                            [&](const Guess& guess) { changes.guesses.push_back(guess); });
}

std::vector<Tick> Tape::snapshot() const {
    std::vector<Tick> ticks;
    ticks_.for_each_since(0, [&](const Tick& tick) { ticks.push_back(tick); });
    return ticks;
}

}  // namespace headroom::prices
