// An amend that adds nothing is free, and so its token must pay for nothing either.
#include "bad_print.h"
#include "simulation/credit.h"

namespace headroom::sim {
namespace {

class FreeAmend : public BadPrint {
protected:
    void rest(const Order& order) {
        resting = &ask(0, order, 200ms);
        ASSERT_TRUE(resting->approved());
        world().run_for(20ms);
    }
    bool amends(Quantity lots, double price) {
        Order order = resting->order;
        order.quantity = lots;
        order.price = price_near(price);
        const Ticket& ticket = cluster().gateway(0).amend(*resting, order, 30ms);
        world().run_for(40ms);
        const bool stands = ticket.approved() && ticket.last_report == ReportKind::amended;
        if (stands) resting = &ticket;
        return stands;
    }
    [[nodiscard]] Answer answer() const { return resting->answer.value_or(Answer{}); }
    // At the market the puts come to need 5,400, and they can never cost more than 1,400.
    void leave_a_bid_behind() {
        const AccountId account = add_account(blueprint.firm, 3000, {});
        start();
        rest({.account = account,
              .instrument = alfa_put,
              .quantity = 100,
              .price = price_near(1.4)});
        print(alfa, 88, 100ms);
        confirm();
    }
    void limit_daily_value(double limit) {
        start();
        command(credit_command(
            {{"A0", CreditLevel::account, "", {unlimited, money_below(limit)}, roomy}}));
        world().run_for(50ms);
    }

    const Ticket* resting = nullptr;
};

TEST_F(FreeAmend, PaysForNoLaterAmendWhileTheLedgerIsUnheard) {
    leave_a_bid_behind();
    const double market = to_double(order(roomy, 1, alfa_put).price);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_TRUE(amends(99, 1.4));
    EXPECT_FALSE(amends(99, market - 0.05));
    cluster().apply(Fault::start, leader);
}

TEST_F(FreeAmend, MakesNoDeficit) {
    leave_a_bid_behind();
    EXPECT_TRUE(amends(99, 1.4));
    world().run_for(8s);
    EXPECT_EQ(open_orders(), 1);
    EXPECT_EQ(reason(1, sale(resting->order.account, 100, delta), 200ms), Reason::none);
}

TEST_F(FreeAmend, NoTokenNamesMoreThanWasPaidAlongAnyChainOfAmendsAndMoves) {
    start();
    Random random(7);
    for (const InstrumentId instrument : {alfa, alfa_call, alfa_put}) {
        for (const bool buys : {true, false}) {
            rest(buys ? order(roomy, 100, instrument) : sale(roomy, 100, instrument));
            int taken = 0;
            for (int step = 0; step < 20; ++step) {
                print(alfa, random.between(90, 110), 30ms);
                const Order before = resting->order;
                const double named = to_double(answer().token.unit_charge);
                if (!amends(before.quantity + 1 - random.below(4),
                            to_double(before.price) * (1 + 0.01 * random.between(-1, 1))))
                    continue;
                ++taken;
                EXPECT_LE(to_double(answer().token.unit_charge) * resting->order.quantity,
                          named * before.quantity + to_double(answer().charge) + 1e-6);
            }
            EXPECT_GT(taken, 10);
        }
    }
}

TEST_F(FreeAmend, OfASaleUnderTheMarketNeedsNoMoreDailyValue) {
    limit_daily_value(105'000);
    Order offer = sale(roomy, 1000);
    offer.price = price_near(90);
    rest(offer);
    EXPECT_TRUE(amends(990, 90));
    EXPECT_TRUE(amends(990, 92));
    EXPECT_TRUE(amends(1040, 92));
    EXPECT_FALSE(amends(1060, 92));
}

TEST_F(FreeAmend, OfASaleGetsNoDailyValueFromARise) {
    limit_daily_value(105'000);
    rest(sale(roomy, 1000));
    print(alfa, 110, 100ms);
    EXPECT_TRUE(amends(990, 100));
    EXPECT_FALSE(amends(990, 111));
    EXPECT_FALSE(amends(1000, 100));
    EXPECT_EQ(reason(1, order(roomy, 50), 200ms), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
