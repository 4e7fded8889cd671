// The inputs that only versions 2 to 5 of the books stored.
#pragma once

#include "broker/stored.h"

namespace headroom::broker::v5 {

inline constexpr MessageType reported_type = 476;
inline constexpr MessageType reported_stop_type = 484;
inline constexpr MessageType in_use_type = 480;  // It put a blank event on shard 0's drop copy.

template <class T>
[[nodiscard]] bool read(Bytes& in, T& value) {
    return take_stored(5, in, value);
}

}  // namespace headroom::broker::v5
