// The vector operations, on the widest instructions that this processor has and on plain ones.
#include <gtest/gtest.h>

#include "model/market.h"
#include "model/widths.h"

namespace headroom::model {
namespace {

TEST(Losses, AddSpreadsEveryCellOverItsScenarios) {
    on_each_width([] {
        Market dice(1, 0, false);
        Losses sum{};
        Losses expected{};
        for (int round = 0; round < 1000; ++round) {
            CellLosses losses;
            CellMap map;
            for (double& loss : losses) loss = dice.up_to(std::exp(dice.between(-20, 30)));
            for (Cell& cell : map) cell = static_cast<Cell>(dice.between(0, cells_max));
            add(sum, losses, map);
            for (std::size_t s = 0; s < scenarios_max; ++s) expected[s] += losses[map[s]];
            ASSERT_EQ(sum, expected);
        }
    });
}

TEST(Losses, TheExtremeIsFoundInWhicheverScenarioItIs) {
    on_each_width([] {
        for (std::size_t place = 0; place < scenarios_max; ++place) {
            Losses values;
            for_scenarios([&](std::size_t s) { values[s] = s == place ? -7 : 3; });
            EXPECT_EQ(least(values), -7);
            EXPECT_EQ(most_of([&](std::size_t s) { return s == place ? -1.0F : -2.0F; }), -1);
            EXPECT_EQ(most_of([&](std::size_t s) { return s == place ? 0 : -HUGE_VAL; }), 0);
        }
    });
}

}  // namespace
}  // namespace headroom::model
