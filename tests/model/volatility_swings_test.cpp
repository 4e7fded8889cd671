#include "model/volatility_swings.h"

#include <gtest/gtest.h>

#include "model/market.h"
#include "model/run.h"

namespace headroom::model {
namespace {

TEST(VolatilitySwings, BoundEveryChangeSinceEveryEarlierTime) {
    Market dice(1, 1, true);
    VolatilitySwings swings;
    using Surface = std::array<float, 4>;
    Surface now{0.3, 0.3, 0.3, 0.3};
    std::vector<std::pair<double, Surface>> past;
    for (int batch = 0; batch < 20'000; ++batch) {
        if (batch % 97 == 0) past.emplace_back(swings.path(), now);
        for (std::uint32_t index = 0; index < now.size(); ++index) {
            if (dice.chance(0.5)) continue;
            const double step = dice.between(-1, 1) * (dice.chance(0.001) ? 1 : 0.02);
            const auto next = static_cast<float>(now[index] * std::exp(step));
            swings.note(index, std::exchange(now[index], next), next);
        }
        swings.end_batch();
        if (batch % 13 != 0) continue;
        for (const auto& [path, then] : past) {
            const double bound = swings.change_since(path) + 1e-9;
            for (std::size_t index = 0; index < now.size(); ++index) {
                ASSERT_LE(volatility_change(then[index], now[index]), bound) << batch;
            }
        }
    }
}

TEST(VolatilitySwings, TakeAFlickerForLittleMoreThanItsWidth) {
    VolatilitySwings swings;
    for (int batch = 0; batch < 200'000; ++batch) {
        swings.note(0, batch % 2 == 0 ? 0.30 : 0.31, batch % 2 == 0 ? 0.31 : 0.30);
        swings.end_batch();
        ASSERT_LT(swings.change_since(swings.path() / 2), 0.07) << batch;
    }
}

TEST(OrderStretch, BoundsWhatAnyVolatilityAddsToAnyOrder) {
    Market dice(2, 1, true);
    const Price price = price_near(100);
    for (int turn = 0; turn < 200'000; ++turn) {
        Contract option{.kind = dice.chance(0.5) ? InstrumentKind::call : InstrumentKind::put,
                        .multiplier = 100,
                        .scan_range = std::exp(dice.between(-4, -1)),
                        .opening_price = price,
                        .expiry_days = std::floor(std::exp(dice.between(0, 6.6))),
                        .volatility = std::exp(dice.between(-3, 0))};
        const double deviation = option.volatility * std::sqrt(option.expiry_days / 365.0);
        option.strike = 100 * std::exp(dice.between(-5, 5) * (deviation + option.scan_range / 4));
        const Side side = dice.chance(0.5) ? Side::buy : Side::sell;
        const Price limit = price_near(value_of(option, price));
        const double charged = to_double(unit_charge(option, price, side, limit));
        const double change = dice.between(-1.5, 1.5) / (dice.chance(0.5) ? 1 : 20);
        const double leverage = leverage_of(Specification(option), option.volatility);
        option.volatility *= std::exp(change);
        double needed = 0;
        for (int cell = 0; cell < cell_count; ++cell) {
            const double value = Pricer(option, price, shock_of(cell)).at().value;
            needed = std::max(needed, 100 * sign_of(side) * (to_double(limit) - value));
        }
        ASSERT_LE(needed, charged * (1 + order_stretch(0, std::abs(change), leverage))) << turn;
    }
}

}  // namespace
}  // namespace headroom::model
