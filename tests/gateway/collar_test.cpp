// Collars count from what an instrument is worth now, wherever that is in its quote's band.
#include <gtest/gtest.h>

#include "desk.h"
#include "model/run.h"

namespace headroom::gateway {
namespace {

struct Collar : testing::Test {
    Collar() {
        desk.fund(1e9);
        desk.board.instruments[1].restricted = 0;
    }
    void list(InstrumentKind kind, double strike) {
        const Contract contract{.kind = kind,
                                .multiplier = 100,
                                .scan_range = 0.1,
                                .strike = strike,
                                .expiry_days = 45,
                                .volatility = 0.3};
        ASSERT_TRUE(desk.reference.add(Instrument{"OPTION", "tools", contract}));
        desk.guard.extend(desk.reference, desk.reference.opening_prices());
    }
    double value_after_move_to(double price, InstrumentId instrument = option) {
        desk.move_to(price);
        return model::value_of(desk.reference.contract(instrument), price_near(price));
    }
    Order order(Side side, Price price, InstrumentId instrument = option) {
        Order order = desk.order(1);
        order.instrument = instrument;
        order.side = side;
        order.price = price;
        return order;
    }

    static constexpr InstrumentId option{1};
    // Within the first band, and then running through two more.
    static constexpr std::array prices{100.0, 100.45, 99.55, 100.6, 101.2, 101.5};
    Desk desk;
};

struct OptionCollar : Collar, testing::WithParamInterface<std::tuple<InstrumentKind, double>> {
    void SetUp() override { list(std::get<0>(GetParam()), std::get<1>(GetParam())); }
};

TEST_P(OptionCollar, AMarketOrderMayTradeOnePercentThroughTheValue) {
    for (const double price : prices) {
        const double value = value_after_move_to(price);
        for (const Side side : {Side::buy, Side::sell}) {
            const Answer answer = desk.check(order(side, market_price));
            EXPECT_EQ(answer.reason, Reason::none);
            EXPECT_NEAR(to_double(answer.worst_price), value * (1 + 0.01 * sign_of(side)), 1e-4);
        }
    }
}

TEST_P(OptionCollar, APriceCollarPassesTheValueAndBlocksOnlyBeyondItsWidth) {
    desk.board.shards[0].controls.price_collar = 0.05;
    for (const double price : prices) {
        const double value = value_after_move_to(price);
        for (const Side side : {Side::buy, Side::sell}) {
            const auto reason_at = [&](double through) {
                return desk.reason_for(
                    order(side, price_near(value * (1 + through * sign_of(side)))));
            };
            EXPECT_EQ(reason_at(0), Reason::none);
            EXPECT_EQ(reason_at(0.049), Reason::none);
            EXPECT_EQ(reason_at(0.051), Reason::price_collar);
        }
    }
}

INSTANTIATE_TEST_SUITE_P(, OptionCollar,
                         testing::Combine(testing::Values(InstrumentKind::call,
                                                          InstrumentKind::put),
                                          testing::Values(80.0, 100.0, 120.0)));

TEST_F(Collar, OneThatIsNarrowerThanAStocksBandPassesItsPrice) {
    desk.board.shards[0].controls.price_collar = 0.0005;
    const double price = value_after_move_to(100.1, Desk::stock);
    EXPECT_EQ(desk.reason_for(order(Side::buy, price_near(price), Desk::stock)), Reason::none);
    EXPECT_EQ(desk.reason_for(order(Side::buy, price_near(price + 0.06), Desk::stock)),
              Reason::price_collar);
}

}  // namespace
}  // namespace headroom::gateway
