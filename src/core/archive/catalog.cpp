#include "archive/catalog.h"

namespace headroom::archive {

namespace {
constexpr std::size_t stretch_blocks = 32;
}

void Catalog::add(const Share& share) {
    std::optional<Index> marked;  // An entry of the stretch that was last given the share's marks.
    for (const Block& block : share.blocks) {
        if (!insert(block)) continue;
        Stretch& stretch = cover(block, marked.has_value());
        if (!marked || *marked < stretch.first || *marked >= stretch.end) {
            stretch.marks.insert(stretch.marks.end(), share.marks.begin(), share.marks.end());
            journal::condense(stretch.marks, ranges_per_key_max);
        }
        marked = block.first;
        if (block.has_records != 0) newest_ = std::max(newest_, block.first);
    }
}

// False if another block has all of its entries, and more.
bool Catalog::insert(const Block& block) {
    const auto first_reaching = [&](Index index) {
        return std::ranges::partition_point(blocks_,
                                            [&](const Block& each) { return each.end() <= index; });
    };
    auto from = first_reaching(block.first);
    auto to = std::find_if(from, blocks_.end(),
                           [&](const Block& each) { return each.first >= block.end(); });
    if (std::any_of(from, to, [&](const Block& each) { return each.epoch != block.epoch; })) {
        cut_from(block.first);
        from = to = blocks_.end();
    }
    const auto is_inside = [](const Block& inner, const Block& outer) {
        return inner.first >= outer.first && inner.end() <= outer.end();
    };
    if (std::any_of(from, to, [&](const Block& each) {
            return each.count > block.count && is_inside(block, each);
        })) {
        return false;
    }
    blocks_.erase(
        std::remove_if(from, to, [&](const Block& each) { return is_inside(each, block); }), to);
    // A block is read from its start, so of two that overlap, the earlier is cut short.
    const auto at = blocks_.insert(first_reaching(block.end()), block);
    const auto end_before = [](Block& earlier, const Block& later) {
        earlier.count = std::min<Index>(earlier.count, later.first - earlier.first);
    };
    if (at != blocks_.begin()) end_before(*std::prev(at), *at);
    if (std::next(at) != blocks_.end()) end_before(*at, *std::next(at));
    return true;
}

// The stretch that has this block now, which has absorbed any others that overlap it.
Catalog::Stretch& Catalog::cover(const Block& block, bool may_be_long) {
    auto at = std::ranges::partition_point(
        stretches_, [&](const Stretch& each) { return each.end < block.first; });
    if (at != stretches_.end() && at->end == block.first && at->blocks >= stretch_blocks &&
        !may_be_long) {
        at++->marks.shrink_to_fit();
    }
    if (at == stretches_.end() || at->first > block.first)
        at = stretches_.insert(at, {block.first});
    Stretch& stretch = *at;
    stretch.end = std::max(stretch.end, block.end());
    ++stretch.blocks;
    auto next = std::next(at);
    for (; next != stretches_.end() && next->first < stretch.end; ++next) {
        stretch.end = std::max(stretch.end, next->end);
        stretch.blocks += next->blocks;
        stretch.marks.insert(stretch.marks.end(), next->marks.begin(), next->marks.end());
        journal::condense(stretch.marks, ranges_per_key_max);
    }
    stretches_.erase(std::next(at), next);
    return stretch;
}

void Catalog::cut_from(Index index) {
    while (!blocks_.empty() && blocks_.back().first >= index) blocks_.pop_back();
    if (!blocks_.empty() && blocks_.back().end() > index) {
        blocks_.back().count = static_cast<std::uint32_t>(index - blocks_.back().first);
    }
    const Index end = blocks_.empty() ? 0 : blocks_.back().end();
    while (!stretches_.empty() && stretches_.back().first >= end) stretches_.pop_back();
    if (!stretches_.empty()) stretches_.back().end = end;
    const auto newest = std::find_if(blocks_.rbegin(), blocks_.rend(),
                                     [](const Block& block) { return block.has_records != 0; });
    newest_ = newest == blocks_.rend() ? 0 : newest->first;
}

journal::Stamp Catalog::last_before_gap(Index beyond) const {
    Index last = 0;
    for (const Stretch& stretch : stretches_) {
        if (stretch.first > std::max(last, beyond) + 1) break;
        last = stretch.end - 1;
    }
    return {epoch_at(last), last};
}

Epoch Catalog::epoch_at(Index index) const {
    const auto block = block_from(index);
    return block && block->first <= index ? block->epoch : 0;
}

std::optional<Block> Catalog::block_from(Index index) const {
    const auto found = std::partition_point(
        blocks_.begin(), blocks_.end(), [&](const Block& block) { return block.end() <= index; });
    return found == blocks_.end() ? std::nullopt : std::optional(*found);
}

Index Catalog::sift(Index index, const journal::Sieve& sieve) const {
    auto stretch = std::partition_point(stretches_.begin(), stretches_.end(),
                                        [&](const Stretch& each) { return each.end <= index; });
    for (; stretch != stretches_.end() && stretch->first <= index; ++stretch) {
        if (journal::overlap(stretch->marks, sieve)) break;
        if (stretch->end > newest_) return std::max(index, newest_);
        index = stretch->end;
    }
    return index;
}

}  // namespace headroom::archive
