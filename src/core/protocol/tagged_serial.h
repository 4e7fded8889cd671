// The number in the name of an order that goes to its venue ahead of any save. Only the venue may
// then remember the order, so beside the token's serial it has a tag of the client's id. See
// broker/id_blocks.h.
#pragma once

#include <cstdint>

namespace headroom {

inline constexpr int tagged_serial_bits = 40;
inline constexpr std::uint64_t id_tags = 26ULL * 26 * 26 * 26 * 26;

// Tags are from 1, and zero is for a name with none. These are the ones that release 0.5 gave, and
// that its records may have in place of an id. Two connections' ids may have the same.
constexpr std::uint64_t tag_of(std::uint32_t connection, std::uint64_t sequence) {
    return 1 + (connection * 7'343'095ULL + sequence % id_tags) % id_tags;
}
constexpr std::uint64_t with_tag(std::uint64_t serial, std::uint64_t tag) {
    return tag << tagged_serial_bits | serial;
}
constexpr std::uint64_t tag_in(std::uint64_t number) { return number >> tagged_serial_bits; }
constexpr std::uint64_t serial_in(std::uint64_t number) {
    return number ^ with_tag(0, tag_in(number));
}

}  // namespace headroom
