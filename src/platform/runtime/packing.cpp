#include "runtime/packing.h"

#include <lz4.h>

#include <utility>

#include "base/meter.h"

namespace headroom::runtime {

std::optional<Frame> pack(Bytes frames, ByteQueue& scratch) {
    if (frames.size() < Packed::bytes_min || frames.size() > Packed::bytes_max) return std::nullopt;
    const meter::Job job("pack");
    const auto size = static_cast<std::uint32_t>(frames.size());
    const auto space = scratch.space(size).first(size - size / 8);
    std::memcpy(space.data(), &size, sizeof size);
    const auto block = space.subspan(sizeof size);
    const int used = LZ4_compress_default(reinterpret_cast<const char*>(frames.data()),
                                          reinterpret_cast<char*>(block.data()),
                                          static_cast<int>(size), static_cast<int>(block.size()));
    if (used <= 0) return std::nullopt;
    return Frame{Packed::type, space.first(sizeof size + used)};
}

std::optional<Bytes> unpack(Bytes body, ByteQueue& scratch) {
    std::uint32_t size = 0;
    if (!wire::take(body, size) || size < Packed::bytes_min || size > Packed::bytes_max)
        return std::nullopt;
    const auto space = scratch.space(size).first(size);
    const int made = LZ4_decompress_safe(reinterpret_cast<const char*>(body.data()),
                                         reinterpret_cast<char*>(space.data()),
                                         static_cast<int>(body.size()), static_cast<int>(size));
    return std::cmp_equal(made, size) ? std::optional<Bytes>(space) : std::nullopt;
}

}  // namespace headroom::runtime
