// Trades that a venue reports after a load, a split or an account's replacement.
#include "broker/matrices_fixture.h"
#include "broker/saved.h"

namespace headroom::broker {
namespace {

class Late : public Matrices {
protected:
    Late() { says("150=4|39=4"), new_reports(); }

    void split_first_stock() {
        Contract split = listed_.contract(InstrumentId{0});
        split.opening_price = price_near(50);
        find_rest();
        state({.contracts = {{InstrumentId{0}, listed_.edition() + 1, split}},
               .splits = {{InstrumentId{0}, 2}}},
              false, "2027-01-21");
    }
    // The account that had its place leaves, and another is given this name.
    void replace_account(const std::string& name) {
        listed_.take(Edition{1});
        cutoffs_.on_revision({.reassignments = {{.former_name = "A"}}}, listed_, false, false,
                             seconds_at("20270121-10:00:00") * 1'000'000'000);
        tell(self, CutoffsStated{cutoffs_});
        Learned news = successor();
        news.restated.front().name = name;
        link(news);
    }
};

TEST_F(Late, AnOutsideTradeIsHeldUnlessItsTimeOrDateIsAfterTheLoad) {
    outside("17=a|32=1|60=20270121-08:00:00");
    load();
    outside("17=a|32=1|60=20270121-08:00:00");
    EXPECT_FALSE(is_stopped());
    for (const char* unproved :
         {"60=20270121-09:59:59", "60=20270121-10:00:00", "75=20270121", "97=Y", "60="}) {
        SCOPED_TRACE(unproved);
        outside(std::string(unproved) + "|32=100");
        expect_held("may have it already");
    }
    outside("32=2|60=20270121-10:00:01|75=20270121");
    outside("32=4|75=20270122|97=Y");
    EXPECT_EQ(position(), 7);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Late, ItIsHeldWhetherOrNotTheVenueWasInStepAndADayHasOpenedSince) {
    link(StateChanged{State::cancels_only});
    load();
    link(ReferenceHeard{});
    link(StateChanged{State::up});
    open_day("2027-01-25");
    outside("32=1|60=20270121-09:59:59");
    expect_held("may have it already");
    EXPECT_EQ(position(), 0);
}

TEST_F(Late, AnOperatorsSlowClockDoesNotMakeTheLoadEarlier) {
    wall_s_ = seconds_at("20270121-15:00:00");
    load();
    outside("32=1|60=20270121-14:59:00");
    expect_held("may have it already");
    outside("32=2|60=20270121-15:00:01");
    EXPECT_EQ(position(), 2);
}

TEST_F(Late, ANightWithNoLoadHoldsNothing) {
    outside("17=a|32=5");
    find_rest();
    open_day("2027-01-22");
    link(ReferenceHeard{});
    outside("32=8|60=20270121-09:59:59");
    outside("19=a|150=H|60=20270121-09:59:59");
    EXPECT_EQ(position(), 8);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Late, ABustIsHeldAfterALoadThatTheAdapterNeverSaw) {
    outside("17=a|32=5");
    step(2s);
    state({}, true, "2027-01-22");
    outside("19=a|150=H|60=20270121-09:59:59");
    EXPECT_EQ(position(), 5);
    expect_held("loaded");
}

TEST_F(Late, ABustOfAnUnknownTradeIsHeldThoughItsLinkVouchesForIt) {
    load();
    link(Reported{{.news = News::bust,
                   .quantity = 5,
                   .trade = "b",
                   .undoes = "a",
                   .account = "A",
                   .security = {"S"}}});
    EXPECT_EQ(position(), 0);
    expect_held("may have it already");
}

TEST_F(Late, ATradeThatWasBookedWhileTheLoadWasMadeStopsItsAccount) {
    outside("32=1|60=20270121-08:00:00");
    find_rest();
    outside("32=2|60=20270121-09:00:00");
    outside("32=4|60=20270121-10:00:01");
    step(5s);
    state({}, true, "2027-01-22");
    expect_held("its 2 lots at 100 were passed on while a statement was loaded");
    EXPECT_EQ(position(), 7);
}

TEST_F(Late, AnOrderFromAfterTheLoadNeedsNoClock) {
    load();
    link(ReferenceHeard{});
    place(order(2, 10), {.time_in_force = TimeInForce::good_till_cancelled});
    says("11=@2|150=F|39=1|32=1|31=100|14=1|151=9|60=20270121-09:00:00");
    says("11=@2|150=F|39=1|32=1|31=100|14=2|151=8");
    EXPECT_EQ(position(), 2);
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Late, AnOrderThatRestedThroughItNeedsNoneOnceTheVenueHasCountedItsFills) {
    rest_overnight();
    load();
    EXPECT_EQ(new_requests(), Lines{"status 2"});
    says("11=@2|150=F|39=1|32=1|31=100|14=1|151=9");
    expect_held("may have it already");
    says("11=@2|150=I|39=1|14=1|151=9");
    says("11=@2|150=F|39=1|32=2|31=100|14=3|151=7");
    EXPECT_EQ(position(), 2);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Late, ACountAheadOfTheBooksProvesNothing) {
    rest_overnight();
    load();
    says("11=@2|150=I|39=1|14=1|151=9");
    says("11=@2|150=F|39=1|32=1|31=100|14=1|151=9");
    EXPECT_EQ(position(), 0);
    EXPECT_EQ(command(VenueAction::list).count, 1);
}

TEST_F(Late, ASplitHoldsOnlyTheTradesOfItsStock) {
    list({"T", "all", {.scan_range = 0.1}});
    open_day("2027-01-21");
    split_first_stock();
    outside("55=T|32=1|60=20270121-09:59:59");
    outside("32=1|60=20270121-10:00:00");
    EXPECT_FALSE(is_stopped());
    for (const char* old :
         {"60=20270121-09:59:59", "55=S C90|60=20270121-09:59:59", "75=20270121", "60="}) {
        SCOPED_TRACE(old);
        outside(std::string(old) + "|32=1");
        expect_held("may have it already");
    }
}

TEST_F(Late, ATradeOfTheEveningAfterASplitIsInTheFormerShares) {
    open_day("2027-01-21");
    split_first_stock();
    cutoffs_.on_day_opened(parse_date("2027-01-22").value(),
                           seconds_at("20270122-08:00:00") * 1'000'000'000);
    link(CutoffsStated{cutoffs_});
    outside("32=1|60=20270121-19:00:00");
    expect_held("from before a split");
    outside("32=2|60=20270122-08:00:00");
    EXPECT_EQ(position(), 2);
}

TEST_F(Late, AFormerAccountsTradeIsNotBookedForItsNamesake) {
    replace_account("A");
    outside("32=1|60=20270121-09:59:59");
    expect_held("its account's arrival");
    outside("32=1|60=20270121-10:00:00");
    expect_held("its account's arrival");
    outside("32=2|60=20270121-10:00:01");
    EXPECT_EQ(position(), 2);
}

TEST_F(Late, OneThatWasPassedOnBeforeTheAdapterHeardOfTheChangeIsListed) {
    link(ReferenceHeard{.is_current = false});
    outside("32=3");
    step(5s);
    replace_account("B");
    EXPECT_THAT(command(VenueAction::list).held,
                ElementsAre(HasSubstr("its 3 lots at 100 were passed on while its account")));
}

// With no ticket or event in them, they hold the same but for what later versions add at their end.
class LateAfterUpgrade : public Matrices {
protected:
    void open_as(std::uint32_t version, const Buffer& added_since) {
        exchange_ = make_broker(*this, settings_, self, reference_, *this);
        Buffer books = wire::encode(std::pair{saved_magic, version});
        const Buffer latest = exchange_->save(now_);
        books.insert(books.end(), latest.begin() + std::ssize(books),
                     latest.end() - std::ssize(added_since));
        ASSERT_TRUE(exchange_->restore(now_, books));
        drops_ = {};
        tell(self, StateChanged{State::up});
        tell({Role::tool, 1}, RestQuery{1});
        tell(self, v5::StatementLoaded{});
        tell(self, v5::RevisedAt{seconds_at("20270121-10:00:00")});
    }

    SavedSince6 sixth_{.names = {{}, {}}};
};

TEST_F(LateAfterUpgrade, TheInputsThatFollowBooksOfVersion4AreBookedAsTheyWere) {
    open_as(4, wire::encode(std::pair{SavedSince5{}, sixth_}));
    outside("32=7|60=20270121-09:59:59");
    EXPECT_EQ(position(), 7);
    outside("32=1|60=20270121-09:59:59");
    expect_held("may have it already");
}

TEST_F(LateAfterUpgrade, AndThoseOfVersion5WhoseLoadStillCountsAfterwards) {
    open_as(5, wire::encode(sixth_));
    outside("32=7");
    EXPECT_EQ(position(), 7);
    outside("32=1");
    expect_held("may have it already");
}

}  // namespace
}  // namespace headroom::broker
