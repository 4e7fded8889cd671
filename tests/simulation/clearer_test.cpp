// Orders under a firm's model that gives arrays. Its SPAN needs 12 for each ALFA.
#include "simulation/clearer.h"

#include "scenario.h"

namespace headroom::sim {
namespace {

class UnderAClearer : public Scenario {
protected:
    void start_with(double limit, std::vector<Position> positions = {}) {
        set_clearer(blueprint, Clearer::span);
        blueprint.run_time = 20ms;
        blueprint.run_time_per_holding = {};
        client = add_account(blueprint.firm, limit, std::move(positions));
        start();
        world().run_for(2s);
    }
    static Order at(double price, Order order) {
        order.price = price_near(price);
        return order;
    }

    AccountId client{};
};

TEST_F(UnderAClearer, GatewaysShareTheRoomAndACancelGivesItBack) {
    start_with(1300);
    EXPECT_EQ(approved_of_rivals(order(client, 100), 1s), 100);
    EXPECT_EQ(reason(0, order(client, 9)), Reason::no_headroom);
    EXPECT_EQ(reason(1, sale(client, 108)), Reason::none);
    for (std::uint32_t index = 0; index < blueprint.settings.topology.gateways; ++index)
        cluster().gateway(index).cancel_all(client, any_instrument);
    world().run_for(100ms);
    EXPECT_EQ(reason(2, order(client, 108)), Reason::none);
}

TEST_F(UnderAClearer, ACloseHidesNoOthersBadPrice) {
    start_with(-1000, {{alfa, 0, 1000}});
    ASSERT_EQ(reason(0, closing(client, 900)), Reason::none);
    EXPECT_EQ(reason(1, at(80, closing(client, 10))), Reason::deficit);
    EXPECT_EQ(reason(1, at(90, closing(client, 10))), Reason::none);
}

TEST_F(UnderAClearer, AnOrderOutlastsItsLeaderAndItsGateway) {
    start_with(1300);
    ASSERT_EQ(reason(0, order(client, 100)), Reason::none);
    const NodeId leader = cluster().leader(blueprint.settings.topology.shard_of(client));
    for (const NodeId node : {leader, gateway_node(0)}) {
        cluster().apply(Fault::kill, node);
        world().run_for(4s);
        EXPECT_NEAR(to_double(detail(client).row.exposure), 1200, 0.1);
        EXPECT_EQ(reason(1, order(client, 9)), Reason::no_headroom);
        cluster().apply(Fault::start, node);
    }
}

TEST_F(UnderAClearer, AWithdrawalCancelsOnlyWhatNoLongerFits) {
    start_with(2000);
    ASSERT_EQ(reason(0, order(client, 80)), Reason::none);
    ASSERT_EQ(reason(1, sale(client, 80)), Reason::none);
    ASSERT_EQ(reason(1, order(client, 80)), Reason::none);
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-1000)});
    world().run_for(2s);
    EXPECT_EQ(open_orders(), 2U);
    EXPECT_EQ(detail(client).row.deficit, 0);
}

}  // namespace
}  // namespace headroom::sim
