#include "fix/session_log.h"

namespace headroom::fix {
namespace {

constexpr std::size_t entry_bytes_enough = 256 << 10;
// While these are on their way the next one grows, so busy keepers get fewer and larger ones.
constexpr std::size_t unsaved_batches_max = 4;

struct EntryHeader {
    std::uint8_t format = 5;  // Up to 4, a session was a file.
    std::uint8_t begins = 0;
    std::uint8_t ends = 0;
};

}  // namespace

Result<> BatchReader::take(Bytes entry) {
    EntryHeader header;
    if (!wire::take(entry, header) || header.format != EntryHeader{}.format) {
        return failure("its journal has format {}, which this release can't read", header.format);
    }
    if (header.begins != 0) batch_.clear();  // The last holder ended within a batch.
    batch_.insert(batch_.end(), entry.begin(), entry.end());
    if (header.ends == 0) return {};
    for (Bytes rest = batch_; !rest.empty();) {
        std::uint32_t size = 0;
        if (!wire::take(rest, size) || size == 0 || size > rest.size()) {
            return failure("its journal has a malformed entry");
        }
        visit_(static_cast<Kind>(rest.front()), rest.subspan(1, size - 1));
        rest = rest.subspan(size);
    }
    batch_.clear();
    return {};
}

void SessionLog::append_record() {
    if (unsent_.empty() || unsent_.back().size() >= entry_bytes_enough) {
        unsent_.push_back(wire::encode(EntryHeader{.begins = unsent_.empty()}));
    }
    wire::put(unsent_.back(), record_);
    appended_ += record_.size();
}

void SessionLog::flush() {
    if (unsent_.empty() || unsaved_.size() >= unsaved_batches_max) return;
    unsent_.back()[offsetof(EntryHeader, ends)] = 1;
    entries_sent_ += unsent_.size();
    unsaved_.push_back({entries_sent_, appended_});
    for (Buffer& entry : unsent_) journal_->append(std::move(entry));
    unsent_.clear();
}

void SessionLog::poll() {
    for (; !unsaved_.empty() && unsaved_.front().last_entry <= journal_->saved();
         unsaved_.pop_front()) {
        saved_ = unsaved_.front().end;
    }
}

}  // namespace headroom::fix
