#include "console/documents.h"

#include <gmock/gmock.h>

namespace headroom::console {
namespace {

TEST(Documents, AWaitingStopAndADeniedMarketOrderShowNoMadeUpPrice) {
    Reference firm;
    ASSERT_TRUE(firm.add(
        Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}}));
    ASSERT_TRUE(firm.add(Account{.name = "A", .desk = "D"}));
    operate::AccountReport report;
    for (const double price : {1e9, -1e9, 99.5}) {
        report.activity.orders.push_back({0, {.price = price_near(price), .open = 1, .closes = 1}});
    }
    report.activity.denials.emplace_back().price = market_price;
    EXPECT_THAT(account_json(report, firm, {}),
                testing::AllOf(testing::ContainsRegex("(\"price\":null.*){3}"),
                               testing::HasSubstr("\"price\":99.5")));
}

}  // namespace
}  // namespace headroom::console
