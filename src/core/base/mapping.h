#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <span>
#include <utility>

#include "base/descriptor.h"

namespace headroom {

// Owns a shared mapping of a file. If the mapping fails it is empty, and errno says why.
class Mapping {
public:
    Mapping() = default;
    Mapping(const Descriptor& file, std::size_t size, int access = PROT_READ | PROT_WRITE,
            int flags = 0) {
        take(mmap(nullptr, size, access, MAP_SHARED | flags, file.get(), 0), size);
    }
    Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})) {}
    Mapping& operator=(Mapping&& other) noexcept {
        std::swap(bytes_, other.bytes_);
        return *this;
    }
    ~Mapping() {
        if (*this) munmap(bytes_.data(), bytes_.size());
    }

    // Maps more of the file for writing, perhaps at another address. A failure changes nothing.
    [[nodiscard]] bool grow(const Descriptor& file, std::size_t size) {
        // The thread sanitizer doesn't see mremap, and would blame the addresses' last user.
#ifndef __SANITIZE_THREAD__
        if (*this) return take(mremap(bytes_.data(), bytes_.size(), size, MREMAP_MAYMOVE), size);
#endif
        Mapping larger(file, size);
        if (!larger) return false;
        *this = std::move(larger);
        return true;
    }

    explicit operator bool() const { return !bytes_.empty(); }
    [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }
    template <class Content>
    [[nodiscard]] Content* as() const {
        return reinterpret_cast<Content*>(bytes_.data());
    }

private:
    bool take(void* start, std::size_t size) {
        if (start != MAP_FAILED) bytes_ = {static_cast<std::byte*>(start), size};
        return start != MAP_FAILED;
    }

    std::span<std::byte> bytes_;
};

}  // namespace headroom
