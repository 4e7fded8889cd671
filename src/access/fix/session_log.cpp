#include "fix/session_log.h"

namespace headroom::fix {

void SessionLog::append(Kind kind, Bytes head, Bytes tail) {
    if (unsent_.empty() || unsent_.back()->plain.size() >= journal::batch_part_bytes) {
        if (spare_.empty()) spare_.push_back(std::make_shared<Entry>());
        spare_.back()->begin(unsent_.empty());
        unsent_.push_back(std::move(spare_.back()));
        spare_.pop_back();
    }
    unsent_.back()->add(kind, head, tail);
    appended_ += 1 + head.size() + tail.size();
}

void SessionLog::flush() {
    if (unsent_.empty()) return;
    unsent_.back()->end_batch();
    entries_sent_ += unsent_.size();
    unsaved_.push_back({entries_sent_, appended_, unsent_.front()});
    for (std::shared_ptr<Entry>& entry : unsent_) journal_->append(std::move(entry));
    unsent_.clear();
}

void SessionLog::poll() {
    for (; !unsaved_.empty() && unsaved_.front().last_entry <= journal_->saved();
         unsaved_.pop_front()) {
        saved_ = unsaved_.front().end;
        spare_.emplace_back(std::move(unsaved_.front().first))->packed.clear();
    }
}

}  // namespace headroom::fix
