// Most accounts of a large firm send few orders. What prices do to them must cost few messages.
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class QuietAccount : public Scenario {
protected:
    // Of the account.
    struct Told {
        int usages = 0;
        int terms = 0;
        double unlisted = 0;        // By the last of them.
        int budgets_to_others = 0;  // Than gateway 0.
    };

    QuietAccount() {
        blueprint.settings.topology.shards = 1;
        blueprint.settings.topology.gateways = 12;
        blueprint.post = {6us, 9us};
        blueprint.lenders_spin = true;
    }
    void TearDown() override {
        world().on_send = nullptr;
        Scenario::TearDown();
    }

    void open(double limit, std::vector<Position> positions = {}) {
        account = add_account(blueprint.firm, limit, std::move(positions));
        for (int others = 0; others < 700; ++others) add_account(blueprint.firm, 1000);
        start();
        world().run_for(1s);
        world().on_send = [this](NodeId /*from*/, NodeId to, Frame frame) {
            count(to, frame);
            return true;
        };
    }
    // In steps of 2 ms.
    void slide(double from, double to, int steps) {
        for (int step = 1; step <= steps; ++step, world().run_for(2ms))
            cluster().market().set(alfa, price_near(from + (to - from) * step / steps));
    }

    AccountId account{};
    Told told;

private:
    void count(NodeId to, Frame frame) {
        const auto own = [&](const auto& items) {
            return static_cast<int>(std::ranges::count_if(
                items, [&](const auto& each) { return each.account == account; }));
        };
        world().host(to).dispatch<BudgetReport>(
            frame, [&](const BudgetReport& report) { told.usages += own(report.usage); });
        world().host(to).dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
            (to == gateway_node(0) ? told.terms : told.budgets_to_others) +=
                to == gateway_node(0) ? own(update.terms) : own(update.budgets);
            for (const AccountTerms& each : update.terms)
                if (each.account == account) told.unlisted = each.terms.unlisted.value();
        });
    }
};

// It has room for 10,000, and slack for 2.4 million.
TEST_F(QuietAccount, OnceItIsBusyItsIdleSlopeFollowsItsOrdersAndItCanStillSellAll) {
    open(10'000, {{alfa, 0, 100'000}});
    Order brief = order(account, 1, delta);
    brief.venue_data = venue::fill_after(50'000, 0);
    for (int turn = 0; turn < 600; ++turn, world().run_for(5ms)) ask(0, brief);
    EXPECT_GT(told.unlisted, 0);
    EXPECT_LT(told.unlisted, 20'000);
    EXPECT_TRUE(insist(1, sale(account, 100'000), 100ms));
}

TEST_F(QuietAccount, ItsTermsStandThroughAShockThatTakesAThirdOfItsRoom) {
    open(13'000, {{alfa, 0, 1000}});
    ASSERT_TRUE(insist(0, order(account, 1, delta), 1s));
    world().run_for(2s);
    told = {};
    slide(100, 95, 50);
    EXPECT_EQ(told.terms, 0);
    EXPECT_TRUE(ask(0, order(account, 1, delta)).approved());
}

TEST_F(QuietAccount, AFirstOrderIsNoNewsForOtherGateways) {
    open(50'000, {{alfa, 0, 10'000}});  // A shock would stop it, so no gateway has a stock.
    ASSERT_TRUE(ask(0, order(account, 4)).approved());
    world().run_for(1s);
    EXPECT_EQ(told.budgets_to_others, 0);
}

TEST_F(QuietAccount, WhereTheyHaveStocksItCostsEachAtMostOneBudget) {
    open(100'000);
    ASSERT_TRUE(ask(0, order(account, 40)).approved());
    world().run_for(1s);
    EXPECT_LE(told.budgets_to_others, 11);
}

TEST_F(QuietAccount, NorIsMoreRoom) {
    open(100'000);
    command({.kind = CommandKind::transfer, .target = raw(account), .amount = money_above(10'000)});
    world().run_for(1s);
    EXPECT_EQ(told.budgets_to_others, 0);
}

TEST_F(QuietAccount, AnOrderThatCanNeverFitIsBlockedOnceItsGatewayHasBeenHeard) {
    open(1000);
    EXPECT_FALSE(ask(0, order(account, 200)).approved());
    world().run_for(50ms);
    EXPECT_EQ(reason(0, order(account, 200)), Reason::no_headroom);
}

TEST_F(QuietAccount, ItsOrderIsSeldomReportedAsPricesComeAndGoButNeverTooLow) {
    open(4000);
    ASSERT_TRUE(insist(0, order(account, 100), 1s));
    world().run_for(1s);
    told = {};
    for (int turn = 0; turn < 5; ++turn) {
        slide(100, 97, 30);
        world().run_for(4ms);
        EXPECT_GE(to_double(detail(account).row.held), 100 * (100 - 0.88 * 97));
        slide(97, 100, 30);
    }
    EXPECT_LT(told.usages, 12);
}

}  // namespace
}  // namespace headroom::sim
