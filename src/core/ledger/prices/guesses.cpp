#include "ledger/prices/guesses.h"

namespace headroom::ledger {

void Guesses::set(Slot slot, float move) {
    if (std::abs(move) <= ignored_[slot]) move = 0;
    const float before = std::exchange(moves_[slot], move);
    if (before == move) return;
    count_ = count_ - (before != 0 ? 1 : 0) + (move != 0 ? 1 : 0);
    ++version_;
}

void Guesses::take_in(const Reference& reference, const model::Underlyings& underlyings) {
    moves_.resize(underlyings.snapshot().size());
    estimates_.resize(moves_.size());
    ids_.resize(moves_.size());
    ignored_.resize(moves_.size());
    for (const InstrumentId id : reference.underlyings()) {
        const Contract& contract = reference.contract(id);
        const Slot slot = underlyings.slot_of(id);
        ignored_[slot] = scan_ranges_ignored * static_cast<float>(contract.scan_range);
        if (reference.is_within(id, extent_)) {
            names_.revise(slot, contract);
            continue;
        }
        names_.add(slot, contract);
        ids_[slot] = id;
        set(slot, 0);
        outlasting_.erase(slot);
    }
    edition_ = reference.edition();
    extent_ = reference.extent();
}

records::GuessesNoted Guesses::follow(Instant now, const Reference& reference,
                                      const model::Underlyings& underlyings,
                                      std::span<const Price> ticks, const NotedFigures& noted,
                                      const Doubts& doubts) {
    records::GuessesNoted record;
    if (underlyings.extent() != reference.extent()) return record;
    const bool is_first = ids_.empty();
    if (extent_ != reference.extent() || edition_ != reference.edition())
        take_in(reference, underlyings);
    for (auto each = noted.guesses.begin(); is_first && each != noted.guesses.end(); ++each) {
        const auto [id, move, price] = each->second;
        if (reference.is_listed(id) && ticks[index_of(id)] == price) {
            names_.inherit(underlyings.slot_of(id), move);
        } else {
            record.guesses.push_back({id});
        }
    }
    for (const auto [slot, move] : names_.on_tick(now, underlyings.snapshot())) {
        if (move == 0 && moves_[slot] != 0) outlasting_.insert(slot);
        if (!outlasting_.contains(slot))
            estimates_[slot] = underlyings.snapshot()[slot] * (1 + move);
        set(slot, move);
        const auto found = noted.guesses.find(ids_[slot]);
        const float before = found != noted.guesses.end() ? found->second.move : 0;
        if (std::abs(moves_[slot] - before) > part_unnoted * ignored_[slot])
            record.guesses.push_back({ids_[slot], moves_[slot], ticks[index_of(ids_[slot])]});
    }
    std::erase_if(outlasting_, [&](Slot slot) {
        const float price = underlyings.snapshot()[slot];
        const bool is_over = !(price > 0) || doubts.of(ids_[slot], price).grade == Grade::none;
        set(slot, is_over ? 0 : estimates_[slot] / price - 1);
        return is_over || moves_[slot] == 0;
    });
    return record;
}

}  // namespace headroom::ledger
