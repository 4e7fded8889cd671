// A run of frames, compressed into one.
//
// A link that gathers its messages is one whose packets and bytes are dear. Most of what nodes say
// is lists of wide numbers, which LZ4 halves at about a gigabyte a second. Each run stands alone,
// so a connection keeps no state for it. journal/paced-links.md has the measurements.
#pragma once

#include "protocol/node.h"
#include "runtime/byte_queue.h"

namespace headroom::runtime {

// Its body is the size of the run, and then an LZ4 block.
struct Packed {
    static constexpr MessageType type = 705;
    // Less saves nothing that matters, and more would hold up a turn.
    static constexpr std::size_t bytes_min = 512;
    static constexpr std::size_t bytes_max = 1 << 20;
};

// Both results lie in `scratch`. The first is empty unless it is worth sending, and the second if
// the body is malformed.
std::optional<Frame> pack(Bytes frames, ByteQueue& scratch);
std::optional<Bytes> unpack(Bytes body, ByteQueue& scratch);

}  // namespace headroom::runtime
