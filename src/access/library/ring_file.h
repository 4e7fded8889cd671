// The shared memory behind a gateway's ring.
#pragma once

#include <filesystem>
#include <memory>

#include "base/descriptor.h"
#include "gateway/ring.h"

namespace headroom::library {

// Holding its lock proves that the last process to use the ring is dead.
class RingFile {
public:
    // A ring that an earlier process left keeps its size for as long as it holds unsaved records.
    static Result<std::unique_ptr<RingFile>> open(const std::filesystem::path& folder,
                                                  std::uint32_t capacity);
    ~RingFile();
    RingFile(const RingFile&) = delete;
    RingFile& operator=(const RingFile&) = delete;

    [[nodiscard]] std::span<std::byte> memory() const { return memory_; }

private:
    RingFile() = default;
    Result<> map(std::size_t size);

    Descriptor descriptor_;
    std::span<std::byte> memory_;
};

}  // namespace headroom::library
