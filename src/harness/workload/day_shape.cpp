#include "workload/day_shape.h"

namespace headroom::workload {
namespace {

// The session's standard deviation of the market, on an ordinary day and on the worst.
constexpr double calm_move = 0.0034;
constexpr double wild_move = 0.05;
constexpr double crash_move_min = 0.025;

constexpr double announced_move = 0.025;
constexpr double announced_move_us = 200'000;
// Orders triple for a second, and the extra then dies away.
constexpr double surge = 2;
constexpr double surge_us = 1'000'000;
constexpr double surge_decay_us = 500'000;

// The part of a crash's depth that is lost, so many minutes from its lowest point.
double crash_part(double minutes) {
    return minutes < 0 ? std::exp(minutes / 3.5) : 0.15 + 0.85 * std::exp(-minutes / 5);
}

double draw_sign(Dice& dice, double down_chance) { return dice.chance(down_chance) ? -1 : 1; }

}  // namespace

DayShape::DayShape(const Recipe& recipe, const Listing& listing) {
    Dice dice(recipe.seed, Stream::shape);
    market_move = dice.spread(calm_move, wild_move);
    const double stress = market_move / calm_move;
    sector_move = 0.0033 * std::pow(stress, 0.7) * dice.heavy_tailed(0.3);
    own_scale = std::min(1.3, 0.48 * std::sqrt(stress));
    market_gap = std::clamp(market_move * (dice.normal() - 0.9), -0.065, 0.04);
    if (market_move > crash_move_min && dice.chance(0.6)) {
        crash = Jump{dice.between(30, 360), -dice.between(0.04, 0.07)};
        market_move *= 0.6;  // The crash is the rest.
    }
    for (std::uint32_t left = 1 + dice.below(5); left > 0; --left) {
        storms.push_back(
            {dice.between(5, 380), draw_sign(dice, 0.6) * market_move * dice.between(0.1, 0.25)});
    }
    if (crash) storms.push_back({crash->minute - 1, -0.005});
    std::ranges::sort(storms, {}, &Jump::minute);
    draw_news(dice, listing);
    draw_volatility(dice);

    minutes_per_us_ = (last_minute - first_minute) / static_cast<double>(recipe.length_us());
    if (recipe.life_speed) choose_stretch(dice, recipe.seconds / 60);
    if (recipe.kind == Kind::full) choose_full_stretch(dice, recipe);
}

void DayShape::draw_news(Dice& dice, const Listing& listing) {
    const std::vector<Underlying>& all = listing.underlyings();
    const bool takeover = dice.chance(0.5);
    for (std::size_t left = 1 + dice.below(2 + all.size() / 300); left > 0; --left) {
        // Most news is of small names, since most names are small.
        InstrumentId name{dice.below(all.size())};
        if (!all[raw(name)].is_stock || dice.chance(0.3)) name = listing.draw_stock(dice);
        News item{.name = name, .takeover = takeover && left == 1};
        const double size = std::min(0.35, all[raw(name)].usual_move * dice.between(4, 10));
        item.jump.size = item.takeover ? std::log(dice.between(1.2, 2)) : size;
        if (!item.takeover) item.jump.size *= draw_sign(dice, 0.55);
        item.jump.minute = dice.chance(0.5) ? overnight_minute : dice.between(30, 370);
        if (item.takeover || std::abs(item.jump.size) > 0.1) item.halt_minutes = dice.spread(5, 30);
        news.push_back(item);
    }
}

// High after the bell and again at the close, in spells, and highest around a crash.
void DayShape::draw_volatility(Dice& dice) {
    volatility_ = wandering(dice, static_cast<std::size_t>(last_minute), 0.25, 20);
    double square_sum = 0;
    for (std::size_t index = 0; index < volatility_.size(); ++index) {
        const auto minute = static_cast<double>(index);
        double& level = volatility_[index];
        level *= 0.8 + 1.7 * std::exp(-minute / 35) + 0.5 * std::exp((minute - last_minute) / 20);
        if (crash) level *= 1 + 5 * std::exp(-std::abs(minute - crash->minute) / 15);
        square_sum += level * level;
    }
    for (double& level : volatility_) level /= std::sqrt(square_sum / last_minute);
}

// A firm meets its peak rate when something happens, so the stretch has an event a third of the
// way in.
void DayShape::choose_stretch(Dice& dice, double minutes) {
    std::vector<double> events{0, closing_cross_minute};
    for (const Jump& storm : storms) events.push_back(storm.minute);
    for (const News& item : news) {
        if (item.takeover && item.jump.minute > 0) events.push_back(item.jump.minute);
    }
    const double event = crash ? crash->minute - 1 : events[dice.below(events.size())];
    start_minute_ = std::clamp(event - minutes / 3, first_minute, last_minute - minutes);
    minutes_per_us_ = 1 / 60e6;
    runs_minute_ = start_minute_ - dice.between(2, 10);
}

// Limits are set at the prices of the opening runs, so those are the stretch's first. Its only
// event is the announcement.
void DayShape::choose_full_stretch(Dice& dice, const Recipe& recipe) {
    start_minute_ = runs_minute_ = dice.spread(5, 315);
    minutes_per_us_ = 1 / 60e6;
    crash.reset();
    storms.clear();
    announced_us_ = recipe.shock_us();
    if (recipe.has_announcement()) announced_move_ = draw_sign(dice, 0.7) * announced_move;
}

double DayShape::announced_at(std::int64_t time_us) const {
    const double part = static_cast<double>(time_us - announced_us_) / announced_move_us;
    return announced_move_ * std::clamp(part, 0.0, 1.0);
}

double DayShape::surge_at(double time_us) const {
    const double since_us = time_us - static_cast<double>(announced_us_);
    if (announced_move_ == 0 || since_us < 0) return 1;
    return 1 + surge * std::exp(std::min(0.0, surge_us - since_us) / surge_decay_us);
}

double DayShape::variance_between(double from, double to) const {
    from = std::max(from, 0.0);
    to = std::min(to, last_minute);
    double variance = 0;
    while (from < to) {
        const double next = std::min(to, std::floor(from) + 1);
        const double level = volatility_[static_cast<std::size_t>(from)];
        variance += level * level * (next - from);
        from = next;
    }
    return variance / last_minute;
}

double DayShape::trend_at(double minute) const {
    double trend = minute >= overnight_minute ? market_gap : 0;
    if (crash) trend += crash->size * crash_part(minute - crash->minute);
    for (const Jump& storm : storms) trend += minute >= storm.minute ? storm.size : 0;
    return trend;
}

double DayShape::activity_at(double minute) const {
    if (minute < 0) return 0.4;
    const double level = volatility_[static_cast<std::size_t>(std::min(minute, last_minute - 1))];
    return std::min(2.0, std::pow(level, 0.75));
}

}  // namespace headroom::workload
