// Counts the orders that have passed at a doubted price because they were within a holding, so that
// together they don't exceed it. Only the check thread uses it.
//
// It doesn't hear how they end, so a count stands until a doubt would have.
#pragma once

#include <bit>
#include <boost/container_hash/hash.hpp>
#include <vector>

#include "gateway/borrower.h"

namespace headroom::gateway {

// In units of the underlying.
struct Excuse {
    AccountId account{};
    std::uint32_t slot = 0;
    bool is_bearish = false;
    float held = 0;
    float units = 0;
};

class ExcusedLots {
public:
    ExcusedLots(std::size_t accounts, Duration kept_for, const Clock& clock)
        : entries_(std::bit_ceil(2 * accounts + probes)), kept_for_(kept_for), clock_(clock) {}

    [[nodiscard]] bool allows(const Excuse& excuse) const {
        const Instant now = clock_();
        const std::size_t place = place_of(now, excuse);
        if (place == no_place || excuse.units > excuse.held * rounding) return false;
        const Excuse sum = sum_with(now, place, excuse);
        return sum.units <= sum.held * rounding;
    }
    void count(const Excuse& excuse) {
        const Instant now = clock_();
        const std::size_t place = place_of(now, excuse);
        if (place != no_place) entries_[place] = {sum_with(now, place, excuse), now + kept_for_};
    }

private:
    static constexpr std::size_t probes = 16;
    static constexpr std::size_t no_place = SIZE_MAX;
    static constexpr float rounding = 1.0001F;

    struct Entry {
        Excuse sum;
        Instant until = Instant::min();
    };

    // The holding is taken at its largest, as their own fills shrink it.
    [[nodiscard]] Excuse sum_with(Instant now, std::size_t place, Excuse excuse) const {
        if (now >= entries_[place].until) return excuse;
        excuse.held = std::max(excuse.held, entries_[place].sum.held);
        excuse.units += entries_[place].sum.units;
        return excuse;
    }
    [[nodiscard]] std::size_t place_of(Instant now, const Excuse& excuse) const {
        const auto key_of = [](const Excuse& each) {
            return std::tuple{raw(each.account), each.slot, each.is_bearish};
        };
        const std::size_t first = boost::hash_value(key_of(excuse));
        std::size_t vacant = no_place;
        for (std::size_t probe = 0; probe < probes; ++probe) {
            const std::size_t place = (first + probe) & (entries_.size() - 1);
            if (now >= entries_[place].until) {
                vacant = std::min(vacant, place);
            } else if (key_of(entries_[place].sum) == key_of(excuse)) {
                return place;
            }
        }
        return vacant;
    }

    std::vector<Entry> entries_;
    Duration kept_for_;
    const Clock& clock_;
};

}  // namespace headroom::gateway
