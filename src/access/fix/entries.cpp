#include "fix/entries.h"

#include <lz4.h>

#include "base/invariant.h"
#include "fix_codec/codec.h"
#include "journal/journal.h"

namespace headroom::fix {
namespace {

// Up to 4, a session was a file. Format 5 has no names that are saved ahead, and is otherwise the
// same. Its reader would pass over those, and call a live order void.
constexpr std::uint8_t oldest_format = 5;
constexpr std::uint8_t format = 6;
constexpr std::size_t header_bytes = sizeof(journal::BatchPart);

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
    thread_local std::string room;
    const std::string_view text = text_in(records());
    const auto plain_size = static_cast<std::int32_t>(text.size());
    const int bound = LZ4_compressBound(plain_size);
    room.resize(std::max<std::size_t>(room.size(), bound));
    const int size = LZ4_compress_default(text.data(), room.data(), plain_size, bound);
    INVARIANT(size > 0);
    packed.reserve(header_bytes + sizeof plain_size + size);
    wire::put_bytes(packed, plain.data(), header_bytes);
    wire::put(packed, plain_size);
    wire::put_bytes(packed, room.data(), size);
    return packed;
}

Result<> unpack(Bytes packed, Buffer& plain) {
    journal::BatchPart part;
    if (!wire::take(packed, part) || part.format < oldest_format || part.format > format) {
        return failure("its journal has format {}, which this release can't read", part.format);
    }
    if (std::uint32_t size = 0; wire::take(packed, size) && size <= journal::entry_bytes_max) {
        plain.resize(header_bytes + size);
        part.format = format;
        std::memcpy(plain.data(), &part, header_bytes);
        char* const to = reinterpret_cast<char*>(plain.data()) + header_bytes;
        if (LZ4_decompress_safe(text_in(packed).data(), to, int(packed.size()), int(size)) ==
            int(size)) {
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
