// Tells whose open orders must be looked at again, at the cost of one comparison for each tick.
//
// An account is in a class, by how far any price may go before that matters to it. Each class keeps
// the prices of its last look, and is due once one is half of its stretch from there. So no two
// prices between two looks are more than that stretch apart.
#pragma once

#include <array>
#include <numeric>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "model/losses.h"

namespace headroom::gateway {

class StretchClasses {
public:
    // The first is due at any change.
    static constexpr std::array<float, 6> stretches{0, 0x1p-8, 0x1p-6, 0x1p-4, 0x1p-2, 1};

    // `stride` is how far its price goes in a stretch of one. Any will do, as long as it stays.
    void add(std::uint32_t slot, float price, double stride) {
        for (auto& each : anchors_) each.resize(std::max<std::size_t>(each.size(), slot + 1));
        for (auto& each : anchors_) each[slot] = price;
        per_stride_.resize(anchors_.front().size());
        per_stride_[slot] = static_cast<float>(1 / stride);
    }
    [[nodiscard]] double stride(std::uint32_t slot) const { return 1.0001 / per_stride_[slot]; }

    void prefetch_stride(std::uint32_t slot) const { prefetch_to_read(&per_stride_[slot]); }
    void prefetch(std::uint32_t slot) const {
        prefetch_to_read(&anchors_.front()[slot]);
        prefetch_stride(slot);
    }
    void on_price(std::uint32_t slot, float price) {
        gone_ = std::max(gone_, std::abs(price - anchors_.front()[slot]) * per_stride_[slot]);
    }

    // About how far the largest of the latest ticks went.
    [[nodiscard]] float step() const { return gone_; }
    // All classes up to this one are due. Each is tried only when the one before is due, so it
    // leaves room for how far that may go.
    int take_due(std::span<const float> prices) {
        if (gone_ <= stretches[1] / 2) return 0;
        gone_ = 0;
        int due = 1;
        while (due + 1 < std::ssize(stretches) &&
               distance(prices, anchors_[due]) > (stretches[due + 1] - stretches[due]) / 2) {
            ++due;
        }
        for (int each = 0; each < due; ++each) std::ranges::copy(prices, anchors_[each].begin());
        return due;
    }

    // The root of the sum of the squares of every price's stretch.
    [[nodiscard]] double norm(std::span<const float> prices, const float* earlier) const {
        return model::vectorised([&] {
            std::array<float, 16> sums{};
            const auto add = [&](std::size_t lane, std::size_t slot) {
                const float stretch = (prices[slot] - earlier[slot]) * per_stride_[slot];
                sums[lane] += stretch * stretch;
            };
            std::size_t first = 0;
            for (; first + sums.size() <= prices.size(); first += sums.size()) {
#pragma GCC unroll 1
                for (std::size_t lane = 0; lane < sums.size(); ++lane) add(lane, first + lane);
            }
            for (; first < prices.size(); ++first) add(0, first);
            return 1.01 * std::sqrt(std::accumulate(sums.begin(), sums.end(), 0.0));
        });
    }

private:
    [[nodiscard]] float distance(std::span<const float> prices,
                                 std::span<const float> anchors) const {
        return model::largest_of(prices.size(), [&](std::size_t slot) {
            return std::abs(prices[slot] - anchors[slot]) * per_stride_[slot];
        });
    }

    std::array<std::vector<float>, stretches.size() - 1> anchors_;
    std::vector<float> per_stride_;
    float gone_ = 0;  // Since the second class's last look.
};

}  // namespace headroom::gateway
