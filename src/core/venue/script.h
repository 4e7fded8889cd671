// The fate of an order at the simulated exchange, carried in Order::venue_data.
//
//   bits 0..31  life_us      bits 32..61  fill_quantity      bits 62..63  fate
#pragma once

#include <cstdint>

#include "headroom/types.h"

namespace headroom::venue {

enum class Fate : std::uint8_t {
    rest,           // It stays open until it is cancelled.
    fill,           // After life_us, fill_quantity fills and the rest expires.
    fill_in_parts,  // The same, but the fills come in up to four parts, spread over its life.
    reject,
};

struct Script {
    Fate fate = Fate::rest;
    std::uint32_t life_us = 0;
    std::uint32_t fill_quantity = 0;  // At most the order's quantity fills.
};

inline constexpr std::uint32_t fill_quantity_max = (1U << 30) - 1;
static_assert(order_quantity_max <= fill_quantity_max);

constexpr std::uint64_t pack(Script script) {
    return std::uint64_t{static_cast<std::uint8_t>(script.fate)} << 62 |
           std::uint64_t{script.fill_quantity & fill_quantity_max} << 32 | script.life_us;
}

constexpr Script unpack(std::uint64_t venue_data) {
    return {static_cast<Fate>(venue_data >> 62), static_cast<std::uint32_t>(venue_data),
            static_cast<std::uint32_t>(venue_data >> 32) & fill_quantity_max};
}

// A workload row's order. Lives beyond 71 minutes are cut to that.
constexpr std::uint64_t fill_after(std::uint64_t life_us, Quantity fill_quantity) {
    return pack({Fate::fill,
                 static_cast<std::uint32_t>(life_us < UINT32_MAX ? life_us : UINT32_MAX),
                 static_cast<std::uint32_t>(fill_quantity)});
}

}  // namespace headroom::venue
