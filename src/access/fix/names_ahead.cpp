#include "fix/names_ahead.h"

#include "fix/packing.h"

namespace headroom::fix {
namespace {

// A counter may be shared with cancels and with other sessions. A larger step is a clock's.
constexpr std::uint64_t counter_step_max = 256;
// Half of a stretch should last for many saves.
constexpr Duration stretch_grows_within = 100ms;
constexpr Duration stretch_shrinks_after = 1s;

}  // namespace

std::optional<Stretch::Place> NamesAhead::take(std::string_view name) {
    has_taken_last_ = false;
    if (!stretch_.is_begun()) return std::nullopt;
    const auto counted = CountedName::of(name);
    const auto place = counted ? stretch_.place_of(*counted) : std::nullopt;
    if (!place || place->index < stretch_.from || place->index >= stretch_.end + length_max)
        return std::nullopt;
    stretch_.from = place->index + 1;
    has_taken_last_ = true;
    return place;
}

bool NamesAhead::is_saved(const Stretch::Place& place) {
    if (!awaits_save()) saved_end_ = stretch_.end;
    return place.index < saved_end_;
}

// A successor would take the record of any order under a stretch's id for that name's.
std::uint64_t NamesAhead::free_sequence_after(std::uint64_t sequence) const {
    ++sequence;
    const bool is_set_aside =
        sequence <= sequences_set_aside_ && sequence % Stretch::id_spacing == 0;
    return is_set_aside ? sequence + 1 : sequence;
}

void NamesAhead::look_ahead(std::string_view name, const OrderId& last) {
    // Amends may have used up the ids before its next.
    const bool is_overtaken = stretch_.at(stretch_.from).id.sequence <= last.sequence;
    if (has_taken_last_ && !is_overtaken) {
        missed_count_.reset();
        if (stretch_.from + length_ / 2 > stretch_.end && !awaits_save()) renew();
        return;
    }
    const auto counted = CountedName::of(name);
    const bool counts_on = counted && missed_count_ && counted->stem == missed_stem_ &&
                           counted->count - *missed_count_ - 1 < counter_step_max;
    missed_count_.reset();
    if (!counted) return;
    missed_stem_ = counted->stem;
    missed_count_ = counted->count;
    if ((counts_on || has_taken_last_) && !awaits_save()) begin(*counted, last);
}

// The tickets of the last stretch are in the same batch, or an earlier one.
void NamesAhead::begin(const CountedName& last_name, const OrderId& last) {
    const std::uint64_t used = std::max(last.sequence, sequences_set_aside_);
    stretch_ = {
        .stem = std::string(last_name.stem),
        .digits = last_name.digits,
        .first_count = last_name.count + 1,
        .first_id = {last.connection, (used / Stretch::id_spacing + 1) * Stretch::id_spacing},
        .first_number = last_number_ + 1};
    last_number_ += Stretch::places_max;
    renew();
}

void NamesAhead::renew() {
    const Duration lasted(clock_ns_ - std::exchange(renewed_ns_, clock_ns_));
    if (lasted < stretch_grows_within) length_ = std::min(4 * length_, length_max);
    if (lasted > stretch_shrinks_after) length_ = std::max(length_ / 4, length_min);
    saved_end_ = stretch_.end;
    stretch_.end = std::clamp(stretch_.from + length_, stretch_.end, Stretch::places_max);
    sequences_set_aside_ = stretch_.at(stretch_.end).id.sequence;
    rewrite();
    needs_ = log_.appended();
}

void NamesAhead::end() {
    if (!stretch_.is_begun()) return;
    stretch_ = {};
    saved_end_ = 0;
    rewrite();
}

void NamesAhead::rewrite() {
    Packer put(record_);
    put(stretch_);
    log_.append(Kind::names_ahead, put.bytes());
}

}  // namespace headroom::fix
