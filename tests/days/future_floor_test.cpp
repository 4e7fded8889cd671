// A future stays dear near zero, whatever prices its loads state.
#include <gtest/gtest.h>

#include "model/lot.h"
#include "operate/plan.h"
#include "support/results.h"

namespace headroom::operate {
namespace {

using support::must;

class FutureFloor : public testing::Test {
protected:
    static constexpr InstrumentId future{0};
    static constexpr InstrumentId put{1};

    void list(double price) {
        must(firm_.add(Instrument{"CL",
                                  "oil",
                                  {.kind = InstrumentKind::future,
                                   .multiplier = 1000,
                                   .scan_range = 0.15,
                                   .opening_price = price_near(price)}}));
        must(firm_.add(Instrument{"CLP",
                                  "oil",
                                  {.kind = InstrumentKind::put,
                                   .multiplier = 1000,
                                   .scan_range = 0.15,
                                   .strike = 20,
                                   .expiry_days = 30,
                                   .volatility = 0.3}}));
    }
    // As a file states it. True if that is a change.
    bool load(double price) {
        Contract stated = firm_.contract(future);
        stated.kept_floor = 0;
        stated.opening_price = price_near(price);
        Plan plan{.revision = {firm_.extent(), firm_.edition()}};
        change_contract(plan, "CL", future, firm_.contract(future), stated);
        firm_ = must(revise(firm_, plan.revision));
        return !plan.revision.contracts.empty();
    }
    double charge(InstrumentId id, Side side, double underlying, double price) {
        return to_double(model::unit_charge(firm_.contract(id), price_near(underlying), side,
                                            price_near(price)));
    }

    Reference firm_;
};

TEST_F(FutureFloor, OutlastsLoadsNearZero) {
    list(20);
    for (const double price : {11.0, 4.0, 0.01, 0.0, -0.5}) {
        ASSERT_TRUE(load(price));
        ASSERT_FALSE(load(price));
        EXPECT_NEAR(charge(future, Side::buy, 0.01, 0.01), 1200, 1) << price;
        EXPECT_NEAR(charge(put, Side::sell, 0.01, 19.99), 1200, 10) << price;
    }
}

TEST_F(FutureFloor, DoesNotKeepAHighPriceThatCameLater) {
    list(20);
    load(130);
    load(20);
    EXPECT_NEAR(charge(future, Side::buy, 20, 20), 3000, 1);
}

TEST_F(FutureFloor, IsOneForAListingAtZero) {
    list(0);
    EXPECT_NEAR(charge(future, Side::buy, 0, 0), 150, 0.1);
    load(0.01);
    EXPECT_NEAR(charge(future, Side::buy, 0.01, 0.01), 150, 0.1);
}

}  // namespace
}  // namespace headroom::operate
