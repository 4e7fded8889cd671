#include "ledger/lending/till.h"

#include <gtest/gtest.h>

#include <thread>

namespace headroom::ledger {
namespace {

constexpr AccountId borrower{3};

ShardPlaces odd_places() { return {Placement({.shards = 2}), 1}; }

LoanAsk ask_for(std::uint64_t number, std::int64_t need, std::int64_t want) {
    return {.shard = 1,
            .account = borrower,
            .incarnation = Incarnation{9},
            .epoch = 5,
            .number = number,
            .need = {need},
            .want = {want}};
}

std::int64_t lent(Till& till, const LoanAsk& ask) {
    return till.lend(ask).value_or(LoanReply{.amount = {-1}}).amount.micros;
}

TEST(Till, LendsAllOfANeedOrNothingAndAtMostHalfOfTheRest) {
    Till till(odd_places(), 8);
    till.open(5);
    till.put(borrower, {1000});
    EXPECT_EQ(lent(till, ask_for(1, 1001, 2000)), 0);
    EXPECT_EQ(lent(till, ask_for(2, 10, 40)), 40);
    EXPECT_EQ(lent(till, ask_for(3, 160, 2000)), 560);
    EXPECT_EQ(lent(till, ask_for(4, 200, 2000)), 300);
    EXPECT_EQ(till.take(borrower, {1000}), Money{100});
}

TEST(Till, ARefillGetsAtMostHalfOfWhatIsLeftAndAPingNothing) {
    Till till(odd_places(), 8);
    till.open(5);
    till.put(borrower, {1000});
    EXPECT_EQ(lent(till, ask_for(1, 0, 0)), 0);
    EXPECT_EQ(lent(till, ask_for(2, 0, 200)), 200);
    EXPECT_EQ(lent(till, ask_for(3, 0, 2000)), 400);
    EXPECT_EQ(lent(till, ask_for(4, 0, 9000)), 200);
}

TEST(Till, IgnoresRepeatsOtherTermsAndOtherShardsAccounts) {
    Till till(odd_places(), 8);
    till.open(5);
    till.put(borrower, {1000});
    ASSERT_EQ(lent(till, ask_for(2, 1, 1)), 1);
    std::vector<LoanAsk> bad(5, ask_for(3, 1, 1));
    bad[0].number = 2;
    bad[1].epoch = 4;
    bad[2].account = AccountId{2};
    bad[3].account = AccountId{101};
    bad[3].number = 4;
    bad[4] = ask_for(5, -5, 1);
    for (const LoanAsk& ask : bad) EXPECT_LE(lent(till, ask), 0);
    EXPECT_EQ(till.take(borrower, money_max), Money{999});
    till.close();
    EXPECT_FALSE(till.lend(ask_for(6, 1, 1)));
}

class Drawers : public testing::Test {
protected:
    Drawers() {
        till.open(5);
        till.drawer_of(borrower).fill([](std::size_t s) { return s < 2 ? 100.0F : 0.0F; }, 1000);
    }
    LoanReply lend(std::uint16_t first, std::uint16_t second, float slope = 0) {
        const std::int64_t need =
            money_above(std::max<float>({1.0F * first, 1.0F * second, slope})).micros;
        const ByScenario lack{1, slope, {first, second}};
        return till.lend(ask_for(++number, need, need), &lack).value();
    }

    Till till{odd_places(), 8};
    std::uint64_t number = 0;
};

TEST_F(Drawers, LendEachScenariosRoomOnce) {
    EXPECT_NEAR(lend(70, 0).spare, 30, 1e-3);
    EXPECT_EQ(lend(20, 90).by_scenario, 1);
    const LoanReply refusal = lend(5, 11);
    EXPECT_EQ(refusal.by_scenario, 0);
    EXPECT_EQ(refusal.scenario, 1);
    float booked = 0;
    till.take_scenario_loans([&](const ScenarioLoan& loan) { booked += loan.amounts[0]; });
    EXPECT_EQ(booked, 90);
}

TEST_F(Drawers, LendNoMoreSlopeThanTheyHave) {
    EXPECT_EQ(lend(1, 0, 600).by_scenario, 1);
    EXPECT_EQ(lend(0, 1, 600).by_scenario, 0);
}

TEST_F(Drawers, MoneyMakesUpWhatTheyLack) {
    till.put(borrower, money_above(60));
    const LoanReply reply = lend(150, 20);
    EXPECT_EQ(reply.by_scenario, 1);
    EXPECT_NEAR(to_double(reply.amount), 51, 0.01);
    EXPECT_EQ(lend(11, 0).amount, Money{});
}

TEST(Till, EveryUnitIsLentOrTakenBackOnce) {
    Till till(odd_places(), 8);
    till.open(5);
    std::atomic<std::int64_t> replied = 0;
    std::jthread lender([&](const std::stop_token& stop) {
        for (std::uint64_t number = 1; !stop.stop_requested(); ++number) {
            replied += lent(till, ask_for(number, 3, 5));
        }
    });
    std::int64_t put = 0;
    std::int64_t taken = 0;
    std::int64_t booked = 0;
    const auto book = [&] {
        for (Loan loan; till.next_loan(loan);) booked += loan.amount.micros;
    };
    for (; put < 200'000 || booked == 0; put += 10) {
        till.put(borrower, {10});
        taken += till.take(borrower, {4}).micros;
        book();
    }
    lender = {};
    book();
    EXPECT_EQ(booked, replied);
    EXPECT_EQ(put, taken + booked + till.take(borrower, money_max).micros);
}

}  // namespace
}  // namespace headroom::ledger
