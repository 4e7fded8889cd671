// What fills have gained since a run is no room before the next. No run completes in these tests.
#include "bad_print.h"

namespace headroom::sim {
namespace {

class GainOnFills : public BadPrint {
protected:
    void SetUp() override {
        blueprint.settings.topology.risk_workers = 1;
        start();
        cluster().apply(Fault::kill, {Role::risk, 0});
    }
    void TearDown() override {
        cluster().apply(Fault::start, {Role::risk, 0});
        BadPrint::TearDown();
    }
    void trade(const Order& order) {
        ASSERT_TRUE(insist(0, filling(order), 1s));
        world().run_for(100ms);
    }
    void move_to(double price) {
        print(alfa, price, 100ms);
        confirm();
    }
    // Each share needs 7.50.
    bool may_bid_for(Quantity shares) {
        return insist(0, order(account, shares, delta), 1s) != nullptr;
    }

    const AccountId account = add_account(blueprint.firm, 12'100, {});
};

TEST_F(GainOnFills, IsNoRoomBeforeTheNextRun) {
    trade(order(account, 1000));
    move_to(110);
    EXPECT_FALSE(may_bid_for(500));
    EXPECT_EQ(detail(account).row.deficit, 0);
    cluster().apply(Fault::start, {Role::risk, 0});
    world().run_for(3s);
    EXPECT_TRUE(may_bid_for(500));
}

TEST_F(GainOnFills, IsNoRoomIfItComesSlowlyToAShortSeller) {
    trade(sale(account, 1000));
    print(alfa, 98);
    EXPECT_FALSE(insist(0, sale(account, 100), 1s));
}

TEST_F(GainOnFills, LetsAFullAccountCloseAndThenLeavesItTheRunsLimit) {
    trade(order(account, 1000));
    move_to(110);
    trade(closing(account, 1000));
    EXPECT_FALSE(may_bid_for(1700));
    EXPECT_TRUE(may_bid_for(1500));
}

TEST_F(GainOnFills, MakesUpForWhatTheRunsSharesLoseAfterTheirSale) {
    trade(closing(geared, 1000));
    move_to(80);
    EXPECT_TRUE(insist(0, order(geared, 1500, delta), 1s));
}

}  // namespace
}  // namespace headroom::sim
