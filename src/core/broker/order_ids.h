// Finds an order by any name that the venue has given it. Some give a new one with each amend, and
// a drop copy may lag behind that or behind the order's end. They give names again on other days,
// so all but an open order's latest are forgotten with the day.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/units.h"

namespace headroom::broker {

class OrderIds {
public:
    // For a firm that closes no days, an ended order's names last this long.
    static constexpr Duration day_length = std::chrono::hours(12);

    struct Saved {
        std::vector<std::pair<std::uint64_t, std::vector<std::string>>> names;
        std::vector<std::pair<Instant, std::uint64_t>> ended;
    };

    // Any other ticket loses the name. False if this one had it.
    bool add(std::uint64_t ticket, const std::string& name);
    // Zero if no ticket has it.
    [[nodiscard]] std::uint64_t find(const std::string& name) const;
    [[nodiscard]] std::vector<std::string> names_of(std::uint64_t ticket) const;
    void forget(std::uint64_t ticket);
    void on_ended(Instant now, std::uint64_t ticket) { ended_.emplace_back(now, ticket); }
    void forget_ended(Instant now, std::size_t kept_max);

    [[nodiscard]] Saved save() const;
    void restore(Instant now, const Saved& saved);

private:
    boost::unordered_flat_map<std::string, std::uint64_t> tickets_;
    std::map<std::uint64_t, std::vector<std::string>> names_;
    std::deque<std::pair<Instant, std::uint64_t>> ended_;
};

}  // namespace headroom::broker
