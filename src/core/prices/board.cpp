#include "prices/board.h"

namespace headroom::prices {

// A later generation starts afresh. An earlier one has departed, and its price is nobody's.
Board::Mark* Board::mark_for(InstrumentId id) {
    if (index_of(id) >= marks_.size() || generation_of(id) >= generations_max) return nullptr;
    Mark& mark = marks_[index_of(id)];
    if (generation_of(id) > mark.generation) [[unlikely]] {
        if (!mark.changed) changed_.push_back(id);
        mark = {.generation = generation_of(id), .changed = 1};
    }
    return generation_of(id) == mark.generation ? &mark : nullptr;
}

void Board::apply(std::uint64_t sequence, std::span<const Tick> ticks) {
    place_.sequence = std::max(place_.sequence, sequence);
    for (const Tick& tick : ticks) {
        Mark* const kept = mark_for(tick.underlying);
        if (kept == nullptr || sequence < kept->sequence) continue;
        Price& price = prices_[index_of(tick.underlying)];
        Mark mark = *kept;
        if (!mark.changed && price != tick.price) {
            mark.changed = 1;
            changed_.push_back(tick.underlying);
        }
        mark.sequence = sequence;
        mark.ticked = 1;
        *kept = mark;
        price = tick.price;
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
    Mark* const mark = mark_for(underlying);
    if (mark == nullptr || mark->ticked || prices_[index_of(underlying)] == price) return;
    prices_[index_of(underlying)] = price;
    if (!mark->changed) changed_.push_back(underlying);
    mark->changed = 1;
}

void Board::take_changed(std::vector<InstrumentId>& changed) {
    changed.clear();
    changed.swap(changed_);
    for (InstrumentId& id : changed) {
        marks_[index_of(id)].changed = 0;
        id = id_at(index_of(id));
    }
}

std::vector<Tick> Board::snapshot() const {
    std::vector<Tick> ticks;
    for (std::uint32_t index = 0; index < marks_.size(); ++index) {
        if (marks_[index].ticked) ticks.push_back({id_at(index), 0, prices_[index]});
    }
    return ticks;
}

}  // namespace headroom::prices
