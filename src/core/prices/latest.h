// The latest item for each name, and where in the feed each came. Finding those that came after
// some place costs little for the names that had none.
#pragma once

#include <array>
#include <span>
#include <vector>

namespace headroom::prices {

template <class Item>
class Latest {
public:
    // A sequence is above zero, and none is less than an earlier one.
    void put(std::uint32_t index, const Item& item, std::uint64_t sequence) {
        if (index >= items_.size()) grow(index);
        items_[index] = item;
        came_at_[0][index] = came_at_[1][index / fan] = came_at_[2][index / fan / fan] = sequence;
    }
    [[nodiscard]] const Item* find(std::uint32_t index) const {
        return index < items_.size() && came_at_[0][index] != 0 ? &items_[index] : nullptr;
    }
    // All that it has counts as there from the first place.
    void restart() {
        for (auto& level : came_at_) {
            for (std::uint64_t& each : level) each = std::min<std::uint64_t>(each, 1);
        }
    }

    // In the order of their indexes.
    void for_each_since(std::uint64_t sequence, auto&& visit) const {
        for (std::uint32_t top = 0; top < came_at_[2].size(); ++top) {
            if (came_at_[2][top] <= sequence) continue;
            for_later(came_at_[1], top, sequence, [&](std::uint32_t block) {
                for_later(came_at_[0], block, sequence,
                          [&](std::uint32_t index) { visit(items_[index]); });
            });
        }
    }

private:
    static constexpr std::uint32_t fan = 64;

    void grow(std::uint32_t index) {
        came_at_[2].resize(index / fan / fan + 1);
        came_at_[1].resize(came_at_[2].size() * fan);
        came_at_[0].resize(std::size_t{index / fan + 1} * fan);
        items_.resize(came_at_[0].size());
    }

    // Which have changed can't be predicted, so they are found without a branch.
    static void for_later(const std::vector<std::uint64_t>& level, std::uint32_t group,
                          std::uint64_t sequence, auto&& visit) {
        std::array<std::uint32_t, fan> found{};
        std::uint32_t count = 0;
        for (std::uint32_t each = group * fan; each < (group + 1) * fan; ++each) {
            found[count] = each;
            count += level[each] > sequence;
        }
        for (const std::uint32_t each : std::span(found).first(count)) visit(each);
    }

    std::vector<Item> items_;
    // A sequence for each name, or zero. Each further level has the latest of every `fan` in the
    // last.
    std::array<std::vector<std::uint64_t>, 3> came_at_;
};

}  // namespace headroom::prices
