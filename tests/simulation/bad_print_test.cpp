// No run turns a price in doubt into room.
#include "bad_print.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

TEST_F(BadPrint, ALowerMarginUnderACapIsNoRoomUntilItHasLasted) {
    const AccountId capped = add_account(blueprint.firm, 1e7, {{alfa, 0, 1000}});
    start();
    command({.kind = CommandKind::cap_limit, .target = raw(capped), .amount = money_below(13'000)});
    print(alfa, 10, 6s);
    EXPECT_FALSE(may_spend(capped));
    world().run_for(gain_wait);
    EXPECT_TRUE(may_spend(capped));
}

// Its gain in equity is under 1%.
TEST_F(BadPrint, ALowVolatilityIsNoRoomForAWriter) {
    Contract call = blueprint.firm.contract(alfa_call);
    call.strike = 115;
    call.expiry_days = 10;
    const InstrumentId far = blueprint.firm.add(Instrument{"FAR", "metals", call}).value();
    const AccountId writer = add_account(blueprint.firm, 3000, {{far, 0, -6000}});
    start();
    const double offer = charge(sale(roomy, 1, far), 0.01);
    print(far, 0.03, 6s);
    EXPECT_GE(charge(sale(roomy, 1, far), 0.01), 0.99 * offer);
    EXPECT_NE(reason(0, sale(writer, 1000), 20ms), Reason::none);
}

// At the true price it has 26,000 for a fall of ALFA's sector, which a purchase of BRAVO loses in.
TEST_F(BadPrint, AFalseLossLendsNoMoreSlackThanThereIs) {
    const AccountId seller = add_account(blueprint.firm, 2000, {{alfa, 0, -1000}});
    start();
    print(alfa, 1000, 4s);
    EXPECT_FALSE(insist(0, order(seller, 6000, bravo), 500ms));
    Order close = order(seller, 1000);
    close.closes = true;
    EXPECT_EQ(reason(0, close, 500ms), Reason::price_move);
}

TEST_F(BadPrint, AWriterInDeficitCanBuyItsPutsBackAfterAConfirmedCrash) {
    Contract put = blueprint.firm.contract(alfa_put);
    put.strike = 85;
    put.expiry_days = 14;
    const InstrumentId far = blueprint.firm.add(Instrument{"FAR", "metals", put}).value();
    const AccountId writer = add_account(blueprint.firm, 25'000, {{far, 0, -1000}});
    start();
    print(alfa, 70, 4s);
    EXPECT_FALSE(insist(0, sale(writer, 20'000, bravo), 200ms));
    confirm(4s);
    ASSERT_LT(detail(writer).row.limit, Money{});
    for (int turn = 0; turn < 2; ++turn) {
        Order close = filling(order(writer, 500, far));
        close.closes = true;
        EXPECT_EQ(reason(0, close, 500ms), Reason::none) << turn;
        world().run_for(1s);
    }
    EXPECT_EQ(position(writer, far), 0);
}

TEST_F(BadPrint, AShortCanBeClosedOnceAJumpHasLasted) {
    const AccountId seller = add_account(blueprint.firm, 2000, {{alfa, 0, -1000}});
    start();
    print(alfa, 150, 4s);
    Order close = order(seller, 1000);
    close.closes = true;
    EXPECT_EQ(reason(0, close, 500ms), Reason::price_move);
    world().run_for(gain_wait);
    EXPECT_EQ(reason(0, close, 500ms), Reason::none);
}

TEST_F(BadPrint, AWriterThatHasTriedBeforeCanStillBuyItsPutsBack) {
    const AccountId writer = add_account(blueprint.firm, 5000, {{alfa_put, 0, -100}});
    start();
    print(alfa, 70, 100ms);
    confirm();
    ASSERT_LT(detail(writer).row.limit, Money{});
    Order close = order(writer, 100, alfa_put);
    close.closes = true;
    close.handling.time_in_force = TimeInForce::immediate_or_cancel;
    for (int turn = 0; turn < 2; ++turn) {
        EXPECT_EQ(reason(0, close, 500ms), Reason::none) << turn;
        world().run_for(100ms);
    }
    close.handling = {};
    close.quantity = 50;
    for (int turn = 0; turn < 2; ++turn) {
        EXPECT_EQ(reason(0, filling(close), 500ms), Reason::none) << turn;
        world().run_for(1s);
    }
    EXPECT_EQ(position(writer, alfa_put), 0);
}

// A print makes its short leg seem to be all its risk. In truth each share that it buys back adds 6
// to its margin, and overpays by 100.
class MisprintedPair : public BadPrint {
protected:
    Quantity bought_back_with_a_limit_of(double limit) {
        const AccountId paired =
            add_account(blueprint.firm, limit, {{alfa, 0, -1000}, {bravo, 0, 2000}});
        start();
        print(alfa, 200);
        Order slice = order(paired, 50);
        slice.closes = true;
        Quantity bought = 0;
        while (ask(0, slice, 200ms).approved()) bought += slice.quantity;
        return bought;
    }
};

TEST_F(MisprintedPair, ClosesNoMoreOfALegThanItsTrueRoomBears) {
    EXPECT_LE(bought_back_with_a_limit_of(3000) * 106, 3000);
}

TEST_F(MisprintedPair, ClosesAllOfItIfItHasRoomForTheJumpAndForWhatItOverpays) {
    EXPECT_EQ(bought_back_with_a_limit_of(250'000), 1000);
}

// Once its sale of the leg that is printed low has filled, its margin is 6 for each share of BRAVO.
TEST_F(BadPrint, AReduceOnlySaleOfOneLegOfAPairMakesNoRoomAtTheTruePrice) {
    const AccountId paired =
        add_account(blueprint.firm, 130'000, {{alfa, 0, 1000}, {bravo, 0, -2500}});
    start();
    print(alfa, 10);
    Order close = closing(paired, 1000);
    close.price = price_near(100);
    ASSERT_TRUE(ask(0, close, 200ms).approved());
    const Order more = sale(paired, 100, bravo);
    int more_sold = 0;
    while (ask(0, more, 200ms).approved()) more_sold += 100;
    EXPECT_GT(more_sold, 0);
    EXPECT_LE((2500 + more_sold) * 6, to_double(blueprint.firm.account(paired).equity));
}

// With its calls it could sell 2,000 shares for next to nothing.
TEST_F(BadPrint, OptionsThatAreSoldAtAPrintHedgeNoMore) {
    const AccountId holder =
        add_account(blueprint.firm, 8000, {{alfa_call, 0, 200}, {alfa_put, 0, 200}});
    start();
    Order at_true_price = closing(holder, 200, alfa_call);
    at_true_price.venue_data = venue::fill_after(1'000'000, 200);
    ASSERT_TRUE(insist(0, at_true_price, 500ms));
    print(alfa, 70, 1300ms);
    ASSERT_EQ(position(holder, alfa_call), 0);
    Order offer = sale(holder, 1000);
    offer.price = price_near(100);
    EXPECT_FALSE(insist(0, offer, 500ms));
    offer.quantity = 10;
    EXPECT_TRUE(insist(0, offer, 500ms));
}

// Each purchase gains under 1%.
TEST_F(BadPrint, SmallGainsDoNotAddUpOverRuns) {
    blueprint.settings.gain_wait = 60s;
    const AccountId buyer = add_account(blueprint.firm, 100'000);
    start();
    print(alfa, 200, 100ms);
    for (int turn = 1; turn <= 12; ++turn) {
        Order small = filling(order(buyer, 8));
        small.price = price_near(100);
        ASSERT_TRUE(insist(0, small, 100ms));
        world().run_for(2500ms);
    }
    EXPECT_LT(detail(buyer).row.limit, money_below(101'000));
    EXPECT_FALSE(insist(0, order(buyer, 13'600, delta), 500ms));
    EXPECT_TRUE(insist(0, order(buyer, 12'000, delta), 500ms));
}

// At 50 it has 3,000 of room.
class OldPrice : public BadPrint {
protected:
    void fall_and_lose_the_leader() {
        start();
        print(alfa, 50, gain_wait + 3s);
        leader = cluster().leader(0);
        cluster().apply(Fault::power_loss, leader);
    }

    const AccountId holder = add_account(blueprint.firm, 47'000, {{alfa, 0, 1000}});
    NodeId leader;
};

TEST_F(OldPrice, IsDoubtedByANewLeader) {
    fall_and_lose_the_leader();
    world().run_for(2s);
    print(alfa, 100, 6s);
    EXPECT_FALSE(may_spend(holder));
    cluster().apply(Fault::start, leader);
}

TEST_F(OldPrice, IsDoubtedThoughItIsTheFirstThatANewLeaderSees) {
    fall_and_lose_the_leader();
    print(alfa, 100, 6s);
    EXPECT_FALSE(may_spend(holder));
    world().run_for(gain_wait);
    EXPECT_TRUE(may_spend(holder));
    cluster().apply(Fault::start, leader);
}

}  // namespace
}  // namespace headroom::sim
