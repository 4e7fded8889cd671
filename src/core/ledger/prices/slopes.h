// The most that some holdings can lose in any scenario, for any move from the prices that they had.
//
// This is the leader's hottest loop: a few million holdings a second on a wild day. They are laid
// out by column, eight to two cache lines, and only their prices are read from elsewhere.
#pragma once

#include <span>
#include <vector>

#include "model/underlyings.h"

namespace headroom::ledger {

class Slopes {
public:
    static constexpr std::size_t width = 8;

    // What each loses, at most, for each unit that its underlying falls or rises. A gain is
    // negative.
    struct alignas(64) Block {
        std::array<model::Underlyings::Slot, width> slots{};
        std::array<float, width> prices{};
        std::array<float, width> falls{};
        std::array<float, width> rises{};
    };

    struct Drift {
        double loss = 0;
        double doubt = 0;  // How much less the loss may really be.
    };

    void add(model::Underlyings::Slot slot, float price, float fall, float rise) {
        Block& block =
            size_ == blocks_.size() * width ? blocks_.emplace_back() : blocks_[size_ / width];
        const std::size_t lane = size_++ % width;
        block.slots[lane] = slot;
        block.prices[lane] = price;
        block.falls[lane] = fall;
        block.rises[lane] = rise;
    }
    // The next ones that are added replace those after the first so many.
    void rewind(std::size_t size) { size_ = size; }
    // Keeps so many of all that it has had.
    void cut(std::size_t size) {
        blocks_.resize((size + width - 1) / width);
        for (size_ = size; size_ % width != 0;) add(0, 0, 0, 0);
        size_ = size;
    }
    [[nodiscard]] std::size_t size() const { return size_; }

    // Valid until the next add().
    [[nodiscard]] std::span<const Block> blocks() const { return blocks_; }
    [[nodiscard]] bool has_any(auto is_such_a_slot) const {
        for (std::size_t each = 0; each < size_; ++each) {
            if (is_such_a_slot(blocks_[each / width].slots[each % width])) return true;
        }
        return false;
    }
    // The most that they lose if each moves by its slot's distance, whichever way.
    [[nodiscard]] static double loss_within(std::span<const Block> blocks, const float* distances);
    // No holding counts as losing less than the `least` of its slot, if those are given.
    [[nodiscard]] static Drift drift_of(std::span<const Block> blocks, const float* prices,
                                        const float* least = nullptr);

private:
    std::vector<Block> blocks_;
    std::size_t size_ = 0;
};

}  // namespace headroom::ledger
