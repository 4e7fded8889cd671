#include "journal/scrubber.h"

#include <fmt/core.h>

#include <cstring>

namespace headroom::journal {

namespace {

constexpr Duration first_pass_after = 5s;  // A keeper that has just started has enough to do.
constexpr Duration pause_between_passes = 30s;
// At most 4 MB/s, and a twentieth of the time of a slower disk.
constexpr Duration pause_between_pieces = 60ms;
constexpr int pause_per_reading_time = 19;
constexpr std::size_t entries_per_tick_max = 2048;

}  // namespace

void Scrubber::on_tick(Instant now) {
    if (due_ == Instant{}) due_ = now + first_pass_after;
    if (job_) {
        if (job_->done()) on_piece(now);
    } else if (is_read_) {
        check_some(now);
    } else if (now >= due_) {
        segment_ ? read_piece(now) : begin_segment(now);
    }
}

void Scrubber::begin_segment(Instant now) {
    segment_ = store_.log(log_).first_summarized_from(next_number_);
    next_number_ = segment_ ? *segment_ + 1 : 0;
    if (segment_ || ++log_ < log_count) return;
    log_ = 0;
    bytes_ = Buffer();
    due_ = now + pause_between_passes;
}

void Scrubber::read_piece(Instant now) {
    asked_at_ = now;
    job_ = disk_.start({.action = DiskAction::read,
                        .file = file(),
                        .offset = bytes_.size(),
                        .size = piece_bytes,
                        .shuns_cache = true});
}

void Scrubber::on_piece(Instant now) {
    const Job job = std::move(job_);
    due_ = now + std::max(pause_between_pieces, pause_per_reading_time * (now - asked_at_));
    if (job->worth_repeating()) error_ = job->error;
    if (job->error.empty()) {
        // Growing would copy it all at once.
        bytes_.reserve(store_.log(log_).image_bytes());
        bytes_.insert(bytes_.end(), job->data.begin(), job->data.end());
    }
    is_read_ = !job->error.empty() || job->data.size() < piece_bytes;
    if (is_read_) list_entries();
}

void Scrubber::list_entries() {
    for (const auto& [journal, copy] : store_.copies()) {
        for (const Run& run : copy.runs.all()) {
            if (run.log == log_ && run.segment == segment_) unchecked_.push_back({journal, run});
        }
    }
}

// Of the run's first entry.
bool Scrubber::is_sound(const Held& held) const {
    const std::uint64_t row =
        store_.log(log_).table_offset(*segment_, held.journal) + held.run.slot * sizeof(Range);
    if (row + sizeof(Range) > bytes_.size()) return false;
    Range place;
    std::memcpy(&place, &bytes_[row], sizeof place);
    return std::uint64_t{place.offset} + place.size <= bytes_.size() &&
           parse_entry(Bytes(bytes_).subspan(place.offset, place.size), place.offset, held.journal,
                       held.run.first);
}

void Scrubber::check_some(Instant now) {
    for (std::size_t count = 0; count < entries_per_tick_max && !unchecked_.empty(); ++count) {
        Held& held = unchecked_.back();
        Copy& copy = store_.copy(held.journal);
        // It may have been dropped or replaced since, and the segment removed.
        const auto current = copy.runs.find(held.run.first);
        const bool is_here = current && current->log == log_ && current->segment == segment_;
        if (is_here && !error_.empty()) {
            store_.set_aside(now, copy, held.run.first, held.run.count);
            held.run.count = 1;
        } else if (is_here && !is_sound(held)) {
            store_.forget(copy, held.run.first, 1);
            ++damaged_;
        }
        held.run = held.run.from(held.run.first.index + 1);
        if (held.run.count == 0) unchecked_.pop_back();
    }
    if (unchecked_.empty()) end_segment();
}

void Scrubber::end_segment() {
    if (!error_.empty()) {
        host_.log(
            Severity::alert,
            fmt::format("Can't read, and will try again: {}. If it lasts, replace this keeper",
                        std::exchange(error_, {})));
    }
    if (damaged_ != 0) {
        host_.log(Severity::alert,
                  fmt::format("{} is damaged; {} of its entries must come from another copy",
                              file(), std::exchange(damaged_, 0)));
    }
    segment_.reset();
    bytes_.clear();
    is_read_ = false;
}

}  // namespace headroom::journal
