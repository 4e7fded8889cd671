// The venue's latest trades, so that one that comes twice counts once, and a bust finds its fill.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace headroom::broker {

struct Trade {
    std::uint64_t key = 0;
    std::uint64_t corrects = 0;  // The key of the trade that holds its terms, for a correction.
    Price price;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;  // Zero once it is undone.
    Side side = Side::buy;
    std::uint8_t padding[3]{};
};

class Trades {
public:
    static constexpr std::size_t remembered = 500'000;

    static std::uint64_t key_of(std::string_view name);
    [[nodiscard]] bool has(std::uint64_t key) const { return by_key_.contains(key); }
    // What now stands in the place of this trade or correction. Null if it is not remembered.
    Trade* standing(std::uint64_t key);
    void add(const Trade& trade);
    [[nodiscard]] std::vector<Trade> save() const { return {trades_.begin(), trades_.end()}; }

private:
    std::deque<Trade> trades_;
    boost::unordered_flat_map<std::uint64_t, Trade*> by_key_;
};

}  // namespace headroom::broker
