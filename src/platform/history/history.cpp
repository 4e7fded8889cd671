#include "history/history.h"

#include <random>

#include "history/documents.h"

namespace headroom::history {
namespace {

constexpr std::array<std::string_view, 10> file_prefixes{
    "", "orders", "marks", "events", "fills", "ticks", "traces", "faults", "approvals", "document"};

Result<History> assemble(const Segments& segments) {
    History history;
    bool has_setup = false;
    for (const auto& segment : segments) {
        const Header& header = segment->header();
        if (header.type != RecordType::document) {
            history.segments.push_back(segment);
            continue;
        }
        const Bytes bytes = segment->records<std::uint8_t>();
        const Document document{header.node.index};
        if (is_setup(document)) {
            auto setup = decode_setup(document, bytes);
            if (!setup) return tl::unexpected(setup.error());
            if (has_setup) return failure("there is more than one setup, so more than one run");
            history.setup = std::move(*setup);
            history.clock = header.clock;
            has_setup = true;
        } else if (document == Document::books) {
            auto books = decode_books(bytes);
            if (!books) return tl::unexpected(books.error());
            history.books = std::move(*books);
        } else {
            history.facts.assign(bytes.begin(), bytes.end());
        }
    }
    if (!has_setup) return failure("there is no setup, so this is not a whole history");
    return history;
}

bool is_history_file(const std::filesystem::path& file) {
    return (file.extension() == ".zst" ? file.stem() : file).extension() == ".hist";
}

}  // namespace

std::string file_name(const Header& header) {
    return fmt::format("{}-{}-{:016x}.hist", file_prefixes[raw(header.type)], header.node.index,
                       header.writer);
}

Result<Segments> read_segments(const std::filesystem::path& folder) {
    std::error_code error;
    std::vector<std::filesystem::path> files;
    for (std::filesystem::recursive_directory_iterator entry(folder, error), end;
         !error && entry != end; entry.increment(error)) {
        if (is_history_file(entry->path())) files.push_back(entry->path());
    }
    if (error) return failure("{}: {}", folder.string(), error.message());
    std::sort(files.begin(), files.end());

    Segments segments;
    for (const auto& file : files) {
        auto segment = Segment::read(file);
        if (!segment) return tl::unexpected(segment.error());
        segments.push_back(std::move(*segment));
    }
    return segments;
}

Result<History> load(const std::filesystem::path& folder) {
    const auto segments = read_segments(folder);
    if (!segments) return tl::unexpected(segments.error());
    return assemble(*segments).map_error(
        [&](const std::string& why) { return folder.string() + ": " + why; });
}

Recorder::Recorder(std::filesystem::path folder)
    : folder_(std::move(folder)), clock_(this_machine_clock()) {
    std::filesystem::create_directories(folder_);
}

void Recorder::write(const Setup& setup) { write_document(Document::setup, encode(setup)); }

void Recorder::write(const Books& books) { write_document(Document::books, encode(books)); }

void Recorder::write_facts(std::string_view json) {
    write_document(Document::facts, Buffer(json.begin(), json.end()));
}

std::uint64_t Recorder::new_writer() {
    if (folder_.empty()) return ++writers_;
    std::random_device random;
    return std::uint64_t{random()} << 32 | random();
}

Result<History> Recorder::history() const {
    return folder_.empty() ? assemble(segments_) : load(folder_);
}

std::shared_ptr<Segment> Recorder::create(RecordType type, std::size_t record_bytes, NodeId node,
                                          std::size_t capacity, std::uint64_t writer) {
    const Header header{.record_bytes = static_cast<std::uint16_t>(record_bytes),
                        .type = type,
                        .node = node,
                        .clock = clock_,
                        .writer = writer != 0 ? writer : new_writer()};
    if (folder_.empty()) {
        auto segment = std::make_shared<Segment>(header, capacity);
        segments_.push_back(segment);
        return segment;
    }
    return std::make_shared<Segment>(header, capacity, folder_ / file_name(header));
}

void Recorder::write_document(Document document, Bytes bytes) {
    create(RecordType::document, 1, {Role::tool, raw(document)}, bytes.size(), 0)
        ->append_bytes(bytes);
}

}  // namespace headroom::history
