// Loads, from files to books, with no cluster.
#include <deque>

#include "broker/securities.h"
#include "days/night.h"
#include "records/v2/layout.h"
#include "support/known_issue.h"

namespace headroom::operate {
namespace {

TEST_F(Night, FilesThatLackWhatCameAfterTheCloseNeedConfirming) {
    found({});
    books_->apply(records::Dropped{0, {{.price = price_near(100), .id = 1, .quantity = 10}}});
    const Buffer checkpoint = ledger::checkpoint_of(*books_);
    books_ = new_books();
    must(books_->restore(checkpoint));
    EXPECT_THAT(load({.positions = "A,ACME,1010\n"}).objections, IsEmpty());
    EXPECT_THAT(load({}).objections, ElementsAre(HasSubstr("fills for +10 ACME")));

    books_->apply(Command{.kind = CommandKind::transfer, .amount = money_below(500)});
    EXPECT_THAT(load({}).objections, ElementsAre(HasSubstr("undo the +500.00")));
    books_->apply(Command{.kind = CommandKind::open_day});
    books_->apply(Command{.kind = CommandKind::close_day});
    EXPECT_THAT(load({.positions = "A,ACME,990\n"}, monday + 1).objections, IsEmpty());
}

TEST_F(Night, LastNightsFilesNeedConfirmingForTheNextDayToo) {
    const auto objections_after = [&](const auto& booked, const Files& tonight) {
        found({});
        load({});
        const Command opening{.kind = CommandKind::open_day};
        traded_since_ =
            recent_changes(std::array{&std::as_const(last_load_), &opening}, ours()).traded_since;
        books_->apply(opening);
        books_->apply(booked);
        books_->apply(Command{.kind = CommandKind::close_day});
        return load(tonight, monday + 1).objections;
    };
    const auto is_stale = ElementsAre(HasSubstr("an earlier night's load"));
    const records::Dropped fill{0, {{.price = price_near(100), .id = 1, .quantity = 700}}};
    const Command withdrawal{.kind = CommandKind::transfer, .amount = money_below(-500)};
    EXPECT_THAT(objections_after(fill, {}), is_stale);
    EXPECT_THAT(objections_after(fill, {.accounts = "A,d,client,100001\n"}), is_stale);
    EXPECT_THAT(objections_after(withdrawal, {}), is_stale);
    EXPECT_THAT(objections_after(withdrawal, {.accounts = "A,d,client,99501\n"}), IsEmpty());
    EXPECT_THAT(objections_after(fill, {.positions = "A,ACME,1690\n"}), IsEmpty());
    EXPECT_THAT(objections_after(records::Dropped{}, {}), IsEmpty());
}

TEST_F(Night, ALaterMonthUnderTheSameSymbolDoesNotUndoAnExpiry) {
    const auto listed = [](const char* expiry) {
        return fmt::format(
            "{0}C,ACME,,call,100,,,95,{1},0.3\nOIL,,oil,future,10,80,0.1,,{1}\n"
            "OC,OIL,,call,10,,,90,{1},0.3\n",
            acme, expiry);
    };
    found({listed("2027-03-19"), "A,d,client,100000\nB,d,client,100000\n",
           "A,C,10\nA,OIL,1\nA,OC,1\n"});
    const std::array old{id_of("C"), id_of("OIL"), id_of("OC")};
    load({listed("2027-04-16"), "B,d,client,100000\n", ""});
    for (const InstrumentId id : old) EXPECT_NE(ours().contract(id).retired, 0);
    for (const char* symbol : {"C", "OIL", "OC"})
        EXPECT_EQ(ours().contract(id_of(symbol)).expiry_days, 25) << symbol;
    EXPECT_EQ(ours().contract(id_of("OC")).underlying, id_of("OIL"));
    EXPECT_EQ(books_->account({}).positions().size(), 1);
    EXPECT_EQ(lots("ACME"), 1000);
}

TEST_F(Night, FilesThatLackACorrectionMadeSinceTheCloseNeedConfirming) {
    found({});
    const Revision correction{.extent = ours().extent(),
                              .adjustments = {{{}, money_below(-1000), {{{}, 0, 10}}}}};
    books_->apply(Command{.kind = CommandKind::revise, .revision = {correction}});
    EXPECT_THAT(load({.positions = "A,ACME,1010\n"}).objections, IsEmpty());
    EXPECT_THAT(load({}).objections, ElementsAre(HasSubstr("fills for +10 ACME")));
}

TEST_F(Night, ATradeInTheFilesDoesNotHideThatTheyLackAWithdrawal) {
    for (const auto& [equity, objections] : {std::pair{96'000, 0U}, {100'000, 1U}}) {
        found({});
        books_->apply(Command{.kind = CommandKind::transfer, .amount = money_below(-4000)});
        const Plan plan = load(
            {.accounts = fmt::format("A,d,client,{}\n", equity), .positions = "A,ACME,1030\n"});
        EXPECT_EQ(plan.objections.size(), objections) << equity;
    }
}

TEST_F(Night, AWithdrawalThatTheFilesLackDoesNotPassForADividend) {
    found({});
    books_->apply(Command{.kind = CommandKind::transfer, .amount = money_below(-600)});
    EXPECT_THAT(load({"ACME,,tech,stock,1,99.5,0.12\n", "A,d,client,99500\n"}).objections,
                ElementsAre(HasSubstr("undo the -600.00")));
}

TEST_F(Night, WrittenCallsDoNotHideASmallSplit) {
    const std::string account = "A,d,client,1000000\n";
    found({"ACME,,tech,stock,1,110,0.12\nC,ACME,,call,100,,,99,2027-04-16,0.3\n", account,
           "A,ACME,10000\nA,C,-100\n"});
    load({acme + "C,ACME,,call,110,,,90,2027-04-16,0.3\n", account, "A,ACME,11000\nA,C,-100\n"});
    EXPECT_TRUE(books_->is_awaited(id_of("ACME")));
}

TEST_F(Night, AnExerciseDoesNotHideASplit) {
    for (const char* expiry : {"2027-03-19", "2027-04-16"}) {
        for (const auto& [held, calls, ratio] : {std::tuple{1000, 10, 1.25},
                                                 {0, 10, 1.25},
                                                 {3000, -10, 1.25},
                                                 {1000, 10, 1.1},
                                                 {1000, 10, 2.0},
                                                 {1000, 10, 1.0}}) {
            SCOPED_TRACE(fmt::format("{} {} {} {}", expiry, held, calls, ratio));
            const std::string account = "A,d,client,100000\n";
            found({fmt::format("{}C,ACME,,call,100,,,80,{},0.3\n", acme, expiry), account,
                   fmt::format("A,C,{}\n", calls) +
                       (held == 0 ? "" : fmt::format("A,ACME,{}\n", held))});
            const Plan plan =
                load({fmt::format("ACME,,tech,stock,1,{:.2f},0.12\n", 100 / ratio), account,
                      fmt::format("A,ACME,{:.0f}\n", (held + 100 * calls) * ratio)});
            EXPECT_THAT(plan.objections, IsEmpty());
            EXPECT_EQ(books_->is_awaited(id_of("ACME")), ratio != 1);
        }
    }
}

TEST_F(Night, ANightsSecondStatementIsOfTheLastCloseToo) {
    found({});
    load({});
    EXPECT_THAT(load({.as_of = "2027-03-19"}).objections, IsEmpty());
    EXPECT_THAT(load({.as_of = "2027-03-18"}).objections, ElementsAre(HasSubstr("are dated")));
}

TEST_F(Night, LastNightsFilesNeedConfirmingOnceTheirDayHasTraded) {
    found({});
    load({});
    books_->apply(Command{.kind = CommandKind::open_day});
    books_->apply(records::Dropped{0, {{.price = price_near(100), .id = 1, .quantity = 10}}});
    books_->apply(Command{.kind = CommandKind::close_day});
    EXPECT_THAT(load({}).objections, ElementsAre(HasSubstr("has been opened already")));
}

TEST_F(Night, PositionsThatAreCutShortNeedConfirming) {
    const std::string accounts = "A,d,client,100000\nB,d,client,100000\nC,d,client,100000\n";
    for (const auto& [positions, objections] : {std::pair{"", 1U},
                                                {"A,ACME,9\n", 1U},
                                                {"A,ACME,9\nB,ACME,9\n", 1U},
                                                {"A,ACME,9\nC,ACME,9\n", 0U},
                                                {"A,ACME,9\nB,ACME,9\nC,ACME,0\n", 0U}}) {
        found({acme, accounts, "A,ACME,9\nB,ACME,9\nC,ACME,9\n"});
        EXPECT_EQ(load({acme, accounts, positions}).objections.size(), objections) << positions;
    }
}

TEST_F(Night, ASmallSplitIsToldFromAPurchase) {
    for (const auto& [equity, splits] : {std::pair{100'000, 1U}, {90'000, 0U}}) {
        found({"ACME,,tech,stock,1,110,0.12\n"});
        const Plan plan = load({acme, fmt::format("A,d,client,{}\n", equity), "A,ACME,1100\n"});
        EXPECT_THAT(plan.objections, IsEmpty());
        EXPECT_EQ(plan.revision.awaited.size(), splits) << equity;
    }
}

TEST_F(Night, AnOptionDeliversAFutureThatItselfSettlesInCash) {
    const Files files{
        "ES,,index,future,50,4000,0.1,,2027-06-18,,cash\n"
        "EW,ES,,put,50,,,4100,2027-03-19,0.2,physical\n",
        "A,d,client,900000\n", "A,EW,-5\n"};
    found(files);
    load(files);
    EXPECT_EQ(lots("ES"), 5);
}

TEST_F(Night, TradesFeesAndAFallNeedNoConfirming) {
    found({});
    feed_.prices[0] = price_near(75);
    const Plan plan = load({.accounts = "A,d,client,99900\n", .positions = "A,ACME,900\n"});
    EXPECT_THAT(plan.objections, IsEmpty());
    EXPECT_THAT(plan.revision.awaited, IsEmpty());
    EXPECT_EQ(ours().contract({}).superseded_price(), Price{});
    EXPECT_EQ(cash(), 9900);
}

TEST_F(Night, AnEquityThatNothingExplainsIsShownWithItsAccount) {
    found({});
    EXPECT_THAT(load({.accounts = "A,d,client,1100000\n"}).objections,
                ElementsAre(HasSubstr("A: equity would go from 100000.00 to 1100000.00")));
}

TEST_F(Night, ANewPriceWithTheOldSharesIsAJump) {
    found({});
    EXPECT_THAT(load({"ACME,,tech,stock,1,2500,0.12\n", "A,d,client,2500000\n"}).objections,
                ElementsAre(HasSubstr("to 2500000.00")));
}

TEST_F(Night, AStatementsSplitMakesTheStockWaitUnlessTheFeedHasItAlready) {
    for (const double feed : {100, 80}) {
        found({});
        feed_.prices[0] = price_near(feed);
        const Plan plan =
            load({.instruments = "ACME,,tech,stock,1,80,0.12\n", .positions = "A,ACME,1250\n"});
        EXPECT_THAT(plan.objections, IsEmpty());
        ASSERT_EQ(plan.revision.awaited.size(), 1U);
        EXPECT_EQ(plan.revision.awaited[0].is_met_by(feed_.prices[0]), feed == 80);
    }
}

TEST_F(Night, ASplitIsNotUndoneNorLeftOutOfAnAccountSilently) {
    found({.accounts = "A,d,client,100000\nB,d,client,100000\nC,d,client,100000\n",
           .positions = "A,ACME,1000\nB,ACME,1000\nC,ACME,1000\n"});
    split_ = {"ACME"};
    EXPECT_THAT(load({"ACME,,tech,stock,1,4,0.12\n", "A,d,client,100000\nB,d,client,100000\n",
                      "A,ACME,25000\nB,ACME,25000\n"})
                    .objections,
                ElementsAre(HasSubstr("undo tonight's split"), HasSubstr("C: equity")));
}

TEST_F(Night, ADividendCountsOnceWhileTheSourceRepeatsItsClose) {
    found({});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    const auto published = [&](double price) {
        if (price != 0) inbox.put_price({}, "ACME", price_near(price));
        std::vector<prices::Tick> ticks;
        inbox.take_ticks(ticks);
        return to_double(ticks.at(0).price);
    };
    EXPECT_EQ(published(100), 100);
    EXPECT_THAT(load({"ACME,,tech,stock,1,90,0.12\n"}).objections, IsEmpty());
    EXPECT_EQ(cash(), 10'000);
    inbox.follow(std::make_shared<Reference>(ours()));
    EXPECT_EQ(published(0), 90);
    EXPECT_EQ(published(100.25), 90);
    EXPECT_EQ(published(91), 91);
    EXPECT_EQ(published(100), 100);
}

TEST_F(Night, ADividendCountsOnceThoughItsHoldersComeInTwoLoads) {
    found({acme, "A,d,client,100000\nB,d,client,100000\n", "A,ACME,1000\nB,ACME,9000\n"});
    const std::string paid = "ACME,,tech,stock,1,99,0.12\n";
    load({paid});
    EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100));
    feed_.prices[0] = price_near(99);
    EXPECT_THAT(load({paid, "B,d,client,100000\n", "B,ACME,9000\n"}).objections, IsEmpty());
    EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100));
}

TEST_F(Night, AWriteDownToZeroIsAJumpAndStopsTheHoldersUntilThereIsAPrice) {
    const std::string put = "P,ACME,,put,100,,,5,2027-04-16,0.3\n";
    found({acme + put, "A,d,client,110000\n"});
    const Files worthless{"ACME,,tech,stock,1,0,0.12\n" + put, "A,d,client,10000\n"};
    EXPECT_THAT(load(worthless).objections, ElementsAre(HasSubstr("110000.00 to 10000.00")));
    const auto look = [&] {
        feed_.awaited = books_->standing().turnover.awaited;
        feed_.closes = books_->standing().closes;
    };
    look();
    EXPECT_THAT(load(worthless).objections, IsEmpty());
    look();
    ASSERT_EQ(feed_.awaited.size(), 1U);
    EXPECT_FALSE(feed_.awaited[0].is_met_by(price_near(100)));
    EXPECT_TRUE(feed_.awaited[0].is_met_by(price_near(0.5)));

    EXPECT_THAT(load({acme + put, "A,d,client,110000\n"}).objections, ElementsAre(HasSubstr("A:")));
    look();
    EXPECT_TRUE(feed_.awaited.at(0).is_met_by(price_near(100)));
}

TEST_F(Night, FilesFromBeforeARenameNeedConfirmingAndAddNoStock) {
    const std::array commands{
        Command{.kind = CommandKind::revise, .desk = "split ACME 1:10 at 100"},
        Command{.kind = CommandKind::revise, .desk = "rename ACME to ACMED"}};
    for (const bool has_split : {false, true}) {
        found(has_split ? Files{.instruments = "ACMED,,tech,stock,1,1000,0.12\n",
                                .positions = "A,ACMED,100\n"}
                        : Files{.instruments = "ACMED,,tech,stock,1,100,0.12\n",
                                .positions = "A,ACMED,1000\n"});
        const std::array actions{&commands[0], &commands[1]};
        const Recent recent = recent_changes(std::span(actions).last(has_split ? 2 : 1), ours());
        split_ = recent.split_tonight;
        renamed_ = {recent.renamed.begin(), recent.renamed.end()};
        const Plan plan = load({});
        EXPECT_THAT(plan.revision.instruments, IsEmpty());
        EXPECT_THAT(plan.objections, testing::Contains(HasSubstr("before it was renamed")));
        EXPECT_THAT(plan.objections,
                    testing::Contains(HasSubstr("undo tonight's split")).Times(has_split ? 1 : 0));
    }
}

TEST_F(Night, ASecondLoadDoesNotUndoTheFirstOnesRenameSilently) {
    found({});
    load({.instruments = "NEW,,tech,stock,1,100,0.12\n", .positions = "A,NEW,1000\n"});
    EXPECT_THAT(load({}).objections, testing::Contains(HasSubstr("before it was renamed")));
}

TEST_F(Night, OptionsThatAreLeftOutFollowTheirUnderlyingsRange) {
    found(
        {acme + "C,ACME,,call,100,,,100,2027-04-16,0.3\nP,ACME,,put,100,,0.5,90,2027-04-16,0.3\n"});
    load({"ACME,,tech,stock,1,100,0.4\n"});
    EXPECT_EQ(ours().contract(id_of("C")).scan_range, 0.4);
    EXPECT_EQ(ours().contract(id_of("C")).expiry_days, 25);
    EXPECT_EQ(ours().contract(id_of("P")).scan_range, 0.5);
}

TEST_F(Night, OptionsThatASplitLeavesOutStopUntilALoadListsThem) {
    const std::string halved = "ACME,,tech,stock,1,50,0.12\n";
    found({acme + "C,ACME,,call,100,,,100,2027-04-16,0.3\n"});
    EXPECT_THAT(load({.instruments = halved, .positions = "A,ACME,2000\n"}).objections, IsEmpty());
    EXPECT_NE(ours().contract(id_of("C")).retired, 0);
    feed_.prices[0] = price_near(50);
    load({.instruments = halved + "C,ACME,,call,100,,,50,2027-04-16,0.3\n",
          .positions = "A,ACME,2000\n"});
    EXPECT_EQ(ours().contract(id_of("C")).retired, 0);
    EXPECT_EQ(ours().contract(id_of("C")).strike, 50);
}

TEST_F(Night, ASplitLeavesNoHolderOutSilently) {
    const std::string accounts = "A,d,client,100000\nB,d,client,900000\nC,d,client,900000\n";
    const Files split{.instruments = "ACME,,tech,stock,1,80,0.12\n", .positions = "A,ACME,1250\n"};
    found({acme, accounts, "A,ACME,1000\nB,ACME,-10\nC,ACME,10\n"});
    EXPECT_THAT(load(split).objections,
                ElementsAre(HasSubstr("B: it is not in"), HasSubstr("C: it is not in")));
    found({acme + "P,ACME,,put,100,,,100,2027-04-16,0.3\n", accounts, "A,ACME,1000\nB,P,1\n"});
    EXPECT_THAT([&] { load(split); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("give `split` first")));
}

TEST_F(Night, OptionsShowTheSplitOfAStockThatNobodyHolds) {
    found({acme + "C,ACME,,call,100,,,100,2027-04-16,0.3\n", "A,d,client,900000\n", "A,C,1\n"});
    const Plan plan = load({"ACME,,tech,stock,1,80,0.12\nC,ACME,,call,125,,,80,2027-04-16,0.3\n",
                            "A,d,client,900000\n", "A,C,1\n"});
    EXPECT_THAT(plan.objections, IsEmpty());
    EXPECT_TRUE(books_->awaits_price({}));
}

TEST_F(Night, ANewStockAndItsHoldersWaitForTheFeedButItsFillsDoNot) {
    found({});
    load({acme + "NEW,,tech,stock,1,10,0.12\n", "A,d,client,100000\n", "A,ACME,1000\nA,NEW,7\n"});
    EXPECT_THAT(books_->restricted(), ElementsAre(id_of("NEW")));
    EXPECT_TRUE(books_->awaits_price({}));
    books_->apply(records::Dropped{
        0, {{.price = price_near(10), .id = 1, .instrument = id_of("NEW"), .quantity = 3}}});
    EXPECT_EQ(lots("NEW"), 10);
}

TEST_F(Night, ADividendOutlastsCorrectedFiles) {
    found({});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    inbox.put_price({}, "ACME", price_near(100));
    for (const char* price : {"95", "95.01"}) {
        load({fmt::format("ACME,,tech,stock,1,{},0.12\n", price)});
        EXPECT_EQ(ours().contract({}).superseded_price(), price_near(100)) << price;
        inbox.follow(std::make_shared<Reference>(ours()));
        feed_.prices[0] = ours().contract({}).opening_price;
    }
    inbox.put_price({}, "ACME", price_near(100));
    std::vector<prices::Tick> ticks;
    inbox.take_ticks(ticks);
    EXPECT_EQ(ticks.at(0).price, price_near(95.01));
}

TEST_F(Night, ALaterDividendFromTheSameCloseCountsOnceToo) {
    found({});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    for (const auto& [price, day] : {std::pair{95, monday}, {100, monday + 1}, {95, monday + 2}}) {
        for (const double traded : {97, 100}) inbox.put_price({}, "ACME", price_near(traded));
        load({fmt::format("ACME,,tech,stock,1,{},0.12\n", price)}, day);
        books_->apply(Command{.kind = CommandKind::open_day});
        books_->apply(Command{.kind = CommandKind::close_day});
        inbox.follow(std::make_shared<Reference>(ours()));
        std::vector<prices::Tick> ticks;
        inbox.take_ticks(ticks);
        EXPECT_EQ(ticks.at(0).price, price_near(price)) << date_text(day);
    }
}

TEST_F(Night, ADividendThatAnEarlierReleaseLoadedCountsOnce) {
    found({});
    Contract paid = ours().contract({});
    paid.opening_price = price_near(90);
    Revision old{ours().extent(), ours().edition(), 1, 3, monday};
    old.contracts = {{.contract = paid}};
    old.adjustments = {{.cash = money_below(10'000)}};
    old.era = Revision::Era::v2;
    books_->apply(Command{.kind = CommandKind::revise, .revision = {old}});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    inbox.put_price({}, "ACME", price_near(100));
    std::vector<prices::Tick> ticks;
    inbox.take_ticks(ticks);
    support::known_issue("old_load_marks_no_dividend", to_double(ticks.at(0).price),
                         {.right = 90, .wrong = 100});
}

TEST_F(Night, ADividendOutlastsAHoliday) {
    found({});
    load({"ACME,,tech,stock,1,95,0.12\n"});
    Revision tuesday{ours().extent(), ours().edition(), 1, 1, monday + 1};
    keep_superseded_prices(tuesday, ours(), {});
    EXPECT_EQ(must(revise(ours(), tuesday)).contract({}).superseded_price(), price_near(100));
}

TEST_F(Night, ARestartedFeedReplacesNoPriceOnceTheStockHasTraded) {
    found({});
    load({"ACME,,tech,stock,1,95,0.12\n"});
    for (const auto& [heard, published] : {std::pair{100.0, 95.0}, {95, 95}, {100.5, 100.6}}) {
        publish::Inbox inbox(std::make_shared<Reference>(ours()));
        inbox.put_price({}, "ACME", price_near(100.6));
        inbox.inherit_outlived(std::array{price_near(heard)});
        std::vector<prices::Tick> ticks;
        inbox.take_ticks(ticks);
        EXPECT_EQ(ticks.at(0).price, price_near(published)) << heard;
    }
}

// It was off for the second load, so the ledger still has the price of the first.
TEST_F(Night, ARestartedFeedTakesNoEarlierStatementsPriceForATrade) {
    found({});
    load({"ACME,,tech,stock,1,95,0.12\n"});
    feed_.prices[0] = price_near(95);
    load({"ACME,,tech,stock,1,95.01,0.12\n"});
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    inbox.inherit_outlived(feed_.prices);
    inbox.put_price({}, "ACME", price_near(100));
    std::vector<prices::Tick> ticks;
    inbox.take_ticks(ticks);
    EXPECT_EQ(ticks.at(0).price, price_near(95.01));
}

// Ledgers that have restarted with the feed have no price to tell it, but their books know.
TEST_F(Night, ARestartOfEverythingOnAnExDateReplacesNoLivePrice) {
    found({});
    load({"ACME,,tech,stock,1,95,0.12\n"});
    books_->apply(records::StocksFollowed{.outlived = {{id_of("ACME"), 0, price_near(100)}}});
    const Buffer checkpoint = ledger::checkpoint_of(*books_);
    books_ = new_books();
    must(books_->restore(checkpoint));
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    inbox.inherit_outlived(ours().opening_prices(), books_->noted_figures().live_stocks());
    for (const double price : {100.6, 100.8, 101.0}) inbox.put_price({}, "ACME", price_near(price));
    std::vector<prices::Tick> ticks;
    inbox.take_ticks(ticks);
    EXPECT_EQ(ticks.at(0).price, price_near(101));

    books_->apply(Command{.kind = CommandKind::revise,
                          .revision = {{ours().extent(), ours().edition(), 1, 1, monday + 1}}});
    EXPECT_THAT(books_->noted_figures().live_stocks(), IsEmpty());
}

TEST_F(Night, ARiseAfterTheCloseIsNoDividend) {
    found({.positions = "A,ACME,-2000\n"});
    feed_.has_closes = 1;
    feed_.prices[0] = price_near(120);
    EXPECT_THAT(load({.accounts = "A,d,client,62000\n", .positions = "A,ACME,-2000\n"}).objections,
                ElementsAre(HasSubstr("A: equity")));
    EXPECT_EQ(ours().contract({}).superseded_price(), Price{});
}

TEST_F(Night, ASmallSplitIsNotUndoneSilently) {
    for (const auto& [price, lots, objections] :
         {std::tuple{110, 909, 1}, {102, 980, 1}, {101, 1000, 0}}) {
        found({});
        split_ = {"ACME"};
        const Plan plan = load({.instruments = fmt::format("ACME,,tech,stock,1,{},0.12\n", price),
                                .positions = fmt::format("A,ACME,{}\n", lots)});
        EXPECT_THAT(plan.objections,
                    testing::Contains(HasSubstr("undo tonight's")).Times(objections))
            << price;
    }
}

TEST_F(Night, WhatTheFilesLeaveOutExpiresAtTheClose) {
    const std::string bolt = "BOLT,,tech,stock,1,40,0.12\n";
    found({acme + bolt + "C,ACME,,call,100,,,95,2027-03-19,0.3\n",
           "A,d,client,100000\nB,d,client,1\n", "A,C,-20\n"});
    feed_.has_closes = 1;
    feed_.prices[0] = price_near(92);
    load({bolt, "B,d,client,1\n", ""});
    EXPECT_EQ(lots("ACME"), -2000);
}

// The close that is noted is the feed's first price since.
TEST_F(Night, NothingThatIsHeldExpiresAtACloseThatNoLeaderSaw) {
    const std::string bolt = "BOLT,,tech,stock,1,40,0.12\n";
    for (const bool is_held : {true, false}) {
        found({acme + bolt + "C,ACME,,call,100,,,100,2027-03-19,0.3\n",
               "A,d,client,100000\nB,d,client,1\n", is_held ? "A,C,10\n" : ""});
        feed_.has_closes = 1;
        feed_.closes = {{id_of("ACME"), 0, price_near(99)}};
        feed_.at_close = {{id_of("ACME"), 0, unknown_at_close}};
        const auto leave_out = [&] { load({bolt, "B,d,client,1\n", ""}); };
        if (!is_held) {
            EXPECT_NO_THROW(leave_out());
            continue;
        }
        EXPECT_THAT(leave_out, testing::ThrowsMessage<std::exception>(HasSubstr("did not see")));
        EXPECT_THAT(load({"ACME,,tech,stock,1,105,0.12\n", "", ""}).objections, IsEmpty());
        EXPECT_EQ(lots("ACME"), 1000);
    }
}

TEST_F(Night, ANewAccountsExpiredOptionIsSettledThoughItWasNeverListed) {
    found({});
    load({acme + "C,ACME,,call,100,,,80,2027-03-19,0.3\n", "NEW,d,client,100000\n", "NEW,C,-50\n"});
    const AccountId id{1};
    books_->apply(records::AccountOpened{id, {}, books_->opening_of(id).positions});
    books_->apply(books_->leftovers_of(id));
    EXPECT_EQ(books_->account(id).position_in(id_of("ACME")), -5000);
}

TEST_F(Night, OptionsWithOtherRootsAreOtherContracts) {
    const auto call = [](const char* root) {
        return fmt::format("{}-C,ACME,,call,100,,,100,2027-04-16,0.3,,{}\n", root, root);
    };
    found({acme + call("ACMEW"), "A,d,client,100000\nB,d,client,1\n", "A,ACMEW-C,7\n"});
    load({acme + call("ACME"), "B,d,client,1\n", "B,ACME-C,2\n"});
    EXPECT_EQ(lots("ACMEW-C"), 7);
    EXPECT_EQ(ours().root_of(id_of("ACME-C")), "ACME");
}

TEST_F(Night, AnOptionsMarkGivesTheCashAndTheVolatility) {
    found({acme + "P,ACME,,put,100,,,100,2027-04-16,0.3\n", "A,d,client,100000\n", "A,P,100\n"});
    EXPECT_THAT(
        load({acme + "P,ACME,,put,100,6,,100,20270416,0.3\n", "A,d,client,100000\n", "A,P,100\n"})
            .objections,
        IsEmpty());
    EXPECT_NEAR(cash(), 40'000, 1e-5);
    EXPECT_NEAR(model::value_of(ours().contract(id_of("P")), price_near(100)), 6, 0.001);
}

TEST_F(Night, AStatementIsOfTheLastCloseOrLater) {
    for (const auto& [date, objections] : {std::pair{"2027-03-19", 0U},
                                           {"20270322", 0U},
                                           {"3/19/2027 16:00", 0U},
                                           {"19.03.2027", 0U},
                                           {"2027-03-18", 1U},
                                           {"03/12/2027", 1U},
                                           {"20270323", 1U},
                                           {"Friday", 1U}}) {
        found({});
        EXPECT_EQ(load({.as_of = date}).objections.size(), objections) << date;
    }
}

TEST_F(Night, AStatementCutBeforeTheExpiriesIsSettled) {
    const Files files{
        "E,,fx,future,125000,1.089,0.03,,2027-06-14\nEC,E,,call,125000,,,1.08,2027-03-19,0.1\n"
        "OLD,,fx,future,10,50,0.03,,2027-03-19\n"
        "X,,index,stock,1,5000,0.08,,,,cash\nXC,X,,call,100,,,4990,2027-03-19,0.1\n",
        "A,d,client,9000000\n", "A,EC,10-\nA,OLD,2\nA,XC,10\n"};
    found(files);
    EXPECT_THAT(load(files).objections, IsEmpty());
    EXPECT_EQ(lots("E"), -10);
    EXPECT_EQ(books_->account({}).positions().size(), 1U);
    EXPECT_NEAR(cash() - 10 * 125'000 * 1.089, 9'000'000, 1e-3);
}

TEST_F(Night, RenamedInstrumentsKeepTheirIdsThoughSymbolsChangeHands) {
    found({acme +
           "C100,ACME,,call,100,,,50,2027-04-16,0.3\nC50,ACME,,call,100,,,25,2027-04-16,0.3\n"
           "C25,ACME,,call,100,,,12.5,2027-04-16,0.3\n"});
    const std::array ids{id_of("ACME"), id_of("C100"), id_of("C50")};
    const Plan plan =
        load({.instruments =
                  "NEW,,media,stock,1,100,0.12,,,,,,,ACME\nC50,NEW,,call,100,,,50,2027-04-16,0.3\n"
                  "C25,NEW,,call,100,,,25,2027-04-16,0.3\n",
              .accounts = "A,e,house,100000\n",
              .positions = "A,NEW,1000\n"});
    EXPECT_THAT(plan.revision.instruments, IsEmpty());
    EXPECT_THAT(plan.objections, IsEmpty());
    for (int life = 0; life < 2; ++life) {
        EXPECT_EQ((std::array{id_of("NEW"), id_of("C50"), id_of("C25")}), ids);
        EXPECT_FALSE(ours().find_instrument("ACME") || ours().find_instrument("C100"));
        EXPECT_EQ(ours().contract(ids[1]).sector, 1U);
        EXPECT_EQ(ours().account({}).desk, "e");
        const Buffer checkpoint = ledger::checkpoint_of(*books_);
        must((books_ = new_books())->restore(checkpoint));
    }
}

TEST_F(Night, LeavingAKilledDeskNeedsConfirming) {
    found({});
    killed_ = {"d"};
    EXPECT_THAT(load({.accounts = "A,e,client,100000\n"}).objections,
                ElementsAre(HasSubstr("killed desk")));
}

TEST_F(Night, RespellingADeskThatHasControlsNeedsConfirming) {
    found({.accounts = "A,d,client,100000\nB,e,client,1\n"});
    controlled_ = {"d"};
    EXPECT_THAT(load({.accounts = "A,e,client,100000\n"}).objections, IsEmpty());
    controlled_ = {"e"};
    EXPECT_THAT(load({.accounts = "A,E,client,100000\n"}).objections,
                ElementsAre(HasSubstr("the controls of desk e")));
}

TEST_F(Night, DaysThatAreCountedFromTheLastCloseRenewNoOption) {
    const auto files = [](int soon, int late) {
        return Files{.instruments = fmt::format("{}SOON,ACME,,call,100,,,90,{},0.3\n"
                                                "LATE,ACME,,call,100,,,90,{},0.3\n",
                                                acme, soon, late),
                     .positions = "A,SOON,10\n",
                     .expiry_column = "expiry_days"};
    };
    found(files(0, 30));
    for (int night_load = 0; night_load < 2; ++night_load) {
        load(files(0, 30));
        EXPECT_NE(ours().contract(id_of("SOON")).retired, 0);
        EXPECT_EQ(ours().contract(id_of("LATE")).expiry_days, 27);
        EXPECT_EQ(lots("ACME"), 1000);
    }
    found(files(5, 30));
    load(files(2, 27));
    EXPECT_EQ(ours().contract(id_of("LATE")).expiry_days, 27);
}

// A holds calls that end on the day that the files are cut.
Files cut_on_a_last_day(bool has_later) {
    return {.instruments = acme + "SOON,ACME,,call,100,,,90,0,0.3\n" +
                           (has_later ? "LATE,ACME,,call,100,,,90,30,0.3\n" : ""),
            .positions = "A,SOON,10\n",
            .expiry_column = "expiry_days"};
}

TEST_F(Night, TheSameFilesMeanTheSameAfterAHoliday) {
    for (const bool has_later : {true, false}) {
        for (const Date first : {monday, monday + 1}) {
            const Files files = cut_on_a_last_day(has_later);
            found(files);
            load(files, first);
            EXPECT_THAT(load(files, monday + 1).objections, IsEmpty());
            books_->apply(books_->leftovers_of({}));
            EXPECT_EQ(lots("ACME"), 1000);
            EXPECT_NE(ours().contract(id_of("SOON")).retired, 0);
            if (!has_later) continue;
            EXPECT_EQ(ours().contract(id_of("LATE")).expiry_days, 26);
        }
    }
}

TEST_F(Night, FilesThatUndoTonightsExpiryNeedConfirming) {
    found(cut_on_a_last_day(false));
    load(cut_on_a_last_day(false));
    const Files again{acme + "SOON,ACME,,call,100,,,90,2027-03-22,0.3\n", "A,d,client,100000\n",
                      "A,SOON,10\n"};
    EXPECT_THAT(load(again).objections, ElementsAre(HasSubstr("SOON: it has expired tonight")));
}

TEST_F(Night, AFirstLoadGuessesNoExpiryThatIsNear) {
    found(cut_on_a_last_day(true), Date::unknown);
    EXPECT_THAT(load(cut_on_a_last_day(true)).objections, ElementsAre(HasSubstr("business_date")));
}

TEST_F(Night, AWeekendShowsThatTheFirstLoadsDaysMayHaveBeenOfTheDayBefore) {
    const auto files = [](int days) {
        return Files{.instruments = fmt::format("{}C,ACME,,call,100,,,90,{},0.3\n", acme, days),
                     .expiry_column = "expiry_days"};
    };
    found(files(8), Date::unknown);
    EXPECT_THAT(load(files(8), friday).objections, IsEmpty());
    books_->apply(Command{.kind = CommandKind::open_day});
    books_->apply(Command{.kind = CommandKind::close_day});
    // Or these were cut on Saturday.
    EXPECT_THAT(load(files(7)).objections, ElementsAre(HasSubstr("business_date")));
    EXPECT_EQ(ours().contract(id_of("C")).expiry_days, 5);
}

TEST_F(Night, FilesThatCountFromSaturdayNeedNoConfirmingWhereTheBooksHadADate) {
    const auto files = [](int days) {
        return Files{.instruments = fmt::format("{}C,ACME,,call,100,,,90,{},0.3\n", acme, days),
                     .positions = "A,C,1\n",
                     .expiry_column = "expiry_days"};
    };
    found(files(3));
    EXPECT_THAT(load(files(2)).objections, IsEmpty());
    EXPECT_EQ(lots("C"), 1);
    EXPECT_EQ(ours().contract(id_of("C")).expiry_days, 0);
}

TEST_F(Night, AnImportedFutureEndsByItsOwnDaysThoughALaterMonthHasItsSymbol) {
    found({"OIL,,oil,future,10,70,0.1,,2027-03-20\n", "A,d,client,100000\n", "A,OIL,1\n"},
          Date::unknown);
    own_days_ = {{id_of("OIL"), 3}};
    load({"OIL,,oil,future,10,75,0.1,,2027-04-16\n", "", ""});
    EXPECT_THAT(books_->account({}).positions(), IsEmpty());
}

TEST_F(Night, AnImportThatTheFirstLoadLeavesOutAgesByItsOwnDays) {
    found(cut_on_a_last_day(true), Date::unknown);
    own_days_ = {{id_of("SOON"), 0}, {id_of("LATE"), 3}};
    load({"ACME,,tech,stock,1,100,0.2\n", "", ""});
    EXPECT_EQ(lots("SOON"), 10);
    EXPECT_EQ(ours().contract(id_of("LATE")).expiry_days, 27);
    EXPECT_EQ(ours().contract(id_of("LATE")).scan_range, 0.2);
}

TEST_F(Night, TheFilesOfAnyEarlierNightNeedConfirming) {
    for (const auto& [equity, objections] : {std::pair{100'000, 1U}, {100'001, 0U}}) {
        found({});
        traded_since_.clear();
        const Command opening{.kind = CommandKind::open_day};
        std::deque<Command> actions;
        for (const int night : {0, 1}) {
            load({.positions = night == 0 ? "A,ACME,1000\n" : "A,ACME,900\n"}, monday + night);
            actions.insert(actions.end(), {last_load_, opening});
            books_->apply(opening);
            books_->apply(Command{.kind = CommandKind::close_day});
        }
        std::vector<const Command*> all;
        all.reserve(actions.size());
        for (const Command& each : actions) all.push_back(&each);
        traded_since_ = recent_changes(all, ours()).traded_since;
        const Plan plan = load({.accounts = fmt::format("A,d,client,{}\n", equity)}, monday + 2);
        EXPECT_EQ(plan.objections.size(), objections) << equity;
    }
}

TEST_F(Night, ALaterMonthKeepsItsSymbolsRulesAndLetsTheOldOptionsExpire) {
    const auto files = [](int price, const char* expiry) {
        return Files{
            fmt::format("OIL,,oil,future,10,{},0.1,,{}\nOC,OIL,,call,10,,,70,2027-03-19,0.3\n",
                        price, expiry),
            "A,d,client,100000\n", "A,OC,1\n"};
    };
    found(files(80, "2027-03-19"));
    const std::uint32_t old = raw(id_of("OIL"));
    books_->apply(
        Command{.kind = CommandKind::restrict, .flag = raw(Restriction::opening), .target = old});
    books_->apply(Command{.kind = CommandKind::set_own_controls,
                          .scope = Scope::instrument,
                          .target = old,
                          .controls = {.quantity_max = 5}});
    EXPECT_THAT(load(files(85, "2027-04-16")).objections, IsEmpty());
    EXPECT_THAT(books_->account({}).positions(), IsEmpty());
    EXPECT_NEAR(cash(), 100'000, 0.01);
    ASSERT_NE(raw(id_of("OIL")), old);
    EXPECT_THAT(books_->standing().restricted, ElementsAre(id_of("OIL")));
    EXPECT_THAT(books_->standing().closable, ElementsAre(id_of("OIL")));
    EXPECT_EQ(books_->client_terms_of({}, id_of("OIL"))[Term::quantity_max], 5);
}

TEST_F(Night, ALaterMonthDoesNotTakeTheCloseThatTheSourceRepeats) {
    const auto files = [](double price, const char* expiry) {
        return Files{fmt::format("OIL,,oil,future,10,{},0.1,,{}\n", price, expiry),
                     "A,d,client,100000\n", "A,OIL,-10\n"};
    };
    for (const char* last_day : {"2027-03-19", "2027-03-22"}) {
        found(files(70, last_day));
        publish::Inbox inbox(std::make_shared<Reference>(ours()));
        const auto published = [&](double price) {
            inbox.follow(std::make_shared<Reference>(ours()));
            inbox.put_price({}, "OIL", price_near(price));
            std::vector<prices::Tick> ticks;
            inbox.take_ticks(ticks);
            return to_double(ticks.back().price);
        };
        for (const double stated : {76.0, 76.5}) {
            load(files(stated, "2027-04-16"));
            EXPECT_EQ(published(70), stated) << last_day;
        }
        EXPECT_EQ(published(75), 75);
        EXPECT_EQ(published(70), 70);
    }
}

TEST_F(Night, ARollBeforeTheLastDayNeedsNoConfirming) {
    const std::string account = "A,d,client,200000\n";
    const Files rolled{"OIL,,oil,future,1000,76,0.1,,2027-04-16\n", account, "A,OIL,-10\n"};
    const std::string oil = "OIL,,oil,future,1000,70,0.1,,2027-03-22\n";
    found({oil, account, "A,OIL,-10\n"});
    EXPECT_THAT(load(rolled).objections, IsEmpty());
    found({oil, account + "B,d,client,200000\n", "A,OIL,-10\nB,OIL,10\n"});
    EXPECT_THAT(load(rolled).objections,
                ElementsAre(HasSubstr("B: equity would go from 200000.00 to 260000.00")));
}

TEST_F(Night, ADividendThatIsTakenBackGivesASilentSourceItsPriceAgain) {
    for (const bool is_taken_back : {true, false}) {
        found({});
        publish::Inbox inbox(std::make_shared<Reference>(ours()));
        inbox.put_price({}, "ACME", price_near(100));
        load({"ACME,,tech,stock,1,99,0.12\n"});
        inbox.follow(std::make_shared<Reference>(ours()));
        const Revision next_day{ours().extent(), ours().edition(), 1, 1, monday + 1};
        if (is_taken_back) load({});
        inbox.follow(
            std::make_shared<Reference>(is_taken_back ? ours() : must(revise(ours(), next_day))));
        std::vector<prices::Tick> ticks;
        inbox.take_ticks(ticks);
        EXPECT_EQ(ticks.at(0).price, price_near(is_taken_back ? 100 : 99));
    }
}

TEST_F(Night, NoImportIsValuedAtTheNextDaysVolatility) {
    found(cut_on_a_last_day(true));
    const InstrumentId call = id_of("LATE");
    feed_.at_close = {{call, 0, Price{}}};  // It was in doubt.
    feed_.prices[index_of(call)] = price_near(0.7);
    const auto figure = [&] { return closing_figure(call, ours(), feed_, Market(ours(), feed_)); };
    feed_.day_closed = 1;
    EXPECT_EQ(figure(), price_near(0.7));
    feed_.day_closed = 0;
    EXPECT_THAT(support::error_of(figure()), HasSubstr("in doubt at the last close"));
}

TEST(Recent, KnowsOfALoadThatKnewNoLastBusinessDay) {
    for (const std::uint8_t days : {0, 1}) {
        const Command load{
            .kind = CommandKind::revise, .flag = days, .desk = "load the start of 2027-03-19"};
        EXPECT_EQ(recent_changes(std::array{&load}, {}).had_undated_load, days == 0);
    }
}

TEST(Recent, AnImportThatKeptOnlyItsDateIsKnownByItsListings) {
    const Command import{.kind = CommandKind::add_instruments,
                         .target = 5,
                         .amount = Money{friday - Date{}},
                         .imported = 2};
    const DatedImport found = recent_changes(std::array{&import}, {}).imports.at(0);
    EXPECT_EQ(found.counted_to, friday);
    EXPECT_EQ(found.before, Extent{.instruments = 5});
    EXPECT_EQ(found.after, Extent{.instruments = 7});
}

// A date that is far from that time was a slip, and ages nothing.
TEST(Recent, TheFoundingsDateIsAsOldAsTheFirstCommand) {
    const Command first{.kind = CommandKind::kill, .wall_ns = 5};
    const Command closing{.kind = CommandKind::close_day, .wall_ns = 9};
    EXPECT_EQ(recent_changes(std::array{&first, &closing}, {}).dated_wall_ns, 5);
}

TEST_F(Night, APriceThatIsStatedAgainReplacesTheFeedsClose) {
    found({});
    feed_.closes = {{id_of("ACME"), 0, price_near(110)}};
    books_->apply(records::ClosesNoted{feed_.closes});
    load({});
    EXPECT_EQ(books_->close_of(id_of("ACME")), price_near(100));
}

TEST_F(Night, ALoadAfterASplitExercisesByACentOfTheOldShares) {
    const Files files{"ACME,,tech,stock,1,50.005,0.12\nC,ACME,,call,100,,,50,2027-03-19,0.3\n",
                      "A,d,client,100000\n", "A,C,20\n"};
    found(files);
    split_ = {"ACME"};
    load(files);
    EXPECT_EQ(lots("ACME"), 2000);
}

TEST_F(Night, AHeldOptionsStatedVolatilityDisplacesTheFeedsThoughItIsTheContracts) {
    const Files files{
        acme +
            "HELD,ACME,,call,100,,,100,2027-06-18,0.3\nREST,ACME,,call,100,,,110,2027-06-18,0.3\n",
        "A,d,client,100000\n", "A,HELD,100\n"};
    found(files);
    publish::Inbox inbox(std::make_shared<Reference>(ours()));
    for (const char* symbol : {"HELD", "REST"}) {
        inbox.put_volatility(symbol, 0.44);
        feed_.prices[index_of(id_of(symbol))] = price_near(0.44);
    }
    std::vector<prices::Tick> ticks;
    inbox.take_ticks(ticks);
    load(files);
    inbox.follow(std::make_shared<Reference>(ours()));
    inbox.take_ticks(ticks);
    ASSERT_EQ(ticks.size(), 1);
    EXPECT_EQ(ticks[0].underlying, id_of("HELD"));
    EXPECT_EQ(ticks[0].price, price_near(0.3));
}

TEST_F(Night, OtherCashHidesNoDividend) {
    const auto stocks = [](double x, double y, double z) {
        return fmt::format("X,,x,stock,1,{},0.12\nY,,y,stock,1,{},0.12\nZ,,z,stock,1,{},0.12\n", x,
                           y, z);
    };
    const auto is_superseded = [&](const char* symbol) {
        return ours().contract(id_of(symbol)).superseded_price() != Price{};
    };
    // Z's official close is only a little under the feed's.
    const std::string pair = "A,X,30000\nA,Y,-10000\nA,Z,-20000\n";
    for (const bool is_paid : {true, false}) {
        found({stocks(100, 100, 100), "A,d,house,500000\n", pair});
        load({stocks(99, 98, 99.8), is_paid ? "A,d,house,504000\n" : "A,d,house,494000\n", pair});
        EXPECT_EQ(is_superseded("X"), is_paid);
        EXPECT_EQ(is_superseded("Y"), is_paid);
        EXPECT_FALSE(is_superseded("Z"));
    }
    const std::string unequal = "A,X,20000\nB,X,10\n";
    found({stocks(100, 100, 100), "A,d,house,300000\nB,d,house,1000\n", unequal});
    load({stocks(99.5, 100, 100), "A,d,house,300000\nB,d,house,997\n", unequal});
    EXPECT_TRUE(is_superseded("X"));
}

TEST_F(Night, AnAdjustedOptionKeepsItsRootAndDeliverable) {
    found({acme + "ADJ,ACME,,call,100,,,5,2027-03-22,0.3,,ACME1,10\n", "A,d,client,100000\n",
           "A,ADJ,3\n"});
    EXPECT_NEAR(cash(), 100'000 - 3 * (10 * 100 - 500), 0.01);
    const Plan plan = load({acme + "ACME1C5,ACME,,call,100,,,5,2027-03-22,0.3\n",
                            "A,d,client,100000\n", "A,ACME1C5,3\n"});
    EXPECT_THAT(plan.revision.instruments, IsEmpty());
    const adapter::Security security = broker::security_of(ours(), id_of("ACME1C5"));
    EXPECT_EQ(security.underlying, "ACME1");
    EXPECT_EQ(security.strike, price_near(5));
    const Revision next{.extent = ours().extent(),
                        .edition = ours().edition(),
                        .starts_day = 1,
                        .days = 1,
                        .settlements = {{id_of("ACME"), 0, price_near(100)}}};
    books_->apply(Command{.kind = CommandKind::open_day, .revision = {next}});
    EXPECT_EQ(lots("ACME"), 30);
    EXPECT_NEAR(cash(), 100'000 - 30 * 100, 0.01);
}

TEST_F(Night, AnEntryOfVersion2GivesTheBooksThatItDid) {
    found({"E,,fx,future,125000,1.089,0.03\nEC,E,,call,125000,,,1.08,2027-03-19,0.1\n",
           "A,d,client,100000\n", "A,EC,1\n"});
    Buffer entry{records::v2::format, records::tag_of<Command>()};
    wire::put(entry, records::v2::Command{
                         .kind = CommandKind::open_day,
                         .revision = {{.extent = ours().extent(),
                                       .starts_day = 1,
                                       .days = 3,
                                       .settlements = {{id_of("E"), 0, price_near(1.089)}}}}});
    must(records::for_each_record(entry, [&](const auto& record) { books_->apply(record); }));
    EXPECT_THAT(books_->account({}).positions(), IsEmpty());
}

TEST(Expiries, EveryOptionOfALargeFirmAges) {
    Reference firm;
    must(firm.add(Instrument{"S", "x", {.scan_range = 0.1}}));
    const Contract call{.kind = InstrumentKind::call,
                        .scan_range = 0.1,
                        .strike = 1,
                        .expiry_days = 9,
                        .volatility = 0.3};
    for (int count = 0; count < 310'000; ++count)
        must(firm.add(Instrument{std::to_string(count), "", call}));
    const Reference next =
        must(revise(firm, {.extent = firm.extent(), .starts_day = 1, .days = 1}));
    EXPECT_EQ(next.contract(InstrumentId{310'000}).expiry_days, 8);
}

}  // namespace
}  // namespace headroom::operate
