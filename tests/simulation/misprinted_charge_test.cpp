// A price in doubt makes no order cheap.
#include "bad_print.h"

namespace headroom::sim {
namespace {

TEST_F(BadPrint, ASaleIsChargedForThePriceThatHadLasted) {
    start();
    const double call = charge(sale(roomy, 1, alfa_call), 5);
    print(alfa, 10, 50ms);
    EXPECT_NEAR(charge(sale(roomy, 1), 100), 12, 0.01);
    EXPECT_NEAR(charge(sale(roomy, 1), 10), 12, 0.01);
    EXPECT_NEAR(charge(sale(roomy, 1, alfa_call), 5), call, 0.01 * call);
    EXPECT_NEAR(charge(order(roomy, 1), 10), 1.2, 0.01);
    world().run_for(gain_wait + 1s);
    EXPECT_NEAR(charge(sale(roomy, 1), 10), 1.2, 0.01);
}

TEST_F(BadPrint, AnOptionIsChargedForTheVolatilityThatHadLasted) {
    start();
    const double call = charge(sale(roomy, 1, alfa_call), 5);
    print(alfa_call, 0.03, 50ms);
    EXPECT_GE(charge(sale(roomy, 1, alfa_call), 5), 0.99 * call);
}

TEST_F(BadPrint, AHolderCanSellInARealCrash) {
    start();
    print(alfa, 70);
    EXPECT_EQ(reason(0, sale(geared, 100), 100ms), Reason::none);
    print(alfa, 30);
    EXPECT_EQ(reason(0, closing(geared, 100), 100ms), Reason::none);
}

}  // namespace
}  // namespace headroom::sim
