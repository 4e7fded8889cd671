#include "fix/entries.h"

#include <zstd.h>

#include <memory>

#include "base/invariant.h"
#include "fix_codec/codec.h"
#include "journal/journal.h"

namespace headroom::fix {
namespace {

constexpr std::uint8_t format = 5;  // Up to 4, a session was a file.
constexpr std::size_t header_bytes = sizeof(journal::BatchPart);
constexpr int compression_level = -1;

}  // namespace

void Entry::begin(bool begins_batch) {
    plain.clear();
    wire::put(plain, journal::BatchPart{.format = format, .begins = begins_batch});
    used = header_bytes;
}

void Entry::add(Kind kind, Bytes head, Bytes tail) {
    const std::uint32_t size = 1 + head.size() + tail.size();
    if (plain.size() - used < sizeof size + size) plain.resize(used + sizeof size + size + 1024);
    char* at = copy_short(text_in(bytes_of(size)), reinterpret_cast<char*>(&plain[used]));
    used += sizeof size + size;
    *at = static_cast<char>(kind);
    copy_short(text_in(tail), copy_short(text_in(head), at + 1));
}

void Entry::end_batch() { plain[offsetof(journal::BatchPart, ends)] = 1; }

Bytes Entry::pack() {
    if (!packed.empty()) return packed;
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(
        ZSTD_createCCtx(), ZSTD_freeCCtx);
    thread_local Buffer room;
    const Bytes records = this->records();
    room.resize(std::max(room.size(), ZSTD_compressBound(records.size())));
    const std::size_t size = ZSTD_compressCCtx(context.get(), room.data(), room.size(),
                                               records.data(), records.size(), compression_level);
    INVARIANT(ZSTD_isError(size) == 0);
    packed.reserve(header_bytes + size);
    wire::put_bytes(packed, plain.data(), header_bytes);
    wire::put_bytes(packed, room.data(), size);
    return packed;
}

Result<> unpack(Bytes packed, Buffer& plain) {
    journal::BatchPart part;
    if (!wire::take(packed, part) || part.format != format) {
        return failure("its journal has format {}, which this release can't read", part.format);
    }
    thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(
        ZSTD_createDCtx(), ZSTD_freeDCtx);
    const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
    if (size <= journal::entry_bytes_max) {
        plain.resize(header_bytes + size);
        std::memcpy(plain.data(), &part, header_bytes);
        if (ZSTD_decompressDCtx(context.get(), plain.data() + header_bytes, size, packed.data(),
                                packed.size()) == size) {
            return {};
        }
    }
    return failure("its journal has a malformed entry");
}

BatchReader::BatchReader(RecordVisitor visit) : visit_(std::move(visit)), joiner_(format) {}

Result<> BatchReader::take(Bytes entry) {
    const auto batch = unpack(entry, plain_).and_then([&] { return joiner_.take(plain_); });
    if (!batch) return tl::unexpected(batch.error());
    if (!for_each_record(*batch, visit_)) return failure("its journal has a malformed entry");
    return {};
}

}  // namespace headroom::fix
