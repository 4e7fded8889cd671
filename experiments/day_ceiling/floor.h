// What a round trip must cost an account, whichever way its gateways share its room.
#pragma once

#include <cstdint>
#include <span>

namespace headroom {

// An order that the ideal checker approved.
struct Passed {
    std::int64_t time_us = 0;
    std::uint32_t gateway = 0;
    float added = 0;  // To the account's worst loss.
    float room = 0;   // Just before.
};

struct Floor {
    // By a split that always knows the account's room, and nets across gateways for nothing. It has
    // the best fixed share for each gateway, chosen in hindsight, and refills it in one round trip.
    double denied = 0;
    // If a tight account's orders were all decided by the gateway that gets most of them.
    double forwarded = 0;
};

// `orders` are one account's, by time.
Floor floor_of(std::span<const Passed> orders, std::uint32_t gateways, std::int64_t round_trip_us);

}  // namespace headroom
