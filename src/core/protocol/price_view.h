// Asks any subscriber to prices how they reach it.
#pragma once

#include "protocol/node.h"

namespace headroom {

struct PriceQuery {
    static constexpr MessageType type = 304;
    std::uint8_t padding = 0;
};

struct PriceView {
    static constexpr MessageType type = 305;
    static constexpr Duration never = Duration::max();

    Duration age = never;  // It has proof of all that the feed had published so long ago.
    // For so long, prices have kept coming, but each time only after `age` had passed `blind_max`.
    Duration late_for{};
    Duration late_age{};  // What it had reached before the last came.
};

}  // namespace headroom
