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

// What a jump has cost an account's holdings, and what an order would overpay by it. Both are in
// units of the underlying for a price, and in lots of the option for a volatility.
struct Excuse {
    AccountId account{};
    std::uint32_t place = 0;  // The underlying's slot, or the option's index.
    bool is_volatility = false;
    bool has_fallen = false;
    float held = 0;
    float units = 0;
};

struct Excuses {
    Excuse price;
    Excuse volatility;
    // Reduce-only orders are within the positions, however often they are sent. This part of what
    // the price has cost those is left after what it has gained others.
    double part_for_closes = 0;
    // The same for volatilities and any order, as a spread's legs offset each other.
    double part_for_volatility = 1;
};

class ExcusedLots {
public:
    ExcusedLots(std::size_t accounts, Duration kept_for, const Clock& clock)
        : entries_(std::bit_ceil(2 * accounts + probes)), kept_for_(kept_for), clock_(clock) {}

    // The part of its units that is within what is left of the holding.
    [[nodiscard]] double part_allowed(const Excuse& excuse) const {
        if (!(excuse.units > 0 && excuse.held > 0)) return 0;
        const Instant now = clock_();
        const std::size_t place = place_of(now, excuse);
        if (place == no_place) return 0;
        const Excuse sum = sum_with(now, place, excuse);
        const double excess = std::max(sum.units - sum.held, excuse.units - excuse.held);
        return excess <= rounding * sum.held ? 1 : std::max(0.0, 1 - excess / excuse.units);
    }
    void count(const Excuses& excuses) {
        const Instant now = clock_();
        for (const Excuse& excuse : {excuses.price, excuses.volatility}) {
            const std::size_t place =
                excuse.units > 0 && excuse.held > 0 ? place_of(now, excuse) : no_place;
            if (place != no_place)
                entries_[place] = {sum_with(now, place, excuse), now + kept_for_};
        }
    }

private:
    static constexpr std::size_t probes = 16;
    static constexpr std::size_t no_place = SIZE_MAX;
    static constexpr float rounding = 1e-4F;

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
            return std::tuple{raw(each.account), each.place, each.is_volatility, each.has_fallen};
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
