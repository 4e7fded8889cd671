#include <gmock/gmock.h>

#include "cluster/sample.h"
#include "journal/journal.h"
#include "model/run.h"
#include "publish/reviser.h"

namespace headroom::publish {
namespace {

class Published : public testing::Test {
protected:
    FeedResult price(std::string_view symbol, double amount) {
        return inbox.put_price(now += 1ms, symbol, price_near(amount));
    }

    const Reference firm = cluster::sample_reference();
    const InstrumentId call{8};
    const InstrumentId put{9};
    Inbox inbox{std::make_shared<Reference>(firm)};
    Instant now;
    std::vector<prices::Tick> ticks;
};

TEST_F(Published, OnlyTheLastPriceOfASymbolWaits) {
    for (const double amount : {101, 102, 103}) ASSERT_EQ(price("ACME", amount), FeedResult::taken);
    ASSERT_EQ(price("CRUDE", -37), FeedResult::taken);
    EXPECT_EQ(inbox.take_ticks(ticks), now);
    ASSERT_EQ(ticks.size(), 2U);
    EXPECT_EQ(ticks[0].price, price_near(103));
    EXPECT_EQ(ticks[1].price, price_near(-37));
    EXPECT_THAT(inbox.unpriced(),
                testing::ElementsAre("BOLT", "CHIP", "DATA", "EMBR", "FUND", "INDEX"));
}

TEST_F(Published, ABadValueChangesNothingAndProvesNoLife) {
    EXPECT_EQ(price("NOPE", 1), FeedResult::unknown_symbol);
    for (const double amount : {0.0, -1.0, 2e9})
        EXPECT_EQ(price("ACME", amount), FeedResult::bad_price);
    EXPECT_EQ(inbox.put_price(now, "CRUDE", market_price), FeedResult::bad_price);
    EXPECT_EQ(price("ACME-P100", 5), FeedResult::no_underlying_price);
    EXPECT_EQ(inbox.put_volatility("NOPE", 0.3), FeedResult::unknown_symbol);
    EXPECT_EQ(inbox.put_volatility("ACME", 0.3), FeedResult::not_an_option);
    for (const double volatility : {0.0, -0.3, 30.0, HUGE_VAL, std::nan("")}) {
        EXPECT_EQ(inbox.put_volatility("ACME-P100", volatility), FeedResult::bad_volatility);
    }
    EXPECT_EQ(inbox.take_ticks(ticks), Instant{});
    EXPECT_TRUE(ticks.empty());
    EXPECT_EQ(inbox.volatilities_waiting(), 0U);
}

TEST_F(Published, AnOptionsPriceBecomesItsVolatility) {
    ASSERT_EQ(price("ACME", 95), FeedResult::taken);
    for (const double amount : {4.99, 5.0, 99.0}) {
        EXPECT_EQ(price("ACME-P100", amount), FeedResult::no_volatility_fits) << amount;
    }
    Contract dear = firm.contract(put);
    dear.volatility = 0.6;
    ASSERT_EQ(price("ACME-P100", model::value_of(dear, price_near(95))), FeedResult::taken);
    EXPECT_EQ(inbox.take_volatilities(), (Volatilities{{put, 0.6}}));
    EXPECT_EQ(inbox.volatilities_waiting(), 1U);
}

TEST_F(Published, NothingPassesToTheNextInstrumentInAPlace) {
    ASSERT_EQ(price("CRUDE", 80), FeedResult::taken);
    auto next = std::make_shared<Reference>(firm);
    next->vacate(InstrumentId{7});
    next->vacate(put);
    const InstrumentId gas =
        next->add(Instrument{"GAS", "energy", firm.contract(InstrumentId{7})}).value();
    ASSERT_TRUE(next->add(Instrument{"ACME-P90", "industry", firm.contract(put)}));
    ASSERT_EQ(index_of(gas), 7U);
    inbox.follow(next);
    EXPECT_THAT(inbox.unpriced(), testing::Contains("GAS"));
    EXPECT_EQ(price("CRUDE", 80), FeedResult::unknown_symbol);
    ASSERT_EQ(price("GAS", 3), FeedResult::taken);
    inbox.take_ticks(ticks);
    ASSERT_EQ(ticks.size(), 1U);
    EXPECT_EQ(ticks[0].underlying, gas);
    Volatilities wanted{{put, 0.9}};
    EXPECT_TRUE(revision_for(wanted, *next, 0.05).contracts.empty());
}

TEST_F(Published, ASmallMoveOfAVolatilityMakesNoRevision) {
    Volatilities wanted{{call, 0.31}, {put, 0.32}};
    const Revision revision = revision_for(wanted, firm, 0.05);
    EXPECT_EQ(wanted, (Volatilities{{put, 0.32}}));
    const Reference after = revise(firm, revision).value();
    EXPECT_EQ(after.contract(put).volatility, 0.32);
    EXPECT_EQ(after.contract(call), firm.contract(call));
    EXPECT_TRUE(revision_for(wanted, after, 0.05).contracts.empty());
}

TEST_F(Published, OfTooManyVolatilitiesTheLargestMovesGoFirst) {
    Reference many = firm;
    Volatilities wanted;
    for (std::size_t count = 0; count <= revised_at_once_max; ++count) {
        const auto id =
            many.add(Instrument{fmt::format("P{}", count), "industry", firm.contract(put)});
        wanted[id.value()] = count == 7 ? 0.4 : 0.5;
    }
    const Revision first = revision_for(wanted, many, 0.05);
    EXPECT_LT(wire::encode(first).size(), journal::entry_bytes_max / 2 - 4096);
    const Revision second = revision_for(wanted, revise(many, first).value(), 0.05);
    ASSERT_EQ(second.contracts.size(), 1U);
    EXPECT_EQ(second.contracts[0].contract.volatility, 0.4);
}

}  // namespace
}  // namespace headroom::publish
