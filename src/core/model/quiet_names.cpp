#include "model/quiet_names.h"

#include <algorithm>

namespace headroom::model {
namespace {

constexpr int sweeps_per_age = 3;
constexpr std::size_t market_names_min = 5;
// In scan ranges.
constexpr float move_ignored = 0.02;
constexpr float fall_max = 0.99;

}  // namespace

void QuietNames::Group::take_median() {
    const auto median_of = [](std::vector<float>& all) {
        const auto middle = all.begin() + std::ssize(all) / 2;
        std::ranges::nth_element(all, middle);
        return *middle;
    };
    step = moved = 0;
    if (levels.size() >= market_names_min) {
        const float before = std::exchange(median, median_of(levels));
        step = moved = median - before;
        // One name in the middle, or some first ticks, can shift the median by themselves.
        if (steps.size() >= market_names_min)
            moved = std::clamp(median_of(steps), std::min(step, 0.0F), std::max(step, 0.0F));
    }
    levels.clear();
    steps.clear();
    fresh = 0;
}

void QuietNames::add(Slot slot, const Contract& contract) {
    const auto sector = std::ranges::find(sector_ids_, contract.sector) - sector_ids_.begin();
    if (sector == std::ssize(sector_ids_)) {
        sector_ids_.push_back(contract.sector);
        sectors_.push_back({.median = market_.median, .level = market_.median});
    }
    if (slot >= names_.size()) {
        names_.resize(slot + 1);
        states_.resize(slot + 1);
    }
    states_[slot] = State::still;
    const auto opening = static_cast<float>(to_double(contract.opening_price));
    names_[slot] = {.sector = static_cast<std::uint32_t>(sector),
                    .opening = opening,
                    .scan_range = static_cast<float>(contract.scan_range),
                    .price = opening,
                    .followed = sectors_[sector].level};
}

void QuietNames::follow_markets(Instant now, std::span<const float> prices) {
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        Name& name = names_[slot];
        if (states_[slot] == State::ticked || prices[slot] != name.price) {
            name.changed_at = now;
            name.has_ticked = true;
        }
        if (!name.has_ticked || name.opening == 0) continue;
        Group& sector = sectors_[name.sector];
        sector.levels.push_back(name.level_at(prices[slot]));
        sector.fresh += now - name.changed_at < age_max_ ? 1 : 0;
        market_.levels.push_back(sector.levels.back());
        if (name.changed_at != now) continue;
        sector.steps.push_back(sector.levels.back() - name.level_at(name.price));
        market_.steps.push_back(sector.steps.back());
    }
    const std::size_t opened = market_.levels.size();
    const auto has_moved = [](float level) { return std::abs(level) > move_ignored; };
    awaits_opening_ =
        opened + std::max(market_names_min, names_.size() * 4 / 5) <= names_.size() &&
        4 * std::ranges::count_if(market_.levels, has_moved) > std::ssize(market_.levels);
    market_.take_median();
    for (Group& sector : sectors_) {
        const bool is_small = sector.levels.size() < market_names_min;
        const bool is_live = !is_small && 2 * sector.fresh >= sector.levels.size();
        sector.take_median();
        if (is_small) sector.moved = market_.moved;
        sector.level = is_live ? sector.median : sector.level + market_.step;
    }
}

// The market may have gone on since, which shows only if the name lags by more than that guess.
void QuietNames::take_inherited(Instant now) {
    for (const auto [slot, move] : std::exchange(inherited_, {})) {
        Name& name = names_[slot];
        const float level = sectors_[name.sector].level;
        const float behind = move / name.scan_range;
        if ((level - name.followed) / behind < 1) name.followed = level - behind;
        name.changed_at = now - age_max_;
    }
}

std::span<const QuietNames::Guess> QuietNames::on_tick(Instant now, std::span<const float> prices) {
    changed_.clear();
    if (now < due_) return changed_;
    due_ = now + age_max_ / sweeps_per_age;
    follow_markets(now, prices);
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        Name& name = names_[slot];
        const Group& sector = sectors_[name.sector];
        if (name.changed_at == now) {
            // It may have stopped anywhere since the last sweep, so it is given what it has moved.
            const float own_step = name.level_at(prices[slot]) - name.level_at(name.price);
            name.followed =
                sector.level - sector.moved +
                std::clamp(own_step, std::min(sector.moved, 0.0F), std::max(sector.moved, 0.0F));
            name.price = prices[slot];
        }
    }
    take_inherited(now);
    for (std::size_t slot = 0; slot < names_.size(); ++slot) {
        Name& name = names_[slot];
        const Group& sector = sectors_[name.sector];
        const float behind = sector.level - name.followed;
        const bool is_fresh = name.has_ticked && now - name.changed_at < age_max_;
        const bool is_off = !is_fresh && std::abs(behind) > move_ignored;
        const float guess = is_off ? std::max(behind * name.scan_range, -fall_max) : 0;
        states_[slot] = is_off ? State::guessed : State::still;
        if (std::exchange(name.guess, guess) != guess)
            changed_.push_back({static_cast<Slot>(slot), guess});
    }
    return changed_;
}

}  // namespace headroom::model
