#include "archive/catalog.h"

namespace headroom::archive {

namespace {

using Stretch = Catalog::Stretch;

constexpr std::size_t stretch_blocks = 32;
constexpr std::size_t chapter_ranges_per_key_max = 2;

std::span<const Stretch> overlapping(const std::vector<Stretch>& all, const Block& block) {
    return {std::ranges::upper_bound(all, block.first, {}, &Stretch::end),
            std::ranges::lower_bound(all, block.end(), {}, &Stretch::first)};
}

std::vector<std::pair<Index, Index>> beside_chapters(const std::vector<Stretch>& all,
                                                     const Block& block) {
    std::vector<std::pair<Index, Index>> parts;
    Index from = block.first;
    for (const Stretch& each : overlapping(all, block)) {
        if (each.chapter == 0) continue;
        if (from < each.first) parts.emplace_back(from, each.first);
        from = each.end;
    }
    if (from < block.end()) parts.emplace_back(from, block.end());
    return parts;
}

}  // namespace

void Catalog::add(const Share& share) {
    std::optional<Index> marked;  // An entry of the stretch that was last given the share's marks.
    for (const Block& block : share.blocks) {
        if (block.count == 0 || contradicts_chapter(block)) cut_from(block.first);
        if (block.count == 0) continue;
        const Stretch* around = stretch_from(block.first);
        const bool is_in_chapter = around != nullptr && around->chapter != 0 &&
                                   around->first <= block.first && around->end >= block.end();
        if (is_in_chapter || !insert(block)) continue;
        for (const auto& [first, end] : beside_chapters(stretches_, block)) {
            Stretch& stretch = cover(first, end, marked.has_value());
            if (!marked || *marked < stretch.first || *marked >= stretch.end) {
                stretch.marks.insert(stretch.marks.end(), share.marks.begin(), share.marks.end());
                journal::condense(stretch.marks, ranges_per_key_max);
            }
            marked = first;
        }
        if (block.has_records != 0) newest_ = std::max(newest_, block.first);
    }
}

bool Catalog::contradicts_chapter(const Block& block) const {
    return std::ranges::any_of(overlapping(stretches_, block), [&](const Stretch& each) {
        return each.chapter != 0 && (epoch_at(std::max(block.first, each.first)) != block.epoch ||
                                     epoch_at(std::min(block.end(), each.end) - 1) != block.epoch);
    });
}

void Catalog::close_chapter(std::size_t blocks,
                            const std::function<std::uint64_t(Chapter)>& store) {
    if (blocks_.size() < blocks) return;
    const auto from = std::ranges::find(stretches_, 0U, &Stretch::chapter);
    if (from == stretches_.end()) return;
    Stretch whole{from->first, from->first};
    auto to = from;
    for (; to != stretches_.end() && to->chapter == 0 && to->first == whole.end; ++to) {
        whole.end = to->end;
        whole.marks.insert(whole.marks.end(), to->marks.begin(), to->marks.end());
    }
    journal::condense(whole.marks, chapter_ranges_per_key_max);
    whole.marks.shrink_to_fit();
    Chapter chapter{.stretches = {from, to}};
    for (const Block& each : blocks_) {
        if (each.end() <= whole.first || each.first >= whole.end) continue;
        chapter.blocks.push_back(each);
        if (whole.terms.empty() || whole.terms.back().epoch != each.epoch)
            whole.terms.push_back({each.epoch, each.first});
    }
    whole.chapter = store(std::move(chapter));
    stretches_.insert(stretches_.erase(from, to), std::move(whole));
    std::erase_if(blocks_,
                  [&](const Block& each) { return beside_chapters(stretches_, each).empty(); });
}

void Catalog::forget_before(Index index) {
    std::erase_if(blocks_, [&](const Block& each) { return each.end() <= index; });
    std::erase_if(stretches_, [&](const Stretch& each) { return each.end <= index; });
    if (!empty()) stretches_.front().first = std::max(stretches_.front().first, index);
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

// The stretch that has these entries now, which has absorbed any others that overlap it.
Stretch& Catalog::cover(Index first, Index end, bool may_be_long) {
    auto at = std::ranges::lower_bound(stretches_, first, {}, &Stretch::end);
    if (at != stretches_.end() && at->end == first &&
        (at->chapter != 0 || (at->blocks >= stretch_blocks && !may_be_long))) {
        at++->marks.shrink_to_fit();
    }
    if (at == stretches_.end() || at->first > first) at = stretches_.insert(at, {first});
    Stretch& stretch = *at;
    stretch.end = std::max(stretch.end, end);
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
    while (!empty() && stretches_.back().first >= index) stretches_.pop_back();
    if (!empty()) stretches_.back().end = std::min(stretches_.back().end, index);
    const auto newest = std::find_if(blocks_.rbegin(), blocks_.rend(),
                                     [](const Block& block) { return block.has_records != 0; });
    newest_ = newest == blocks_.rend() ? 0 : newest->first;
    // Which block of a chapter it is, is not known, so all of them count.
    for (const Stretch& each : stretches_) {
        if (each.chapter != 0) newest_ = std::max(newest_, each.first);
    }
}

journal::Stamp Catalog::last_before_gap(Index beyond) const {
    Index last = 0;
    for (const Stretch& stretch : stretches_) {
        if (stretch.first > std::max(last, beyond) + 1) break;
        last = stretch.end - 1;
    }
    return {epoch_at(last), last};
}

Index Catalog::last_missing(Index last) const {
    for (auto stretch = stretches_.rbegin(); stretch != stretches_.rend() && stretch->end > last;
         ++stretch)
        last = std::min(last, stretch->first - 1);
    return last;
}

Epoch Catalog::epoch_at(Index index) const {
    const Stretch* stretch = stretch_from(index);
    if (stretch == nullptr || stretch->first > index) return 0;
    if (stretch->chapter == 0) return block_from(index).value_or(Block{}).epoch;
    return std::prev(std::ranges::upper_bound(stretch->terms, index, {}, &journal::Term::first))
        ->epoch;
}

std::set<Epoch> Catalog::epochs_from(Index index) const {
    std::set<Epoch> epochs{epoch_at(index)};
    for (const Block& block : blocks_) {
        if (block.end() > index) epochs.insert(block.epoch);
    }
    for (const Stretch& stretch : stretches_) {
        if (stretch.first > index) epochs.insert(epoch_at(stretch.first));
        for (const journal::Term& term : stretch.terms) {
            if (term.first > index) epochs.insert(epoch_at(term.first));
        }
    }
    epochs.erase(0);
    return epochs;
}

const Stretch* Catalog::stretch_from(Index index) const {
    const auto found = std::ranges::upper_bound(stretches_, index, {}, &Stretch::end);
    return found == stretches_.end() ? nullptr : &*found;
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
