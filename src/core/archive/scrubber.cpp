#include "archive/scrubber.h"

namespace headroom::archive {
namespace {

constexpr Duration first_pass_after = 5s;
constexpr Duration pause_between_passes = 10min;
// At most a twentieth of the disk's time.
constexpr Duration pause_between_blocks = 10ms;
constexpr int pause_per_reading_time = 19;
constexpr Duration sprint_time_max = 300ms;
constexpr Duration pause_between_sprints = 3s;

}  // namespace

void Scrubber::sprint(Instant now) {
    if (sprint_until_ != Instant{} && now < sprint_until_ + pause_between_sprints) return;
    sprint_until_ = now + sprint_time_max;
    owes_pass_ = next_ != 0;
    due_ = now;
}

Instant Scrubber::on_tick(Instant now) {
    if (due_ == Instant{}) due_ = now + first_pass_after;
    if (!job_ && now >= due_) read_next(now);
    if (job_ && job_->done()) {
        if (!is_sound()) shelves_.note_unreadable(journal_, block_, *job_);
        job_.reset();
        due_ = now + std::max(pause_between_blocks, pause_per_reading_time * (now - asked_at_));
        if (is_sprinting(now)) due_ = now;
    }
    return job_ ? Instant::max() : due_;
}

void Scrubber::read_next(Instant now) {
    const auto& catalogs = shelves_.catalogs();
    for (auto at = catalogs.lower_bound(journal_); at != catalogs.end(); ++at) {
        const Index from = at->first == journal_ ? next_ : 0;
        const Catalog::Stretch* stretch = at->second.stretch_from(from);
        if (stretch == nullptr) continue;
        journal_ = at->first;
        next_ = std::max(from, stretch->first);
        const Shelves::Found found = shelves_.find(now, journal_, next_, {});
        if (found.state == Shelves::Found::State::unreadable) next_ = stretch->end;
        due_ = now + pause_between_blocks;
        if (found.state != Shelves::Found::State::block) return;
        block_ = found.block;
        next_ = block_.end();
        asked_at_ = now;
        job_ = shelves_.read(block_.pack, block_.offset, block_.marks_size + block_.entries_size,
                             /*shuns_cache=*/true);
        return;
    }
    journal_ = {};
    next_ = 0;
    if (!std::exchange(owes_pass_, false)) sprint_until_ = std::min(sprint_until_, now);
    due_ = is_sprinting(now) ? now : now + pause_between_passes;
}

bool Scrubber::is_sound() const {
    const Bytes bytes = job_->data;
    return bytes.size() >= block_.marks_size &&
           read_marks(bytes.first(block_.marks_size), block_) &&
           read_entries(bytes.subspan(block_.marks_size), block_);
}

}  // namespace headroom::archive
