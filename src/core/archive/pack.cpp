#include "archive/pack.h"

#include <fmt/core.h>
#include <zstd.h>

#include <charconv>
#include <utility>

#include "base/invariant.h"

namespace headroom::archive {

namespace {

using journal::RecordKind;

constexpr int compression_level = 1;
constexpr std::size_t block_bytes_max = 4 * journal::entry_bytes_max;

std::optional<Bytes> payload_of(Bytes bytes, std::uint64_t offset, RecordKind kind) {
    const auto record = journal::parse_record(bytes, offset);
    if (!record || record->header.version != journal::format_version) return std::nullopt;
    return record->header.kind == kind ? std::optional(record->payload) : std::nullopt;
}

}  // namespace

std::string pack_file(std::uint64_t number) { return fmt::format("{:010}.pack", number); }

std::optional<std::uint64_t> pack_number(const std::string& file) {
    std::uint64_t number = 0;
    std::from_chars(file.data(), file.data() + file.size(), number);
    return file == pack_file(number) ? std::optional(number) : std::nullopt;
}

Result<> Draft::add(JournalId journal, journal::Stamp stamp, Bytes entry) {
    if (auto marked = marker_.add(journal, entry); !marked) return marked;
    if (empty()) block_ = {stamp.index, stamp.epoch};
    INVARIANT(is_continued_by(stamp));
    ++block_.count;
    if (!entry.empty()) block_.has_records = 1;
    wire::put(entries_, static_cast<std::uint32_t>(entry.size()));
    wire::put_bytes(entries_, entry.data(), entry.size());
    return {};
}

Share PackWriter::add(JournalId journal, Draft& draft) {
    Block block = std::exchange(draft.block_, {});
    std::vector<Mark> marks = draft.marker_.take();
    compressed_.resize(std::max(compressed_.size(), ZSTD_compressBound(draft.size())));
    const std::size_t size = ZSTD_compress(compressed_.data(), compressed_.size(),
                                           draft.entries_.data(), draft.size(), compression_level);
    INVARIANT(ZSTD_isError(size) == 0);
    draft.entries_.clear();

    const auto put = [&](RecordKind kind, Bytes payload) {
        const std::size_t before = bytes_.size();
        journal::put_record(
            bytes_, {.kind = kind, .journal = journal, .epoch = block.epoch, .index = block.first},
            payload);
        return static_cast<std::uint32_t>(bytes_.size() - before);
    };
    block.pack = number_;
    block.offset = static_cast<std::uint32_t>(bytes_.size());
    block.marks_size = put(RecordKind::block_marks, wire::encode(marks));
    block.entries_size = put(RecordKind::block_entries, Bytes(compressed_).first(size));

    Share& share = shares_[journal];
    share.blocks.push_back(block);
    share.marks.insert(share.marks.end(), marks.begin(), marks.end());
    return {{block}, std::move(marks)};
}

Share PackWriter::add_cut(JournalId journal, Index first, Epoch voided) {
    return {{shares_[journal].blocks.emplace_back(Block{.first = first, .epoch = voided})}};
}

Buffer PackWriter::finish(std::uint64_t cluster) {
    Contents contents(shares_.begin(), shares_.end());
    shares_.clear();
    for (auto& [journal, share] : contents) journal::condense(share.marks, ranges_per_key_max);
    const std::uint64_t offset = bytes_.size();
    journal::put_record(bytes_,
                        {.kind = RecordKind::pack_contents, .index = number_++, .saved = cluster},
                        wire::encode(contents));
    wire::put(bytes_, offset);
    return std::exchange(bytes_, {});
}

std::optional<PackEnd> read_contents(Bytes record, std::uint64_t offset) {
    const auto payload = payload_of(record, offset, RecordKind::pack_contents);
    auto contents = payload ? wire::decode<Contents>(*payload) : std::nullopt;
    journal::RecordHeader header;
    if (!contents || !wire::take(record, header)) return std::nullopt;
    return PackEnd{header.saved, std::move(*contents)};
}

std::optional<std::vector<Mark>> read_marks(Bytes record, const Block& block) {
    const auto payload = payload_of(record, block.offset, RecordKind::block_marks);
    return payload ? wire::decode<std::vector<Mark>>(*payload) : std::nullopt;
}

std::optional<std::vector<Buffer>> read_entries(Bytes record, const Block& block) {
    const auto payload = payload_of(record, block.entries_offset(), RecordKind::block_entries);
    if (!payload) return std::nullopt;
    const auto size = ZSTD_getFrameContentSize(payload->data(), payload->size());
    if (size > block_bytes_max) return std::nullopt;
    Buffer plain(size);
    if (ZSTD_decompress(plain.data(), size, payload->data(), payload->size()) != size) {
        return std::nullopt;
    }
    Bytes rest = plain;
    std::vector<Buffer> entries;
    while (entries.size() < block.count) {
        if (!wire::take(rest, entries.emplace_back())) return std::nullopt;
    }
    return entries;
}

}  // namespace headroom::archive
