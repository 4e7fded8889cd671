#include "protocol/tick_size.h"

#include <gtest/gtest.h>

#include "protocol/collar.h"
#include "protocol/spread.h"

namespace headroom {
namespace {

Price exactly(double price) { return price_near(price, /*may_be_fine=*/true); }

TEST(FinePrices, KeepTheirValueAndTheirPlaceAmongOthers) {
    const std::vector rising{market_price,
                             price_near(-1),
                             exactly(-0.006'667'5),
                             price_near(-0.006'667),
                             Price{},
                             exactly(1e-9),
                             price_near(0.006'667),
                             exactly(0.006'667'5),
                             price_near(0.006'668),
                             exactly(0.999'999'999),
                             price_near(1),
                             Price{INT64_MAX}};
    EXPECT_EQ(std::ranges::adjacent_find(rising, std::greater_equal{}), rising.end());
    EXPECT_EQ(std::ranges::count_if(rising, &Price::is_fine), 4);
    EXPECT_DOUBLE_EQ(to_double(exactly(-0.006'667'5)), -0.006'667'5);
    EXPECT_EQ(in_millionths(exactly(0.006'667'5)).micros, 6668);
    EXPECT_EQ(micros_paid(Side::buy, exactly(0.006'667'2)), 6668);
    EXPECT_EQ(micros_paid(Side::sell, exactly(0.006'667'7)), -6667);
}

TEST(TickSizes, HoldTheUsualOnesExactly) {
    for (const double size : {5e-7, 1e-9, 1e-5, 0.0025, 0.25, 0.2, 5.0, 12.5, 0.003'906'25, 1e6})
        EXPECT_EQ(billionths_in(tick_size_of(size).value()), std::llround(size * 1e9));
    for (const double size : {0.0, -0.25, 0.07, 5e-10, 1e7, std::nan("")})
        EXPECT_FALSE(tick_size_of(size)) << size;
    const TickSize treasury = tick_size_of(1.0 / 128).value();
    EXPECT_TRUE(is_on_grid(treasury, price_of_256ths(119 * 256 + 254)));
    EXPECT_FALSE(is_on_grid(treasury, price_of_256ths(119 * 256 + 255)));
}

TEST(TickSizes, AMarketOrdersLimitIsOnTheGridReachesTheMarketAndIsNeverZero) {
    const auto limit = [](double tick, Side side, float value) {
        return market_limit(tick_size_of(tick).value(), side, value, 0.01);
    };
    EXPECT_EQ(limit(0.25, Side::buy, 6020), exactly(6080));
    EXPECT_EQ(limit(0.25, Side::sell, 6020), exactly(5960));
    EXPECT_EQ(limit(10, Side::buy, 40'010), exactly(40'410));
    EXPECT_EQ(limit(0.0001, Side::buy, 1.3F), exactly(1.313));
    EXPECT_EQ(limit(5e-7, Side::buy, 0.006'667F), exactly(0.006'733'5));
    EXPECT_EQ(limit(0.01, Side::buy, -37.63F), exactly(-37.26));
    EXPECT_EQ(limit(0.05, Side::buy, 0.07F), exactly(0.10));
    EXPECT_EQ(limit(0.05, Side::sell, 0.07F), exactly(0.05));
    EXPECT_EQ(limit(0.05, Side::sell, 0.03F), exactly(0.05));
    EXPECT_EQ(limit(0.01, Side::buy, -0.004F), exactly(-0.01));
}

TEST(TickSizes, WithoutOneAVenuesStepSpoilsNoLimit) {
    EXPECT_EQ(limit_at({price_near(6080.2)}, price_near(0.25)), price_near(6080));
    EXPECT_EQ(limit_at({price_near(1.313)}, price_near(0.25)), price_near(1.31));
    EXPECT_EQ(limit_at({Price{6734}}, price_near(0.25)), Price{6734});
    EXPECT_EQ(limit_at({.price = Price{4040}, .is_option = true}), Price{4040});
}

TEST(TickSizes, TheLegsOfAFineNetPriceMakeItExactly) {
    const std::vector<SpreadShape::Leg> legs{{Side::buy, 2, 50}, {Side::sell, 3, 50}};
    const SpreadShape shape = SpreadShape::of(legs).value();
    for (const double net : {-0.006'733'5, -0.006'700'001, 0.000'000'2}) {
        const ByLeg<Price> prices = shape.share_out(exactly(net), std::array{0.006'667, 0.006'7});
        EXPECT_EQ(shape.net_of({prices.data(), prices.size()}), exactly(net));
    }
}

}  // namespace
}  // namespace headroom
