#include "workload/shock.h"

#include <algorithm>

namespace headroom::workload {
namespace {

constexpr std::int64_t fall_us = 100'000;
constexpr std::int64_t lull_us = 500'000;
constexpr std::int64_t halt_us = 1'000'000;
constexpr std::int64_t hover_swing_us = 250'000;

}  // namespace

Shock::Shock(const Recipe& recipe) {
    if (!recipe.has_shock()) return;
    const double fall = recipe.shock_fall;
    knots_.push_back({recipe.shock_us(), 1});
    const auto then = [&](std::int64_t after_us, double fallen) {
        knots_.push_back({knots_.back().time_us + after_us, 1 - fallen});
    };
    switch (recipe.shock_shape) {
        case ShockShape::market:
            then(fall_us, fall);
            break;
        case ShockShape::sector:
            reach_ = Reach::sector;
            then(fall_us, fall);
            break;
        case ShockShape::name:
            reach_ = Reach::name;
            then(fall_us, 4 * fall);
            break;
        case ShockShape::drift:
            then(recipe.length_us() / 3, fall);
            break;
        case ShockShape::second_leg:
        case ShockShape::rebound:
            then(fall_us, fall);
            then(lull_us, fall);
            then(fall_us, recipe.shock_shape == ShockShape::rebound ? 0 : 2 * fall);
            break;
        case ShockShape::hover:
            while (knots_.back().time_us < recipe.length_us()) {
                then(hover_swing_us, knots_.size() % 2 == 1 ? 0.022 : 0.018);
            }
            break;
        case ShockShape::bad_print:
            reach_ = Reach::name;
            then(1, 6 * fall);
            then(1000, 6 * fall);
            then(1, 0);
            break;
        case ShockShape::gap:
            reach_ = Reach::sector;
            halt_from_us_ = recipe.shock_us();
            halt_until_us_ = halt_from_us_ + halt_us;
            then(halt_us - 1, 0);
            then(1, 2 * fall);
            break;
    }
}

double Shock::factor(std::int64_t time_us) const {
    const auto next = std::partition_point(
        knots_.begin(), knots_.end(), [&](const Knot& knot) { return knot.time_us <= time_us; });
    if (next == knots_.begin()) return 1;
    const Knot& last = *std::prev(next);
    if (next == knots_.end()) return last.factor;
    const double part = static_cast<double>(time_us - last.time_us) /
                        static_cast<double>(next->time_us - last.time_us);
    return last.factor + (next->factor - last.factor) * part;
}

std::vector<std::int64_t> Shock::sweeps_us() const {
    std::vector<std::int64_t> times;
    for (std::size_t index = 1; index < knots_.size(); ++index) {
        if (knots_[index].factor != knots_[index - 1].factor)
            times.push_back(knots_[index].time_us);
    }
    return times;
}

}  // namespace headroom::workload
