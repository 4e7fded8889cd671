#include "protocol/spread.h"

#include <gtest/gtest.h>

#include <random>

namespace headroom {
namespace {

using Legs = std::vector<SpreadShape::Leg>;

TEST(SpreadShape, TakesOnlyLegsWhoseNetPriceVenuesAgreeOn) {
    constexpr auto buy = Side::buy;
    constexpr auto sell = Side::sell;
    EXPECT_EQ(SpreadShape::of(Legs{{buy, 6, 100}, {sell, 9, 100}}).value().spreads(), 3);
    EXPECT_EQ(SpreadShape::of(Legs{{buy, 500, 1, true}, {sell, 5, 100}}).value().spreads(), 5);
    EXPECT_FALSE(SpreadShape::of(Legs{{buy, 1, 100}}));
    EXPECT_FALSE(SpreadShape::of(Legs{{buy, 1, 100}, {sell, 0, 100}}));
    EXPECT_FALSE(SpreadShape::of(Legs{{buy, 10, 5}, {sell, 1, 50}}));
    EXPECT_FALSE(SpreadShape::of(Legs{{buy, 150, 1, true}, {sell, 1, 100}}));
    EXPECT_FALSE(SpreadShape::of(Legs{{buy, 101, 100}, {sell, 1, 100}}));
}

TEST(SpreadShape, SharesOfANetPriceMakeItExactlyAndStayNearTheValues) {
    std::mt19937 random(1);  // NOLINT(cert-msc*)
    for (int round = 0; round < 10'000; ++round) {
        Legs legs(2 + random() % (legs_max - 1));
        std::vector<double> values;
        for (SpreadShape::Leg& leg : legs) {
            leg = {Side(random() % 2), Quantity(7 * (1 + random() % 100)), 50};
            values.push_back(1 + static_cast<double>(random() % 100'000) / 997);
        }
        const SpreadShape shape = SpreadShape::of(legs).value();
        const Price net = price_near(shape.value_of(values) - 0.01 * shape.gross_of(values));
        const ByLeg<Price> prices = shape.share_out(net, values);
        ASSERT_EQ(shape.net_of({prices.data(), prices.size()}), net);
        for (std::size_t leg = 0; leg < legs.size(); ++leg)
            ASSERT_NEAR(to_double(prices[leg]) / values[leg], 1 - 0.01 * sign_of(legs[leg].side),
                        0.02);
    }
}

}  // namespace
}  // namespace headroom
