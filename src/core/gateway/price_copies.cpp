#include "gateway/price_copies.h"

namespace headroom::gateway {

PriceCopies::PriceCopies(MoveTable& table, const model::Underlyings& underlyings,
                         std::size_t shards)
    : table_(table), underlyings_(underlyings), moments_(table.copies + 1), shards_(shards) {
    auto copy = static_cast<Copy>(table.copies);
    for (Range* range : {&range_, &former_range_}) {
        for (Copy& end : range->ends) end = copy--;
    }
    while (copy > 1) free_.push_back(copy--);
}

void PriceCopies::add(model::Underlyings::Slot slot) {
    const float price = underlyings_.snapshot()[slot];
    write_shared(table_.copy(0)[slot], price);
    for (const Kept& kept : kept_) write_shared(table_.copy(kept.copy)[slot], price);
    for (const Copy end : range_.ends) write_shared(table_.copy(end)[slot], price);
}

std::size_t PriceCopies::position_of(Copy copy) const {
    return std::ranges::find(kept_, copy, &Kept::copy) - kept_.begin();
}

bool PriceCopies::is_held(std::size_t position) const {
    return std::ranges::any_of(shards_, [&](const Shard& shard) {
        return position - position_of(shard.before) < MoveTable::copies_held;
    });
}

// With none free, the one goes whose loss leaves the shortest gap. The range has its prices.
PriceCopies::Copy PriceCopies::take_free_copy() {
    while (!is_held(0)) {
        free_.push_back(kept_.front().copy);
        kept_.erase(kept_.begin());
    }
    if (free_.empty()) {
        std::size_t least = 0;
        const auto gap_at = [&](std::size_t position) {
            return kept_[position + 1].number - kept_[position - 1].number;
        };
        for (std::size_t position = 1; position + MoveTable::copies_new < kept_.size();
             ++position) {
            if ((least == 0 || gap_at(position) < gap_at(least)) && !is_held(position))
                least = position;
        }
        free_.push_back(kept_[least].copy);
        kept_.erase(kept_.begin() + static_cast<std::ptrdiff_t>(least));
    }
    const Copy copy = free_.back();
    free_.pop_back();
    return copy;
}

void PriceCopies::write(Copy copy, const float* prices) {
    table_.copies_begun.fetch_add(1);
    float* shared = table_.copy(copy);
    for (const float price : std::span(prices, underlyings_.snapshot().size()))
        write_shared(*shared++, price);
}

void PriceCopies::make(const Moment& moment) {
    const Kept made{take_free_copy(), kept_.back().number + 1};
    kept_.push_back(made);
    moments_[made.copy] = moment;
    write(made.copy, underlyings_.snapshot().data());
}

// Places in different lives of the feed can't be compared, so the newest that is covered counts.
void PriceCopies::follow(std::size_t shard, FeedPlace look, FeedPlace aged) {
    Shard& each = shards_[shard];
    const auto newest_covered = [&](FeedPlace place) {
        std::size_t position = kept_.size() - 1;
        while (kept_[position].copy != each.before &&
               !place.covers(moments_[kept_[position].copy].place)) {
            --position;
        }
        return position;
    };
    const std::size_t position = newest_covered(look);
    each = {kept_[position].copy};
    const std::size_t not_new = kept_.size() - std::min(kept_.size(), MoveTable::copies_new + 1);
    if (const std::size_t last = std::max(newest_covered(aged), not_new); last > position + 1)
        each = {each.before, kept_[position + 2].number, kept_[last].number};
}

void PriceCopies::widen_range(const Kept& kept) {
    float* lows = table_.copy(range_.ends[0]);
    float* highs = table_.copy(range_.ends[1]);
    const float* prices = table_.copy(kept.copy);
    for (std::size_t slot = 0, slots = underlyings_.snapshot().size(); slot < slots; ++slot) {
        write_shared(lows[slot], std::min(lows[slot], prices[slot]));
        write_shared(highs[slot], std::max(highs[slot], prices[slot]));
    }
}

// Each copy costs a pass over all names. So the range begins again only once half of it is stale.
void PriceCopies::sum_up_peaks() {
    std::uint64_t first = UINT64_MAX;
    std::uint64_t last = 0;
    for (const Shard& shard : shards_) {
        if (shard.last_peak <= shard.first_peak + 1) continue;
        first = std::min(first, shard.first_peak);
        last = std::max(last, shard.last_peak);
    }
    if (last == 0) range_.last = 0;
    bool is_new = first < range_.first || 2 * first > range_.first + range_.last;
    for (const Kept& kept : kept_) {
        if (kept.number < first || kept.number > last) continue;
        if (std::exchange(is_new, false)) {
            std::swap(range_, former_range_);
            for (const Copy end : range_.ends) write(end, table_.copy(kept.copy));
            range_.first = range_.last = kept.number;
        } else if (kept.number > range_.last) {
            widen_range(kept);
            range_.last = kept.number;
        }
    }
}

MoveTable::Origins PriceCopies::origins(std::size_t shard) const {
    const Shard& each = shards_[shard];
    const std::size_t position = position_of(each.before);
    const auto later = [&](std::size_t steps) {
        return position + steps < kept_.size() ? kept_[position + steps].copy : Copy{0};
    };
    MoveTable::Origins origins{each.before, later(1), {each.before, each.before}};
    if (each.last_peak > each.first_peak + 1) {
        origins.peaks = range_.ends;
    } else if (each.last_peak >= each.first_peak) {
        origins.peaks = {later(2), later(2 + each.last_peak - each.first_peak)};
    }
    return origins;
}

}  // namespace headroom::gateway
