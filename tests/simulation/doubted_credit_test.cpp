// While a price is in doubt, a credit limit gives only on the worst case and blocks only on the
// best.
#include "bad_print.h"
#include "simulation/credit.h"

namespace headroom::sim {
namespace {

class DoubtedCredit : public BadPrint {
protected:
    void set(ByKind limits) {
        command(credit_command({{"FUNDS", CreditLevel::group, "", limits},
                                {"A0", CreditLevel::account, "FUNDS", no_limits, roomy},
                                {"A1", CreditLevel::account, "FUNDS", no_limits, roomy_too}}));
        world().run_for(50ms);
    }
    // It uses 60,000 of 100,000.
    void start_as_holder() {
        start();
        set({money_below(100'000), unlimited});
        rest(0, filling(order(roomy, 5000)));
    }
    void rest(std::uint32_t gateway, const Order& order) {
        EXPECT_EQ(reason(gateway, order, 200ms), Reason::none);
        world().run_for(100ms);
    }
    double booked() {
        return to_double(cluster().tool().credit().value_or(CreditView{}).uses.at(0).booked.margin);
    }
};

TEST_F(DoubtedCredit, APrintHidesNoAdoptedOrder) {
    start_as_holder();
    rest(1, order(roomy, 4000, delta));
    print(alfa, 30, 1500ms);
    cluster().apply(Fault::kill, gateway_node(1));
    cluster().apply(Fault::start, gateway_node(1));
    world().run_for(3s);
    EXPECT_NE(reason(0, order(roomy_too, 4000, delta), 200ms), Reason::none);
    print(alfa, 100);
}

TEST_F(DoubtedCredit, ACloseInAFallLowersTheUse) {
    start_as_holder();
    print(alfa, 95, 1500ms);
    rest(0, filling(closing(roomy, 4900)));
    world().run_for(1500ms);
    EXPECT_LE(booked(), 1201);
    rest(1, order(roomy_too, 4000, delta));
}

TEST_F(DoubtedCredit, ALowPrintMakesNoSaleSmaller) {
    start();
    set({unlimited, money_below(100'000)});
    print(alfa, 10, 500ms);
    EXPECT_EQ(verdict_of(reason(0, sale(roomy, 9000), 200ms)), Verdict::refuse_unavailable);
    EXPECT_EQ(reason(0, sale(roomy, 11'000), 200ms), Reason::daily_value_limit);
    rest(0, sale(roomy, 900));
}

TEST_F(DoubtedCredit, ALimitThatIsLiftedAndPutBackLendsAgain) {
    start_as_holder();
    command(credit_command({}));
    set({money_below(100'000), unlimited});
    EXPECT_TRUE(insist(1, order(roomy, 1), 1s));
}

TEST_F(DoubtedCredit, AFreeAmendAtAPrintFreesNothing) {
    start();
    set({money_below(100'000), unlimited});
    const Ticket& offer = ask(0, sale(roomy, 8000), 200ms);
    ASSERT_TRUE(offer.approved());
    print(alfa, 80, 500ms);
    Order higher = offer.order;
    higher.price = price_near(100.01);
    const Ticket& amend = cluster().gateway(0).amend(offer, higher, 200ms);
    world().run_for(300ms);
    ASSERT_EQ(amend.last_report, ReportKind::amended);
    print(alfa, 100);
    EXPECT_NE(reason(1, order(roomy_too, 1000, delta), 200ms), Reason::none);
    rest(1, order(roomy_too, 400, delta));
}

TEST_F(DoubtedCredit, ABidThatRetreatsAtStillPricesMayComeBack) {
    start();
    set({money_below(150'000), unlimited});
    Order bid = order(roomy, 5000);
    bid.price = price_near(110);
    const Ticket* last = &ask(0, bid, 200ms);
    ASSERT_TRUE(last->approved());
    for (const double price : {95, 110}) {
        world().run_for(300ms);
        bid.price = price_near(price);
        last = &cluster().gateway(0).amend(*last, bid, 200ms);
        world().run_for(300ms);
        ASSERT_EQ(last->last_report, ReportKind::amended) << price;
    }
}

}  // namespace
}  // namespace headroom::sim
