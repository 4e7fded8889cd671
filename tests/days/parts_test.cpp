// Loads in parts, and what the guards of a night rest on.
#include <random>

#include "days/night.h"
#include "protocol/past.h"

namespace headroom::operate {
namespace {

using testing::Contains;

class Parts : public Night {
protected:
    // Three stocks with a call and a put each. The second files may have a split, a dividend, new
    // ranges and volatilities, fees and a new client, and they leave out the calls.
    static std::pair<Files, Files> two_statements(std::mt19937& random) {
        const auto draw = [&](int count) { return static_cast<int>(random() % count); };
        std::pair<Files, Files> both{{"", "", ""}, {"", "", ""}};
        auto& [old, next] = both;
        for (const char* stock : {"ACME", "BOLT", "CORN"}) {
            const int ratio = draw(3) == 0 ? 2 : 1;
            const int dividend = ratio == 1 ? 2 * draw(2) : 0;
            constexpr std::string_view rows =
                "{0},,tech,stock,1,{1},{2}\n{0}-P,{0},,put,100,,,{3},2027-06-18,{4}\n";
            old.instruments += fmt::format(rows, stock, 100, 0.1, 90, 0.3) +
                               fmt::format("{0}-C,{0},,call,100,,,100,2027-06-18,0.3\n", stock);
            next.instruments +=
                fmt::format(rows, stock, 100 / ratio - dividend, draw(2) == 0 ? 0.1 : 0.3,
                            90 / ratio, draw(2) == 0 ? 0.3 : 0.28);
            for (const char* name : {"A", "B"}) {
                const int lots = 100 * (5 + draw(10));
                old.positions += fmt::format("{},{},{}\n", name, stock, lots);
                next.positions += fmt::format("{},{},{}\n", name, stock, lots * ratio);
            }
            next.positions += fmt::format("NEW,{}-P,{}\n", stock, -1 - draw(200));
        }
        old.accounts = "A,d,client,100000\nB,d,client,100000\n";
        next.accounts = fmt::format("A,d,client,{}\nB,d,client,100000\nNEW,d,client,70000\n",
                                    100000 - draw(50));
        return both;
    }

    // As a leader does. False if the load has more parts than these.
    bool give(const Files& files, std::size_t bytes_max, std::size_t parts_max = SIZE_MAX) {
        feed_.closes = books_->standing().closes;
        feed_.awaited = books_->standing().turnover.awaited;
        Plan plan = plan_of(files);
        EXPECT_THAT(plan.objections, IsEmpty());
        std::vector<Revision> parts = must(take_instalments(plan.revision, ours(), bytes_max));
        parts.insert(parts.begin(), plan.revision);
        for (std::size_t part = 0; part < std::min(parts.size(), parts_max); ++part) {
            Command command = last_load_;
            if (part != 0) command.desk.insert(0, instalment_verb);
            if (part + 1 != parts.size()) command.why = more_follows;
            command.revision = {parts[part]};
            books_->apply(command);
            open_new_accounts();
        }
        return parts.size() <= parts_max;
    }

    void open_new_accounts() {
        for (std::uint32_t id = 0; id < books_->size(); ++id) {
            if (books_->account(AccountId{id}).opened != 0) continue;
            Account account = books_->opening_of(AccountId{id});
            std::ranges::sort(account.positions, {}, &Position::instrument);
            books_->apply(records::AccountOpened{
                AccountId{id}, model::opening_cash(ours(), account), account.positions});
        }
    }

    void restart() {
        const Buffer checkpoint = ledger::checkpoint_of(*books_);
        must((books_ = new_books())->restore(checkpoint));
    }

    std::string outcome() {
        std::string text;
        for (const InstrumentId id : ours().ids_beyond({})) {
            const Contract& each = ours().contract(id);
            text += fmt::format("{} {} {} {:.6f} {} {} {}\n", ours().symbol(id), each.scan_range,
                                each.strike, each.volatility, to_double(books_->close_of(id)),
                                int{each.retired}, books_->is_awaited(id));
        }
        for (const AccountDetail& book : details()) {
            text += fmt::format("\n{:.2f}", to_double(book.row.cash));
            for (const Position& each : book.positions) text += fmt::format(" {}", each.quantity);
        }
        return text;
    }
};

TEST_F(Parts, ALoadGivesTheSameBooksWholeInPartsOrCutShortAndGivenAgain) {
    const char* wanted = std::getenv("HEADROOM_SEEDS");
    for (int seed = 1; seed <= (wanted != nullptr ? std::stoi(wanted) : 20); ++seed) {
        std::mt19937 random(seed);
        const auto [old, next] = two_statements(random);
        found(old);
        give(next, SIZE_MAX);
        const std::string whole = outcome();
        for (std::size_t cut = 1, is_whole = 0; is_whole == 0; ++cut) {
            SCOPED_TRACE(fmt::format("seed {}, after {} parts", seed, cut));
            found(old);
            is_whole = give(next, 1, cut) ? 1 : 0;
            restart();
            ASSERT_EQ(check_load_is_whole(books_->standing().recent).has_value(), is_whole != 0);
            if (is_whole == 0) give(next, 1);
            ASSERT_TRUE(check_load_is_whole(books_->standing().recent));
            ASSERT_EQ(outcome(), whole);
        }
    }
}

TEST_F(Parts, ALoadThatIsGivenAgainStillSeesWhatHasComeSince) {
    found({});
    const Files split{.instruments = "ACME,,tech,stock,1,50,0.12\n", .positions = "A,ACME,2000\n"};
    ASSERT_FALSE(give(split, 1, 1));
    books_->apply(Command{.kind = CommandKind::transfer, .amount = money_above(700)});
    feed_.awaited = books_->standing().turnover.awaited;
    EXPECT_THAT(plan_of(split).objections, ElementsAre(HasSubstr("undo the +700.00")));
}

TEST(ChangeInParts, IsWholeOnlyWithItsOwnLastPart) {
    const Command first{.id = 1,
                        .kind = CommandKind::revise,
                        .desk = "load the start of 2027-03-22",
                        .amount = Money{7},
                        .why = "x (more parts follow)"};
    const auto after = [&](const std::string& words, Money files = {}) {
        const Command last{.kind = CommandKind::revise, .desk = words, .amount = files, .why = "x"};
        return recent_changes(std::array{&first, &last}, {});
    };
    const Recent disturbed = after("part 2 of 2: set scan ranges and volatilities");
    ASSERT_FALSE(check_load_is_whole(disturbed));
    EXPECT_EQ(disturbed.unfinished[0].is_undisturbed, 0);
    for (const Recent& own : {after("part 2 of 2: " + first.desk), after(first.desk, Money{7})}) {
        EXPECT_TRUE(check_load_is_whole(own));
        EXPECT_THAT(own.abandoned, IsEmpty());
    }
    const Recent replaced = after(first.desk, Money{8});
    EXPECT_TRUE(check_load_is_whole(replaced)) << "other files, once confirmed, let the day open";
    EXPECT_THAT(replaced.abandoned, ElementsAre(first.id));
}

TEST_F(Parts, NoNumberOfCommandsHidesAnEarlierNightsFiles) {
    found({});
    give({}, SIZE_MAX);
    trade_a_day();
    for (std::size_t count = 0; count < 2 * ledger::commands_kept_max; ++count)
        books_->apply(Command{.kind = CommandKind::note});
    restart();
    ASSERT_EQ(books_->standing().recent.traded_since.size(), 1);
    EXPECT_EQ(books_->standing().recent.traded_since[0].whole, last_load_.amount);
}

TEST_F(Night, AnAccountThatSettlesAgainstPaymentIsNoWitness) {
    const std::string accounts = "A,d,client,1000000\nB,d,client,0\nC,d,client,0\nD,d,client,0\n";
    found({acme, accounts, "A,ACME,40000\nB,ACME,20000\nC,ACME,20000\nD,ACME,20000\n"});
    dvp_ = {AccountId{1}, AccountId{2}, AccountId{3}};
    const Plan plan = load({"ACME,,tech,stock,1,99,0.12\n", accounts, "A,ACME,40000\n"});
    EXPECT_THAT(plan.objections, IsEmpty());
    EXPECT_THAT(plan.differences, Contains(HasSubstr("its holders have a dividend")));
}

TEST_F(Night, SuchAnAccountShowsASplitThatNobodyElseCan) {
    found({});
    dvp_ = {AccountId{}};
    load({.instruments = "ACME,,tech,stock,1,80,0.12\n", .positions = "A,ACME,1250\n"});
    EXPECT_TRUE(books_->is_awaited(id_of("ACME")));
}

TEST_F(Night, APositionsFileThatLacksItsLastRowNeedsConfirming) {
    Files files{.instruments = acme + "BOLT,,tech,stock,1,100,0.12\n",
                .positions = "A,ACME,1000\nA,BOLT,1000\n"};
    found(files);
    files.positions = "A,ACME,1000\n";
    EXPECT_THAT(load(files).objections, ElementsAre(HasSubstr("the BOLT that A holds")));
}

TEST_F(Night, OnlyRowsThatAreMissingAtTheEndNeedConfirmingInAnyOrder) {
    using Rows = std::vector<std::string>;
    for (const Rows& rows : {Rows{"A10,ACME", "A10,BOLT", "A8,ACME", "A8,BOLT", "A9,BOLT"},
                             Rows{"A8,BOLT", "A8,ACME", "A9,BOLT", "A9,ACME", "A10,ACME"},
                             Rows{"A9,ACME", "A8,ACME", "A10,ACME", "A9,BOLT", "A8,BOLT"}}) {
        const auto files = [&](std::size_t first, std::size_t end) {
            Files some{acme + "BOLT,,tech,stock,1,50,0.12\n",
                       "A8,d,client,1e5\nA9,d,client,1e5\nA10,d,client,1e5\n", ""};
            while (first < end) some.positions += rows[first++] + ",100\n";
            return some;
        };
        found(files(0, rows.size()));
        EXPECT_THAT(plan_of(files(1, rows.size())).objections, IsEmpty()) << rows[0];
        for (std::size_t end = 0; end <= rows.size(); ++end)
            EXPECT_EQ(plan_of(files(0, end)).objections.empty(), end == rows.size())
                << rows[0] << end;
    }
}

TEST_F(Night, APositionsFileThatStopsWithinANumberNeedsConfirming) {
    found({});
    const std::vector<AccountDetail> books = details();
    const Market market(ours(), feed_);
    for (const std::string last : {"10", "10\n", "1000"}) {
        put("positions.csv", "account,symbol,quantity\nA,ACME," + last);
        Plan plan{.revision = {ours().extent(), ours().edition(), 1, 3, monday}};
        must(plan_load(plan, {ours(), books, market}, must(csv::read_statement(folder_, monday))));
        EXPECT_EQ(plan.objections.size(), last == "10" ? 1 : 0) << last;
    }
}

TEST_F(Night, ATradeByHandUsesTheDaysLimitsOnceThoughItsHeldReportIsDismissed) {
    for (const std::string steps : {"c", "d", "cd", "dc", "cu"}) {
        found({.positions = "A,ACME,200\n"});
        books_->apply(Command{.kind = CommandKind::open_day});
        books_->apply(Command{.kind = CommandKind::locate,
                              .body = wire::encode(std::vector{LocateRow{.located = 5000}})});
        const Revision sale{.adjustments = {{{}, money_below(50'000), {{{}, 0, -500}}}}};
        const DropEvent held{.price = price_near(100),
                             .quantity = 500,
                             .kind = DropKind::counted,
                             .side = Side::sell,
                             .short_sale = ShortSale{1}};
        for (const char step : steps) {
            if (step == 'd') {
                books_->apply(records::Dropped{.events = {held}});
            } else {
                const std::uint8_t flag = step == 'c' ? books_a_trade : 0;
                books_->apply(
                    Command{.kind = CommandKind::revise, .flag = flag, .revision = {sale}});
            }
            const Buffer checkpoint = checkpoint_of(*std::exchange(books_, new_books()));
            must(books_->restore(checkpoint));
        }
        EXPECT_EQ(to_double(books_->credit().traded_by(0)), 50'000) << steps;
        EXPECT_EQ(books_->standing().locates.row_of({}, {}).sold,
                  steps.find('d') == std::string::npos ? 300 : 500)
            << steps;
    }
}

TEST_F(Night, ASplitInTheFilesEndsTheLocatesButNotInAnOldJournal) {
    for (const auto era : {Revision::Era::v4, Revision::Era::v5}) {
        found({});
        books_->apply(Command{.kind = CommandKind::locate,
                              .body = wire::encode(std::vector{LocateRow{.located = 5000}})});
        Revision split =
            plan_of({.instruments = "ACME,,tech,stock,1,1000,0.12\n", .positions = "A,ACME,100\n"})
                .revision;
        split.era = era;
        books_->apply(Command{.kind = CommandKind::revise, .revision = {split}});
        EXPECT_EQ(books_->standing().locates.rows.size(), era == Revision::Era::v4 ? 1 : 0);
    }
}

TEST_F(Night, AnEquityIsOfTheFilesOwnBusinessDate) {
    for (const char* expiry : {"2027-03-20", "2027-03-26"}) {
        const Files files{
            .instruments = fmt::format("ACME,,tech,stock,1,100,0.12,,,,,,,2027-03-19\n"
                                       "C,ACME,,call,100,,,100,{},0.3,,,,2027-03-19\n",
                                       expiry),
            .positions = "A,C,100\n",
            .last_column = "business_date"};
        found(files);
        const double before = cash();
        load(files);
        EXPECT_NEAR(cash(), before, 0.01) << expiry;
    }
}

}  // namespace
}  // namespace headroom::operate
