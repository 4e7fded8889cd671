// The exchanges that an order may choose between.
//
// An exchange becomes such a venue when an operator names it, and never stops being one. An order
// may go to any venue if its instrument's own exchange is one. So whatever waits for "the
// instrument's exchange" must wait for all of exchanges_for().
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/units.h"

namespace headroom {

inline constexpr std::size_t venue_name_bytes_max = 32;

constexpr VenueId venue_at(std::uint32_t exchange) { return static_cast<VenueId>(exchange + 1); }
constexpr std::uint32_t exchange_at(VenueId venue) { return raw(venue) - 1U; }

// These have one bit for each exchange.
constexpr std::uint32_t exchanges_for(std::uint32_t own, std::uint32_t venues) {
    return (venues >> own & 1) != 0 ? venues : 1U << own;
}

// It is stored.
struct Venues {
    std::vector<std::string> names;  // By exchange. Empty for one that is no venue.
    std::uint32_t named = 0;         // These three have one bit for each exchange.
    std::uint32_t killed = 0;
    std::uint32_t cancelling = 0;

    [[nodiscard]] std::optional<std::uint32_t> find(std::string_view name) const {
        const auto found = std::ranges::find(names, name);
        if (name.empty() || found == names.end()) return std::nullopt;
        return static_cast<std::uint32_t>(found - names.begin());
    }
    void add(std::uint32_t exchange, std::string name) {
        names.resize(std::max<std::size_t>(names.size(), exchange + 1));
        names[exchange] = std::move(name);
        named |= 1U << exchange;
    }
    void set_halt(std::uint32_t exchange, bool is_killed, bool cancels) {
        const std::uint32_t bit = 1U << exchange;
        killed = is_killed ? killed | bit : killed & ~bit;
        cancelling = cancels ? cancelling | bit : cancelling & ~bit;
    }
};

}  // namespace headroom
