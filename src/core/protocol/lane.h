// Which of its shard's words on prices an account goes by.
#pragma once

#include <cstddef>
#include <cstdint>

namespace headroom {

enum class Lane : std::uint8_t {
    common,   // This word holds for every account.
    express,  // This one is no older, and holds only for the accounts whose terms name it.
};
inline constexpr std::size_t lane_count = 2;

}  // namespace headroom
