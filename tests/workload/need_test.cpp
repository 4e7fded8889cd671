#include "workload/need.h"

#include <gtest/gtest.h>

#include "rows.h"
#include "venue/script.h"

namespace headroom::workload {
namespace {

// One stock at 100 with a scan range of 10%, so a share alone needs 10.
class NeedTest : public testing::Test {
protected:
    static Reference one_stock() {
        Reference reference;
        list(reference, {"S", "metals", {.scan_range = 0.1, .opening_price = price_near(100)}});
        return reference;
    }

    void send(Need& need, int lots, std::uint32_t life_us, Quantity filled, double price = 100) {
        need.add(ScheduledOrder{.time_us = now_us_ += 10,
                                .price = price_near(price),
                                .venue_data = venue::fill_after(life_us, filled),
                                .quantity = std::abs(lots),
                                .side = lots > 0 ? Side::buy : Side::sell},
                 100);
    }

    Reference reference_ = one_stock();
    LossTable table_{reference_, reference_.opening_prices()};
    std::int64_t now_us_ = 0;
};

TEST_F(NeedTest, TheTwoSidesOfAQuoteNeitherAddUpNorOffset) {
    Need need(table_, {});
    send(need, 5, 1000, 0);
    send(need, -5, 1000, 0);
    EXPECT_NEAR(need.most(), 50, 1e-3);
    send(need, 1, 1000, 0);
    EXPECT_NEAR(need.most(), 60, 1e-3);
}

TEST_F(NeedTest, FillsNetAndCancelsFree) {
    Need need(table_, {});
    for (int trip = 0; trip < 10; ++trip) {
        send(need, 5, 1, 5);
        send(need, -5, 1, 5);
        send(need, 4, 1, 0);
    }
    EXPECT_NEAR(need.most(), 50, 1e-3);
    send(need, 5, 1, 2);
    send(need, 5, 1, 0);
    EXPECT_NEAR(need.most(), 70, 1e-3);
}

TEST_F(NeedTest, AHoldingCanBeSoldAndFlippedForNothing) {
    Need need(table_, std::array{Position{.quantity = 5}});
    send(need, -10, 1000, 0);
    EXPECT_NEAR(need.most(), 0, 1e-3);
    send(need, -1, 1000, 0);
    EXPECT_NEAR(need.most(), 10, 1e-3);
}

TEST_F(NeedTest, APriceThroughTheMarketCostsTheDifference) {
    Need need(table_, {});
    send(need, 5, 1, 5, 102);
    send(need, 5, 1, 0, 90);
    EXPECT_NEAR(need.most(), 110, 1e-3);
}

TEST(Losses, GiveTheModelsMarginForAnyPortfolio) {
    Recipe recipe = small(Kind::day);
    recipe.orders_per_s = 1000;
    const Generator generator(recipe);
    const Reference& reference = generator.reference();
    const LossTable table(reference, reference.opening_prices());
    for (const Account& account : reference.accounts()) {
        const double margin = to_double(account.equity) - opening_limit(account, reference);
        EXPECT_NEAR(Need(table, account.positions).opening_margin(), margin, 0.01 + 1e-5 * margin);
    }
}

}  // namespace
}  // namespace headroom::workload
