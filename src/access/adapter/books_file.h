// An exchange node's file: a checkpoint, and then blocks of inputs, each under a checksum.
//
// A power cut may tear anything after the last sync, and that part is dropped. Damage before it
// would silently lose orders and fills. To tell them apart, each block says how much had been
// synced, and an empty one follows each sync.
#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "base/wire.h"

namespace headroom::adapter {

struct Checkpoint {
    Instant taken;
    std::uint64_t seed = 0;
    Buffer books;
    Buffer settings;  // That its inputs were taken under. Version 1 of the file has none.
};

class BooksFile {
public:
    struct Contents {
        Checkpoint checkpoint;
        Buffer inputs;
    };

    // Nothing, if there is no such file.
    static Result<std::optional<Contents>> read(const std::filesystem::path& path);
    // Takes the place of any file that is there, and is synced.
    static Result<BooksFile> begin(const std::filesystem::path& path, const Checkpoint& checkpoint);

    // After a crash, they are there whole or not at all.
    Result<> append(Bytes inputs);
    Result<> sync();
    [[nodiscard]] std::size_t checkpoint_bytes() const { return checkpoint_bytes_; }
    [[nodiscard]] std::size_t input_bytes() const { return size_ - checkpoint_bytes_; }

private:
    std::filesystem::path path_;
    Descriptor file_;
    std::uint64_t key_ = 0;
    std::size_t checkpoint_bytes_ = 0;
    std::size_t size_ = 0;
    std::size_t synced_ = 0;
    Buffer block_;
};

}  // namespace headroom::adapter
