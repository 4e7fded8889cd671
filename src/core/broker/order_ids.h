// Finds an order by any name that the venue has given it. Some give a new one with each amend, and
// a drop copy may lag behind that or behind the order's end. They give names again on other days,
// so all but an open order's latest are forgotten with the day. Only fingerprints are kept.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>
#include <span>
#include <string_view>

#include "base/serial_map.h"
#include "base/split_map.h"
#include "base/units.h"
#include "broker/touched.h"

namespace headroom::broker {

class OrderIds {
public:
    // For a firm that closes no days, an ended order's names last this long.
    static constexpr Duration day_length = std::chrono::hours(12);

    using Print = std::uint64_t;
    struct Ended {
        Instant at;
        std::uint64_t ticket = 0;
    };
    struct Saved {
        std::vector<std::pair<std::uint64_t, Print>> names;  // By ticket.
        std::vector<Ended> ended;
    };

    // Only a ticket with a place has names. It notes the tickets whose names change.
    OrderIds(const SerialMap& places, Touched& touched) : places_(places), touched_(touched) {}

    static Print print_of(std::string_view name);
    // Any other ticket loses the name. False if this one had it.
    bool add(std::uint64_t ticket, std::string_view name) { return add(ticket, print_of(name)); }
    // Zero if no ticket has it.
    [[nodiscard]] std::uint64_t find(std::string_view name) const;
    // Until the next change.
    [[nodiscard]] std::span<const Print> names_of(std::uint64_t ticket) const;
    void forget(std::uint64_t ticket);
    void forget_all();
    void on_ended(Instant now, std::uint64_t ticket);
    void forget_ended(Instant now, std::size_t kept_max);

    [[nodiscard]] const std::deque<Ended>& ended() const { return ended_; }
    // It grows by one with each.
    [[nodiscard]] std::uint64_t ended_end() const { return ended_end_; }
    [[nodiscard]] Saved save() const;
    void restore(Instant now, const Saved& saved);

private:
    bool add(std::uint64_t ticket, Print name);

    const SerialMap& places_;
    Touched& touched_;
    SplitMap<std::uint64_t> tickets_;
    std::deque<boost::container::small_vector<Print, 1>> names_;  // By place.
    std::deque<Ended> ended_;
    std::uint64_t ended_end_ = 0;
};

}  // namespace headroom::broker
