#include "prices/board.h"

#include "base/prefetch.h"

namespace headroom::prices {

Board::Board(std::vector<Price> opening)
    : prices_(std::move(opening)),
      flags_(prices_.size() / 64 + 1),
      generations_(prices_.size()),
      changed_(prices_.size() + 1) {}

// It has no branch, as one on a price that is still on its way from memory would stall the rest.
inline void Board::note(std::uint32_t index, bool has_changed) {
    std::uint64_t& changed = flags_[index / 64].changed;
    const std::uint64_t added = std::uint64_t{has_changed} << index % 64 & ~changed;
    changed |= added;
    changed_[changed_count_] = index;
    changed_count_ += added != 0;
}

inline bool Board::admits(InstrumentId id) {
    if (index_of(id) >= prices_.size()) return false;
    return (generation_of(id) == 0 && !is_reused(index_of(id))) || admits_reused(id);
}

// A later generation starts afresh. An earlier one has departed, and its price is nobody's.
bool Board::admits_reused(InstrumentId id) {
    const std::uint32_t index = index_of(id);
    if (generation_of(id) > generations_[index] && generation_of(id) < generations_max) {
        generations_[index] = generation_of(id);
        flags_[index / 64].reused |= bit_of(index);
        flags_[index / 64].ticked &= ~bit_of(index);
        set_remark(index, {});
        end_guess(index);
        note(index, true);
    }
    return generation_of(id) == generations_[index];
}

void Board::apply(const Tick& tick) {
    if (!admits(tick.underlying)) return;
    const std::uint32_t index = index_of(tick.underlying);
    flags_[index / 64].ticked |= bit_of(index);
    const bool has_moved = std::exchange(prices_[index], tick.price) != tick.price;
    note(index, has_moved);
    if (tick.remark == 0 && (flags_[index / 64].remarked & bit_of(index)) == 0) return;
    set_remark(index, {tick.remark});
    if (has_moved) end_guess(index);
}

void Board::apply(const ChangesView& changes) {
    const std::span<Price> prices = prices_;
    const std::span<Flags> all_flags = flags_;
    const auto take = [=, this](ShortTick each) {
        const Tick tick = each.whole();
        const std::uint32_t index = index_of(tick.underlying);
        if (index >= prices.size()) return;
        Flags& flags = all_flags[index / 64];
        if (((~flags.ticked | flags.reused | flags.remarked) & bit_of(index)) != 0) [[unlikely]]
            return apply(tick);
        note(index, std::exchange(prices[index], tick.price) != tick.price);
    };
    // The count of changes depends on each old price, so their misses would come in turn. And AMD's
    // processors drop most of a long run of prefetches. So each tick waits here while its price
    // comes.
    std::array<ShortTick, 16> waiting;
    std::size_t count = 0;
    changes.for_each_short([&](ShortTick each) {
        const std::uint32_t index = index_of(each.whole().underlying);
        if (index < prices.size()) prefetch_to_read(&prices[index]);
        const ShortTick due = std::exchange(waiting[count % waiting.size()], each);
        if (count++ >= waiting.size()) take(due);
    });
    for (std::size_t next = count - std::min(count, waiting.size()); next < count; ++next)
        take(waiting[next % waiting.size()]);
    changes.for_each_other([this](const Tick& tick) { apply(tick); });
    changes.for_each_guess([&](const Guess& guess) {
        const std::uint32_t index = index_of(guess.underlying);
        if (admits(guess.underlying)) set_guess(index, with_inherited(index, guess.move));
    });
}

void Board::flag_remarked(std::uint32_t index) {
    flags_[index / 64].remarked &= ~bit_of(index);
    if (remarks_.contains(index) || guesses_.contains(index))
        flags_[index / 64].remarked |= bit_of(index);
}

void Board::set_remark(std::uint32_t index, Remark remark) {
    const bool has_changed = std::exchange(remarks_[index], remark).bits != remark.bits;
    note(index, has_changed);
    if (has_changed) remarked_.push_back(id_at(index));
    if (remark.bits == 0) remarks_.erase(index);
    flag_remarked(index);
}

void Board::end_guess(std::uint32_t index) {
    inherited_.erase(index);
    set_guess(index, 0);
}

void Board::on_new_feed() {
    inherited_.clear();
    for (const auto& [index, move] : guesses_) inherited_[index] = {move};
}

void Board::inherit(InstrumentId underlying, float move) {
    const std::uint32_t index = index_of(underlying);
    const float own = guesses_.contains(index) ? guesses_.at(index) : 0;
    if (inherited_.contains(index) || own / move >= 0.5F) return;
    inherited_[index] = {(1 + move) / (1 + own) - 1, own != 0};
    set_guess(index, move);
}

// The new feed counts from the opening prices, so its first guess may be its own measure of the
// same move. Only a small one is news.
float Board::with_inherited(std::uint32_t index, float move) {
    const auto found = inherited_.find(index);
    if (found == inherited_.end()) return move;
    float& lacking = found->second.move;
    if (move != 0 && !std::exchange(found->second.is_compared, true) &&
        std::abs(move / lacking) > 0.25F)
        lacking = move / lacking >= 1 ? 0 : (1 + lacking) / (1 + move) - 1;
    return lacking == 0 ? move : (1 + lacking) * (1 + move) - 1;
}

void Board::set_guess(std::uint32_t index, float move) {
    if (std::exchange(guesses_[index], move) != move) new_guesses_.push_back({id_at(index), move});
    if (move == 0) guesses_.erase(index);
    flag_remarked(index);
}

void Board::set_opening(InstrumentId underlying, Price price) {
    const std::uint32_t index = index_of(underlying);
    if (!admits(underlying)) return;
    if (const auto guess = guesses_.find(index); guess != guesses_.end())
        new_guesses_.push_back({underlying, guess->second});
    if ((flags_[index / 64].ticked & bit_of(index)) != 0) return;
    note(index, std::exchange(prices_[index], price) != price);
}

void Board::take_changed(std::vector<InstrumentId>& changed) {
    changed.resize(std::exchange(changed_count_, 0));
    for (std::size_t each = 0; each < changed.size(); ++each) {
        flags_[changed_[each] / 64].changed = 0;
        changed[each] = id_at(changed_[each]);
    }
}

}  // namespace headroom::prices
