#include <random>

#include "venue/feed.h"

namespace headroom::venue {
namespace {

class RandomWalk final : public TickSource {
public:
    RandomWalk(const Reference& reference, std::uint64_t seed, std::uint32_t ticks_per_s)
        : random_(seed), gap_(std::max(Duration{1s} / std::max(ticks_per_s, 1U), 1ns)) {
        for (const Instrument& each : reference.instruments()) {
            if (each.contract.is_option() || ticks_per_s == 0) continue;
            names_.push_back({each.contract.underlying, to_double(each.contract.opening_price)});
        }
    }

    Instant take_due(Instant now, std::vector<prices::Tick>& ticks) override {
        if (names_.empty()) return Instant::max();
        // At the start, or after a long pause, there is nothing to catch up on.
        if (due_ == Instant{} || now - due_ > 1s) due_ = now;
        for (; due_ <= now; due_ += gap_) {
            Name& name = names_[random_() % names_.size()];
            name.offset = std::clamp(name.offset + step_(random_), -offset_max, offset_max);
            ticks.push_back({name.id, 0, price_near(name.opening * (1 + name.offset))});
        }
        return due_;
    }

private:
    static constexpr double offset_max = 0.005;
    struct Name {
        InstrumentId id{};
        double opening = 0;
        double offset = 0;
    };

    std::mt19937_64 random_;
    std::uniform_real_distribution<double> step_{-0.0001, 0.0001};
    std::vector<Name> names_;
    Duration gap_;
    Instant due_;
};

}  // namespace

std::unique_ptr<TickSource> make_random_walk(const Reference& reference, std::uint64_t seed,
                                             std::uint32_t ticks_per_s) {
    return std::make_unique<RandomWalk>(reference, seed, ticks_per_s);
}

}  // namespace headroom::venue
