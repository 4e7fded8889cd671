// A full account sells its holdings through several gateways, and no slack is spent twice for it.
#include "scenario.h"

namespace headroom::sim {
namespace {

constexpr InstrumentId second_stock{1};

class Earmarks : public Scenario {
protected:
    // Where ALFA rises and DELTA falls, the slack is 24,000. The first sale loses half of it.
    void sell_both() {
        account = add_account(blueprint.firm, 0, {{alfa, 0, 1000}, {delta, 0, 1600}});
        start();
        first = &ask(0, sale(account, 1000), 1s);
        ASSERT_TRUE(first->approved());
        second = &ask(1, sale(account, 1600, delta), 1s);
        ASSERT_TRUE(second->approved());
        world().run_for(500ms);
    }
    // Each holding can be sold short by its own size, and no further.
    void expect_just_the_rest_is_left() {
        EXPECT_NE(reason(2, sale(account, 1010), 1s), Reason::none);
        EXPECT_NE(reason(2, sale(account, 1620, delta), 1s), Reason::none);
        EXPECT_NE(reason(1, order(account, 1), 1s), Reason::none);
        EXPECT_EQ(reason(2, sale(account, 500), 1s), Reason::none);
        EXPECT_EQ(detail(account).row.deficit, 0);
    }
    static Token token_of(const Ticket* ticket) { return ticket->answer.value_or(Answer{}).token; }

    AccountId account{};
    const Ticket* first = nullptr;
    const Ticket* second = nullptr;
};

TEST_F(Earmarks, AFullAccountSellsTwoHoldingsThroughTwoGateways) {
    account = add_account(blueprint.firm, 0, {{alfa, 0, 1000}, {delta, 0, 1000}});
    start();
    ASSERT_EQ(reason(0, sale(account, 1000), 1s), Reason::none);
    EXPECT_EQ(reason(1, sale(account, 1000, delta), 2s), Reason::none);
}

TEST_F(Earmarks, AnAccountInDeficitClosesThreeThroughThreeWithoutPatience) {
    account = add_account(blueprint.firm, -5000,
                          {{alfa, 0, 1000}, {second_stock, 0, 2000}, {delta, 0, -1600}});
    start();
    EXPECT_TRUE(insist(0, sale(account, 1000), 1s));
    EXPECT_TRUE(insist(1, order(account, 1600, delta), 1s));
    EXPECT_TRUE(insist(2, sale(account, 2000, second_stock), 1s));
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 3U);
}

TEST_F(Earmarks, WhatIsEarmarkedIsLentToNoOther) {
    ASSERT_NO_FATAL_FAILURE(sell_both());
    expect_just_the_rest_is_left();
}

TEST_F(Earmarks, NorByANewLeaderThatCannotHearTheirGateway) {
    ASSERT_NO_FATAL_FAILURE(sell_both());
    const NodeId leader = cluster().leader(blueprint.settings.topology.shard_of(account));
    cluster().apply(Fault::pause, gateway_node(0));
    cluster().apply(Fault::kill, leader);
    EXPECT_NE(reason(2, sale(account, 1010), 600ms), Reason::none);
    cluster().apply(Fault::resume, gateway_node(0));
    cluster().apply(Fault::start, leader);
    world().run_for(2s);
    expect_just_the_rest_is_left();
}

TEST_F(Earmarks, ADeadGatewaysOrderCountsOnce) {
    ASSERT_NO_FATAL_FAILURE(sell_both());
    cluster().apply(Fault::power_loss, gateway_node(0));
    world().run_for(3s);
    expect_just_the_rest_is_left();
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(Earmarks, TheyEndWithTheirOrders) {
    ASSERT_NO_FATAL_FAILURE(sell_both());
    cluster().gateway(0).cancel(token_of(first));
    EXPECT_EQ(reason(2, sale(account, 1800), 2s), Reason::none);
}

TEST_F(Earmarks, BothSalesAreRepricedAndFilled) {
    ASSERT_NO_FATAL_FAILURE(sell_both());
    std::array amends{sale(account, 1000), sale(account, 1600, delta)};
    for (std::uint32_t gateway = 0; gateway < 2; ++gateway) {
        Order amend = filling(amends[gateway]);
        amend.price = price_near(0.98 * to_double(amend.price));
        amend.replaces = {token_of(gateway == 0 ? first : second), amend.quantity};
        EXPECT_EQ(reason(gateway, amend, 1s), Reason::none) << gateway;
    }
    world().run_for(1s);
    EXPECT_TRUE(detail(account).positions.empty());
    EXPECT_TRUE(cluster().alerts().empty());
}

}  // namespace
}  // namespace headroom::sim
