// Nights on which an expiry, a split and a dividend meet.
#include "days/night.h"
#include "operate/morning.h"
#include "protocol/past.h"
#include "support/known_issue.h"

namespace headroom::operate {
namespace {

using testing::Contains;

std::string listed(double price, double strike) {
    return fmt::format(
        "ACME,,tech,stock,1,{0},0.12\nC,ACME,,call,100,,,{1},2027-03-19,0.2\n"
        "P,ACME,,put,100,,,{1},2027-03-19,0.2\n",
        price, strike);
}

TEST_F(Night, OptionsExpireAtTheStrikesOfTheFilesSplit) {
    const Files old{.instruments = listed(100, 90), .positions = "A,ACME,1000\nA,C,-3\nA,P,5\n"};
    found(old);
    Files split{.instruments = listed(50, 45), .positions = "A,ACME,2000\nA,C,-6\nA,P,10\n"};
    EXPECT_THAT(load(split).objections, IsEmpty());
    EXPECT_EQ(lots("ACME"), 1400);
    found(old);
    split.instruments = listed(50, 90);
    EXPECT_THAT([&] { load(split); },
                testing::ThrowsMessage<std::exception>(HasSubstr("not its strike")));
}

TEST_F(Night, AnAssignedWriterHidesNoDividend) {
    const std::string accounts = "A,d,client,250000\nB,d,client,250000\n";
    found({listed(100, 70), accounts, "A,ACME,5000\nB,ACME,5000\nB,C,-50\n"});
    EXPECT_THAT(load({listed(98, 70), accounts, "A,ACME,5000\n"}).objections, IsEmpty());
    EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100));
}

TEST_F(Night, OptionsExpireBeforeThatNightsDividend) {
    const std::string accounts = "A,d,client,250000\nB,d,client,250000\n";
    const std::string held = "A,C,-10\nA,P,-3\nB,ACME,5000\n";
    found({listed(100, 99), accounts, held});
    for (int times = 0; times < 2; ++times) {
        std::string marked = listed(98, 99);
        marked.insert(marked.find("call,100,") + 9, "1");
        marked.insert(marked.find("put,100,") + 8, "0");
        EXPECT_THAT(load({marked, accounts, held}).objections, IsEmpty());
        EXPECT_NEAR(cash() - 98'000, 250'000, 0.01);
        EXPECT_EQ(lots("ACME"), -1000);
        EXPECT_EQ(books_->close_of({}), price_near(98));
    }
}

TEST_F(Night, OptionsExpireBeforeADividendThatNobodyIsPaid) {
    for (const std::string mark : {"", "1"}) {
        found({.instruments = listed(100, 99), .positions = "A,C,-10\n"});
        std::string next = listed(98, 99);
        next.insert(next.find("call,100,") + 9, mark);
        for (int times = 0; times < 2; ++times) {
            EXPECT_THAT(load({.instruments = next, .positions = "A,C,-10\n"}).objections,
                        IsEmpty());
            EXPECT_EQ(lots("ACME"), -1000);
            EXPECT_NEAR(cash() - 98'000, 100'000, 0.01);
            EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100));
        }
    }
}

// The files, with this in an ex_dividend column of ACME's row.
Files saying(const std::string& dividend, Files files) {
    files.instruments.insert(files.instruments.find('\n'), ",,,,,,," + dividend);
    files.last_column = "ex_dividend";
    return files;
}

TEST_F(Night, ALargeFallThatMayBeADividendNobodyIsPaidIsAskedAbout) {
    const Files next{.instruments = listed(90, 99), .positions = "A,C,-10\n"};
    for (const auto& [dividend, shares] : {std::pair{"10", -1000}, {"8", 0}, {"0", 0}}) {
        found({.instruments = listed(100, 99), .positions = next.positions});
        EXPECT_THAT(plan_of(next).objections, ElementsAre(HasSubstr("ex_dividend")));
        for (int times = 0; times < 2; ++times) {
            EXPECT_THAT(load(saying(dividend, next)).objections, IsEmpty()) << dividend;
            EXPECT_EQ(lots("ACME"), shares) << dividend;
            EXPECT_NEAR(cash() + 90.0 * shares, 100'000, 0.01) << dividend;
        }
    }
}

TEST_F(Night, ALargeFallThatTheEquitiesShowIsNotAskedAbout) {
    found({.instruments = listed(100, 99), .positions = "A,C,-10\n"});
    EXPECT_THAT(load({listed(90, 99), "A,d,client,101000\n", "A,C,-10\n"}).objections, IsEmpty());
    EXPECT_EQ(lots("ACME"), 0);
}

TEST_F(Night, AStatedDividendThatNeitherTheCloseNorTheCashBearsOutIsAskedAbout) {
    const std::string held = "A,C,-10\nB,ACME,1000\n";
    const std::string accounts = "A,d,client,100000\nB,d,client,100000\n";
    found({listed(100, 101), accounts, held});
    const auto objections = [&](double price, const std::string& dividend) {
        return plan_of(saying(dividend, {listed(price, 101), accounts, held})).objections;
    };
    EXPECT_THAT(objections(99.76, "0.24"), IsEmpty());
    EXPECT_THAT(objections(99.76, "24"), testing::Contains(HasSubstr("its close 123.76, but")));
    EXPECT_THAT(objections(99.97, "3"), testing::Contains(HasSubstr("its close 102.97, but")));
    EXPECT_THAT(objections(100.2, "0.1"), IsEmpty()) << "no expiry depends on it";
}

TEST_F(Night, AStatedDividendCountsOnceHoweverOftenItIsLoaded) {
    found({});
    for (int times = 0; times < 2; ++times) {
        EXPECT_THAT(load(saying("10", {.instruments = "ACME,,tech,stock,1,90,0.12\n"})).objections,
                    IsEmpty());
        EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100));
        EXPECT_NEAR(cash(), 10'000, 0.01);
    }
}

TEST_F(Night, AFallThatIsStatedToBeNoDividendIsNoneThoughADepositFitsIt) {
    found({});
    load(saying("0", {.instruments = "ACME,,tech,stock,1,98,0.12\n"}));
    EXPECT_EQ(ours().contract({}).superseded_price(), Price{});
}

TEST_F(Night, OptionsExpireBeforeAStatedDividendUnderTheSimulatedFeed) {
    has_own_feed_ = false;
    found({.instruments = listed(100, 99), .positions = "A,C,-10\n"});
    EXPECT_THAT(
        load(saying("2", {.instruments = listed(98, 99), .positions = "A,C,-10\n"})).objections,
        IsEmpty());
    EXPECT_EQ(lots("ACME"), -1000);
    EXPECT_EQ(ours().contract({}).superseded_price(), Price{});
}

TEST_F(Night, ADividendThatIsNegativeOrAnOptionsIsRefused) {
    found({});
    EXPECT_THAT([&] { load(saying("-1", {})); },
                testing::ThrowsMessage<std::exception>(HasSubstr("can't be negative")));
    const Files files{.instruments = acme + "C,ACME,,call,100,,,99,2027-03-19,0.2,,,,1\n",
                      .last_column = "ex_dividend"};
    EXPECT_THAT([&] { load(files); },
                testing::ThrowsMessage<std::exception>(HasSubstr("only a stock has one")));
}

TEST_F(Night, OptionsExpireAtTheLowerCloseIfASecondLoadTakesTheDividendBack) {
    const std::string held = "A,C,-10\nB,ACME,5000\n";
    const std::string accounts = "A,d,client,250000\nB,d,client,250000\n";
    found({listed(100, 99), accounts, held});
    load({listed(98, 99), accounts, held});
    ASSERT_EQ(lots("ACME"), -1000);
    for (int times = 0; times < 2; ++times) {
        load({listed(98, 99), "A,d,client,251000\nB,d,client,240000\n", held});
        EXPECT_EQ(lots("ACME"), 0);
        EXPECT_NEAR(cash(), 251'000, 0.01);
        EXPECT_EQ(ours().contract({}).superseded_price(), Price{});
    }
}

TEST_F(Night, OptionsExpireAtALowerCloseThatTheEquitiesShow) {
    found({.instruments = listed(100, 99), .positions = "A,C,-10\n"});
    EXPECT_THAT(load({listed(98, 99), "A,d,client,101000\n", "A,C,-10\n"}).objections, IsEmpty());
    EXPECT_EQ(lots("ACME"), 0);
    EXPECT_NEAR(cash(), 101'000, 0.01);
    EXPECT_EQ(ours().contract({}).superseded_price(), Price{});
}

TEST_F(Night, AnUnmarkedOptionThatExpiresBeforeADividendMakesNoMoney) {
    const std::string accounts = "A,d,client,250000\nB,d,client,250000\n";
    for (const std::string held : {"P,-3", "P,3", "C,-3", "C,3", "C,-30\nA,ACME,2000"}) {
        const std::string positions = "A," + held + "\nB,ACME,5000\n";
        found({listed(100, 99), accounts, positions});
        for (int times = 0; times < 2; ++times) {
            EXPECT_THAT(load({listed(98, 99), accounts, positions}).objections, IsEmpty()) << held;
            EXPECT_NEAR(cash() + 98.0 * static_cast<double>(lots("ACME")), 250'000, 0.01) << held;
        }
    }
}

TEST_F(Night, ACorrectedStatementShowsItsDividendThoughTheFirstHasSettledAnExpiry) {
    const std::string accounts = "A,d,client,250000\nB,d,client,250000\n";
    for (const std::string held : {"C,10", "C,-10", "P,10", "C,-10\nA,ACME,1500"}) {
        for (const std::string others : {"", "B,ACME,5000\n"}) {
            const std::string positions = fmt::format("A,{}\n{}", held, others);
            const double strike = held[0] == 'C' ? 90 : 110;
            const Files corrected{listed(97, strike), accounts, positions};
            found({listed(100, strike), accounts, positions});
            load(corrected);
            const Buffer alone = wire::encode(std::pair{std::round(cash()), ours().contract({})});
            found({listed(100, strike), accounts, positions});
            load({listed(100, strike), accounts, positions});
            for (int times = 0; times < 2; ++times) {
                EXPECT_THAT(load(corrected).objections, IsEmpty()) << positions;
                EXPECT_EQ(wire::encode(std::pair{std::round(cash()), ours().contract({})}), alone)
                    << positions;
            }
        }
    }
}

TEST_F(Night, ADividendShowsWhateverStrikeHasDeliveredItsShares) {
    for (const double strike : {90.0, 96.5, 99.0, 99.9}) {
        for (const auto& [held, next] : {std::pair{"A,C,10\n", "A,ACME,1000\n"},
                                         {"A,C,-10\n", "A,ACME,-1000\n"},
                                         {"A,P,10\nA,ACME,1000\n", "A,ACME,1000\n"}}) {
            found({.instruments = listed(100, strike), .positions = held});
            const Plan plan =
                load({.instruments = "ACME,,tech,stock,1,96,0.12\n", .positions = next});
            EXPECT_THAT(plan.objections, IsEmpty()) << strike << held;
            EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100)) << strike << held;
        }
    }
}

TEST_F(Night, ADividendThatAnEarlierLoadHasPaidToOthersHidesNoSecondOne) {
    const std::string accounts = "A,d,client,250000\nB,d,client,250000\n";
    const std::string held = "A,ACME,1000\nB,ACME,1000\nB,BOLT,-1000\n";
    const std::string fallen = "ACME,,tech,stock,1,96,0.12\nBOLT,,tech,stock,1,49,0.12\n";
    found({acme + "BOLT,,tech,stock,1,50,0.12\n", accounts, held});
    load({fallen, "A,d,client,250000\n", "A,ACME,1000\n"});
    EXPECT_THAT(load({fallen, accounts, held}).objections, IsEmpty());
    EXPECT_EQ(ours().contract(id_of("ACME")).superseded_price(), price_near(100));
    EXPECT_EQ(ours().contract(id_of("BOLT")).superseded_price(), price_near(50));
}

TEST_F(Night, AnOptionThatIsBookedAfterItsExpiryGetsItsSharesDividend) {
    found({.instruments = listed(100, 90)});
    load({.instruments = listed(96, 90)});
    const double before = cash();
    const Adjustment late{{}, {}, {{id_of("C"), 0, 10}}};
    books_->apply(Command{.kind = CommandKind::revise, .revision = {{.adjustments = {late}}}});
    books_->apply(books_->leftovers_of({}));
    ASSERT_EQ(lots("ACME"), 2000);
    support::known_issue("late_option_lacks_dividend", std::round(cash() - before),
                         {.right = -86'000, .wrong = -90'000});
}

TEST_F(Night, ALoadSettlesABoundedNumberOfPositionsInATurn) {
    Files files{.instruments = acme, .accounts = "", .positions = ""};
    for (int each = 0; each < 200; ++each) {
        files.instruments +=
            fmt::format("C{},ACME,,call,100,,,{},2027-03-19,0.2\n", each, 200 + each);
        files.accounts += fmt::format("A{},d,client,1000\n", each);
        for (int option = 0; option < 200; ++option)
            files.positions += fmt::format("A{},C{},1\n", each, option);
    }
    found(files);
    books_->apply(Command{.kind = CommandKind::revise, .revision = {plan_of(files).revision}});
    const auto is_settled = [](const AccountDetail& book) { return book.positions.empty(); };
    support::known_issue("load_settles_in_one_turn", std::ranges::all_of(details(), is_settled),
                         {.right = false, .wrong = true});
}

TEST_F(Night, ALoadThatIsRepeatedAfterAnothersExpiryKeepsTheDeliveredDividend) {
    const std::string own = "A,d,client,200000\n";
    const std::string other = "B,d,client,100000\n";
    const std::string held = "A,ACME,1000\nA,P,-5\n";
    found({listed(100, 110), own + other, held});
    std::string next = listed(97, 110);
    next.insert(next.find("put,100,") + 8, "10");
    load({next, other, ""});
    load({next, own, held});
    const double once = cash();
    load({next, own, held});
    EXPECT_NEAR(cash(), once, 0.01);
    EXPECT_EQ(books_->final_prices().at(id_of("P")), price_near(100));
}

// ACME falls by 2 and BOLT by 1, which cancel in A.
class CancellingFalls : public Night {
protected:
    static Files at(double acme_price, double bolt_price, const std::string& more_held = {}) {
        return {fmt::format("ACME,,tech,stock,1,{},0.12\nBOLT,,tech,stock,1,{},0.12\n", acme_price,
                            bolt_price),
                "A,d,client,100000\nB,d,client,100000\n",
                "A,ACME,1000\nA,BOLT,-2000\n" + more_held};
    }
    std::pair<double, double> superseded() {
        return {to_double(ours().contract(id_of("ACME")).superseded_price()),
                to_double(ours().contract(id_of("BOLT")).superseded_price())};
    }
};

TEST_F(CancellingFalls, AreDividendsIfAnotherHolderOfOneHasItsCash) {
    found(at(100, 50, "B,ACME,500\n"));
    EXPECT_THAT(load(at(98, 49, "B,ACME,500\n")).objections, IsEmpty());
    EXPECT_EQ(superseded(), std::pair(100.0, 50.0));
}

TEST_F(CancellingFalls, AreNoneIfThatHolderHasLostByIt) {
    found(at(100, 50, "B,ACME,500\n"));
    Files next = at(98, 49, "B,ACME,500\n");
    next.accounts = "A,d,client,100000\nB,d,client,99000\n";
    EXPECT_THAT(load(next).objections, IsEmpty());
    EXPECT_EQ(superseded(), std::pair(0.0, 0.0));
}

TEST_F(CancellingFalls, HoldUpNoNightIfTheBooksAreTheSameEitherWay) {
    found(at(100, 50));
    EXPECT_THAT(load(at(98, 49)).objections, IsEmpty());
}

TEST_F(CancellingFalls, AreAskedAboutIfAHolderIsNotInTheFiles) {
    found(at(100, 50, "B,ACME,500\n"));
    Files next = at(98, 49);
    next.accounts = "A,d,client,100000\n";
    EXPECT_THAT(plan_of(next).objections, ElementsAre(HasSubstr("ACME: it closed at 100")));
    EXPECT_THAT(load(saying("2", next)).objections, IsEmpty());
    EXPECT_EQ(superseded(), std::pair(100.0, 50.0));
}

TEST_F(CancellingFalls, AreAskedAboutOnlyIfOptionsThatExpireWouldEndOtherwise) {
    for (const auto& [strike, objections] : {std::pair{110, 0U}, {50, 1U}}) {
        const auto with_calls = [&, strike = strike](double acme_price, double bolt_price,
                                                     int equity) {
            Files files = at(acme_price, bolt_price, "B,C,1\n");
            files.instruments += fmt::format("C,ACME,,call,100,,,{},2027-03-19,0.2\n", strike);
            files.accounts = fmt::format("A,d,client,100000\nB,d,client,{}\n", equity);
            return files;
        };
        found(with_calls(100, 50, 100'000));
        EXPECT_EQ(plan_of(with_calls(98, 49, strike < 100 ? 99'800 : 100'000)).objections.size(),
                  objections);
    }
}

class PairBesideADividend : public Night {
protected:
    // ACME pays the dividend. The falls of BOLT and COG cancel in their only holder.
    void load_after(double dividend, double fall) {
        const auto listing = [](double payer, double pair) {
            return fmt::format(
                "ACME,,tech,stock,1,{0},0.12\nBOLT,,tech,stock,1,{1},0.12\n"
                "COG,,tech,stock,1,{1},0.12\n",
                payer, pair);
        };
        const std::string held = "A,ACME,5000\nA,BOLT,1000\nA,COG,-1000\n";
        found({.instruments = listing(100, 100 + fall), .positions = held});
        load({.instruments = listing(100 - dividend, 100), .positions = held});
        EXPECT_EQ(ours().contract(id_of("ACME")).superseded_price(), price_near(100));
    }
    bool has_paid(const char* symbol) {
        return ours().contract(id_of(symbol)).superseded_price() != Price{};
    }
};

TEST_F(PairBesideADividend, FallsThatCancelBesideADividendAreNone) {
    load_after(2, 0.5);
    for (const char* symbol : {"BOLT", "COG"}) EXPECT_FALSE(has_paid(symbol));
}

TEST_F(PairBesideADividend, NorAreThoseThatAreDeeperThanIt) {
    load_after(0.5, 2);
    for (const char* symbol : {"BOLT", "COG"}) EXPECT_FALSE(has_paid(symbol));
}

TEST_F(Night, AFallThatIsNoDividendTakesNoCashOfThoseThatAre) {
    const auto listing = [](double acme, double bolt, double cog) {
        return fmt::format(
            "ACME,,tech,stock,1,{},0.12\nBOLT,,tech,stock,1,{},0.12\nCOG,,tech,stock,1,{},0.12\n",
            acme, bolt, cog);
    };
    const std::string held =
        "A,ACME,3000\nA,BOLT,3000\nB,ACME,-2000\nB,BOLT,1000\nB,COG,-500\nC,ACME,2000\n"
        "C,BOLT,1000\n";
    found(
        {listing(100, 60, 50), "A,d,client,500000\nB,d,client,500000\nC,d,client,500000\n", held});
    // Only BOLT's fall has cost its holders anything.
    const Plan plan = load(
        {listing(98, 58.5, 49), "A,d,client,495500\nB,d,client,498500\nC,d,client,498500\n", held});
    EXPECT_THAT(plan.objections, IsEmpty());
    EXPECT_EQ(ours().contract(id_of("ACME")).superseded_price(), price_near(100));
    EXPECT_EQ(ours().contract(id_of("BOLT")).superseded_price(), Price{});
    EXPECT_EQ(ours().contract(id_of("COG")).superseded_price(), price_near(50));
}

TEST_F(Night, WhatAMorningSettlementCostsIsADailyLoss) {
    const Files files{.instruments = acme + "C,ACME,,call,100,,,100,2027-03-19,0.2,cash,,,open\n",
                      .positions = "A,C,-10\n",
                      .last_column = "settlement_time"};
    // Earlier releases gave it no flag.
    for (const auto& [flag, start] :
         {std::pair<std::uint8_t, int>{books_an_outcome, 0}, {0, -6000}}) {
        found(files);
        load(files);
        books_->apply(Command{.kind = CommandKind::open_day});
        records::DaysStarted started;
        started.equities.emplace_back();
        books_->apply(started);
        Plan plan;
        must(
            plan_settlement(plan, {ours(), details(), Market(ours(), feed_)}, {}, price_near(106)));
        books_->apply(
            Command{.kind = CommandKind::revise, .flag = flag, .revision = {plan.revision}});
        // The loss is counted from this start.
        EXPECT_EQ(to_double(books_->terms().day_starts.at({}).priced), start);
    }
}

TEST_F(Night, AFirstTradeNearTheCloseBeforeADividendCounts) {
    found({});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    load({.instruments = "ACME,,tech,stock,1,96,0.12\n"});
    inbox.follow(std::make_shared<Reference>(ours()), books_->standing().turnover.awaited);
    inbox.put_price({}, "ACME", price_near(99.5));
    std::vector<prices::Tick> ticks;
    inbox.take_ticks(ticks);
    support::known_issue("first_trade_near_old_close", to_double(ticks.at(0).price),
                         {.right = 99.5, .wrong = 96});
}

TEST_F(Night, APositionsFileInNoOrderThatLacksItsLastRowNeedsConfirming) {
    Files files{acme + "BOLT,,tech,stock,1,50,0.12\n",
                "A,d,client,1e5\nB,d,client,1e5\nC,d,client,1e5\n"};
    const auto objections = [&](const std::string& whole, const std::string& lost) {
        files.positions = whole;
        found(files);
        files.positions.erase(whole.find(lost), lost.size());
        return plan_of(files).objections.size();
    };
    EXPECT_EQ(objections("B,BOLT,9\nA,ACME,9\nB,ACME,9\n", "B,ACME,9\n"), 1);
    EXPECT_EQ(objections("B,BOLT,9\nA,ACME,9\nC,BOLT,9\nB,ACME,9\nA,BOLT,9\n", "A,BOLT,9\n"), 1);
    const std::string by_account = "B,BOLT,9\nB,ACME,9\nA,BOLT,9\nA,ACME,9\nC,BOLT,9\n";
    EXPECT_EQ(objections(by_account, "C,BOLT,9\n"), 1);
    EXPECT_EQ(objections(by_account + "C,ACME,9\n", "B,ACME,9\n"), 0);
}

TEST_F(Night, ADividendWithASplitDisplacesTheAdjustedClose) {
    found({});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    EXPECT_THAT(load({.instruments = "ACME,,tech,stock,1,49,0.12\n", .positions = "A,ACME,2000\n"})
                    .objections,
                IsEmpty());
    inbox.follow(std::make_shared<Reference>(ours()), books_->standing().turnover.awaited);
    for (const auto& [given, published] : {std::pair{100, 100}, {50, 49}}) {
        inbox.put_price({}, "ACME", price_near(given));
        std::vector<prices::Tick> ticks;
        inbox.take_ticks(ticks);
        EXPECT_EQ(ticks.at(0).price, price_near(published));
    }
}

TEST_F(Night, WhatAnEarlierNightSettledIsNotSettledAgain) {
    for (const auto& [held, objections] : {std::pair{"A,P,-10\n", 0U}, {"A,C,10\n", 1U}}) {
        found({.instruments = listed(100, 99), .positions = held});
        load({.instruments = listed(100, 99), .positions = held});
        trade_a_day();
        const Plan plan = load({.instruments = listed(97, 99), .positions = held}, monday + 1);
        EXPECT_EQ(plan.objections.size(), objections) << held;
        EXPECT_THAT(books_->account({}).positions(), IsEmpty());
        EXPECT_EQ(cash(), 100'000);
    }
}

TEST_F(Night, ASplitsPriceDecidesNoExpiryUnasked) {
    found({.instruments = listed(100, 105), .positions = "A,C,1\n"});
    const std::vector<AccountDetail> books = details();
    const Market market(ours(), feed_);
    for (const int stated : {104, 106}) {
        Plan plan;
        check_expiries_at(plan, {ours(), books, market}, {}, price_near(100), price_near(stated));
        EXPECT_THAT(plan.objections,
                    Contains(HasSubstr("the close was 100")).Times(stated > 105 ? 1 : 0));
    }
}

}  // namespace
}  // namespace headroom::operate
