#include "prices/board.h"

namespace headroom::prices {

void Board::apply(std::uint64_t sequence, std::span<const Tick> ticks) {
    place_.sequence = std::max(place_.sequence, sequence);
    for (const Tick& tick : ticks) {
        const std::uint32_t id = raw(tick.underlying);
        if (id >= marks_.size() || sequence < marks_[id].sequence) continue;
        Mark mark = marks_[id];
        if (!mark.changed && prices_[id] != tick.price) {
            mark.changed = 1;
            changed_.push_back(tick.underlying);
        }
        mark.sequence = sequence;
        mark.ticked = 1;
        marks_[id] = mark;
        prices_[id] = tick.price;
    }
}

void Board::begin_feed(std::uint64_t life) {
    place_ = {life, 0};
    for (Mark& mark : marks_) mark.sequence = 0;
}

void Board::grow(std::size_t size) {
    if (size <= prices_.size()) return;
    prices_.resize(size);
    marks_.resize(size);
}

void Board::set_opening(InstrumentId underlying, Price price) {
    const std::uint32_t id = raw(underlying);
    if (id >= marks_.size() || marks_[id].ticked || prices_[id] == price) return;
    prices_[id] = price;
    if (!marks_[id].changed) changed_.push_back(underlying);
    marks_[id].changed = 1;
}

void Board::take_changed(std::vector<InstrumentId>& changed) {
    changed.clear();
    changed.swap(changed_);
    for (const InstrumentId id : changed) marks_[raw(id)].changed = 0;
}

std::vector<Tick> Board::snapshot() const {
    std::vector<Tick> ticks;
    for (std::uint32_t id = 0; id < marks_.size(); ++id) {
        if (marks_[id].ticked) ticks.push_back({InstrumentId{id}, 0, prices_[id]});
    }
    return ticks;
}

}  // namespace headroom::prices
