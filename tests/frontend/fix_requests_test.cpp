// A refused request changes nothing but the use of its ClOrdID, and a session's orders stay its
// own.
#include <gmock/gmock.h>

#include <fstream>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

const std::string terms_but_account = "55=XYZ|54=1|40=2|44=99.5|38=10|";

class FixRequests : public testing::Test, public FixRig {
protected:
    FixRequests() {
        log_on();
        send('D', "11=a|1=A0|" + terms_but_account);
        backend->acknowledge();
        replies();
    }
    void replace(const std::string& name, const std::string& original,
                 const std::string& account = "A0") {
        send('G', fmt::format("11={}|41={}|1={}|{}", name, original, account, terms_but_account));
        backend->acknowledge();
        backend->report(++serial, ReportKind::amended);
        EXPECT_THAT(replies({150}), ElementsAre("8 E", "8 5"));
    }
    void correct(std::int32_t lots, std::int32_t to_lots) {
        backend->report({backend->token(1), Price{100'000'000}, lots, ReportKind::busted, 1});
        backend->report(1, ReportKind::corrected, to_lots);
    }

    std::uint64_t serial = 1;
};

TEST_F(FixRequests, OneThatWasRefusedDoesNotActWhenItIsRepeated) {
    const std::vector<std::pair<char, std::string>> early{
        {'G', "11=g|41=b|1=A0|" + terms_but_account},
        {'F', "11=f|41=b|"},
        {'q', "11=q|530=7|1=NEW|"},
        {'G', "11=h|41=a|1=NEW|" + terms_but_account},
        {'F', "11=i|41=a|1=NEW|"}};
    for (const auto& [type, fields] : early) send(type, fields);
    EXPECT_THAT(replies({531}), ElementsAre("9", "9", "r 0", "9", "9"));
    send('D', "11=b|1=A0|" + terms_but_account);
    for (const std::size_t checks : {2, 0}) {
        backend->rename(0, "NEW");
        replies();
        for (const auto& [type, fields] : early) send(type, "97=Y|" + fields);
        EXPECT_THAT(replies({150, 531}), ElementsAre("9", "9", "r 0", "8 I", "8 I"));
        EXPECT_THAT(backend->checked, SizeIs(checks));
        EXPECT_THAT(backend->cancelled, IsEmpty());
        start(raw(backend->life) + 1);
        log_on();
    }
}

TEST_F(FixRequests, RefusedReplacesUseNothingUpAndAreAllRemembered) {
    for (int count = 0; count < 300; ++count)
        send('G', fmt::format("11=r{}|41=a|1=A0|55=XYZ|54=1|40=2|44=99.5|38=5000|", count));
    EXPECT_EQ(std::ranges::count(replies({}), "9"), 300);
    replace("b", "a");
    start(102);
    log_on();
    for (const std::string name : {"r0", "r299", "b"}) send('H', "11=" + name + "|");
    EXPECT_THAT(replies({11, 39}), ElementsAre("A", "8 b 0", "8 b 0", "8 b 0"));
}

TEST_F(FixRequests, AnOrderIsReachedUnderItsAccountsNewName) {
    backend->rename(0, "NEW");
    backend->rename(1, "A0");
    replace("b", "a", "NEW");
    EXPECT_EQ(backend->checked.back().account, AccountId{0});
    send('q', "11=namesake|530=7|1=A0|");
    send('q', "11=own|530=7|1=NEW|");
    EXPECT_THAT(replies({533}), ElementsAre("r 0", "r 1"));
}

TEST_F(FixRequests, OrdersExpireAndAreCancelledOnceTheirAccountHasLeftTheLogin) {
    const Token orphan = backend->token(1);
    start(102);
    log_on();
    send('D', "11=b|1=A0|59=6|126=20270115-12:00:08|" + terms_but_account);
    permit_of(0).restate({client.name, client.secret, {"A1"}});
    pass(9s);
    send('q', "11=all|530=7|1=A0|");
    run();
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(1), orphan));
}

TEST_F(FixRequests, AStandInThatRestartsStillExpiresTheSessionsOrders) {
    start(102, 1);
    log_on();
    send('D', "11=b|1=A0|59=6|126=20270115-12:00:08|" + terms_but_account);
    const Token token = backend->token(1);
    start(103, 1);
    for (int second = 0; second < 10; ++second) pass(1s);
    EXPECT_THAT(backend->cancelled, ElementsAre(token));
}

TEST_F(FixRequests, ALogonWaitsUntilTheGatewayKnowsWhoIsKilled) {
    start(102);
    backend->has_heard_rules = false;
    log_on();
    EXPECT_THAT(replies(), IsEmpty());
    backend->has_heard_rules = true;
    feed("");
    EXPECT_THAT(replies(), ElementsAre("A"));
}

TEST_F(FixRequests, ACutMayLastAsLongAsTheHeartbeatsAllowUnlessTheClientCallsAgain) {
    EXPECT_GT(session->cut_max, 72s);
    const std::unique_ptr<Session> first = std::move(session);
    log_on();
    EXPECT_EQ(first->cut_max, Session::usual_cut_max);
}

TEST_F(FixRequests, ARejectIsResent) {
    send('F', "11=c|41=a|60=noon|");
    EXPECT_THAT(replies({34}), ElementsAre("3 4"));
    send('2', "7=4|16=0|");
    EXPECT_THAT(replies({34, 43}), ElementsAre("3 4 Y"));
}

TEST_F(FixRequests, AnOrphanIsSettledWithNoQuestionAboutVersionsThatNeverTraded) {
    for (char name = 'b'; name <= 'f'; ++name) replace({name}, {static_cast<char>(name - 1)});
    const std::vector<Order> legs = backend->checked;
    start(102);
    backend->untraded = {1, 2, 4, 5};
    for (const std::size_t place : {0, 2, 5})
        backend->records[legs[place].id] = {Fate::approved, true};
    backend->records[legs[2].id].filled = 3;
    log_on();
    EXPECT_THAT(replies({150, 14}), ElementsAre("A", "8 F 3", "8 4 3"));
}

TEST_F(FixRequests, AnOrderIsFilledOnlyWhileNoLotsAreMissing) {
    backend->report(1, ReportKind::fill, 10);
    correct(10, 6);
    correct(6, 10);
    EXPECT_THAT(replies({150, 39, 14}), ElementsAre("8 F 2 10", "8 G 4 6", "8 G 2 10"));
}

TEST_F(FixRequests, ACorrectionReachesEachPartOfAFillThatWasToldInTwo) {
    backend->report(1, ReportKind::fill, 5);
    backend->report(1, ReportKind::fill, 3);
    std::vector<Message> parts = received();
    correct(8, 7);
    EXPECT_THAT(replies({150, 19, 14}),
                ElementsAre("8 H " + parts.at(0)[17] + " 3", "8 G " + parts.at(1)[17] + " 7"));
}

TEST_F(FixRequests, AListingStaysWithItsInstrumentAndPenceAreNotPounds) {
    backend->listed = {.currency = "GBP", .by_symbol = {{"XYZ", {.isin = "GB1"}}}};
    backend->listed.bind([&](std::string_view symbol) { return backend->find_instrument(symbol); });
    backend->instruments = {{"NEW", "stock"}, {"XYZ", "stock"}};
    for (const char* fields :
         {"55=XYZ|48=GB1|22=4", "55=NEW|48=GB1|22=4", "55=NEW|15=GBp", "55=NEW|15=gbp"})
        send('D', fmt::format("11=n{}|1=A0|54=1|40=1|38=1|{}|", sequence, fields));
    EXPECT_THAT(replies({150}), ElementsAre("8 8", "8 A", "8 8", "8 A"));
}

TEST_F(FixRequests, ARowThatIsNotEditedStaysWithItsInstrumentThroughARestart) {
    const auto isins_after_reading = [&](decltype(Listings::by_symbol) rows) {
        Listings& listed = backend->listed;
        listed = {.by_symbol = std::move(rows), .first_holders = listed.first_holders};
        listed.bind([&](std::string_view symbol) { return backend->find_instrument(symbol); },
                    [&](InstrumentId id) { return !backend->kind_of(id).empty(); });
        return listed.of(InstrumentId{0}, "NEW").isin + "," +
               listed.of(InstrumentId{1}, "XYZ").isin;
    };
    isins_after_reading({{"XYZ", {.isin = "GB1"}}});
    backend->instruments = {{"NEW", "stock"}, {"XYZ", "stock"}};
    EXPECT_EQ(isins_after_reading({{"XYZ", {.isin = "GB1"}}}), "GB1,");
    EXPECT_EQ(isins_after_reading({{"XYZ", {.isin = "GB2"}}}), ",GB2");
    backend->instruments[0].second = "";  // It has been delisted.
    EXPECT_EQ(isins_after_reading({{"XYZ", {.isin = "GB1"}}}), ",GB1");

    // This row was written before its instrument had the symbol.
    backend->instruments = {{"XYZ", "stock"}};
    isins_after_reading({{"XYZ", {.isin = "GB3"}}, {"NEW", {.isin = "GB1"}}});
    backend->instruments = {{"NEW", "stock"}, {"XYZ", "stock"}};
    EXPECT_EQ(isins_after_reading({{"XYZ", {.isin = "GB3"}}, {"NEW", {.isin = "GB1"}}}), "GB1,GB3");
}

TEST_F(FixRequests, ANewGatewayTakesNoStaleListingForTheSymbolsNewHolder) {
    backend->instruments = {{"NEW", "stock"}, {"XYZ", "stock"}};
    const auto find = [&](std::string_view symbol) { return backend->find_instrument(symbol); };
    const auto isins_of = [&](const std::string& founding_isin, const std::string& rows) {
        std::ofstream(folder / "instruments.csv") << "symbol,isin\nXYZ," << founding_isin << "\n";
        std::ofstream(folder / "listings.csv") << "symbol,isin\n" << rows;
        Listings listed =
            load_listings(folder.path(), folder / "listings.csv", [](auto symbol) {
                return symbol == "XYZ" ? std::optional(InstrumentId{0}) : std::nullopt;
            }).value();
        const auto doubtful = listed.bind(find, [](InstrumentId) { return true; });
        return fmt::format("{},{},{}", listed.of(InstrumentId{0}, "NEW").isin,
                           listed.of(InstrumentId{1}, "XYZ").isin, doubtful.size());
    };
    EXPECT_EQ(isins_of("", "XYZ,GB1\n"), ",,1");
    EXPECT_EQ(isins_of("", "XYZ,GB2\nNEW,GB1\n"), "GB1,GB2,0");
    EXPECT_EQ(isins_of("GB1", "XYZ,GB1\n"), "GB1,,0");
    EXPECT_EQ(isins_of("GB1", "XYZ,GB2\n"), "GB1,GB2,0");
}

TEST_F(FixRequests, AReplaceUnderAFormerSymbolMustAgreeWithItsOrdersListing) {
    backend->listed = {.currency = "GBP", .by_id = {{InstrumentId{1}, {.isin = "GB2"}}}};
    backend->instruments = {{"NEW", "stock"}};
    send('G', "11=g|41=a|1=A0|15=GBp|" + terms_but_account);
    backend->instruments.emplace_back("XYZ", "stock");
    send('G', "11=h|41=a|1=A0|48=GB2|22=4|" + terms_but_account);
    EXPECT_THAT(replies({11}), ElementsAre("9 g", "9 h"));
    send('G', "11=i|41=a|1=A0|15=GBP|" + terms_but_account);
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 i E"));
}

TEST_F(FixRequests, ACancelUnderAFormerSymbolMayHaveItsOrdersOwnIsin) {
    backend->listed = {
        .by_id = {{InstrumentId{0}, {.isin = "GB1"}}, {InstrumentId{1}, {.isin = "GB2"}}}};
    backend->instruments = {{"NEW", "stock"}, {"XYZ", "stock"}};
    send('F', "11=f|41=a|55=XYZ|48=GB1|22=4|167=FUT|");
    send('F', "11=g|41=a|55=XYZ|48=GB1|22=4|");
    EXPECT_THAT(replies({11, 150}), ElementsAre("9 f", "8 g 6"));
}

TEST_F(FixRequests, AReplaceThatCameBeforeItsOrdersAnswerDoesNotActWhenItIsRepeated) {
    send('D', "11=b|1=A0|20002=1000|" + terms_but_account);
    send('G', "11=g|41=b|1=A0|" + terms_but_account);
    backend->answer_waiting();
    ASSERT_THAT(replies({150}), ElementsAre("j", "8 A"));
    send('G', "97=Y|11=g|41=b|1=A0|" + terms_but_account);
    EXPECT_THAT(replies({150}), ElementsAre("8 I"));
    EXPECT_THAT(backend->checked, SizeIs(2));
}

TEST_F(FixRequests, AnOrphansCancelHasItsCause) {
    const OrderId id = backend->checked.at(0).id;
    start(102);
    backend->records[id] = {Fate::approved, true};
    backend->cause = CancelCause::deficit;
    log_on();
    EXPECT_THAT(replies({58}), ElementsAre("A", "8 cancelled: deficit"));
}

TEST_F(FixRequests, ACorrectionOfAnEndedOrderIsWholeThoughItsPartsComeApart) {
    backend->report(1, ReportKind::fill, 10);
    const std::string fill = received().at(0)[17];
    backend->report({backend->token(1), Price{100'000'000}, 10, ReportKind::busted, 1});
    EXPECT_THAT(replies(), IsEmpty());
    backend->report({backend->token(1), Price{100'000'000}, 2, ReportKind::fill, 1});
    EXPECT_THAT(replies(), IsEmpty());
    backend->report(1, ReportKind::corrected, 10);
    EXPECT_THAT(replies({150, 32, 14, 19}), ElementsAre("8 G 12 12 " + fill));
}

TEST_F(FixRequests, SoIsOneThatTheRecordsHaveOnlyBegun) {
    const Report fill{backend->token(1), Price{100'000'000}, 10};
    const OrderId id = backend->checked.at(0).id;
    backend->report(fill);
    replies();
    start(102);
    backend->records[id] = {Fate::approved, true};
    backend->trades[id] = {fill, {fill.token, fill.price, 10, ReportKind::busted, 1}};
    log_on();
    for (int turn = 0; turn < 5; ++turn) replies();
    backend->trades[id].push_back({fill.token, fill.price, 9, ReportKind::corrected});
    EXPECT_THAT(replies({150, 32, 14}), ElementsAre("8 G 9 9"));
}

TEST_F(FixRequests, ABustNamesTheRightOneOfEqualFills) {
    for (int fill = 0; fill < 3; ++fill) backend->report(1, ReportKind::fill, 2);
    std::vector<Message> fills = received();
    backend->report({.token = backend->token(1),
                     .price = {100'000'000},
                     .quantity = 2,
                     .kind = ReportKind::busted,
                     .asker = 1});
    EXPECT_THAT(replies({150, 19}), ElementsAre("8 H " + fills.at(1)[17]));
}

TEST_F(FixRequests, AnOrphanIsSettledThoughItsRepliesComeFarApart) {
    replace("b", "a");
    const std::vector<Order> legs = backend->checked;
    start(102);
    log_on();
    backend->records = {{legs[0].id, {Fate::approved, true}}};
    for (int tick = 0; tick < 50; ++tick) run();
    backend->records = {{legs[1].id, {Fate::approved, true}}};
    EXPECT_THAT(replies({150}), ElementsAre("A", "8 4"));
}

}  // namespace
}  // namespace headroom::frontend
