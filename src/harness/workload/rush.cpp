#include "workload/rush.h"

#include "venue/script.h"
#include "workload/trader.h"

namespace headroom::workload {
namespace {

constexpr double pace_before_bell = 0.05;
constexpr double bell_surge = 7;
constexpr double bell_decay_us = 100'000;

constexpr std::int64_t requote_every_us = 1'000'000;
constexpr std::int64_t requote_us = 20'000;
constexpr double requote_pace = 10;

constexpr std::int64_t sweep_us = 100'000;
constexpr double swept_s = 0.15;  // So many seconds' orders fill: 300,000 at 2M a second.

// The first is at the time of a shock.
std::int64_t next_requote_us(const Recipe& recipe, std::int64_t after_us) {
    const std::int64_t first_us = recipe.shock_us();
    if (after_us < first_us) return first_us;
    return after_us + requote_every_us - (after_us - first_us) % requote_every_us;
}

}  // namespace

double rush_pace(const Recipe& recipe, std::int64_t time_us) {
    const std::int64_t since_us = time_us - recipe.shock_us();
    if (recipe.rush == Rush::bell) {
        if (since_us < 0) return pace_before_bell;
        return 1 + bell_surge * std::exp(-static_cast<double>(since_us) / bell_decay_us);
    }
    const bool is_requoting =
        recipe.rush == Rush::requote && since_us >= 0 && since_us % requote_every_us < requote_us;
    return is_requoting ? requote_pace : 1;
}

void apply_rush(const Recipe& recipe, Dice& dice, ScheduledOrder& order) {
    const venue::Script script = venue::unpack(order.venue_data);
    const auto is_open_at = [&](std::int64_t time_us) {
        return order.time_us < time_us && order.time_us + script.life_us > time_us;
    };
    if (recipe.rush == Rush::requote) {
        const std::int64_t at_us = next_requote_us(recipe, order.time_us);
        if (is_open_at(at_us) && script.fill_quantity == 0)
            order.venue_data = venue::fill_after(at_us - order.time_us, 0);
    }
    if (recipe.rush == Rush::fills && is_open_at(recipe.shock_us())) {
        const double open_s = Lifetime{}.mean_open_s(static_cast<double>(recipe.shock_us()) / 1e6);
        if (!dice.chance(swept_s / open_s)) return;
        order.venue_data = venue::fill_after(
            recipe.shock_us() + dice.below(sweep_us) - order.time_us, order.quantity);
    }
}

}  // namespace headroom::workload
