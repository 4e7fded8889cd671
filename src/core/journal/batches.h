// A batch takes one entry or several, and counts whole or not at all.
//
//   entry:  | format, begins a batch, ends a batch | bytes |
#pragma once

#include "base/result.h"
#include "base/wire.h"

namespace headroom::journal {

inline constexpr std::size_t batch_part_bytes = 256 << 10;

struct BatchPart {
    std::uint8_t format = 0;
    std::uint8_t begins = 0;
    std::uint8_t ends = 0;
};

// Takes a journal's entries in order, from any of them on.
class BatchJoiner {
public:
    explicit BatchJoiner(std::uint8_t format) : format_(format) {}

    // Gives the batch that this entry ends, or no bytes. They last until the next call.
    Result<Bytes> take(Bytes entry) {
        BatchPart part;
        if (!wire::take(entry, part) || part.format != format_) {
            return failure("its journal has format {}, which this release can't read", part.format);
        }
        // The last holder may have ended within a batch.
        if (part.begins != 0) batch_.clear(), has_begun_ = true;
        if (!has_begun_) return Bytes{};
        if (part.begins != 0 && part.ends != 0) return entry;
        batch_.insert(batch_.end(), entry.begin(), entry.end());
        return part.ends != 0 ? Bytes(batch_) : Bytes{};
    }

private:
    std::uint8_t format_;
    bool has_begun_ = false;
    Buffer batch_;
};

}  // namespace headroom::journal
