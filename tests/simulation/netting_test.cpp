// Orders that lower an account's risk, or offset each other, as a firm sends them: with no flag.
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class Netting : public Scenario {
protected:
    // No run completes during a test, so it is the fills themselves that net.
    Netting() { blueprint.run_time = 30s; }

    AccountId with(double limit, std::vector<Position> positions) {
        return add_account(blueprint.firm, limit, std::move(positions));
    }
    void trade(std::uint32_t gateway, const Order& order, Duration patience = {}) {
        ASSERT_EQ(reason(gateway, filling(order), patience), Reason::none);
        world().run_for(30ms);
    }
};

TEST_F(Netting, AFullAccountSellsPartOfAHoldingAtTheFirstTryOnAnyGateway) {
    const AccountId holder = with(100, {{alfa, 0, 10'000}});
    start();
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_EQ(reason(gateway, sale(holder, 900)), Reason::none) << gateway;
    }
    EXPECT_NE(reason(0, order(holder, 20), 100ms), Reason::none);
}

TEST_F(Netting, ItSellsAllOfItWithPatience) {
    const AccountId holder = with(0, {{alfa, 0, 10'000}});
    start();
    trade(1, sale(holder, 10'000), 100ms);
    EXPECT_EQ(position(holder), 0);
}

TEST_F(Netting, AFullAccountBuysProtectivePuts) {
    const AccountId holder = with(0, {{alfa, 0, 1000}});
    start();
    EXPECT_EQ(reason(0, order(holder, 100, alfa_put)), Reason::none);
    EXPECT_NE(reason(0, sale(holder, 10, alfa_put), 100ms), Reason::none);
}

TEST_F(Netting, AFullAccountWritesCoveredCalls) {
    const AccountId holder = with(0, {{alfa, 0, 1000}});
    start();
    EXPECT_EQ(reason(0, sale(holder, 50, alfa_call)), Reason::none);
    EXPECT_EQ(reason(1, sale(holder, 50, alfa_call), 100ms), Reason::none);
    EXPECT_NE(reason(0, order(holder, 10, alfa_call), 100ms), Reason::none);
}

TEST_F(Netting, AFullAccountClosesASpreadShortLegFirst) {
    Instrument higher = blueprint.firm.instruments()[raw(alfa_call)];
    higher.symbol = "ALFA-C110";
    higher.contract.strike = 110;
    const InstrumentId long_leg = blueprint.firm.add(higher).value();
    const AccountId holder = with(0, {{alfa_call, 0, -100}, {long_leg, 0, 100}});
    start();
    // Without its long leg the spread would be a naked call.
    EXPECT_NE(reason(0, sale(holder, 100, long_leg), 100ms), Reason::none);
    trade(0, order(holder, 100, alfa_call), 100ms);
    trade(0, sale(holder, 100, long_leg), 100ms);
    EXPECT_TRUE(detail(holder).positions.empty());
}

TEST_F(Netting, AFullAccountFlipsAsFarAsItsMarginAllows) {
    const AccountId holder = with(0, {{alfa, 0, 1000}});
    start();
    EXPECT_NE(reason(0, sale(holder, 2010), 100ms), Reason::none);
    trade(0, sale(holder, 1900), 100ms);
    EXPECT_EQ(position(holder), -900);
    EXPECT_NE(reason(1, sale(holder, 110), 100ms), Reason::none);
    EXPECT_EQ(reason(1, order(holder, 1700), 100ms), Reason::none);
}

// Each side alone takes 92% of the limit.
TEST_F(Netting, TwoSidedQuotesAllPass) {
    const AccountId maker = with(39'000, {});
    start();
    for (std::uint32_t quote = 0; quote < 300; ++quote) {
        ASSERT_EQ(reason(quote % 3, order(maker, 10)), Reason::none) << quote;
        ASSERT_EQ(reason(quote % 3, sale(maker, 10)), Reason::none) << quote;
        world().run_for(10ms);
    }
    EXPECT_NE(reason(0, order(maker, 300), 100ms), Reason::none);
}

// Together they are charged forty times the limit.
TEST_F(Netting, RoundTripsAllPass) {
    start();
    for (std::uint32_t trip = 0; trip < 100; ++trip) {
        ASSERT_NO_FATAL_FAILURE(trade(trip % 3, order(tight, 20))) << trip;
        ASSERT_NO_FATAL_FAILURE(trade((trip + trip / 3) % 3, sale(tight, 20))) << trip;
    }
    EXPECT_EQ(position(tight), 0);
    EXPECT_EQ(reason(0, order(tight, 100), 100ms), Reason::none);
}

// The margin that 1,000 shares take would cover a short position of as many, but no more.
TEST_F(Netting, SixtyGatewaysCannotSpendOneHoldingsSlackTwice) {
    blueprint.settings.topology.gateways = 60;
    const AccountId holder = with(0, {{alfa, 0, 1000}});
    start();
    const Quantity sold = approved_of_rivals(sale(holder, 500), 1s);
    EXPECT_GE(sold, 1000);
    EXPECT_LE(sold, 2000);
}

}  // namespace
}  // namespace headroom::sim
