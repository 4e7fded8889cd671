// What a new day may not guess: its date, a settlement price, or that a source has had a trade.
#include "days/night.h"
#include "ledger/revisited_prices.h"
#include "ledger/unsettled_alert.h"
#include "operate/calendar.h"
#include "operate/morning.h"

namespace headroom::operate {
namespace {

class Quiet : public Night {
protected:
    // What the feed publishes when its source gives this.
    double published(const std::string& symbol, double price) {
        inbox_.follow(std::make_shared<Reference>(ours()));
        inbox_.put_price({}, symbol, price_near(price));
        std::vector<prices::Tick> ticks;
        inbox_.take_ticks(ticks);
        feed_.prices.resize(ours().instruments().size());
        for (const prices::Tick& each : ticks) feed_.prices[index_of(each.underlying)] = each.price;
        return to_double(feed_.prices[index_of(id_of(symbol))]);
    }
    void open_without_a_load(Date day) {
        Revision revision{ours().extent(), ours().edition(), 1,
                          static_cast<std::uint32_t>(day - ours().date()), day};
        const std::vector<InstrumentId> outlived = books_->noted_figures().live_stocks();
        keep_superseded_prices(revision, ours(), {outlived.begin(), outlived.end()});
        books_->apply(Command{.kind = CommandKind::open_day, .revision = {revision}});
        books_->apply(Command{.kind = CommandKind::close_day});
    }
    static Files oil(int price, const char* expiry) {
        return {fmt::format("OIL,,oil,future,10,{},0.1,,{}\n", price, expiry),
                "A,d,client,100000\n", "A,OIL,-10\n"};
    }

    publish::Inbox inbox_;
};

TEST_F(Quiet, ARolledFutureTakesNoOldCloseUntilItTrades) {
    found(oil(70, "2027-03-19"));
    int day = 0;
    for (const auto& [price, expiry] : {std::pair{76, "2027-03-24"},
                                        {76, "2027-03-24"},
                                        {78, "2027-03-24"},
                                        {90, "2027-04-20"}}) {
        load(oil(price, expiry), monday + day++);
        EXPECT_EQ(published("OIL", 70), price) << day;
        trade_a_day();
    }
    open_without_a_load(monday + 4);
    EXPECT_EQ(published("OIL", 70), 90);
    EXPECT_EQ(ours().contract(id_of("OIL")).expiry_days, 25);
}

TEST_F(Quiet, ALaterContractMonthIsARollThoughTheFutureHasNoExpiry) {
    const auto files = [](int price, const char* month) {
        return Files{
            .instruments = fmt::format("OIL,,oil,future,1000,{},0.1,,,,,,,{}", price, month),
            .positions = "A,OIL,-10\n",
            .last_column = "contract_month"};
    };
    found(files(70, "2027-04"));
    EXPECT_THAT(load(files(76, "2027-05")).objections, IsEmpty());
    EXPECT_EQ(published("OIL", 70), 76);
}

TEST_F(Quiet, ADividendCountsOnceUntilItsStockTrades) {
    const Files paid{"ACME,,tech,stock,1,90,0.12\n"};
    found({});
    for (const Date day : {monday, monday + 1}) {
        EXPECT_THAT(load(paid, day).objections, IsEmpty());
        EXPECT_EQ(published("ACME", 100), 90);
        trade_a_day();
    }
    open_without_a_load(monday + 2);
    EXPECT_EQ(published("ACME", 100), 90);
    books_->apply(records::StocksFollowed{.outlived = {{id_of("ACME"), 0, price_near(100)}}});
    load(paid, monday + 3);
    EXPECT_EQ(published("ACME", 100), 100);
}

TEST_F(Quiet, TheFeedsWordEndsAWaitForTicksThatTheLedgerMissed) {
    found({});
    load({"ACME,,tech,stock,1,99,0.12\n"});
    const auto waits_at = [&](double price) {
        published("ACME", price);
        books_->apply(ledger::news_in({inbox_.revisited()}, *books_));
        return books_->would_count_a_dividend_twice({}, std::array{price_near(100)});
    };
    EXPECT_TRUE(waits_at(100));
    EXPECT_THAT(ledger::news_in({{{id_of("ACME"), 0, price_near(101)}}}, *books_).outlived,
                IsEmpty());
    published("ACME", 99.1);
    EXPECT_FALSE(waits_at(100));
}

class Morning : public Night {
protected:
    static Files files(const std::string& time) {
        return {.instruments =
                    "IDX,,index,stock,1,4990,0.08,,,,cash\n"
                    "C,IDX,,call,100,,,5000,2027-03-19,0.15,,,," +
                    time + "\nF,,index,future,10,4990,0.08,,2027-03-19,,,,," + time,
                .accounts = "A,d,client,500000\n",
                .positions = "A,C,-10\nA,F,1\n",
                .last_column = "settlement_time"};
    }
    Result<Plan> settle(const std::string& symbol, double price) {
        Plan plan{.revision = {ours().extent(), ours().edition()}};
        const std::vector<AccountDetail> books = details();
        const Market market(ours(), feed_);
        return plan_settlement(plan, {ours(), books, market}, id_of(symbol), price_near(price))
            .map([&] {
                books_->apply(Command{.kind = CommandKind::revise, .revision = {plan.revision}});
                return plan;
            });
    }
};

TEST_F(Morning, HoldersWaitUntilThePriceIsGiven) {
    for (const char* founded : {"open", ""}) {
        found(files(founded));
        load(files("open"));
        const double before = cash();
        books_->apply(Command{.kind = CommandKind::open_day});
        EXPECT_THAT(books_->leftovers_of({}).prices, IsEmpty());
        EXPECT_EQ(lots("C"), -10);
        feed_.prices[index_of(id_of("IDX"))] = price_near(5290);
        EXPECT_THAT(must(settle("IDX", 5300)).objections, IsEmpty());
        EXPECT_TRUE(books_->awaits_price({}));
        EXPECT_THAT(must(settle("F", 53'000)).objections, ElementsAre(HasSubstr("A: equity")));
        EXPECT_FALSE(books_->awaits_price({}));
        EXPECT_NEAR(cash(), before - 300'000 + 530'000, 1e-6);
        EXPECT_THAT(support::error_of(settle("IDX", 5300)), HasSubstr("no position"));
    }
}

TEST_F(Morning, TheNextStatementEndsTheWaitToo) {
    found(files("open"));
    load(files("open"));
    trade_a_day();
    EXPECT_TRUE(books_->awaits_price({}));
    EXPECT_THAT(
        load({"IDX,,index,stock,1,4990,0.08\n", "A,d,client,500000\n", ""}, monday + 1).objections,
        IsEmpty());
    EXPECT_FALSE(books_->awaits_price({}));
    EXPECT_EQ(cash(), 500'000);
}

TEST_F(Morning, ACloseThatTheMarketHasLeftSettlesUnaskedOnlyIfTheFilesSaySo) {
    for (const auto& [time, price, objections] :
         {std::tuple{"", 5300, 1U}, {"", 5010, 0U}, {"close", 5300, 0U}}) {
        found(files(time));
        feed_.has_closes = 1;
        feed_.prices[index_of(id_of("IDX"))] = price_near(price);
        EXPECT_EQ(load(files(time)).objections.size(), objections) << time << price;
        EXPECT_THAT(books_->account({}).positions(), IsEmpty());
    }
}

std::int64_t wall_at(Date day, int hour) {
    return (std::chrono::days(day - Date{}) + std::chrono::hours(hour)) / 1ns;
}

TEST(Calendar, ADayThatTheClockHasPassedIsNotOpenedUnnamed) {
    const auto opens = [](std::int64_t last, std::int64_t now) {
        return check_unnamed_day(friday, monday, {.dated_wall_ns = last}, now).has_value();
    };
    // In New York, in Tokyo, and on the evening before.
    for (const int hour : {13, -1, -22}) {
        EXPECT_TRUE(opens(wall_at(friday, hour), wall_at(monday, hour))) << hour;
        EXPECT_EQ(opens(wall_at(friday, hour), wall_at(monday + 1, hour)), hour == -22) << hour;
    }
    // A drill, whose dates are not the clock's or whose days are short.
    EXPECT_TRUE(opens(wall_at(friday + 100, 13), wall_at(friday + 104, 13)));
    EXPECT_TRUE(opens(wall_at(monday, 21), wall_at(monday, 22)));
}

TEST(Calendar, AFirmThatOpensOnTheEveIsAskedOnTheEveningOfAHoliday) {
    for (int hour = 0; hour < 24; ++hour) {
        const std::int64_t last = wall_at(friday + -1, hour);
        const auto opens = [&](Date day, int at) {
            const Recent recent{.dated_wall_ns = last, .opened_wall_ns = last};
            return check_unnamed_day(friday, monday, recent, wall_at(day, at)).has_value();
        };
        for (const Date day : {friday, monday + -1}) EXPECT_TRUE(opens(day, hour)) << hour;
        EXPECT_TRUE(opens(monday, hour - 6)) << hour;
        EXPECT_FALSE(opens(monday, hour - 1)) << hour;
    }
}

TEST(Calendar, AnImportsWeekendIsNotCountedAsOneDay) {
    for (const Date day : {friday + -1, friday}) {
        const Recent recent{.imports = {{day}}};
        EXPECT_EQ(check_unnamed_day({}, {}, recent, 0).has_value(), day != friday);
    }
}

TEST(Recent, OpeningAnOpenDayCountsNoDay) {
    const Command import{.kind = CommandKind::add_instruments,
                         .amount = dated_import(monday, {1}, {2})};
    const Command open{.kind = CommandKind::open_day};
    const Command close{.kind = CommandKind::close_day};
    const Recent recent = recent_changes(std::array{&import, &open, &close, &open, &open}, {});
    EXPECT_EQ(recent.imports.at(0).counted_to, monday + 1);
}

TEST(DateAlert, ComesBeforeTheNextDaysMarketsOpenButNotInADrill) {
    EXPECT_TRUE(ledger::is_behind_clock(monday, wall_at(monday, 19), wall_at(monday + 1, 7)));
    EXPECT_FALSE(ledger::is_behind_clock(monday, wall_at(monday, 13), wall_at(monday + 1, 1)));
    for (const int days : {-100, 100}) {
        EXPECT_FALSE(
            ledger::is_behind_clock(monday, wall_at(monday + days, 0), wall_at(monday + 101, 0)));
    }
}

}  // namespace
}  // namespace headroom::operate
