// Accounts and stocks that a statement calls by other names.
#include "days/night.h"

namespace headroom::operate {
namespace {

using testing::Contains;

const std::string zeros = "0042,d,client,100000\n0043,d,client,50000\n";
const std::string other = "NEW,,tech,stock,1,100,0.12";
const std::string new_from = other + ",,,,,,,";

TEST_F(Night, AnAccountWithAnotherNumberIsNoNewClientUnasked) {
    for (const char* row : {"42,d,client,100000\n", "X-7,e,house,61000\n", "9,d,client,5,41\n"}) {
        found({acme, zeros, ""});
        EXPECT_THAT(load({acme, row + std::string("0043,d,client,50000\n"), ""}).objections,
                    ElementsAre(HasSubstr("it is new, and the files leave out 0042")))
            << row;
    }
}

TEST_F(Night, AnAccountThatIsEmptyOrClosedKeepsItsRulesToo) {
    const auto objections = [&](const char* equity, bool is_closed, const char* row) {
        found({acme, fmt::format("0042,d,client,{}\n", equity), ""});
        const Revision closing{.extent = ours().extent(), .closed = {AccountId{}}};
        if (is_closed) books_->apply(Command{.kind = CommandKind::revise, .revision = {closing}});
        return load({acme, row, ""}).objections.size();
    };
    EXPECT_EQ(objections("0", false, "B,d,client,7\n"), 0);
    EXPECT_EQ(objections("5", true, "B,d,client,7\n"), 0);
    EXPECT_EQ(objections("5", true, "B,d,client,5\n"), 1);
    EXPECT_EQ(objections("0", true, "42,d,client,7\n"), 1);
    ruled_accounts_ = {AccountId{}};
    EXPECT_EQ(objections("0", false, "B,d,client,7\n"), 1);
}

TEST_F(Night, ANewClientNeedsNoConfirmingIfNobodyIsMissingOrTheFilesSaySo) {
    for (const std::string& rows : {zeros + "44,d,client,50000\n", {"44,d,client,50000,44\n"}}) {
        found({acme, zeros, ""});
        EXPECT_THAT(load({acme, rows, ""}).objections, IsEmpty()) << rows;
        EXPECT_EQ(ours().accounts().size(), 3);
    }
}

TEST_F(Night, AFormerAccountKeepsItsBookAndItsKill) {
    found({acme, zeros, "0042,ACME,1000\n"});
    books_->apply(Command{.kind = CommandKind::kill});
    const Files files{acme, "X,d,client,100000,0042\n0043,d,client,50000\n", "X,ACME,1000\n"};
    for (int night_load = 0; night_load < 2; ++night_load) {
        EXPECT_THAT(load(files).objections, IsEmpty());
        const Buffer checkpoint = ledger::checkpoint_of(*books_);
        must((books_ = new_books())->restore(checkpoint));
        EXPECT_EQ(ours().find_account("X"), AccountId{});
        EXPECT_FALSE(ours().find_account("0042"));
        EXPECT_EQ(ours().accounts().size(), 2);
        EXPECT_EQ(books_->own_halt_of({}), ledger::Halt::stop);
        EXPECT_EQ(lots("ACME"), 1000);
    }
    const auto merge = [&] { load({acme, "X,d,client,150000,0043\n", ""}); };
    EXPECT_THAT(merge, testing::ThrowsMessage<std::exception>(HasSubstr("both exist")));
}

TEST_F(Night, AStockIsRenamedOnlyOnTheFilesOrAnOperatorsWord) {
    for (const auto& [former, objections, renames] :
         {std::tuple{"", 1U, true}, {"ACME", 0U, true}, {"NEW", 0U, false}}) {
        found({});
        const Plan plan = load({.instruments = new_from + former, .positions = "A,NEW,1000\n"});
        EXPECT_EQ(plan.objections.size(), objections) << former;
        EXPECT_EQ(id_of("NEW") == InstrumentId{}, renames) << former;
    }
    found({});
    EXPECT_THAT(load({.instruments = acme + other, .positions = "A,NEW,1000\n"}).objections,
                IsEmpty());
    EXPECT_EQ(id_of("ACME"), InstrumentId{});
}

TEST_F(Night, OnlyAStockThatNobodyMayTradeKeepsItsRestrictionUnasked) {
    ruled_ = barred_ = {InstrumentId{}};
    found({});
    const Plan plan = load({.instruments = other, .positions = "A,NEW,1000\n"});
    EXPECT_THAT(plan.objections, IsEmpty());
    EXPECT_THAT(plan.repriced, ElementsAre(id_of("NEW")));  // No order goes with it.
    for (const char* row : {"NEW,,health,stock,1,100,0.12", "NEW,,tech,stock,1,99,0.12"}) {
        found({});
        EXPECT_THAT(load({.instruments = row, .positions = "A,NEW,1000\n"}).objections,
                    Contains(HasSubstr("may be ACME")));
    }
}

TEST_F(Night, NoRuleIsLostUnaskedWhenASymbolChangesHands) {
    const std::string call = "C,ACME,,call,100,,,100,2027-04-16,0.3\n";
    const std::string bolt = "BOLT,,tech,stock,1,100,0.12\n";
    const std::string account = "A,d,client,100000\n";
    const std::vector<std::pair<Files, Files>> nights{
        {{}, {acme + other, account, "A,NEW,1000\n"}},
        {{}, {"NEW,,tech,stock,1,1000,0.12", account, "A,NEW,100\n"}},
        {{acme + bolt}, {acme + bolt, account, "A,BOLT,1000\n"}},
        {{acme + bolt, account, "A,ACME,9\nA,BOLT,5\n"},
         {acme + bolt, account, "A,ACME,5\nA,BOLT,9\n"}},
        {{acme + call, account, "A,C,1\n"},
         {other + "\nNC,NEW,,call,100,,,100,2027-04-16,0.3\n", account, "A,NC,1\n"}},
        {{"0700,,tech,stock,1,100,0.12", account, ""},
         {"700,,tech,stock,1,100,0.12", account, ""}}};
    ruled_ = {InstrumentId{}};
    for (const auto& [before, after] : nights) {
        found(before);
        EXPECT_THAT(load(after).objections, Contains(HasSubstr("give its former_symbol")))
            << after.instruments << after.positions;
    }
}

TEST_F(Night, AFormerSymbolMayGoToAnotherCompanyButOnlyOnce) {
    found({});
    const Files files{.instruments = new_from + "ACME\nACME,,oil,stock,1,7,0.12\n",
                      .positions = "A,NEW,1000\n"};
    EXPECT_THAT(load(files).objections, IsEmpty());
    EXPECT_EQ(id_of("NEW"), InstrumentId{});
    EXPECT_EQ(id_of("ACME"), InstrumentId{1});
    feed_.prices = ours().opening_prices();
    EXPECT_THAT(load(files).objections, Contains(HasSubstr("loaded already")));
}

TEST_F(Night, ARenameThatWasAGuessLeavesTheOldSymbolRestricted) {
    ruled_ = barred_ = {InstrumentId{}};
    for (const bool is_guess : {true, false}) {
        found({});
        books_->apply(Command{.kind = CommandKind::restrict, .flag = raw(Restriction::all)});
        load({.instruments = is_guess ? other : new_from + "ACME", .positions = "A,NEW,1000\n"});
        trade_a_day();
        const Buffer checkpoint = ledger::checkpoint_of(*books_);
        must((books_ = new_books())->restore(checkpoint));
        load({.instruments = acme + other, .positions = "A,NEW,1000\n"}, monday + 1);
        EXPECT_THAT(books_->standing().restricted, Contains(id_of("NEW")));
        EXPECT_THAT(books_->standing().restricted, Contains(id_of("ACME")).Times(is_guess ? 1 : 0));
    }
}

TEST_F(Night, ACreditLimitTakesItsAccountsNewNameAndKeepsItsCounts) {
    found({acme, zeros, ""});
    CreditRow row{"0042", CreditLevel::account, {}, no_limits, AccountId{}};
    row.limits.margin = Money{5};
    books_->apply(Command{.kind = CommandKind::set_credit, .body = wire::encode(std::vector{row})});
    const CreditTree before = books_->credit().tree;
    load({acme, "X,d,client,100000,0042\n0043,d,client,50000\n", ""});
    const CreditTree& after = books_->credit().tree;
    EXPECT_EQ(books_->credit().rows.at(0).name, "X");
    EXPECT_EQ(after.nodes.at(1).name, "X");
    EXPECT_EQ(after.nodes.at(1).born, before.nodes.at(1).born);
    EXPECT_GT(after.edition, before.edition);
}

}  // namespace
}  // namespace headroom::operate
