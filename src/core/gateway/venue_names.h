// The venues' names, as the agent learns them and the check's thread looks them up.
#pragma once

#include <array>
#include <atomic>
#include <bit>

#include "protocol/settings.h"
#include "protocol/venues.h"

namespace headroom::gateway {

class VenueNames {
public:
    // A name is written once, before its bit.
    void learn(const Venues& venues) {
        for (std::uint32_t fresh = venues.named & ~known_.load(); fresh != 0; fresh &= fresh - 1) {
            const std::uint32_t exchange = std::countr_zero(fresh);
            names_.at(exchange) = venues.names.at(exchange);
            known_.fetch_or(1U << exchange);
        }
    }
    [[nodiscard]] std::optional<VenueId> find(std::string_view name) const {
        for (std::uint32_t left = known_.load(); left != 0; left &= left - 1) {
            if (names_[std::countr_zero(left)] == name) return venue_at(std::countr_zero(left));
        }
        return std::nullopt;
    }

private:
    std::array<std::string, exchanges_max> names_;
    std::atomic<std::uint32_t> known_{0};
};

}  // namespace headroom::gateway
