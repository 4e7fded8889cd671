// Seeded draws. Boost's distributions, unlike the standard ones, are the same on every platform.
#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <boost/random/exponential_distribution.hpp>
#include <boost/random/mersenne_twister.hpp>
#include <boost/random/normal_distribution.hpp>
#include <cmath>
#include <numeric>
#include <vector>

#include "model/scenarios.h"

namespace headroom::workload {

// Each part of a workload draws from its own stream, so that parts can be made in any order, and
// on different machines.
enum class Stream : std::uint64_t {
    instruments,
    paths,
    ticks,
    firm,
    account,
    bursts,
    shifts,
    orders,
    faults,
    limits,
    shape,
    plans
};

using Weights = boost::random::discrete_distribution<std::uint32_t>;

template <class Engine>
class DiceOf {
public:
    DiceOf(std::uint64_t seed, Stream stream, std::uint64_t index = 0)
        : engine_(seed * 0x9e3779b97f4a7c15 + (static_cast<std::uint64_t>(stream) << 40) + index) {}

    double fraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
    bool chance(double probability) { return fraction() < probability; }
    double between(double low, double high) { return low + (high - low) * fraction(); }
    // Each order of magnitude is as likely as the next.
    double spread(double low, double high) { return low * std::pow(high / low, fraction()); }
    std::uint32_t below(std::size_t count) {
        return static_cast<std::uint32_t>(fraction() * static_cast<double>(count));
    }
    // Down or up, so that the mean is `amount`.
    std::int64_t rounded(double amount) { return static_cast<std::int64_t>(amount + fraction()); }
    double normal() { return boost::random::normal_distribution<>()(engine_); }
    double exponential() { return boost::random::exponential_distribution<>()(engine_); }
    // Log-normal, with a mean of one.
    double heavy_tailed(double sigma) { return std::exp(sigma * normal() - sigma * sigma / 2); }
    std::uint32_t pick(const Weights& weights) { return weights(engine_); }

    std::vector<std::uint32_t> permutation(std::size_t count) {
        std::vector<std::uint32_t> order(count);
        std::iota(order.begin(), order.end(), 0);
        for (std::size_t left = count; left > 1; --left) {
            std::swap(order[left - 1], order[below(left)]);
        }
        return order;
    }

private:
    Engine engine_;
};

// SplitMix64. Seeding it costs nothing, where a Mersenne twister takes a microsecond.
class QuickEngine {
public:
    using result_type = std::uint64_t;

    explicit QuickEngine(std::uint64_t seed) : count_(model::scramble(seed)) {}
    static constexpr result_type min() { return 0; }
    static constexpr result_type max() { return UINT64_MAX; }
    result_type operator()() { return model::scramble(count_++); }

private:
    std::uint64_t count_;
};

using Dice = DiceOf<boost::random::mt19937_64>;
using QuickDice = DiceOf<QuickEngine>;

// A log-normal factor for each slot, which forgets its past over `memory` slots.
inline std::vector<double> wandering(Dice& dice, std::size_t slots, double sigma, double memory) {
    const double kept = std::exp(-1 / memory);
    double level = dice.normal();
    std::vector<double> factors(slots);
    for (double& factor : factors) {
        level = level * kept + std::sqrt(1 - kept * kept) * dice.normal();
        factor = std::exp(sigma * level);
    }
    return factors;
}

// Shares that add up to one, and fall with rank as 1 / (rank + offset)^exponent.
inline std::vector<double> zipf_shares(std::size_t count, double exponent, double offset = 1) {
    std::vector<double> shares(count);
    for (std::size_t rank = 0; rank < count; ++rank) {
        shares[rank] = std::pow(static_cast<double>(rank) + offset, -exponent);
    }
    const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
    for (double& share : shares) share /= total;
    return shares;
}

}  // namespace headroom::workload
