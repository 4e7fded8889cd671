// The shared memory behind a gateway's ring.
#pragma once

#include <filesystem>

#include "base/mapping.h"
#include "gateway/ring.h"

namespace headroom::library {

// Holding its lock proves that the last process to use the ring is dead.
class RingFile {
public:
    // A ring that an earlier process left keeps its size for as long as it holds unsaved records.
    static Result<RingFile> open(const std::filesystem::path& folder, std::uint32_t capacity);

    [[nodiscard]] std::span<std::byte> memory() const { return mapping_.bytes(); }

private:
    RingFile() = default;
    Result<> map(std::size_t size);

    Descriptor descriptor_;
    Mapping mapping_;
};

}  // namespace headroom::library
