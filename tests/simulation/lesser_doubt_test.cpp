// A doubt that is no jump frees no open order, and holders can still close in one.
#include "bad_print.h"
#include "model/pricing.h"

namespace headroom::sim {
namespace {

class LesserDoubt : public BadPrint, public testing::WithParamInterface<double> {
protected:
    // It needs about 3,750.
    bool comes_to_spend(AccountId account, Duration timeout = 1s) {
        return insist(0, order(account, 500, delta), timeout) != nullptr;
    }
    // At 90 the bid needs 20,800.
    AccountId bid_before_a_fall() {
        const AccountId bidder = add_account(blueprint.firm, 21'000);
        start();
        EXPECT_TRUE(ask(0, order(bidder, 1000), 200ms).approved());
        print(alfa, 90, 100ms);
        confirm(500ms);
        return bidder;
    }
    static double from(double price) { return price * (1 + GetParam()); }
};

TEST_P(LesserDoubt, FreesNoOpenOrder) {
    const AccountId bidder = bid_before_a_fall();
    print(alfa, from(90), 100ms);
    EXPECT_FALSE(comes_to_spend(bidder));
    confirm(0s);
    EXPECT_TRUE(comes_to_spend(bidder));
}

TEST_P(LesserDoubt, AddsNothingToAnOrderThatCameAfterIt) {
    const AccountId bidder = add_account(blueprint.firm, 19'500);
    start();
    print(alfa, from(100) - 1, 100ms);
    ASSERT_TRUE(insist(0, order(bidder, 1000), 200ms));
    print(alfa, from(100), 100ms);
    EXPECT_TRUE(comes_to_spend(bidder));
}

TEST_P(LesserDoubt, NorToOneThatIsAmendedToFollowIt) {
    const AccountId bidder = add_account(blueprint.firm, 19'500);
    start();
    const Ticket& bid = ask(0, order(bidder, 1000), 200ms);
    ASSERT_TRUE(bid.approved());
    print(alfa, from(100), 100ms);
    const Ticket& amend = cluster().gateway(0).amend(bid, order(bidder, 1000), 200ms);
    world().run_for(1s);
    ASSERT_TRUE(amend.approved());
    EXPECT_TRUE(comes_to_spend(bidder));
}

TEST_P(LesserDoubt, LetsAFullHolderSellAll) {
    start();
    print(alfa, from(100) - 200 * GetParam(), 500ms);
    EXPECT_TRUE(insist(0, sale(full, 100), 1s));
}

INSTANTIATE_TEST_SUITE_P(Steps, LesserDoubt, testing::Values(0.06, 0.11, 0.2));

TEST_F(BadPrint, AFalseVolatilityFreesNoOpenOffer) {
    Contract shocked = blueprint.firm.contract(alfa_call);
    shocked.volatility = 0.45 * (1 + model::volatility_shock);
    const double needed = 10'000 * (model::value_of(shocked, price_near(112)) - 3);
    const AccountId writer = add_account(blueprint.firm, needed + 500);
    start();
    Order offer = sale(writer, 1000, alfa_call);
    offer.price = price_near(3);
    ASSERT_TRUE(insist(0, offer, 1s));
    print(alfa_call, 0.45, 100ms);
    confirm(1s);
    ASSERT_FALSE(insist(0, sale(writer, 300), 1s));
    print(alfa_call, 0.36, 100ms);
    EXPECT_FALSE(insist(0, sale(writer, 300), 1s));
    confirm(0s);
    EXPECT_TRUE(insist(0, sale(writer, 300), 2s));
}

// The discount costs the holder of 500 calls 5,000.
TEST_F(BadPrint, AnOptionsDiscountCountsWhileTheLedgersArePaused) {
    const AccountId holder = add_account(blueprint.firm, 3000, {{alfa_call, 0, 500}});
    const AccountId rich = add_account(blueprint.firm, 1e6, {{alfa_call, 0, 500}});
    start();
    for (const AccountId account : {holder, rich, geared})
        ASSERT_TRUE(insist(0, order(account, 1), 1s));
    world().run_for(100ms);
    const auto set_ledgers = [&](Fault fault) {
        for (std::uint32_t each = 0; each < blueprint.settings.topology.ledgers; ++each)
            cluster().apply(fault, {Role::ledger, each});
    };
    set_ledgers(Fault::pause);
    cluster().market().set(alfa_call, price_near(0.3),
                           prices::Remark::of(/*is_confirmed=*/false, 1));
    for (const Duration wait : {15ms, 200ms}) {
        world().run_for(wait);
        EXPECT_EQ(reason(0, order(holder, 1)), Reason::price_move);
        EXPECT_EQ(reason(0, order(rich, 1)), Reason::none);
        EXPECT_EQ(reason(0, order(geared, 1)), Reason::none);
    }
    set_ledgers(Fault::resume);
}

// The model has the call at about 1.56, and a lot is for ten shares.
TEST_F(BadPrint, ABidPaysForAllThatItIsAboveADiscountedPrice) {
    const AccountId bidder = add_account(blueprint.firm, 2000);
    start();
    const Order bid = order(roomy, 1, alfa_call);
    const double plain = charge(bid, 0.5);
    cluster().market().set(alfa_call, price_near(blueprint.firm.contract(alfa_call).volatility),
                           prices::Remark::of(/*is_confirmed=*/false, 1));
    world().run_for(100ms);
    EXPECT_NEAR(charge(bid, 0.5), plain, 0.01);
    EXPECT_NEAR(charge(bid, to_double(bid.price)), plain + 10, 0.01);
    Order at_quote = order(bidder, 200, alfa_call);
    at_quote.price = price_near(0.5);
    EXPECT_EQ(reason(0, at_quote, 200ms), Reason::no_headroom);
    EXPECT_EQ(reason(0, order(bidder, 100, alfa_call), 200ms), Reason::price_move);
}

class DiscountedBid : public BadPrint {
protected:
    void remark(prices::Remark remark) {
        cluster().market().set(alfa_call, price_near(blueprint.firm.contract(alfa_call).volatility),
                               remark);
        world().run_for(100ms);
    }
};

TEST_F(DiscountedBid, PaysTheDiscountOnlyOnceThroughAnAmend) {
    start();
    remark(prices::Remark::of(/*is_confirmed=*/false, 1));
    Order bid = order(roomy, 10, alfa_call);
    const Ticket& open = ask(0, bid, 200ms);
    world().run_for(100ms);
    bid.price = price_near(to_double(bid.price) + 0.01);
    const Ticket& raised = cluster().gateway(0).amend(open, bid, 200ms);
    world().run_for(300ms);
    ASSERT_TRUE(raised.approved());
    EXPECT_NEAR(to_double(raised.answer.value_or(Answer{}).charge), 1, 0.01);
}

// The bid holds about 11,800, and 16,800 once it is marked during the print.
TEST_F(DiscountedBid, HoldsItNoLongerOnceThePrintHasEnded) {
    Contract deep = blueprint.firm.contract(alfa_call);
    deep.strike = 80;
    const InstrumentId call =
        blueprint.firm.add(Instrument{"DEEP", blueprint.firm.instrument(alfa).sector, deep})
            .value();
    const AccountId bidder = add_account(blueprint.firm, 17'000);
    start();
    ASSERT_TRUE(ask(0, order(bidder, 100, call), 200ms).approved());
    const Price volatility = price_near(deep.volatility + 0.0001);
    cluster().market().set(call, volatility, prices::Remark::of(/*is_confirmed=*/false, 5));
    world().run_for(500ms);
    EXPECT_FALSE(insist(0, order(bidder, 300), 300ms));
    cluster().market().set(call, volatility, {});
    EXPECT_TRUE(insist(0, order(bidder, 300), 1s));
}

TEST_F(DiscountedBid, PaysItUntilANewFeedHasQuotedTheOption) {
    start();
    const Order bid = order(roomy, 1, alfa_call);
    const double plain = charge(bid, to_double(bid.price));
    remark(prices::Remark::of(/*is_confirmed=*/false, 1));
    remark({prices::Remark::inherited_bit});
    EXPECT_NEAR(charge(bid, to_double(bid.price)), plain + 10, 0.01);
    remark({});
    EXPECT_NEAR(charge(bid, to_double(bid.price)), plain, 0.01);
}

}  // namespace
}  // namespace headroom::sim
