#include "prices/survey.h"

#include "base/prefetch.h"

namespace headroom::prices {
namespace {

// The market is sliding for a while after its mean price has moved so fast in one window.
constexpr double sliding_strides_per_s = 0.25;
constexpr Duration sliding_memory = 1s;
constexpr Duration window_min = 3ms;
constexpr Duration window_max = 20ms;
// The cache misses of so many ticks overlap.
constexpr std::size_t ticks_ahead = 32;
// Under half of a sudden step, as a price may have halved since its stride was set.
constexpr double strides_apart = 0.125;

// What turns the other feed's figures into this one's. Those that this one has had no word of stay.
std::vector<Tick> steps_between(const Tape& other, const Tape& own) {
    std::vector<Tick> steps;
    own.for_each_tick([&](const Tick& tick) {
        if (other.find(index_of(tick.underlying)) == nullptr) steps.push_back(tick);
    });
    other.for_each_tick([&](const Tick& theirs) {
        const Tick* ours = own.find(index_of(theirs.underlying));
        if (ours != nullptr && std::memcmp(ours, &theirs, sizeof theirs) == 0) return;
        const bool has_word = ours != nullptr && (ours->underlying == theirs.underlying
                                                      ? !Remark{ours->remark}.is_inherited()
                                                      : generation_of(ours->underlying) >
                                                            generation_of(theirs.underlying));
        steps.push_back(has_word ? *ours
                                 : Tick{theirs.underlying, Remark::inherited_bit, theirs.price});
    });
    return steps;
}

}  // namespace

// A name has its contract's figure until it ticks.
bool Survey::restate(InstrumentId id, float stated, bool is_option) {
    Name& name = names_[index_of(id)];
    stated_[index_of(id)] = stated;
    const std::optional<Price> tick = tape_.price_of(id);
    const float figure =
        tick && (!is_option || *tick > Price{}) ? static_cast<float>(to_double(*tick)) : stated;
    const bool has_moved = std::exchange(name.trail.figure, figure) != figure;
    return std::exchange(name.id, id) == id && has_moved;
}

bool Survey::learn(const Scales::Underlying& underlying) {
    const auto& [contract, scale, id] = underlying;
    Name& name = names_[index_of(id)];
    const bool is_new = name.id != id || name.slot == no_slot;
    if (name.slot == no_slot) {
        name.slot = static_cast<std::uint32_t>(prices_.size());
        prices_.emplace_back();
        measures_.emplace_back();
        ids_.emplace_back();
    }
    ids_[name.slot] = id;
    const bool has_moved =
        restate(id, static_cast<float>(to_double(contract.opening_price)), false);
    prices_[name.slot] = name.trail.figure;
    Measure& measure = measures_[name.slot];
    const Measure before =
        std::exchange(measure, {scale, float_above(1 / model::opening_stride(contract))});
    if (is_new) {
        quiet_.add(name.slot, contract);
        return false;
    }
    quiet_.revise(name.slot, contract);
    // Ledgers differ in which older contracts they have seen, and orders may rest on any of those.
    measure.scale = {std::max(scale.staleness, before.scale.staleness),
                     std::min(scale.floor, before.scale.floor),
                     std::max(scale.far_factor, before.scale.far_factor)};
    const bool is_steeper = measure.scale != before.scale || measure.per_stride > before.per_stride;
    return has_moved || (is_steeper && name.trail.changed_at != 0);
}

bool Survey::learn(const Scales& scales) {
    const auto is_within = [&](const auto& each) { return index_of(each.id) < scales.size(); };
    if (!std::ranges::all_of(scales.underlyings, is_within) ||
        !std::ranges::all_of(scales.options, is_within))
        return false;
    if (scales.part == 0 && std::exchange(lesson_, scales.stamp) != scales.stamp) parts_learnt_ = 0;
    if (scales.stamp != lesson_ || scales.part > parts_learnt_) return true;
    parts_learnt_ = std::max(parts_learnt_, scales.part + 1);
    // A ledger may lack an import that another has. Such a name keeps its slot for when it is back.
    taught_ = scales.size();
    names_.resize(std::max(names_.size(), taught_));
    stated_.resize(names_.size());
    for (Name& name : std::span(names_).subspan(taught_)) name.id = Name{}.id;
    bool voids = false;
    for (const Scales::Underlying& each : scales.underlyings) voids |= learn(each);
    for (const auto [id, volatility] : scales.options) {
        names_[index_of(id)].slot = no_slot;
        voids |= restate(id, volatility, true);
    }
    if (voids) meter_.forget(changed_at_);
    // Half of the new contracts fit nobody's.
    if (voids || scales.later_parts == 0)
        digest_.swings.stamp = scales.later_parts == 0 ? scales.stamp : Stamp{};
    if (tape_.place().sequence != 0) tape_.skip();
    sum_up();
    return true;
}

void Survey::note(const Tick& tick) {
    const std::uint64_t sequence = tape_.place().sequence;
    const std::uint32_t index = index_of(tick.underlying);
    if (index >= taught_ || names_[index].id != tick.underlying) [[unlikely]] {
        // Subscribers may know a new name already. A departed one is nobody's.
        if (index >= taught_ || generation_of(tick.underlying) > generation_of(names_[index].id))
            meter_.forget(changed_at_ = sequence);
        return;
    }
    Name& name = names_[index];
    const auto figure = static_cast<float>(to_double(tick.price));
    if (figure == name.trail.figure) return;
    if (name.slot == no_slot) {
        if (figure > 0) meter_.on_volatility(changed_at_ = sequence, name.trail, figure);
        return;
    }
    const auto [scale, per_stride] = measures_[name.slot];
    slid_ += (figure - name.trail.figure) * per_stride;
    meter_.on_price(changed_at_ = sequence, name.trail, figure, scale, per_stride);
    prices_[name.slot] = figure;
    if (quiet_.on_price(name.slot)) tape_.put(Guess{name.id, 0});
}

void Survey::prefetch(std::span<const Tick> ticks) const {
    for (const Tick& tick : ticks) {
        prefetch_item(names_, index_of(tick.underlying));
        tape_.prefetch(index_of(tick.underlying));
    }
    for (const Tick& tick : ticks) {
        if (index_of(tick.underlying) >= names_.size()) continue;
        const Name& name = names_[index_of(tick.underlying)];
        if (name.trail.range != nullptr) prefetch_whole(*name.trail.range);
        prefetch_item(measures_, name.slot);
    }
}

void Survey::append(Instant now, std::span<const Tick> ticks) {
    const std::uint64_t before = changed_at_;
    while (!ticks.empty()) {
        const std::span<const Tick> some = ticks.first(std::min(ticks.size(), ticks_ahead));
        prefetch(some);
        for (const Tick& tick : some) {
            if (tape_.append(tick)) note(tick);
        }
        ticks = ticks.subspan(some.size());
    }
    if (changed_at_ != before) meter_.mark(now, changed_at_);
    on_tick(now);
}

Instant Survey::on_tick(Instant now) {
    if (now - slid_from_ >= window_min) {
        const Duration window = std::min(now - std::exchange(slid_from_, now), window_max);
        const double most =
            sliding_strides_per_s * seconds_in(window) * static_cast<double>(prices_.size());
        if (std::abs(std::exchange(slid_, 0)) > most) sliding_until_ = now + sliding_memory;
    }
    const auto guesses = quiet_.on_tick(now, prices_);
    const Mood mood{quiet_.awaits_opening(), now < sliding_until_};
    const bool has_news = std::exchange(digest_.mood, mood) != mood || !guesses.empty();
    // Subscribers may have been told of this place, and then take nothing more for it.
    if (has_news && digest_.swings.until == tape_.place()) tape_.skip();
    for (const auto [slot, move] : guesses) tape_.put(Guess{ids_[slot], move});
    if (digest_.swings.until != tape_.place()) sum_up();
    return slid_from_ + (slid_ != 0 ? window_min : window_max);
}

void Survey::take_over(Instant now, Tape other, std::uint64_t random) {
    const std::vector<Tick> steps = steps_between(other, tape_);
    const Swings swings = other.digest().swings;
    const bool are_comparable =
        swings.stamp == digest_.swings.stamp && swings.until == other.place();
    std::vector<Guess> guesses;
    other.for_each_guess([&](const Guess& guess) {
        if (guess.move != 0) guesses.push_back({guess.underlying, 0});
    });
    tape_.for_each_guess([&](const Guess& guess) {
        if (guess.move != 0) guesses.push_back(guess);
    });
    other.move_to(other.place().forked(random, tape_.place().sequence));
    tape_ = std::move(other);
    for (const Guess& guess : guesses) tape_.put(guess);

    changed_at_ = tape_.place().sequence;
    meter_.forget(changed_at_);
    if (are_comparable) {
        float staleness = HUGE_VALF;
        for (const Measure& each : measures_) staleness = std::min(staleness, each.scale.staleness);
        meter_.inherit(now, swings, staleness * static_cast<float>(model::staleness_move_max));
    }
    for (const auto& [id, remark, price] : steps) {
        if (knows(id)) restate(id, stated_[index_of(id)], names_[index_of(id)].slot == no_slot);
    }
    append(now, steps);
}

void Survey::begin_life(std::uint64_t life, std::uint32_t term) {
    tape_.rename(life, term);
    sum_up();
}

bool Survey::are_apart(InstrumentId id, Price one, Price other) const {
    if (one == other || !knows(id)) return false;
    const double distance = std::abs(to_double(one) - to_double(other));
    const std::uint32_t slot = names_[index_of(id)].slot;
    return slot != no_slot ? distance * measures_[slot].per_stride > strides_apart
                           : distance > strides_apart * model::volatility_shock *
                                            to_double(std::min(one, other));
}

void Survey::sum_up() {
    digest_.swings.until = tape_.place();
    meter_.fill(digest_.swings);
    tape_.put(digest_);
}

}  // namespace headroom::prices
