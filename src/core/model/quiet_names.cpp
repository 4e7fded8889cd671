#include "model/quiet_names.h"

#include <algorithm>

namespace headroom::model {
namespace {

constexpr int sweeps_per_age = 3;
constexpr std::size_t market_names_min = 5;
// In scan ranges.
constexpr float move_ignored = 0.02;
constexpr float fall_max = 0.99;
constexpr Duration lead_memory = 60s;
constexpr Duration glance_interval = 10ms;
// The ticks of one moment may be seen so far apart, in neighbouring glances.
constexpr float moment_ms = 30;
// Fewer, with no change between two sweeps, may be a stray print and its correction.
constexpr int flicker_changes_min = 3;
constexpr float whole_price = 65'536;

std::uint16_t part_ignored(const Contract& contract) {
    return static_cast<std::uint16_t>(move_ignored * std::min(contract.scan_range, 1.0) *
                                      whole_price);
}

float median_of(std::vector<float>& all) {
    const auto middle = all.begin() + std::ssize(all) / 2;
    std::ranges::nth_element(all, middle);
    return *middle;
}

}  // namespace

void QuietNames::Name::move_to(float to) {
    const auto step_from = [&](float from) {
        return from > 0 && to > 0 ? static_cast<float>(std::log(double{to} / from)) / scan_range
                                  : 0;
    };
    is_superseded = is_superseded && to == price;
    step = step_from(std::exchange(price, to));
    if (awaits_stated && std::abs(step_from(stated)) <= std::abs(step)) {
        step = step_from(stated);
        awaits_stated = false;
    }
}

void QuietNames::Group::note(const Name& name, const Trace& trace, Vote& vote, bool has_changed,
                             bool is_fresh) {
    if (has_changed) {
        vote.level += name.step;
        vote.is_new = true;
        steps.push_back(name.step);
        moved_times_ms.push_back(trace.moved_ms);
    }
    if (vote.is_new) votes.push_back(&vote);
    ++opened;
    fresh += is_fresh ? 1 : 0;
}

// A tick at the very moment of the move may have come before it, unless the name has moved too.
bool QuietNames::Group::was_seen_by(const Name& name, const Trace& trace) const {
    const float later_ms = static_cast<float>(trace.ticked_ms) - moved_ms;
    return later_ms > moment_ms ||
           (later_ms >= -moment_ms && 2 * std::abs(name.step) >= std::abs(moved));
}

void QuietNames::Group::count_votes(Instant now) {
    step = moved = 0;
    moved_ms = moved_times_ms.empty() ? 0 : median_of(moved_times_ms);
    if (opened < market_names_min || votes.size() < std::min(market_names_min, opened / 2 + 1))
        return;
    std::vector<float> figures(votes.size());
    const auto median = [&](float Vote::*figure) {
        std::ranges::transform(votes, figures.begin(), figure);
        return median_of(figures);
    };
    const float before = std::exchange(level, median(&Vote::level) - median(&Vote::ahead));
    step = moved = level - before;
    // One name in the middle, or some first ticks, can shift the median by themselves.
    if (steps.size() >= market_names_min)
        moved = std::clamp(median_of(steps), std::min(step, 0.0F), std::max(step, 0.0F));
    const double age = seconds_in(now - std::exchange(counted_at, now)) / seconds_in(lead_memory);
    for (Vote* vote : votes) {
        const auto ahead = static_cast<float>((vote->level - level) / (1 + age));
        *vote = {level + ahead, ahead};
    }
}

void QuietNames::Group::end_sweep() {
    votes.clear();
    steps.clear();
    moved_times_ms.clear();
    opened = fresh = 0;
}

void QuietNames::add(Slot slot, const Contract& contract) {
    const auto sector = std::ranges::find(sector_ids_, contract.sector) - sector_ids_.begin();
    if (sector == std::ssize(sector_ids_)) {
        sector_ids_.push_back(contract.sector);
        sectors_.push_back({.level = market_.level});
    }
    if (slot >= names_.size()) {
        names_.resize(slot + 1);
        states_.resize(slot + 1);
        traces_.resize(slot + 1);
    }
    states_[slot] = State::still;
    const auto opening = static_cast<float>(to_double(contract.opening_price));
    traces_[slot] = {.price = opening, .moved_to = opening, .ignored = part_ignored(contract)};
    names_[slot] = {.sector = static_cast<std::uint32_t>(sector),
                    .stated = opening,
                    .scan_range = static_cast<float>(contract.scan_range),
                    .price = opening,
                    .followed = sectors_[sector].level,
                    .in_sector = {sectors_[sector].level},
                    .in_market = {market_.level}};
}

void QuietNames::revise(Slot slot, const Contract& contract) {
    Name& name = names_[slot];
    name.scan_range = static_cast<float>(contract.scan_range);
    traces_[slot].ignored = part_ignored(contract);
    const auto stated = static_cast<float>(to_double(contract.opening_price));
    if (std::exchange(name.stated, stated) != stated)
        name.is_superseded = name.awaits_stated = stated != name.price;
}

void QuietNames::glance(Instant now, std::span<const float> prices) {
    glance_due_ = now + glance_interval;
    const auto ms = static_cast<std::uint16_t>(
        std::clamp<std::int64_t>((now - swept_at_) / 1ms, 1, UINT16_MAX));
    for (std::size_t slot = 0; slot < traces_.size(); ++slot) {
        Trace& trace = traces_[slot];
        const float price = prices[slot];
        const bool has_ticked = std::exchange(trace.price, price) != price;
        const bool has_moved = std::abs(price - trace.moved_to) * whole_price >
                               std::abs(price) * static_cast<float>(trace.ignored);
        trace.changes += has_ticked ? 1 : 0;
        trace.ticked_ms = has_ticked ? ms : trace.ticked_ms;
        trace.moved_ms = has_moved ? ms : trace.moved_ms;
        trace.moved_to = has_moved ? price : trace.moved_to;
    }
}

void QuietNames::follow_markets(Instant now, std::span<const float> prices) {
    std::size_t movers = 0;
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        Name& name = names_[slot];
        const Trace& trace = traces_[slot];
        const bool flickers = name.guess == 0 && trace.changes >= flicker_changes_min;
        if (states_[slot] == State::ticked || prices[slot] != name.price || flickers) {
            name.changed_at = now;
            name.has_ticked_again = std::exchange(name.has_ticked, true);
            name.move_to(prices[slot]);
        }
        if (!name.has_ticked || name.stated == 0) continue;
        const bool is_fresh = now - name.changed_at < age_max_;
        sectors_[name.sector].note(name, trace, name.in_sector, name.changed_at == now, is_fresh);
        market_.note(name, trace, name.in_market, name.changed_at == now, is_fresh);
        movers += std::abs(name.in_market.level) > move_ignored ? 1 : 0;
    }
    awaits_opening_ =
        market_.opened + std::max(market_names_min, names_.size() * 4 / 5) <= names_.size() &&
        4 * movers > market_.opened;
    market_.count_votes(now);
    market_.end_sweep();
    for (Group& sector : sectors_) {
        if (sector.opened >= market_names_min && 2 * sector.fresh >= sector.opened) {
            sector.count_votes(now);
        } else {
            sector.level += market_.step;
            sector.moved = market_.moved;
            sector.moved_ms = market_.moved_ms;
        }
        sector.end_sweep();
    }
}

std::vector<QuietNames::Anchor> QuietNames::anchors() const {
    QuietNames next(age_max_);
    next.sectors_.resize(sectors_.size());
    next.states_.resize(names_.size());
    next.traces_.resize(names_.size());
    next.names_.reserve(names_.size());
    std::vector<float> prices(names_.size());
    std::ranges::transform(names_, prices.begin(), [](const Name& name) {
        return name.is_superseded ? name.stated : name.price;
    });
    for (const Name& name : names_)
        next.names_.push_back({name.sector, name.stated, name.scan_range, name.stated});
    next.on_tick(swept_at_, prices);
    std::vector<Anchor> all(names_.size());
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        const Name& name = names_[slot];
        const float behind = sectors_[name.sector].level - name.followed;
        const float level = next.sectors_[name.sector].level - behind;
        all[slot] = {name.price, level,
                     name.changed_at != swept_at_ &&
                         std::abs(level - next.names_[slot].followed) > anchor_error_max};
    }
    return all;
}

// The market may have gone on since, which shows only if the name lags by more than that guess.
void QuietNames::take_inherited(Instant now) {
    for (const auto& [slot, level] : std::exchange(anchored_, {})) names_[slot].followed = level;
    for (const auto [slot, move] : std::exchange(inherited_, {})) {
        Name& name = names_[slot];
        const float level = sectors_[name.sector].level;
        const float behind = std::log1p(move) / name.scan_range;
        if ((level - name.followed) / behind < 1) name.followed = level - behind;
        name.changed_at = now - age_max_;
    }
}

void QuietNames::credit_ticks(Instant now, Instant swept_before) {
    const bool is_all_still = std::ranges::find(names_, now, &Name::changed_at) == names_.end();
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        Name& name = names_[slot];
        Trace& trace = traces_[slot];
        const Group& sector = sectors_[name.sector];
        // It stopped with all others, so its market has gone nowhere without it.
        if (is_all_still && name.has_seen_move && name.changed_at == swept_before)
            name.followed = sector.level;
        if (name.changed_at == now) {
            // It may have stopped anywhere since the last sweep, so it is given what it has moved.
            name.followed =
                sector.level - sector.moved +
                std::clamp(name.step, std::min(sector.moved, 0.0F), std::max(sector.moved, 0.0F));
            name.has_seen_move = name.has_ticked_again && sector.was_seen_by(name, trace);
        }
        trace.ticked_ms = trace.moved_ms = trace.changes = 0;
    }
}

std::span<const QuietNames::Guess> QuietNames::on_tick(Instant now, std::span<const float> prices) {
    changed_.clear();
    if (now >= std::min(due_, glance_due_)) glance(now, prices);
    if (now < due_) return changed_;
    due_ = now + age_max_ / sweeps_per_age;
    follow_markets(now, prices);
    credit_ticks(now, std::exchange(swept_at_, now));
    take_inherited(now);
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        Name& name = names_[slot];
        const Group& sector = sectors_[name.sector];
        const float behind = sector.level - name.followed;
        const bool is_fresh = name.has_ticked && now - name.changed_at < age_max_;
        const bool is_off = !is_fresh && std::abs(behind) > move_ignored;
        const float guess = is_off ? std::max(std::expm1(behind * name.scan_range), -fall_max) : 0;
        states_[slot] = is_off ? State::guessed : State::still;
        if (std::exchange(name.guess, guess) != guess)
            changed_.push_back({static_cast<Slot>(slot), guess});
    }
    return changed_;
}

}  // namespace headroom::model
