#include <gmock/gmock.h>

#include "cluster/sample.h"
#include "model/run.h"
#include "publish/inbox.h"
#include "support/known_issue.h"

namespace headroom::publish {
namespace {

class Published : public testing::Test {
protected:
    FeedResult price(std::string_view symbol, double amount) {
        return inbox.put_price(now += 1ms, symbol, price_near(amount));
    }
    // Zero if it has none.
    double take_tick(InstrumentId id) {
        inbox.take_ticks(ticks);
        const auto found = std::ranges::find(ticks, id, &prices::Tick::underlying);
        return found == ticks.end() ? 0 : to_double(found->price);
    }
    [[nodiscard]] prices::Remark remark_on(InstrumentId id) const {
        const auto found = std::ranges::find(ticks, id, &prices::Tick::underlying);
        return {ticks.at(found - ticks.begin()).remark};
    }
    // Gives the put's next tick.
    double stock_at(double amount) {
        EXPECT_EQ(price("ACME", amount), FeedResult::taken);
        return take_tick(put);
    }
    void quote_put(double true_stock, double volatility) {
        const Contract contract = model::at_tick(firm.contract(put), price_near(volatility));
        EXPECT_EQ(price("ACME-P100", model::value_of(contract, price_near(true_stock))),
                  FeedResult::taken);
    }

    [[nodiscard]] std::shared_ptr<const Reference> with_stock(const std::string& symbol) const {
        auto next = std::make_shared<Reference>(firm);
        std::ignore = next->add(Instrument{symbol, "industry", firm.contract(acme)});
        return next;
    }
    [[nodiscard]] std::shared_ptr<const Reference> with_put_at(double volatility) const {
        Revision revision{.extent = firm.extent(), .edition = firm.edition()};
        revision.contracts.push_back({put, 0, firm.contract(put)});
        revision.contracts[0].contract.volatility = volatility;
        return std::make_shared<Reference>(revise(firm, revision).value());
    }
    // ACME goes from 100 to 50.
    [[nodiscard]] std::shared_ptr<const Reference> after_split() const {
        Revision revision{.extent = firm.extent(), .edition = firm.edition()};
        for (const InstrumentId id : {acme, call, put}) {
            Contract contract = firm.contract(id);
            contract.opening_price = price_near(50);
            contract.strike /= 2;
            revision.contracts.push_back({id, 0, contract});
        }
        return std::make_shared<Reference>(revise(firm, revision).value());
    }

    const InstrumentId acme{0};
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
    EXPECT_EQ(inbox.take_ticks(ticks).alive_at, now);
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
    EXPECT_EQ(inbox.take_ticks(ticks).alive_at, Instant{});
    EXPECT_TRUE(ticks.empty());
    EXPECT_EQ(inbox.volatilities_waiting(), 0U);
}

TEST_F(Published, AConfirmationStandsWhileThePriceKeepsNear) {
    const auto is_confirmed = [&] {
        inbox.take_ticks(ticks);
        return prices::Remark{ticks.at(0).remark}.is_confirmed();
    };
    EXPECT_EQ(inbox.put_confirmation("NOPE"), FeedResult::unknown_symbol);
    EXPECT_EQ(inbox.put_confirmation("ACME"), FeedResult::nothing_published);
    ASSERT_EQ(price("ACME", 60), FeedResult::taken);
    EXPECT_FALSE(is_confirmed());
    ASSERT_EQ(inbox.put_confirmation("ACME"), FeedResult::taken);
    EXPECT_TRUE(is_confirmed());
    for (const auto& [amount, stands] : {std::pair{61, true}, {90, false}, {60, false}}) {
        ASSERT_EQ(price("ACME", amount), FeedResult::taken);
        EXPECT_EQ(is_confirmed(), stands) << amount;
    }
}

TEST_F(Published, APriceUnderParityKeepsTheVolatilityAndTellsTheDiscount) {
    ASSERT_EQ(price("ACME", 80), FeedResult::taken);
    inbox.take_ticks(ticks);
    EXPECT_EQ(price("ACME-P100", 12), FeedResult::no_volatility_fits);
    EXPECT_EQ(take_tick(put), firm.contract(put).volatility);
    EXPECT_NEAR(prices::Remark{ticks.at(0).remark}.discount(),
                model::value_of(firm.contract(put), price_near(80)) - 12, 1e-4);
    ASSERT_EQ(price("ACME-P100", 21), FeedResult::taken);
    inbox.take_ticks(ticks);
    EXPECT_EQ(ticks.at(0).remark, 0U);
}

TEST_F(Published, ADiscountEndsWithThePrintOfTheUnderlyingThatMadeIt) {
    const double at_100 = model::value_of(firm.contract(put), price_near(100));
    ASSERT_EQ(price("ACME", 70), FeedResult::taken);
    EXPECT_EQ(price("ACME-P100", at_100 + 0.01), FeedResult::no_volatility_fits);
    inbox.take_ticks(ticks);
    EXPECT_GT(prices::Remark{ticks.at(1).remark}.discount(), 20);
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    EXPECT_EQ(take_tick(put), firm.contract(put).volatility);
    EXPECT_EQ(ticks.at(1).remark, 0U);
}

TEST_F(Published, AVolatilityEndsWithThePrintOfTheUnderlyingThatImpliedIt) {
    const double stated = firm.contract(put).volatility;
    for (const double print : {130, 102, 97}) {
        stock_at(print);
        quote_put(100, stated);
        quote_put(100, stated);
        ASSERT_GT(std::abs(take_tick(put) / stated - 1), 0.1) << print;
        EXPECT_NEAR(stock_at(100), stated, 1e-4) << print;
    }
}

TEST_F(Published, WhatAQuoteSaysAtBothPricesOutlivesAPrint) {
    stock_at(130);
    quote_put(100, 0.5);
    EXPECT_NEAR(stock_at(100), 0.5, 1e-4);
}

TEST_F(Published, ARealSpikeLeavesNoFalseVolatilityEither) {
    stock_at(110);
    quote_put(110, firm.contract(put).volatility);
    EXPECT_NEAR(stock_at(100), firm.contract(put).volatility, 1e-4);
}

TEST_F(Published, AVolatilityComesBackAfterAFalsePrintOfTheOldPrice) {
    stock_at(130);
    quote_put(130, 0.5);
    ASSERT_LT(stock_at(100), 0.4);
    EXPECT_NEAR(stock_at(130), 0.5, 1e-4);
}

TEST_F(Published, AConfirmedPriceKeepsItsVolatility) {
    stock_at(130);
    quote_put(130, 0.5);
    ASSERT_EQ(inbox.put_confirmation("ACME"), FeedResult::taken);
    EXPECT_NEAR(stock_at(100), 0.5, 1e-4);
}

TEST_F(Published, AQuoteAheadOfItsUnderlyingsFallIsUnprovedUntilTheNext) {
    stock_at(100);
    quote_put(80, 0.4);
    const double read = take_tick(put);
    EXPECT_FALSE(remark_on(put).is_unproved());
    EXPECT_EQ(stock_at(100.5), 0);
    EXPECT_EQ(stock_at(80), read);
    EXPECT_TRUE(remark_on(put).is_unproved());
    quote_put(80, 0.4);
    EXPECT_NEAR(take_tick(put), 0.4, 1e-4);
    EXPECT_FALSE(remark_on(put).is_unproved());
}

TEST_F(Published, APrintThatMakesAQuoteFitEndsNoDiscount) {
    stock_at(80);
    ASSERT_EQ(price("ACME-P100", 12), FeedResult::no_volatility_fits);
    stock_at(95);
    ASSERT_EQ(price("ACME-P100", 12), FeedResult::taken);
    EXPECT_EQ(stock_at(80), firm.contract(put).volatility);
    EXPECT_GT(remark_on(put).discount(), 8);
}

TEST_F(Published, AnOptionsPriceBecomesItsVolatility) {
    ASSERT_EQ(price("ACME", 95), FeedResult::taken);
    for (const double amount : {4.99, 5.0, 99.0}) {
        EXPECT_EQ(price("ACME-P100", amount), FeedResult::no_volatility_fits) << amount;
    }
    Contract dear = firm.contract(put);
    dear.volatility = 0.6;
    ASSERT_EQ(price("ACME-P100", model::value_of(dear, price_near(95))), FeedResult::taken);
    EXPECT_EQ(inbox.volatilities_waiting(), 1U);
    EXPECT_DOUBLE_EQ(take_tick(put), 0.6);
    EXPECT_EQ(inbox.volatilities_waiting(), 0U);
}

TEST_F(Published, AnOptionHasTimeValueOnItsLastDay) {
    Contract last = firm.contract(call);
    last.expiry_days = 0;
    EXPECT_NEAR(model::value_of(last, price_near(100)), 0.443, 1e-3);
    auto next = std::make_shared<Reference>(firm);
    const InstrumentId id = next->add(Instrument{"TODAY", "industry", last}).value();
    inbox.follow(next);
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    ASSERT_EQ(price("TODAY", 0.6), FeedResult::taken);
    EXPECT_NEAR(take_tick(id), 0.406, 1e-3);
    last.retired = 1;
    EXPECT_EQ(model::value_of(last, price_near(101)), 1);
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
    inbox.inherit(std::array{UnderlyingPrice{put, 0, price_near(0.9)}});
    EXPECT_EQ(inbox.volatilities_waiting(), 0U);
}

TEST_F(Published, AnOperatorsVolatilityReplacesTheFeedsUntilItsNext) {
    ASSERT_EQ(inbox.put_volatility("ACME-P100", 0.301), FeedResult::taken);
    ASSERT_EQ(inbox.put_volatility("ACME-C100", 0.4), FeedResult::taken);
    EXPECT_DOUBLE_EQ(take_tick(put), 0.301);
    Revision revision{.extent = firm.extent(), .edition = firm.edition()};
    for (const InstrumentId id : {call, put})
        revision.contracts.push_back({id, 0, firm.contract(id)});
    revision.contracts[0].contract.scan_range = 0.2;
    revision.contracts[1].contract.volatility = 0.5;
    inbox.follow(std::make_shared<Reference>(revise(firm, revision).value()));
    EXPECT_DOUBLE_EQ(take_tick(put), 0.5);
    EXPECT_EQ(ticks.size(), 1U);
    ASSERT_EQ(inbox.put_volatility("ACME-P100", 0.301), FeedResult::taken);
    EXPECT_DOUBLE_EQ(take_tick(put), 0.301);
}

TEST_F(Published, AnEarlierFeedsVolatilityStandsOnlyWhereThereIsNoOther) {
    ASSERT_EQ(inbox.put_volatility("ACME-C100", 0.4), FeedResult::taken);
    inbox.inherit(std::array{UnderlyingPrice{call, 0, price_near(0.9)},
                             UnderlyingPrice{put, 0, price_near(0.8)}});
    EXPECT_DOUBLE_EQ(take_tick(call), 0.4);
    EXPECT_EQ(ticks.back().price, price_near(0.8));
    EXPECT_TRUE(prices::Remark{ticks.back().remark}.is_inherited());
    ASSERT_EQ(inbox.put_volatility("ACME-P100", 0.8), FeedResult::taken);
    EXPECT_DOUBLE_EQ(take_tick(put), 0.8);
    EXPECT_EQ(ticks.back().remark, 0U);
}

TEST_F(Published, AnOptionsPriceIsNotReadAgainstAStocksFromBeforeItsSplit) {
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    const auto split = after_split();
    inbox.follow(split, {awaiting(acme, price_near(100), price_near(50))});
    const double worth = model::value_of(split->contract(put), price_near(50));
    EXPECT_EQ(price("ACME-P100", worth), FeedResult::no_underlying_price);
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    EXPECT_EQ(price("ACME-P100", worth), FeedResult::no_underlying_price);
    ASSERT_EQ(price("ACME", 50), FeedResult::taken);
    ASSERT_EQ(price("ACME-P100", worth), FeedResult::taken);
    EXPECT_NEAR(take_tick(put), firm.contract(put).volatility, 1e-4);
}

TEST_F(Published, ASplitUndoesOnlyVolatilitiesThatWereReadAtTheOldStrikeInNewShares) {
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    ASSERT_EQ(price("ACME-P100", 6), FeedResult::taken);
    ASSERT_EQ(price("ACME", 50), FeedResult::taken);
    ASSERT_EQ(price("ACME-C100", 2), FeedResult::taken);
    ASSERT_GT(take_tick(call), 1);
    inbox.follow(after_split());
    EXPECT_DOUBLE_EQ(take_tick(call), firm.contract(call).volatility);
    EXPECT_EQ(ticks.size(), 1U);
}

TEST_F(Published, ValuesThatComeBeforeTheSymbolsAreKeptForThem) {
    Inbox early;
    const auto imported = with_stock("NEW");
    Contract dear = firm.contract(put);
    dear.volatility = 0.6;
    const Price worth = price_near(model::value_of(dear, price_near(95)));
    EXPECT_EQ(early.put_price(now, "ACME-P100", worth), FeedResult::taken);
    EXPECT_EQ(early.put_price(now, "ACME", price_near(95)), FeedResult::taken);
    EXPECT_EQ(early.put_price(now, "NEW", price_near(50)), FeedResult::taken);
    EXPECT_EQ(early.put_price(now, "NOPE", price_near(1)), FeedResult::taken);
    EXPECT_EQ(early.put_price(now, "BOLT", Price{}), FeedResult::taken);
    early.confirm(imported);
    EXPECT_FALSE(early.take_ticks(ticks).voids_rest);
    ASSERT_EQ(ticks.size(), 3U);
    EXPECT_EQ(ticks[1].underlying, imported->find_instrument("NEW"));
    EXPECT_EQ(ticks[1].price, price_near(50));
    EXPECT_NEAR(to_double(ticks[2].price), 0.6, 1e-4);
    EXPECT_THAT(early.unpriced(), testing::Contains("BOLT"));
}

TEST_F(Published, APriceStaysWithItsSymbolThroughARestore) {
    inbox.follow(with_stock("DEAR"));
    ASSERT_EQ(price("DEAR", 500), FeedResult::taken);
    ASSERT_EQ(price("ACME", 101), FeedResult::taken);
    inbox.confirm(with_stock("DEAR"));
    EXPECT_FALSE(inbox.take_ticks(ticks).voids_rest);

    inbox.confirm(with_stock("CHEAP"));
    EXPECT_TRUE(inbox.take_ticks(ticks).voids_rest);
    ASSERT_EQ(ticks.size(), 1U);
    EXPECT_EQ(ticks[0].price, price_near(101));
    EXPECT_THAT(inbox.unpriced(), testing::Contains("CHEAP"));
    EXPECT_EQ(price("DEAR", 500), FeedResult::unknown_symbol);
    EXPECT_EQ(price("CHEAP", 10), FeedResult::taken);
}

TEST_F(Published, ARenameThatIsFirstSeenAfreshIsNoRestore) {
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    const Revision rename{.extent = firm.extent(),
                          .edition = firm.edition(),
                          .labels = {{acme, "APEX", firm.instrument(acme).sector}}};
    inbox.confirm(std::make_shared<Reference>(revise(firm, rename).value()));
    EXPECT_FALSE(inbox.take_ticks(ticks).voids_rest);
    EXPECT_THAT(inbox.unpriced(), testing::Not(testing::Contains("APEX")));
    EXPECT_EQ(price("ACME", 90), FeedResult::taken);
    EXPECT_EQ(take_tick(acme), 90);
}

TEST_F(Published, AFormerSymbolStandsUntilTheSourceUsesTheNewOne) {
    ASSERT_EQ(price("ACME", 100), FeedResult::taken);
    const Revision rename{.extent = firm.extent(),
                          .edition = firm.edition(),
                          .labels = {{acme, "APEX", firm.instrument(acme).sector}}};
    inbox.follow(std::make_shared<Reference>(revise(firm, rename).value()));
    EXPECT_EQ(price("ACME", 90), FeedResult::taken);
    EXPECT_EQ(take_tick(acme), 90);
    EXPECT_EQ(price("APEX", 91), FeedResult::taken);
    EXPECT_EQ(price("ACME", 5), FeedResult::unknown_symbol);
    EXPECT_EQ(take_tick(acme), 91);
}

TEST_F(Published, AnInheritedVolatilityFollowsTheLedgersAlsoAfterAnOperatorsAndARestore) {
    const auto inherit = [&](double volatility) {
        inbox.inherit(std::array{UnderlyingPrice{put, 0, price_near(volatility)}});
        return take_tick(put);
    };
    inbox.follow(with_stock("GONE"));
    EXPECT_DOUBLE_EQ(inherit(0.3), 0.3);
    EXPECT_DOUBLE_EQ(inherit(0.6), 0.6);
    inbox.confirm(std::make_shared<Reference>(firm));
    EXPECT_DOUBLE_EQ(inherit(0.7), 0.7);
    inbox.follow(with_put_at(0.5));
    EXPECT_DOUBLE_EQ(take_tick(put), 0.5);
    EXPECT_TRUE(remark_on(put).is_inherited());
    EXPECT_DOUBLE_EQ(inherit(0.8), 0.8);
}

TEST_F(Published, AVolatilityThatIsNewerThanAnOperatorsStands) {
    const auto stated = with_put_at(0.5);
    inbox.hear_of(stated->edition());
    ASSERT_EQ(inbox.put_volatility("ACME-P100", 0.7), FeedResult::taken);
    inbox.follow(stated);
    EXPECT_DOUBLE_EQ(take_tick(put), 0.7);

    inbox.confirm(std::make_shared<Reference>(firm));  // A restore.
    inbox.follow(stated);
    EXPECT_DOUBLE_EQ(take_tick(put), 0.5);
}

TEST_F(Published, KnownIssueAVolatilityGivenWhileWhollyCutOffOutranksAnOperatorsOlderOne) {
    const auto stated = with_put_at(0.5);
    ASSERT_EQ(inbox.put_volatility("ACME-P100", 0.7), FeedResult::taken);
    inbox.follow(stated);
    support::known_issue("cut-off-feed-keeps-old-volatility", take_tick(put),
                         {.right = 0.7, .wrong = 0.5});
}

}  // namespace
}  // namespace headroom::publish
