#include "gateway/ring.h"

#include <bit>

namespace headroom::gateway {
namespace {
constexpr std::uint64_t ring_format = 0x3130'474e'4952'5248;  // "HRRING01"
}

std::size_t Ring::bytes_for(std::uint32_t capacity) {
    return sizeof(Header) + capacity * sizeof(RingRecord);
}

Result<Ring> Ring::attach(std::span<std::byte> memory) {
    Ring ring;
    ring.capacity_ =
        (std::max(memory.size(), sizeof(Header)) - sizeof(Header)) / sizeof(RingRecord);
    if (!std::has_single_bit(ring.capacity_)) return failure("the ring has an impossible size");
    ring.header_ = reinterpret_cast<Header*>(memory.data());
    ring.records_ = reinterpret_cast<RingRecord*>(memory.data() + sizeof(Header));
    if (ring.header_->format == 0) ring.header_->format = ring_format;
    if (ring.header_->format != ring_format) {
        return failure("the ring has a format that this release can't read");
    }
    ring.head_ = ring.head();
    ring.tail_seen_ = ring.tail();
    if (ring.head_ - ring.tail_seen_ > ring.capacity_) return failure("the ring is damaged");
    return ring;
}

}  // namespace headroom::gateway
