#include "archive/mender.h"

#include <fmt/core.h>

namespace headroom::archive {

namespace {
constexpr Duration pause_after_failure = 1s;

// After `accept-loss` a gateway's journal may be sealed again at the same place. Seals are empty,
// so one is as good as another.
bool replaces(JournalId journal, const Block& block, const journal::Cursor::Item& item) {
    if (item.stamp.epoch == block.epoch) return true;
    return journal::has_one_writer(journal) && block.count == 1 && block.has_records == 0 &&
           item.bytes.empty() && std::min(block.epoch, item.stamp.epoch) > journal::first_epoch;
}

}  // namespace

bool Mender::on_tick(Instant now) {
    if (!cursor_) {
        const Shelves::Blocks& all = shelves_.unreadable();
        const auto next = all.upper_bound({journal_, block_.first});
        if (next == all.end() && (all.empty() || now < next_at_)) return false;
        const auto& [place, block] = *(next != all.end() ? next : all.begin());
        journal_ = place.first;
        block_ = block;
        cursor_.emplace(host_, settings_.topology, journal_, block.first,
                        journal::Archives{settings_.archivers});
    }
    if (shelves_.catalog(journal_).epoch_at(block_.end() - 1) != block_.epoch) {
        shelves_.dismiss_unreadable(journal_, block_);  // It has expired.
        finish(now);
        return false;
    }
    while (const auto item = cursor_->next()) {
        if (!replaces(journal_, block_, *item) || !draft_.add(journal_, item->stamp, item->bytes)) {
            finish(now + pause_after_failure);
            return false;
        }
        if (item->stamp.index + 1 < block_.end()) continue;
        host_.log(Severity::info, fmt::format("Entries {} to {} of journal {:x} are copied again",
                                              block_.first, item->stamp.index, raw(journal_)));
        shelves_.add(journal_, draft_);
        shelves_.dismiss_unreadable(journal_, block_);
        finish(now);
        return true;
    }
    cursor_->on_tick(now);
    if (cursor_->is_stranded()) finish(now + pause_after_failure);
    return false;
}

void Mender::finish(Instant next_at) {
    next_at_ = next_at;
    cursor_.reset();
    draft_ = {};
}

}  // namespace headroom::archive
