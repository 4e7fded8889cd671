#include "fix/doubted_names.h"

#include "fix/packing.h"

namespace headroom::fix {

void DoubtedNames::replay(Kind kind, Bytes record) {
    Unpacker take{record};
    kind == Kind::names_ahead ? take(last_ahead_) : take(saved_);
}

void DoubtedNames::resume(const std::function<bool(std::uint64_t)>& has_ticket) {
    if (last_ahead_.from < last_ahead_.end) {
        saved_.stretch = std::exchange(last_ahead_, {});
        saved_.is_open.assign(stretch().end - stretch().from, 1);
    }
    for (std::uint32_t index = stretch().from; std::uint8_t & is_open : saved_.is_open) {
        if (has_ticket(stretch().at(index++).number)) is_open = 0;
        count_ += is_open;
    }
}

void DoubtedNames::narrow(const OrderId& first_id, std::uint32_t end) {
    if (!any() || first_id != stretch().first_id) return;
    is_narrowed_ = true;
    for (std::uint32_t index = end; index < stretch().end; ++index) close(index);
    rewrite();
}

void DoubtedNames::give_up() {
    last_ahead_ = saved_.stretch = {};
    saved_.is_open.clear();
    saved_.mass_cancels.clear();
}

void DoubtedNames::rewrite() {
    if (!any()) give_up();
    Buffer record;
    Packer put(record);
    put(saved_);
    log_.append(Kind::doubted_names, put.bytes());
}

bool DoubtedNames::has(std::uint32_t index) const {
    const std::size_t offset = index - stretch().from;
    return offset < saved_.is_open.size() && saved_.is_open[offset] != 0;
}

std::optional<Stretch::Place> DoubtedNames::find(std::string_view name) const {
    const auto counted = any() ? CountedName::of(name) : std::nullopt;
    const auto place = counted ? stretch().place_of(*counted) : std::nullopt;
    return place && has(place->index) ? place : std::nullopt;
}

void DoubtedNames::close(std::uint32_t index) {
    if (!has(index)) return;
    saved_.is_open[index - stretch().from] = 0;
    --count_;
}

// A successor would settle a name in the same way, and finds a recovered order's ticket.
void DoubtedNames::settle(std::uint32_t index, bool was_approved) {
    close(index);
    const bool is_first = was_approved && !std::exchange(saved_.has_recovered, true);
    if (is_first || !any()) rewrite();
}

void DoubtedNames::note_mass_cancel(MassCancel cancel) {
    const auto is_alike = [&](const MassCancel& earlier) {
        return earlier.account == cancel.account && earlier.instrument == cancel.instrument &&
               earlier.side == cancel.side;
    };
    if (!any() || std::ranges::any_of(saved_.mass_cancels, is_alike)) return;
    saved_.mass_cancels.push_back(std::move(cancel));
    rewrite();
}

void DoubtedNames::note_skip(Sequence first) {
    saved_.skips.push_back(first);
    rewrite();
}

std::vector<Sequence> DoubtedNames::take_skips() {
    if (any() || saved_.skips.empty()) return {};
    std::vector<Sequence> skips = std::exchange(saved_.skips, {});
    rewrite();
    return skips;
}

void DoubtedNames::forget_recovered() {
    if (!any() && std::exchange(saved_.has_recovered, false)) rewrite();
}

}  // namespace headroom::fix
