#include "runtime/trace_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "runtime/address.h"
#include "runtime/clock.h"
#include "runtime/descriptor.h"

namespace headroom::runtime {
namespace {

constexpr std::size_t window_records = 1 << 14;
constexpr std::size_t window_bytes = window_records * sizeof(TraceRecord);

// Only the window being written is mapped. The header takes the place of record 0.
class MappedTraceWriter final : public TraceWriter {
public:
    explicit MappedTraceWriter(Descriptor file) : file_(std::move(file)) {}
    ~MappedTraceWriter() override {
        unmap();
        std::ignore = ftruncate(file_.get(), static_cast<off_t>(records_ * sizeof(TraceRecord)));
    }

    bool append(const Trace& event) override {
        if (window_ == nullptr && !map()) return false;
        TraceRecord& record = window_[records_ % window_records];
        record.event = event;
        std::atomic_ref(record.time_ns).store(nanos(now()), std::memory_order_release);
        if (++records_ % window_records == 0) unmap();
        return true;
    }

private:
    // Blocks are reserved first, because a store to a mapped hole on a full disk is a SIGBUS.
    bool map() {
        const auto offset = static_cast<off_t>(records_ / window_records * window_bytes);
        if (posix_fallocate(file_.get(), offset, window_bytes) != 0) return false;
        void* memory =
            mmap(nullptr, window_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), offset);
        if (memory != MAP_FAILED) window_ = static_cast<TraceRecord*>(memory);
        return window_ != nullptr;
    }

    void unmap() {
        if (window_ != nullptr) munmap(std::exchange(window_, nullptr), window_bytes);
    }

    Descriptor file_;
    TraceRecord* window_ = nullptr;
    std::size_t records_ = 1;
};

}  // namespace

Result<std::unique_ptr<TraceWriter>> TraceWriter::create(const std::filesystem::path& folder,
                                                         NodeId node) {
    const TraceFileHeader header{.node = node, .boot_ns = nanos(now()), .wall_ns = wall_ns()};
    const auto path = folder / fmt::format("trace-{}-{}-{}.bin", role_name(node.role), node.index,
                                           header.wall_ns);
    std::error_code ignored;
    std::filesystem::create_directories(folder, ignored);
    Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
    if (!file || write(file.get(), &header, sizeof header) != sizeof header) {
        return failure("{}: {}", path.string(), last_error());
    }
    return std::make_unique<MappedTraceWriter>(std::move(file));
}

}  // namespace headroom::runtime
