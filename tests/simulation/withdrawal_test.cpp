// Money leaves an account only if its positions can spare it wherever their prices truly are.
#include "bad_print.h"
#include "protocol/client_terms.h"
#include "simulation/late_import.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

class DoubtedWithdrawal : public BadPrint {
protected:
    // No run sees the purchase, which leaves 8,000 of room.
    void buy() {
        start();
        set_workers(Fault::kill);
        ASSERT_TRUE(ask(0, filling(order(account, 1000)), 200ms).approved());
        world().run_for(100ms);
    }
    void TearDown() override {
        set_workers(Fault::start);
        BadPrint::TearDown();
    }
    void set_workers(Fault fault) {
        for (std::uint32_t each = 0; each < blueprint.settings.topology.risk_workers; ++each)
            cluster().apply(fault, {Role::risk, each});
    }
    bool withdraws(double amount) {
        command({.kind = CommandKind::transfer,
                 .flag = 1,
                 .target = raw(account),
                 .amount = money_below(-amount)});
        return !cluster().tool().given().back().is_rejected;
    }

    AccountId account = add_account(blueprint.firm, 20'000, {});
};

TEST_F(DoubtedWithdrawal, TakesNoGainOfAPrintOfAnySize) {
    buy();
    for (const double price : {104, 111, 120, 150, 1000}) {
        print(alfa, price, 200ms);
        ASSERT_FALSE(withdraws(8100)) << price;
        print(alfa, 100, 200ms);
    }
    EXPECT_TRUE(withdraws(7900));
}

TEST_F(DoubtedWithdrawal, CountsTheLossOfACrashThatIsInDoubt) {
    buy();
    print(alfa, 70, 200ms);
    EXPECT_FALSE(withdraws(100));
}

// The ledgers start again in a closed day, and hear no price.
class NightWithdrawal : public DoubtedWithdrawal {
protected:
    void close() {
        command({.kind = CommandKind::close_day, .scope = Scope::firm});
        world().run_for(2s);
    }
    void restart() {
        cluster().apply(Fault::pause, feed);
        for (const Fault fault : {Fault::kill, Fault::start}) {
            for (const NodeId node : world().nodes()) {
                if (node.role == Role::ledger || node.role == Role::prices)
                    cluster().apply(fault, node);
            }
        }
        world().run_for(4s);
    }
    void TearDown() override {
        cluster().apply(Fault::resume, feed);
        command({.kind = CommandKind::open_day, .scope = Scope::firm});
        DoubtedWithdrawal::TearDown();
    }

    const NodeId feed{Role::feed, 0};
};

// The fall leaves 14,000 of equity, and 11,280 of margin.
TEST_F(NightWithdrawal, IsJudgedAtTheClose) {
    buy();
    print(alfa, 94, 200ms);
    confirm(200ms);
    close();
    restart();
    EXPECT_FALSE(withdraws(2800));
    EXPECT_TRUE(withdraws(1900));
}

// The files' price leaves 15,000 of equity, and 11,400 of margin.
TEST_F(NightWithdrawal, LosesAFallThatTheLoadStatesOnlyOnce) {
    buy();
    close();
    Contract stock = blueprint.firm.contract(alfa);
    stock.opening_price = price_near(95);
    command({.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(),
                           .starts_day = 1,
                           .contracts = {{alfa, 0, stock}}}}});
    set_workers(Fault::start);
    world().run_for(2s);
    restart();
    EXPECT_FALSE(withdraws(3700));
    EXPECT_TRUE(withdraws(3500));
}

// At the close of 110, a 50% account with 1,000 shares and the bid has 1,000 to spare.
class NightPowerCall : public NightWithdrawal {
protected:
    std::uint64_t orders_after_withdrawing(double amount) {
        account = add_account(blueprint.firm, 85'000, {{alfa, 0, 1000}});
        start();
        print(alfa, 110, 200ms);
        confirm();
        TermsRow row{{.scope = Scope::account, .owner = raw(account)}};
        row.values[Term::margin] = term::one / 2;
        command(command_for(row));
        Order bid = order(account, 1020);
        bid.price = price_near(100);
        bid.handling.time_in_force = TimeInForce::good_till_cancelled;
        EXPECT_TRUE(insist(0, bid, 2s));
        if (has_print_at_close) print(alfa, 200, 100ms);
        close();
        restart();
        command({.kind = CommandKind::transfer,
                 .target = raw(account),
                 .amount = money_below(-amount)});
        world().run_for(4s);
        const std::uint64_t at_night = open_orders();
        cluster().market().set(alfa, price_near(107));
        cluster().apply(Fault::resume, feed);
        world().run_for(3s);
        EXPECT_EQ(at_night, has_print_at_close ? 1 : open_orders());
        return open_orders();
    }

    bool has_print_at_close = false;
};

TEST_F(NightPowerCall, LetsNoMorningsFallCancelABidThatFittedAtTheClose) {
    EXPECT_EQ(orders_after_withdrawing(100), 1);
}

TEST_F(NightPowerCall, KnownIssueLetsNoMorningsFallCancelItAfterACloseInDoubt) {
    has_print_at_close = true;
    support::known_issue("night-restart-defers-a-power-call", orders_after_withdrawing(100),
                         {.right = 1, .wrong = 0});
}

TEST_F(NightPowerCall, CancelsOneThatDidNot) { EXPECT_EQ(orders_after_withdrawing(2000), 0); }

TEST_F(NightWithdrawal, TakesNoGainOfACloseThatIsInDoubt) {
    blueprint.settings.gain_wait = 60s;
    buy();
    print(alfa, 120, 200ms);
    close();
    restart();
    EXPECT_FALSE(withdraws(8100));
    EXPECT_TRUE(withdraws(5000));
}

TEST_F(NightWithdrawal, IsNotJudgedAtAnEarlierDaysClose) {
    buy();
    print(alfa, 94, 200ms);
    confirm(2s);
    restart();
    close();
    EXPECT_FALSE(withdraws(2800));
}

TEST_F(NightWithdrawal, IsNotJudgedAtACloseThatTheMarketHasLeft) {
    buy();
    close();
    print(alfa, 94, 200ms);
    confirm(2s);
    restart();
    EXPECT_FALSE(withdraws(2800));
}

// The fall takes 5,280 from a room of 8,000, and the print seems to give back 3,400.
TEST_F(DoubtedWithdrawal, LetsNoDoubtedGainHideALossInAnotherName) {
    account = add_account(blueprint.firm, 8000, {{alfa, 0, 1000}, {bravo, 0, 1000}});
    start();
    set_workers(Fault::kill);
    print(alfa, 94, 200ms);
    confirm(200ms);
    print(bravo, 44, 200ms);
    EXPECT_FALSE(withdraws(2800));
    EXPECT_TRUE(withdraws(2600));
}

TEST_F(DoubtedWithdrawal, CountsALossOnTheLastHoldingOfALargeBook) {
    std::vector<Position> positions;
    Contract stock = blueprint.firm.contract(alfa);
    for (int each = 0; each < 8200; ++each) {
        stock.underlying = InstrumentId{blueprint.firm.extent().instruments};
        const Instrument instrument{fmt::format("S{}", each), "metals", stock};
        positions.push_back({blueprint.firm.add(instrument).value(), 0, 1});
    }
    positions.back().quantity = 1000;
    account = add_account(blueprint.firm, 8000, positions);
    blueprint.run_time_per_holding = 1us;
    start();
    set_workers(Fault::kill);
    print(positions.back().instrument, 98, 100ms);
    EXPECT_FALSE(withdraws(6300));
    EXPECT_TRUE(withdraws(6200));
}

TEST_F(DoubtedWithdrawal, CountsTheOrdersAtASilentExchange) {
    start();
    set_workers(Fault::kill);
    ASSERT_TRUE(ask(0, order(account, 1000), 200ms).approved());
    world().run_for(200ms);
    const NodeId exchange{Role::exchange, blueprint.settings.topology.exchange_of(alfa)};
    cluster().apply(Fault::pause, exchange);
    world().run_for(1s);
    EXPECT_FALSE(withdraws(8100));
    EXPECT_TRUE(withdraws(7000));
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_FALSE(withdraws(1100));
    cluster().apply(Fault::start, leader);
    cluster().apply(Fault::resume, exchange);
}

TEST_F(DoubtedWithdrawal, WaitsForAHeldFill) {
    add_late_entries(blueprint);
    const InstrumentId unknown{blueprint.firm.extent().instruments - 1};
    buy();
    cluster().tool().trade_outside(
        {.price = price_near(50), .account = account, .instrument = unknown, .quantity = 70});
    world().run_for(50ms);
    EXPECT_FALSE(withdraws(100));
    command(late_stock_import(blueprint.firm));
    command(late_account_import(blueprint.firm));
    world().run_for(200ms);
    EXPECT_TRUE(withdraws(100));
}

}  // namespace
}  // namespace headroom::sim
