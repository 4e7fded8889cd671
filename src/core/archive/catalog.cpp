#include "archive/catalog.h"

namespace headroom::archive {

namespace {
constexpr std::size_t stretch_blocks = 32;
}

void Catalog::add(const Share& share) {
    for (const Block& block : share.blocks) {
        if (block.first <= last().index) cut_from(block.first);
        const bool follows = !stretches_.empty() && stretches_.back().end == block.first;
        const bool opens_share = &block == share.blocks.data();
        const bool opens_stretch =
            !follows || (opens_share && stretches_.back().blocks >= stretch_blocks);
        if (opens_stretch) {
            if (!stretches_.empty()) stretches_.back().marks.shrink_to_fit();
            stretches_.push_back({block.first});
        }
        Stretch& stretch = stretches_.back();
        stretch.end = block.end();
        ++stretch.blocks;
        if (opens_share || opens_stretch) {
            stretch.marks.insert(stretch.marks.end(), share.marks.begin(), share.marks.end());
            journal::condense(stretch.marks, ranges_per_key_max);
        }
        blocks_.push_back(block);
        if (block.has_records != 0) newest_ = block.first;
    }
}

void Catalog::cut_from(Index index) {
    while (!blocks_.empty() && blocks_.back().first >= index) blocks_.pop_back();
    // An archiver that lacked this block took up again where the keepers did, perhaps inside it.
    if (!blocks_.empty() && blocks_.back().end() > index) {
        blocks_.back().count = static_cast<std::uint32_t>(index - blocks_.back().first);
    }
    while (!stretches_.empty() && stretches_.back().first > last().index) stretches_.pop_back();
    if (!stretches_.empty()) stretches_.back().end = last().index + 1;
    const auto newest = std::find_if(blocks_.rbegin(), blocks_.rend(),
                                     [](const Block& block) { return block.has_records != 0; });
    newest_ = newest == blocks_.rend() ? 0 : newest->first;
}

void Catalog::cut_at_gap_after(Index index) {
    Index expected = 1;
    for (const Stretch& stretch : stretches_) {
        if (stretch.first > std::max(expected, index + 1)) return cut_from(stretch.first);
        expected = stretch.end;
    }
}

journal::Stamp Catalog::last() const {
    if (blocks_.empty()) return {};
    return {blocks_.back().epoch, blocks_.back().end() - 1};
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
