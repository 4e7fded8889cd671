// A fingerprint of each trade that Trades has let go, if the venue gave it no time. Nothing else
// could tell its repeat from a new trade.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>
#include <vector>

#include "base/date.h"

namespace headroom::broker {

struct Trade;

class ForgottenTrades {
public:
    // Counting only the dates that have such trades.
    static constexpr std::size_t business_dates_max = 5;

    struct Day {
        Date business_date = Date::unknown;
        std::int32_t venue_day = 0;
        std::vector<std::uint64_t> prints;  // Ascending, and so quick to restore.
    };

    struct Print {
        Date business_date = Date::unknown;
        std::int32_t venue_day = 0;
        std::uint64_t print = 0;
    };

    // Oldest first.
    void add(const Trade& trade);
    // One with its name and terms, unless the venue's days tell them apart.
    [[nodiscard]] bool has(const Trade& trade) const;

    [[nodiscard]] std::vector<Day> save() const;
    void restore(std::vector<Day> saved);
    [[nodiscard]] static std::vector<Day> days_of(std::vector<Print> prints);
    // Those that were added or restored since the last call.
    std::vector<Print> take_new() { return std::exchange(new_, {}); }
    [[nodiscard]] bool has(Date business_date) const;

private:
    void sort_latest_into(std::vector<Day>& days) const;

    std::vector<Day> days_;
    std::vector<Print> new_;
    // Not yet in their days, which are given by their places.
    boost::unordered_flat_set<std::pair<std::size_t, std::uint64_t>> latest_;
};

}  // namespace headroom::broker
