#include "history/segment.h"

#include <fcntl.h>
#include <unistd.h>
#include <zstd.h>

#include <system_error>

namespace headroom::history {
namespace {

// The writer waits while the new pages are touched, which can take a virtual machine 7 ms a MiB.
constexpr std::size_t file_growth_bytes_max = 512 << 10;

[[noreturn]] void fail(int error, const std::string& what) {
    throw std::system_error(error, std::generic_category(), what);
}

std::size_t record_bytes_of(RecordType type) {
    switch (type) {
        case RecordType::order:
            return sizeof(OrderRecord);
        case RecordType::mark:
            return sizeof(Mark);
        case RecordType::order_event:
            return sizeof(OrderEvent);
        case RecordType::fill:
            return sizeof(FillRecord);
        case RecordType::tick:
            return sizeof(TickRecord);
        case RecordType::trace:
            return sizeof(TraceRecord);
        case RecordType::fault:
            return sizeof(FaultRecord);
        case RecordType::approval:
            return sizeof(ApprovalRecord);
        case RecordType::document:
            return 1;
    }
    return 0;
}

Result<> validate(Bytes bytes) {
    Header header;
    if (!wire::take(bytes, header) || header.magic != Header{}.magic) {
        return failure("not a history file");
    }
    if (header.version != format_version) {
        return failure("format version {}, but this program reads {}", header.version,
                       format_version);
    }
    if (header.record_bytes == 0 || header.record_bytes != record_bytes_of(header.type)) {
        return failure("unknown record type {}", raw(header.type));
    }
    if (header.count > bytes.size() / header.record_bytes) {
        return failure("cut short: it should hold {} records", header.count);
    }
    return {};
}

}  // namespace

Segment::Segment(const Header& header, std::size_t capacity)
    : header_(static_cast<Header*>(std::malloc(sizeof header + capacity * header.record_bytes))),
      capacity_(capacity) {
    if (header_ == nullptr) throw std::bad_alloc();
    *header_ = header;
}

Segment::Segment(const Header& header, std::size_t capacity, const std::filesystem::path& file)
    : Segment() {
    // The file gets its name once it is valid.
    const std::string draft = file.string() + ".new";
    file_ = Descriptor(::open(draft.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    if (!file_) fail(errno, "can't create " + draft);
    if (::write(file_.get(), &header, sizeof header) != sizeof header)
        fail(errno, "can't write " + draft);
    mapping_ = Mapping(file_, sizeof header);
    if (!mapping_) fail(errno, "can't map " + draft);
    header_ = mapping_.as<Header>();
    std::filesystem::rename(draft, file);
    reserve(capacity);
}

Segment::~Segment() {
    if (file_ && header_ != nullptr) {
        // Failing to give back the spare room harms nothing.
        [[maybe_unused]] const int ignored =
            ftruncate(file_.get(), static_cast<off_t>(bytes().size()));
    }
    if (!mapping_) std::free(header_);
}

Bytes Segment::bytes() const {
    return {reinterpret_cast<const std::uint8_t*>(header_),
            sizeof(Header) + count() * header_->record_bytes};
}

void Segment::append_bytes(Bytes records) {
    if (records.empty()) return;
    const std::uint64_t total = header_->count + records.size() / header_->record_bytes;
    if (total > capacity_) grow(total);
    std::memcpy(reinterpret_cast<std::uint8_t*>(header_) + bytes().size(), records.data(),
                records.size());
    std::atomic_ref(header_->count).store(total, std::memory_order_release);
}

void Segment::grow(std::size_t capacity_min) {
    std::size_t step = std::max<std::size_t>(capacity_, 64);
    if (file_) step = std::min(step, file_growth_bytes_max / header_->record_bytes);
    reserve(std::max(capacity_min, capacity_ + step));
}

void Segment::reserve(std::size_t capacity) {
    const std::size_t size = sizeof(Header) + capacity * header_->record_bytes;
    if (!file_) {
        void* memory = std::realloc(header_, size);
        if (memory == nullptr) throw std::bad_alloc();
        header_ = static_cast<Header*>(memory);
    } else if (const std::size_t mapped = mapping_.bytes().size(); size > mapped) {
        // Allocating the blocks turns a full disk into an error here, instead of a later SIGBUS.
        const int error = posix_fallocate(file_.get(), static_cast<off_t>(mapped),
                                          static_cast<off_t>(size - mapped));
        if (error != 0) fail(error, "can't grow a history file");
        if (!mapping_.grow(file_, size)) fail(errno, "can't map a history file");
        header_ = mapping_.as<Header>();
        std::memset(&mapping_.bytes()[mapped], 0, size - mapped);
    }
    capacity_ = capacity;
}

Result<std::shared_ptr<Segment>> Segment::read(const std::filesystem::path& file) {
    const auto failed = [&](std::string_view why) { return failure("{}: {}", file.string(), why); };
    const Descriptor descriptor(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor) return failed(last_error());
    auto size = static_cast<std::size_t>(lseek(descriptor.get(), 0, SEEK_END));
    std::shared_ptr<Segment> segment(new Segment);
    segment->mapping_ = Mapping(descriptor, size, PROT_READ);
    if (!segment->mapping_) return failed("empty, or not a history file");
    segment->header_ = segment->mapping_.as<Header>();

    if (file.extension() == ".zst") {
        const std::size_t whole = ZSTD_getFrameContentSize(segment->header_, size);
        if (ZSTD_isError(whole) != 0) return failed("not a Zstandard frame of known size");
        std::shared_ptr<Segment> inflated(new Segment);
        inflated->header_ = static_cast<Header*>(std::malloc(whole + 1));
        if (inflated->header_ == nullptr) return failed("too large to inflate");
        size = ZSTD_decompress(inflated->header_, whole, segment->header_, size);
        if (ZSTD_isError(size) != 0) return failed(ZSTD_getErrorName(size));
        segment = inflated;
    }
    const auto valid = validate({reinterpret_cast<const std::uint8_t*>(segment->header_), size});
    if (!valid) return failed(valid.error());
    segment->capacity_ = segment->header_->count;
    return segment;
}

}  // namespace headroom::history
