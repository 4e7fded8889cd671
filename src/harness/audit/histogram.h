// Counts non-negative integers of any size, to within 1%.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

namespace headroom::audit {

class Histogram {
public:
    void add(std::int64_t value) {
        value = std::max<std::int64_t>(value, 0);
        const int shift = std::max(0, 63 - precision_bits - std::countl_zero(value | 1ULL));
        const std::size_t bucket = (std::size_t(shift) << precision_bits) + (value >> shift);
        if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
        ++buckets_[bucket];
        ++count_;
        min_ = std::min(min_, value);
        max_ = std::max(max_, value);
    }

    void merge(const Histogram& other) {
        buckets_.resize(std::max(buckets_.size(), other.buckets_.size()));
        for (std::size_t i = 0; i < other.buckets_.size(); ++i) buckets_[i] += other.buckets_[i];
        count_ += other.count_;
        min_ = std::min(min_, other.min_);
        max_ = std::max(max_, other.max_);
    }

    // The top of the bucket, so it never understates.
    [[nodiscard]] std::int64_t quantile(double fraction) const {
        const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(count_)));
        std::uint64_t seen = 0;
        for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
            seen += buckets_[bucket];
            if (static_cast<double>(seen) < rank) continue;
            const std::size_t shift = std::max<std::size_t>(bucket >> precision_bits, 1) - 1;
            const std::uint64_t top = ((bucket - (shift << precision_bits) + 1) << shift) - 1;
            return std::min(static_cast<std::int64_t>(top), max_);
        }
        return max_;
    }

    [[nodiscard]] std::uint64_t count() const { return count_; }
    [[nodiscard]] std::int64_t min() const { return min_; }
    [[nodiscard]] std::int64_t max() const { return max_; }

private:
    static constexpr int precision_bits = 7;

    std::vector<std::uint64_t> buckets_;
    std::uint64_t count_ = 0;
    std::int64_t min_ = INT64_MAX;
    std::int64_t max_ = 0;
};

}  // namespace headroom::audit
