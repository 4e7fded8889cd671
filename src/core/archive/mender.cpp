#include "archive/mender.h"

#include <fmt/core.h>

namespace headroom::archive {

bool Mender::on_tick(Instant now) {
    if (!cursor_) {
        if (shelves_.unreadable().empty()) return false;
        const auto& [place, block] = *shelves_.unreadable().begin();
        journal_ = place.first;
        block_ = block;
        cursor_.emplace(host_, settings_.topology, journal_, block.first,
                        journal::Archives{settings_.archivers});
    }
    while (const auto item = cursor_->next()) {
        if (item->stamp.epoch != block_.epoch || !draft_.add(journal_, item->stamp, item->bytes)) {
            finish();
            return false;
        }
        if (item->stamp.index + 1 < block_.end()) continue;
        host_.log(Severity::info, fmt::format("Entries {} to {} of journal {:x} are copied again",
                                              block_.first, item->stamp.index, raw(journal_)));
        shelves_.add(journal_, draft_);
        finish();
        return true;
    }
    cursor_->on_tick(now);
    if (cursor_->is_stranded()) finish();
    return false;
}

// If nobody had the entries, the scrubber's next pass brings another try.
void Mender::finish() {
    shelves_.dismiss_unreadable(journal_, block_);
    cursor_.reset();
    draft_ = {};
}

}  // namespace headroom::archive
