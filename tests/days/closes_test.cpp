// Closing prices that are in doubt, and checks that must not be passed unseen.
#include "days/days.h"
#include "operate/changes.h"

namespace headroom::operate {
namespace {

class Closes : public Days {
protected:
    using Days::Days;

    // On the last day of puts at 80, of which NEW is short 20, ACME falls from 100 to 45.
    void close_after_a_crash() {
        open_the_last_day();
        ASSERT_EQ(run("move-prices 0.45 ACME").exit_code, 0);
        wait_for([](const ShardView& view) { return !view.awaited.empty(); });
        close();
    }
    // To 60, which is no split's.
    void close_after_a_jump() {
        open_the_last_day();
        ASSERT_EQ(run("move-prices 0.6 ACME").exit_code, 0);
        const std::size_t acme = index_of(id_of("ACME"));
        wait_for([&](const ShardView& view) { return view.prices[acme] == price_near(60); });
        close();
    }
    // The feed stops on that price. NEW is short 20 puts at 95.
    void close_after_a_small_step(double factor) {
        open_the_last_day(95);
        ASSERT_EQ(run(fmt::format("move-prices {} ACME", factor)).exit_code, 0);
        const std::size_t acme = index_of(id_of("ACME"));
        wait_for(
            [&](const ShardView& view) { return view.prices[acme] == price_near(100 * factor); });
        close();
        must(cluster_->kill("feed:0"));
        wait_for([](const ShardView& view) { return view.prices_fresh == 0; });
    }
    void open_the_last_day(int strike = 80) {
        order("close-day");
        wait_for([](const ShardView& view) { return view.has_closes != 0; });
        order("open-day --date 2027-03-19");
        write("puts.csv",
              fmt::format("{}PUT,ACME,,put,100,,,{},2027-03-19,0.3\n", option_header, strike));
        write("new.csv", "account,desk,kind,equity\nNEW,d,client,1000000\n");
        write("held.csv", "account,symbol,quantity\nNEW,PUT,-20\n");
        order("import --instruments puts.csv --accounts new.csv --positions held.csv");
    }
    void close() {
        order("close-day");
        wait_for([](const ShardView& view) { return view.has_closes != 0; });
    }
    void wait_for(const std::function<bool(const ShardView&)>& holds) {
        ASSERT_TRUE(eventually([&] {
            return holds(must(session_->look({.brief = 1, .with_market = 1}, 30s)).message);
        }));
    }
};

TEST_F(Closes, OptionsExpireAtACrashsPriceOnceItIsConfirmed) {
    close_after_a_crash();
    EXPECT_THAT(refusal("open-day"), HasSubstr("closed at 45 as if it had split"));
    order("unrestrict ACME");
    order("open-day");
    EXPECT_EQ(positions("NEW"), (Lots{{"ACME", 2000}}));
}

TEST_F(Closes, AnImportOnALaterDayHasItsEquityAtTheLastClose) {
    ASSERT_EQ(run("move-prices 1.19 ACME").exit_code, 0);
    const std::size_t acme = index_of(id_of("ACME"));
    wait_for([&](const ShardView& view) { return view.prices[acme] == price_near(119); });
    order("close-day");
    wait_for([](const ShardView& view) { return view.has_closes != 0; });
    order("open-day");
    write("new.csv", "account,desk,kind,equity\nLONG,d,client,20000\nCALLS,d,client,20000\n");
    write("held.csv", "account,symbol,quantity\nLONG,ACME,1000\nCALLS,ACME-C100,5\n");
    order("import --accounts new.csv --positions held.csv");
    EXPECT_NEAR(cash("LONG"), 20'000 - 119'000, 0.01);
    for (const char* name : {"LONG", "CALLS"}) {
        ASSERT_TRUE(eventually([&] { return account(name).row.valued != 0; }));
        EXPECT_NEAR(to_double(account(name).row.equity), 20'000, 0.01) << name;
    }
}

TEST_F(Closes, AHolderIsNotImportedAtACloseThatMayBeASplits) {
    close_after_a_crash();
    write("new.csv", "account,desk,kind,equity\nLONG,d,client,20000\n");
    write("held.csv", "account,symbol,quantity\nLONG,ACME,1000\n");
    EXPECT_THAT(refusal("import --accounts new.csv --positions held.csv"),
                HasSubstr("ACME, which closed as if it had split"));
}

TEST_F(Closes, ACloseThatWasABadPrintExpiresNothing) {
    close_after_a_crash();
    ASSERT_EQ(run("move-prices 2.2 ACME").exit_code, 0);
    wait_for([](const ShardView& view) { return view.awaited.empty(); });
    order("open-day");
    EXPECT_EQ(positions("NEW"), Lots{});
}

TEST_F(Closes, NothingExpiresAtAJumpThatTheFeedCorrects) {
    close_after_a_jump();
    EXPECT_THAT(refusal("open-day"), HasSubstr("closed at 60, which may be a bad print"));
    ASSERT_EQ(run("move-prices 1.65 ACME").exit_code, 0);
    wait_for([](const ShardView& view) { return view.doubted_closes.empty(); });
    order("open-day");
    EXPECT_EQ(positions("NEW"), Lots{});
}

TEST_F(Closes, OptionsExpireAtAJumpOnceItIsConfirmed) {
    close_after_a_jump();
    EXPECT_THAT(refusal("delist ACME --price 60"), HasSubstr("which no trade, deposit or price"));
    order("unrestrict ACME");
    wait_for([](const ShardView& view) { return view.doubted_closes.empty(); });
    order("open-day");
    EXPECT_EQ(positions("NEW"), (Lots{{"ACME", 2000}}));
}

TEST_F(Closes, OptionsExpireAtASmallStepThatDecidesThemOnceItIsConfirmed) {
    close_after_a_small_step(0.93);
    EXPECT_THAT(refusal("open-day"),
                HasSubstr("'PUT' is held and expires, but 'ACME' closed at 93 just after 100"));
    order("confirm-prices ACME");
    order("open-day");
    EXPECT_EQ(positions("NEW"), (Lots{{"ACME", 2000}}));
}

TEST_F(Closes, OrAtTheCloseThatALoadStates) {
    close_after_a_small_step(0.93);
    std::filesystem::create_directory(folder_ / "files");
    write("files/instruments.csv",
          "symbol,sector,kind,multiplier,price,scan_range\nACME,tech,stock,1,100,0.12\n");
    write("files/accounts.csv", "account,desk,kind,equity\n");
    write("files/positions.csv", "account,symbol,quantity\n");
    order("load files --date 2027-03-22 --apply");
    wait_for([](const ShardView& view) { return view.before_closes.empty(); });
    order("open-day");
    EXPECT_EQ(positions("NEW"), Lots{});
}

TEST_F(Closes, ASmallStepThatDecidesNoExpiryHoldsUpNoNight) {
    close_after_a_small_step(1.07);
    wait_for([](const ShardView& view) { return !view.before_closes.empty(); });
    order("open-day");
    EXPECT_EQ(positions("NEW"), Lots{});
}

class BriefDoubts : public Closes {
protected:
    BriefDoubts() : Closes(3, 1, [](config::ClusterFile& file) { file.settings.gain_wait = 3s; }) {}
};

TEST_F(BriefDoubts, ACloseStandsIfThePriceGoesOnTheSameWay) {
    close_after_a_jump();
    const ShardView closed = must(session_->look({.brief = 1, .with_market = 1}, 30s)).message;
    if (closed.doubted_closes.empty()) GTEST_SKIP() << "too slow to see the close in doubt";
    ASSERT_EQ(run("move-prices 0.7 ACME").exit_code, 0);
    wait_for([](const ShardView& view) { return view.doubted_closes.empty(); });
    const ShardView view = must(session_->look({.brief = 1, .with_market = 1}, 30s)).message;
    EXPECT_EQ(price_among(view.closes, id_of("ACME")), price_near(60));
}

TEST_F(Closes, ALoadNeedsNoFeed) {
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    close();
    must(cluster_->kill("feed:0"));
    wait_for([](const ShardView& view) { return view.prices_fresh == 0; });
    edit("files/positions.csv", "A002,BOLT,1000", "A002,BOLT,750");
    order("load files --date 2027-03-22 --apply");
    EXPECT_EQ(positions("A002").at("BOLT"), 750);
}

TEST_F(Closes, ASmallSplitThatALoadBroughtNeedsConfirmingByWhoeverHasSeenTheCheck) {
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    order("close-day");
    edit("files/instruments.csv", ",stock,1,100", ",stock,1,90.91");
    order("load files --date 2027-03-22 --apply --confirm");
    EXPECT_THAT(refusal("split ACME 11:10 --price 100"), HasSubstr("the new shares already?"));

    Request approved{.action = "split",
                     .fields = {{"symbol", "ACME"},
                                {"ratio", "11:10"},
                                {"price", "100"},
                                {"confirm", "true"},
                                {"who", "tester"},
                                {"why", "a drill"}},
                     .seconded = true,
                     .lines_seen = std::make_shared<std::vector<std::string>>()};
    const ChangeReport unseen = must(perform_change(*session_, approved, 30s));
    ASSERT_EQ(unseen.stage, ChangeReport::Stage::unconfirmed);
    approved.lines_seen = std::make_shared<std::vector<std::string>>(unseen.lines);
    EXPECT_EQ(must(perform_change(*session_, approved, 30s)).stage, ChangeReport::Stage::sent);
}

}  // namespace
}  // namespace headroom::operate
