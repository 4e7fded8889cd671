#include "adapter/books_file.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>

#include "base/system_failure.h"
#include "config/files.h"

namespace headroom::adapter {
namespace {

// The file begins with its version, the checkpoint, and their checksum. That is also the key of the
// blocks, so that neither a client's text nor an earlier file's sectors pass for one.
constexpr std::uint64_t file_version = 2;

struct BlockHeader {
    std::uint64_t key = 0;
    std::uint64_t size = 0;
    std::uint64_t synced = 0;  // So much of the file was, when this block was written.
    std::uint64_t checksum = 0;
};

struct Block {
    Bytes inputs;
    std::uint64_t synced = 0;
};

std::uint64_t checksum_of(Bytes bytes, std::uint64_t offset, std::uint64_t synced = 0) {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), offset ^ std::rotl(synced, 32));
}

std::optional<Block> block_at(Bytes file, std::size_t offset, std::uint64_t key) {
    Bytes rest = file.subspan(offset);
    BlockHeader header;
    if (!wire::take(rest, header) || header.key != key || header.size > rest.size()) return {};
    const Bytes inputs = rest.first(header.size);
    if (header.checksum != checksum_of(inputs, offset, header.synced)) return {};
    return Block{inputs, header.synced};
}

bool was_synced(Bytes file, std::size_t offset, std::uint64_t key) {
    const Buffer start = wire::encode(key);
    for (std::size_t next = offset;; ++next) {
        const Bytes rest = file.subspan(next);
        next += std::search(rest.begin(), rest.end(), start.begin(), start.end()) - rest.begin();
        if (next == file.size()) return false;
        if (block_at(file, next, key).value_or(Block{}).synced > offset) return true;
    }
}

Result<BooksFile::Contents> decode(Bytes file) {
    BooksFile::Contents contents;
    Checkpoint& start = contents.checkpoint;
    Bytes rest = file;
    std::uint64_t version = 0;
    if (!wire::take(rest, version) || (version != 1 && version != file_version)) {
        return failure("is damaged, or from a later version");
    }
    const bool has_books = wire::take(rest, start.taken) && wire::take(rest, start.seed) &&
                           wire::take(rest, start.books);
    if (has_books && version == 1) {
        contents.inputs.assign(rest.begin(), rest.end());
        return contents;
    }
    std::uint64_t key = 0;
    if (!has_books || !wire::take(rest, start.settings) || !wire::take(rest, key) ||
        key != checksum_of(file.first(file.size() - rest.size() - sizeof key), 0)) {
        return failure("is damaged in its checkpoint");
    }
    std::size_t offset = file.size() - rest.size();
    while (const auto block = block_at(file, offset, key)) {
        contents.inputs.insert(contents.inputs.end(), block->inputs.begin(), block->inputs.end());
        offset += sizeof(BlockHeader) + block->inputs.size();
    }
    if (was_synced(file, offset, key)) return failure("is damaged at byte {}", offset);
    return contents;
}

}  // namespace

Result<std::optional<BooksFile::Contents>> BooksFile::read(const std::filesystem::path& path) {
    const auto is_present = config::is_present(path);
    if (!is_present) return tl::unexpected(is_present.error());
    if (!*is_present) return std::nullopt;
    const auto text = config::read_file(path);
    if (!text) return tl::unexpected(text.error());
    auto contents = decode({reinterpret_cast<const std::uint8_t*>(text->data()), text->size()});
    if (contents) return std::move(*contents);
    return failure("{}: {}; see \"Lost books\" in docs/venues.md", path.string(), contents.error());
}

Result<BooksFile> BooksFile::begin(const std::filesystem::path& path,
                                   const Checkpoint& checkpoint) {
    BooksFile file;
    Buffer bytes = wire::encode(file_version);
    wire::put(bytes, checkpoint);
    file.key_ = checksum_of(bytes, 0);
    wire::put(bytes, file.key_);
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (auto saved = config::replace_file(path, text, config::Readers::owner); !saved) {
        return tl::unexpected(saved.error());
    }
    file.path_ = path;
    file.file_ = Descriptor(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
    if (!file.file_) return system_failure(path);
    file.size_ = file.checkpoint_bytes_ = bytes.size();
    return file;
}

Result<> BooksFile::append(Bytes inputs) {
    block_.clear();
    wire::put(block_,
              BlockHeader{key_, inputs.size(), synced_, checksum_of(inputs, size_, synced_)});
    wire::put_bytes(block_, inputs.data(), inputs.size());
    for (Bytes rest = block_; !rest.empty();) {
        const ssize_t count = write(file_.get(), rest.data(), rest.size());
        if (count < 0) return system_failure(path_);
        rest = rest.subspan(count);
    }
    size_ += block_.size();
    return {};
}

Result<> BooksFile::sync() {
    if (fdatasync(file_.get()) != 0) return system_failure(path_);
    synced_ = size_;
    return append({});
}

}  // namespace headroom::adapter
