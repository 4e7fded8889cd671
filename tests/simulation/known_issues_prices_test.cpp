// See journal/room-that-stays-open.md.
#include "bad_print.h"
#include "simulation/credit.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

class KnownIssueOfRoom : public BadPrint {
protected:
    void apply_to(Role role, Fault fault) {
        for (const NodeId node : world().nodes()) {
            if (node.role == role) cluster().apply(fault, node);
        }
    }
    // It needs about 3,750.
    bool comes_to_spend(AccountId account) {
        return insist(0, order(account, 500, delta), 3s) != nullptr;
    }
    static void wrongly(std::string_view name, bool passes) {
        support::known_issue(name, passes, {.right = false, .wrong = true});
    }
};

TEST_F(KnownIssueOfRoom, APrintWithinAQuarterOfARangeMakesNoRoom) {
    start();
    print(alfa, 102.9, 100ms);
    wrongly("tiny-print", comes_to_spend(geared));
}

// At 100 the bid needs 2,300.
TEST_F(KnownIssueOfRoom, APrintThatIsNoJumpMakesNoNewOrderCheaper) {
    const AccountId bidder = add_account(blueprint.firm, 1500);
    start();
    print(alfa, 111, 100ms);
    wrongly("small-print-prices-new-order", insist(0, order(bidder, 100), 1s) != nullptr);
}

// At 100 the bid counts as 1,800, though it can lose only 1,260 once it has filled.
TEST_F(KnownIssueOfRoom, ABidAtALowJumpCountsAtThePriceThatWasLeft) {
    const AccountId bidder = add_account(blueprint.firm, 1500);
    start();
    print(alfa, 70, 100ms);
    wrongly("low-jump-prices-bid", insist(0, order(bidder, 150), 1s) != nullptr);
}

// At 90 the bid needs 20,800.
TEST_F(KnownIssueOfRoom, APrintThatIsNoJumpFreesNoAdoptedOrder) {
    const AccountId bidder = add_account(blueprint.firm, 21'000);
    start();
    ASSERT_TRUE(ask(1, order(bidder, 1000), 200ms).approved());
    print(alfa, 90, 100ms);
    confirm(500ms);
    cluster().apply(Fault::kill, gateway_node(1));
    world().run_for(2s);
    print(alfa, 105, 100ms);
    const bool passes = comes_to_spend(bidder);
    cluster().apply(Fault::start, gateway_node(1));
    wrongly("small-print-frees-adopted-order", passes);
}

using GainOfAPrint = KnownIssueOfRoom;

// The confirmed fall leaves 1,200, and the order needs 4,200.
TEST_F(GainOfAPrint, HidesNoLossInAnotherNameBeforeTheNextRun) {
    const AccountId holder =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {corn, 0, -1000}});
    start();
    apply_to(Role::risk, Fault::kill);
    print(alfa, 90, 100ms);
    confirm(500ms);
    const Order more = order(holder, 700, bravo);
    ASSERT_FALSE(insist(0, more, 1s));
    print(corn, 18.6, 100ms);
    const bool passes = insist(0, more, 3s) != nullptr;
    apply_to(Role::risk, Fault::start);
    EXPECT_FALSE(passes);
}

// After the confirmed fall there is no room for the order, which needs 4,500.
TEST_F(GainOfAPrint, HidesNoLossInItsOwnSector) {
    const AccountId holder =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {bravo, 0, -2000}});
    start();
    apply_to(Role::risk, Fault::kill);
    print(alfa, 90, 100ms);
    confirm(500ms);
    const Order more = order(holder, 600, delta);
    ASSERT_FALSE(insist(0, more, 1s));
    print(bravo, 36, 100ms);
    const bool passes = insist(0, more, 3s) != nullptr;
    apply_to(Role::risk, Fault::start);
    EXPECT_FALSE(passes);
}

// Likewise, though the prints are in most names.
TEST_F(GainOfAPrint, HidesNoLossThatHasLastedWhileTheWholeMarketIsInDoubt) {
    const AccountId holder =
        add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}, {bravo, 0, -2000}});
    start();
    apply_to(Role::risk, Fault::kill);
    print(alfa, 90, 100ms);
    confirm(500ms);
    const Order more = order(holder, 600, delta);
    ASSERT_FALSE(insist(0, more, 1s));
    std::vector<InstrumentId> others = blueprint.firm.underlyings();
    std::erase_if(others, [](InstrumentId id) { return id == alfa || id == delta; });
    cluster().market().move(others, 0.9);
    world().run_for(100ms);
    const bool passes = insist(0, more, 3s) != nullptr;
    apply_to(Role::risk, Fault::start);
    EXPECT_FALSE(passes);
}

// The fall is too small to be doubted. It leaves 17,500, and the order needs 18,700.
TEST_F(GainOfAPrint, HidesNoLossThatComesWithIt) {
    const AccountId holder =
        add_account(blueprint.firm, 20'000, {{alfa, 0, 1000}, {corn, 0, -1000}});
    start();
    apply_to(Role::risk, Fault::kill);
    ASSERT_TRUE(insist(0, order(holder, 1, delta), 1s));
    cluster().market().set(alfa, price_near(97.2));
    print(corn, 18.6, 100ms);
    const bool passes = insist(0, order(holder, 1600), 3s) != nullptr;
    EXPECT_TRUE(passes || insist(0, order(holder, 1400), 3s));
    apply_to(Role::risk, Fault::start);
    EXPECT_FALSE(passes);
}

// Likewise, but the print is in the sector of the fall.
TEST_F(KnownIssueOfRoom, ASmallPrintHidesNoSmallLossInItsOwnSector) {
    const AccountId holder =
        add_account(blueprint.firm, 20'000, {{alfa, 0, 1000}, {bravo, 0, -2000}});
    start();
    apply_to(Role::risk, Fault::kill);
    print(alfa, 97.2, 100ms);
    const Order more = order(holder, 2500, delta);
    ASSERT_FALSE(insist(0, more, 1s));
    print(bravo, 36, 100ms);
    const bool passes = insist(0, more, 3s) != nullptr;
    apply_to(Role::risk, Fault::start);
    wrongly("small-print-hides-small-loss", passes);
}

// The bid needs about 15,600, and 10,000 more at the quote.
class BidAboveADiscount : public KnownIssueOfRoom {
protected:
    void quote_discount(float discount) {
        cluster().market().set(alfa_call, price_near(blueprint.firm.contract(alfa_call).volatility),
                               prices::Remark::of(/*is_confirmed=*/false, discount));
        world().run_for(100ms);
    }
    bool has_room() { return insist(0, order(bidder, 500), 3s) != nullptr; }

    const AccountId bidder = add_account(blueprint.firm, 27'000);
};

TEST_F(BidAboveADiscount, CountsItOnceItIsAdopted) {
    start();
    quote_discount(1);
    ASSERT_TRUE(ask(1, order(bidder, 1000, alfa_call), 200ms).approved());
    world().run_for(100ms);
    cluster().apply(Fault::kill, gateway_node(1));
    world().run_for(3s);
    EXPECT_FALSE(has_room());
    quote_discount(0);
    world().run_for(2 * gain_wait);
    EXPECT_TRUE(has_room());
    cluster().apply(Fault::start, gateway_node(1));
}

TEST_F(BidAboveADiscount, CountsItThoughItWasOpenBeforeTheQuote) {
    start();
    print(alfa, 130, 100ms);
    confirm();
    // The call is worth about 25. The bid needs about 15,100, and 9,000 more at the quote.
    ASSERT_TRUE(ask(1, order(bidder, 100, alfa_call), 200ms).approved());
    world().run_for(100ms);
    quote_discount(9);
    EXPECT_FALSE(has_room());
    quote_discount(0);
    EXPECT_TRUE(has_room());
}

TEST_F(KnownIssueOfRoom, AGapBehindStalledRelaysCountsWithinFiveMilliseconds) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 1), 1s));
    world().run_for(100ms);
    apply_to(Role::prices, Fault::pause);
    print(alfa, 90, 15ms);
    const bool passes = ask(0, order(geared, 1)).approved();
    apply_to(Role::prices, Fault::resume);
    wrongly("gap-behind-stalled-relays", passes);
}

// Without its puts, the holding needs 12,000.
TEST_F(KnownIssueOfRoom, TheCloseOfAHedgePassesNoCreditLimit) {
    const AccountId hedged =
        add_account(blueprint.firm, 1e6, {{alfa, 0, 1000}, {alfa_put, 0, 100}});
    start();
    command(credit_command(
        {{"A7", CreditLevel::account, "", {money_below(10'000), unlimited}, hedged}}));
    world().run_for(100ms);
    ASSERT_TRUE(insist(0, order(hedged, 1), 1s));
    insist(0, filling(closing(hedged, 100, alfa_put)), 1s);
    world().run_for(2s);
    const CreditView view = cluster().tool().credit().value_or(CreditView{});
    wrongly("closed-hedge-passes-credit", view.uses.at(0).booked.margin > money_below(10'000));
}

}  // namespace
}  // namespace headroom::sim
