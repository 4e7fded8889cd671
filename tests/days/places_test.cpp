// Retired instruments give their places to new ones, and their ids to nobody.
#include "client/names.h"
#include "days/days.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

class Places : public Days {
protected:
    Places() : Days(3, 1, [](config::ClusterFile& file) { file.settings.additions_max = 1; }) {}

    void pass_days(int count) {
        for (int day = 0; day < count; ++day) {
            act("close-day");
            act("open-day");
        }
    }
    std::string listing(const std::string& row) {
        write("new.csv",
              "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,"
              "volatility\n" +
                  row + "\n");
        return "import --instruments new.csv";
    }
    void buy(Ticket ticket) {
        ticket.venue_data = venue::fill_after(100, ticket.quantity);
        wait_until_saved(send(ticket));
        ASSERT_TRUE(eventually([&] { return positions(ticket.account).contains(ticket.symbol); }));
    }
    void trade_outside(InstrumentId instrument) {
        const venue::OutsideTrade trade{.id = ++trades_,
                                        .price = price_near(1),
                                        .account = account("A001").row.account,
                                        .instrument = instrument,
                                        .quantity = 1};
        ASSERT_TRUE(cluster_->client().ask<venue::ExchangeView>({{Role::exchange, 0}}, trade, 30s));
        ASSERT_TRUE(eventually([&] { return exchanges().drop_backlog == 0; }));
    }
    void set_price(InstrumentId id, double price) {
        const venue::MovePrices move{.id = ++trades_, .set = {{id, 0, price_near(price)}}};
        ASSERT_TRUE(cluster_->client().ask<venue::PricesMoved>({{Role::feed, 0}}, move, 30s));
    }
    void expect_held_until_revived(const Lots& lots) {
        EXPECT_EQ(account("A001").row.held_fills, 1);
        EXPECT_TRUE(eventually([&] { return account("A001").row.stop == Reason::recalled; }));
        EXPECT_EQ(positions("A001"), lots);
        EXPECT_TRUE(eventually(
            [&] { return reason({.symbol = "BOLT", .quantity = 1, .price = 42}) == "recalled"; }));
        const Money cash = account("A001").row.cash;
        order("revive account A001");
        EXPECT_EQ(account("A001").row.held_fills, 0);
        EXPECT_EQ(account("A001").row.cash, cash);
        EXPECT_EQ(reason({.symbol = "BOLT", .quantity = 1, .price = 42}), "none");
        EXPECT_EQ(positions("A001"), lots);
    }
    void split_acme() {
        order("split ACME 2:1 --price 100");
        set_price(id_of("ACME"), 50);
        act("open-day");
    }
    double charge(const Ticket& ticket) { return to_double(send(ticket).charge); }

    std::uint64_t trades_ = 0;
};

TEST_F(Places, AnExpiredOptionsPlaceGoesToANewOneAndItsIdToNobody) {
    order(listing("OLD,ACME,,call,100,,,500,0,0.3"));
    const InstrumentId old = id_of("OLD");
    buy({.symbol = "OLD", .quantity = 3, .price = 0.01});
    const std::string old_order = client::text_of(last_id_);
    order("controls --symbol OLD --quantity-max 1");
    order("restrict OLD");
    const std::string next = listing("NEW,BOLT,,put,10,,,50,90,0.3");
    pass_days(2);
    EXPECT_THAT(refusal(next), HasSubstr("additions_max"));
    pass_days(1);
    order(next);
    ASSERT_EQ(index_of(id_of("NEW")), index_of(old));

    for (int life = 0; life < 2; ++life) {
        for (const std::uint32_t gateway : {0, 1}) {
            EXPECT_EQ(reason({.price = 8, .gateway = gateway, .instrument = old}),
                      "unknown_instrument");
            // 10 lots of 10 puts, 8 in the money, lose a little under 15% of BOLT's 42.
            EXPECT_NEAR(charge({.symbol = "NEW", .price = 8, .gateway = gateway}), 560, 70);
        }
        trade_outside(old);
        expect_held_until_revived({{"ACME", 1000}, {"BOLT", -300}});
        EXPECT_THAT(run("explain " + old_order).output, HasSubstr("buy 3 OLD at"));
        EXPECT_THAT(run("actions").output, HasSubstr("restrict OLD"));
        EXPECT_THAT(run("rules").output, Not(HasSubstr("#")));
        for (const char* table : {"approvals", "fills"}) {
            ASSERT_EQ(run(fmt::format("export {} table.csv", table)).exit_code, 0);
            EXPECT_THAT(must(config::read_file(folder_ / "table.csv")),
                        HasSubstr("A001,OLD,buy,3,"));
        }
        if (life == 1) break;
        ASSERT_EQ(run("trim").exit_code, 0);
        restart();
    }
    buy({.symbol = "NEW", .price = 8});
}

TEST_F(Places, ADelistedStocksPricesAreNotItsSuccessors) {
    const InstrumentId old = id_of("ACME");
    act("close-day");
    order("delist ACME --price 100");
    act("open-day");
    pass_days(1);
    // Four places and more are needed, of which additions_max gives one.
    order(
        listing("ACME-C20,ACME,,call,1,,,20,30,0.3\nACME,,space,stock,1,20,0.1,,,\n"
                "ACME-P20,ACME,,put,1,,,20,30,0.3\nMORE,,space,stock,1,7,0.1,,,"));
    const InstrumentId next = id_of("ACME");
    ASSERT_EQ(index_of(next), index_of(old));
    const Ticket ticket{.quantity = 100, .price = 15};
    EXPECT_NEAR(charge(ticket), 200, 5);
    EXPECT_EQ(reason({.instrument = old}), "unknown_instrument");
    buy({.account = "A002", .quantity = 100, .price = 20});
    buy({.account = "A002", .symbol = "ACME-P20", .price = 0.5});

    set_price(next, 30);
    set_price(old, 900);
    set_price(id_of("MORE"), 9);
    ASSERT_TRUE(eventually([&] { return charge({.symbol = "MORE", .price = 5}) > 8.5; }));
    EXPECT_NEAR(charge(ticket), 300, 8);

    const double before = limit("A002");
    restart();
    set_price(next, 30);
    EXPECT_TRUE(eventually([&] { return std::abs(charge(ticket) - 300) < 8; }));
    EXPECT_NEAR(limit("A002"), before, 2000);
    EXPECT_EQ(positions("A002").at("ACME-P20"), 10);
}

TEST_F(Places, AFillThatComesAfterItsExpiryIsExercisedLikeTheOthers) {
    order(listing("OLD,ACME,,call,100,,,50,0,0.3"));
    pass_days(1);
    trade_outside(id_of("OLD"));
    EXPECT_TRUE(eventually([&] {
        return positions("A001") == Lots{{"ACME", 1100}, {"BOLT", -300}};
    }));
}

TEST_F(Places, SoIsOneThatComesADayLaterStillAndAtTheSamePrice) {
    order(listing("OLD,ACME,,call,100,,,90,0,0.3"));
    pass_days(1);
    set_price(id_of("ACME"), 80);
    pass_days(1);
    trade_outside(id_of("OLD"));
    EXPECT_TRUE(eventually([&] {
        return positions("A001") == Lots{{"ACME", 1100}, {"BOLT", -300}};
    }));
}

TEST_F(Places, AFillThatComesAfterADelistingIsPaidOut) {
    const InstrumentId old = id_of("ACME");
    act("close-day");
    order("delist ACME --price 101");
    act("open-day");
    const Money before = account("A001").row.cash;
    trade_outside(old);
    EXPECT_TRUE(
        eventually([&] { return account("A001").row.cash == before + Money{100'000'000}; }));
    EXPECT_EQ(positions("A001"), (Lots{{"BOLT", -300}}));
}

TEST_F(Places, AFillInAnOptionThatExpiredBeforeASplitIsHeld) {
    order(listing("OLD,ACME,,put,100,,,90,0,0.3"));
    pass_days(1);
    act("close-day");
    split_acme();
    trade_outside(id_of("OLD"));
    expect_held_until_revived({{"ACME", 2000}, {"BOLT", -300}});
}

TEST_F(Places, SoIsOneInAStockOrItsOptionThatComesAfterTheirSplit) {
    order(listing("LIVE,ACME,,call,100,,,100,30,0.3"));
    act("close-day");
    order("split ACME 2:1 --price 100");
    trade_outside(id_of("ACME"));
    set_price(id_of("ACME"), 50);
    restart();
    trade_outside(id_of("LIVE"));
    trade_outside(id_of("BOLT"));
    EXPECT_EQ(account("A001").row.held_fills, 2);
    EXPECT_EQ(positions("A001"), (Lots{{"ACME", 2000}, {"BOLT", -299}}));
}

TEST_F(Places, ASplitStocksFillsAreHeldOnlyUntilItCanTradeAgain) {
    act("close-day");
    order("split ACME 2:1 --price 100");
    act("open-day");
    trade_outside(id_of("ACME"));
    set_price(id_of("ACME"), 50);
    ASSERT_TRUE(eventually(
        [&] { return reason({.account = "A002", .quantity = 1, .price = 40}) == "none"; }));
    expect_held_until_revived({{"ACME", 2000}, {"BOLT", -300}});
    trade_outside(id_of("ACME"));
    EXPECT_EQ(positions("A001").at("ACME"), 2001);
}

TEST_F(Places, AnExpiredOptionsFillInTheNightOfTheSplitDeliversSharesToBeSplit) {
    order(listing("OLD,ACME,,call,100,,,50,0,0.3"));
    pass_days(1);
    act("close-day");
    trade_outside(id_of("OLD"));
    split_acme();
    EXPECT_EQ(positions("A001"), (Lots{{"ACME", 2200}, {"BOLT", -300}}));
}

TEST_F(Places, AnExpiredOptionKeepsItsPlaceForAsLongAsItIsHeld) {
    order(listing("OLD,ACME,,call,100,,,500,0,0.3"));
    pass_days(1);
    act("close-day");
    split_acme();
    EXPECT_THAT(refusal("correct A001 OLD 1 --price 0"), HasSubstr("can no longer be settled"));
    // As an earlier release allowed.
    const Position lot{id_of("OLD"), 0, 1};
    const Revision correction{.extent = session_->reference()->extent(),
                              .edition = session_->reference()->edition(),
                              .commands_seen = session_->commands_seen(0),
                              .adjustments = {{.positions = {lot}}}};
    const Command command{.id = 1,
                          .kind = CommandKind::revise,
                          .who = "ops",
                          .why = "drill",
                          .revision = {correction}};
    ASSERT_EQ(session_->submit({.command = command}, 40s).state, CommandState::in_force);
    pass_days(3);
    EXPECT_EQ(positions("A001").at("OLD"), 1);
    EXPECT_THAT(refusal(listing("NEW,BOLT,,put,10,,,50,90,0.3")), HasSubstr("additions_max"));
    order("correct A001 OLD -1 --price 0");
    pass_days(1);
    order(listing("OLD,BOLT,,put,10,,,50,90,0.3"));
    EXPECT_EQ(reason({.symbol = "OLD", .price = 8}), "none");
}

}  // namespace
}  // namespace headroom::operate
