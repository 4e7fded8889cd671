// Fills that come after their order's end, on the gateway's reports and the drop copy alike.
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using LateFills = Scenario;

TEST_F(LateFills, CountAsTheUseOfTheGatewayThatApprovedTheirOrders) {
    start();
    cluster().tool().control(
        0, {.action = venue::ExchangeAction::set_mischief, .overtrading = {1, 1}});
    world().run_for(10ms);
    for (std::uint32_t turn = 0; turn < 30; ++turn) {
        Order each = order(investor, 10);
        each.venue_data = venue::fill_after(1000, turn % 2 == 0 ? 10 : 0);
        ASSERT_NE(insist(turn % 3, each, 1s), nullptr);
        world().run_for(30ms);
    }
    const auto exchange = cluster().tool().exchange(0);
    ASSERT_TRUE(exchange);
    EXPECT_EQ(exchange->fills, 15U + 30U);

    // What the gateways may still spend is what they hold, less the fills that no run has seen.
    world().run_for(2s);
    Money free;
    for (std::uint32_t index = 0; index < 3; ++index) {
        free += cluster().tool().gateway(index).value().accounts.at(raw(investor)).free;
    }
    const AccountRow row = detail(investor).row;
    EXPECT_EQ(free.micros, (row.held - row.unabsorbed).micros);
}

}  // namespace
}  // namespace headroom::sim
