// Orders that go to the venue ahead of their save, and what a successor makes of them. The rules
// are those of spec/adapters.pml.
#include <random>

#include "broker/broker_fixture.h"
#include "broker/control.h"
#include "broker/id_blocks.h"
#include "broker/kept_broker.h"
#include "broker/lost_requests.h"

namespace headroom::broker {
namespace {

class Ahead : public BrokerTest {
protected:
    // Its first order has given the login its letters, and nothing is saved from then on.
    Ahead() {
        EXPECT_TRUE(reference_.add({"T", "all", reference_.contract(InstrumentId{0})}));
        auto made = std::make_unique<KeptBroker>(static_cast<Host&>(*this), settings_, reference_,
                                                 static_cast<Outlet&>(*this));
        kept_ = made.get();
        exchange_ = std::move(made);
        set_up();
        request({order(1, 10)});
        says({.news = News::accepted, .id = "1", .open = 10});
        EXPECT_EQ(new_requests(), Lines{"order 1"});
        kept_->saves_at_once = false;
    }

    void pass() { tell(venue::ledger, DropConfirm{0, 1, drops_[0].size()}), run_for(5ms); }
    void set_up() { tell(self, StateChanged{State::up}), pass(); }
    // Their ids are all in the first block.
    static std::uint64_t tagged(std::uint64_t serial) {
        return with_tag(serial, 1 + order(serial, 1).client_sequence);
    }
    // Its ClOrdID, if it leaves at once.
    std::string place_as(std::uint64_t serial, IdBlocks::Id id, InstrumentId instrument = {}) {
        OrderRequest own = order(serial, 10);
        own.connection = id.connection;
        own.client_sequence = id.sequence;
        own.instrument = instrument;
        request({own}), pass();
        const Lines left = new_requests();
        const bool has_left = std::ranges::count(left, fmt::format("order {}", serial)) != 0;
        return has_left ? last_id_ : "";
    }
    void says(Event event) {
        pass();
        event.venue_id = "V" + event.id;
        const std::string untagged = books_ + event.id;
        RequestName name = RequestName::parse(untagged).value_or(RequestName{});
        name.number = tagged(name.number);
        event.id = name.text();
        says_by_name(std::move(event));
    }
    void says_by_name(Event event) {
        event.price = price_near(100);
        event.account = account_;
        event.security = {"S"};
        event.is_verbatim = true;
        tell(self, Reported{event}), pass();
    }
    void lose_adapter() {
        pass();
        kept_->take_over(now_);
        kept_->saves_at_once = true;
        new_requests();
    }
    void venue_tells_of_order_7() {
        says({.news = News::accepted, .id = "7", .open = 10});
        says({.id = "7", .quantity = 4, .trade = "V7/T", .open = 6, .filled = 4});
    }

    // Once its ledger has asked for that.
    bool is_closed() {
        tell(venue::ledger, CloseLogin{0, venue::login, 1}), pass();
        return std::ranges::count(drops_[0], DropKind::login_closed, &DropEvent::kind) != 0;
    }
    [[nodiscard]] bool is_listed(std::uint64_t serial) const {
        return std::ranges::any_of(drops_[0], [&](const DropEvent& each) {
            return each.kind == DropKind::unsaved && each.token.serial == serial;
        });
    }

    static constexpr InstrumentId other_stock{2};

    std::string account_ = "A";  // In the venue's reports.
    KeptBroker* kept_ = nullptr;
};

TEST_F(Ahead, WithoutThatACancelStillLeavesOnceSavingHasStalled) {
    Outgate gate(static_cast<Host&>(*this), settings_);
    gate.send({.id = "2"}, never_expires);
    gate.send({.ask = adapter::Ask::cancel, .id = "2-1", .replaces = "2"}, never_expires);
    gate.send({.ask = adapter::Ask::cancel, .id = "1-1", .replaces = "1"}, never_expires);
    gate.on_written(now_);
    const auto leaving_at = [&](Duration later) {
        gate.let_cancels_pass(now_ + later);
        Lines ids;
        for (const auto& each : std::exchange(gate.departures(), {}))
            ids.push_back(each.request.id);
        return ids;
    };
    EXPECT_EQ(leaving_at(100ms), Lines{});
    EXPECT_EQ(leaving_at(1s), Lines{"1-1"});
    gate.on_saved(1);
    EXPECT_EQ(leaving_at(1s), (Lines{"2", "2-1"}));
}

TEST_F(Ahead, OrdersAndCancelsLeaveAtOnceButNoneOvertakesAnAmendOnItsUnderlying) {
    OrderRequest other = order(9, 1);
    other.instrument = other_stock;
    OrderRequest option = order(8, 1);
    option.instrument = InstrumentId{1};
    request({order(5, 10), cancel(5), amend(7, 1, 20), option, other}), pass();
    EXPECT_EQ(new_requests(), (Lines{"order 5", "cancel 5-1 5", "order 9"}));
    EXPECT_EQ(report_batches_.back().requests_wanted, 1);
    kept_->save_all();
    EXPECT_EQ(new_requests(), (Lines{"amend 1-1 1", "order 8"}));
    EXPECT_EQ(report_batches_.back().requests_wanted, 6);
}

TEST_F(Ahead, AFillIsToldOnlyOnceItIsSaved) {
    says({.id = "1", .quantity = 4, .trade = "V1/T", .open = 6, .filled = 4});
    EXPECT_EQ(new_reports(), Lines{});
    EXPECT_EQ(new_drops(), Lines{});
    kept_->save_all();
    EXPECT_EQ(new_reports(), Lines{"fill 1 x4"});
    EXPECT_EQ(new_drops(), Lines{"fill 1 x4"});
}

TEST_F(Ahead, NoOrderGoesAheadThatASuccessorWouldNotDoubt) {
    tell(self, StateChanged{State::cancels_only}), pass();
    kept_->save_all();
    set_up();
    request({order(2, 1)}), pass();
    EXPECT_EQ(new_requests(), Lines{});
    kept_->save_all();
    EXPECT_EQ(new_requests(), Lines{"order 2"});
    request(std::vector(unsaved_requests_max, cancel(99)));
    request({order(3, 1)});
    EXPECT_EQ(new_requests(), Lines{});
}

TEST_F(Ahead, ASuccessorAsksAboutRepeatedOrdersAndSendsOnlyLaterOnes) {
    request({order(7, 10), order(8, 10)});
    lose_adapter();
    EXPECT_TRUE(kept_->broker().awaits_gateways(now_));
    kept_->let_gateway_repeat(now_);
    EXPECT_FALSE(kept_->broker().awaits_gateways(now_));
    venue_tells_of_order_7();
    set_up();
    request({order(9, 10), cancel(1)}), pass();
    EXPECT_EQ(new_requests(), (Lines{"status 8", "order 9", "cancel 1-11 1"}));
    says({.news = News::rejected, .id = "8"});
    EXPECT_EQ(new_reports(), (Lines{"fill 7 x4", "rejected 8 x10"}));
    EXPECT_EQ(alerts_, 0);
}

TEST_F(Ahead, ReportsWaitForASlowGatewayThroughAnotherLoss) {
    request({order(7, 10)});
    lose_adapter();
    venue_tells_of_order_7();
    set_up();
    EXPECT_EQ(new_drops(), Lines{"doubted 0 x0"});
    now_ += settings_.lease_term, pass();
    EXPECT_EQ(new_requests(), Lines{"status 1"});
    now_ += 300ms, pass();
    EXPECT_EQ(new_requests(), Lines{"cancel 7-1 7"});
    lose_adapter();
    kept_->let_gateway_repeat(now_), pass();
    EXPECT_EQ(new_reports(), Lines{"fill 7 x4"});
    EXPECT_EQ(reports_.back().token, (Token{venue::login, 7, Money{10}}));
    EXPECT_EQ(new_drops(), (Lines{"fill 7 x4", "cleared 0 x0"}));
}

TEST_F(Ahead, AnOrderThatOnlyTheVenueRemembersIsListedBookedAndCancelled) {
    request({order(7, 10)});
    lose_adapter();
    const CloseLogin close{0, venue::login, 1};
    tell(venue::ledger, close), pass();
    EXPECT_EQ(new_drops(), Lines{});
    venue_tells_of_order_7();
    set_up();
    tell(venue::ledger, close), pass();
    EXPECT_EQ(new_drops(), (Lines{"doubted 0 x0", "fill 7 x4", "unsaved 7 x10", "resting 1 x10",
                                  "resting 7 x6", "login_closed 0 x0"}));
    EXPECT_TRUE(std::ranges::find(drops_[0], DropKind::fill, &DropEvent::kind)->is_surplus());
    const DropEvent listed = *std::ranges::find(drops_[0], DropKind::unsaved, &DropEvent::kind);
    EXPECT_EQ(listed.connection, order(7, 10).connection);
    EXPECT_EQ(listed.id, order(7, 10).client_sequence);
    EXPECT_EQ(new_requests().back(), "cancel 7-11 7");
    says({.news = News::ended, .id = "7", .quantity = 4});
    EXPECT_EQ(new_drops(), (Lines{"released 7 x6", "cleared 0 x0"}));
}

TEST_F(Ahead, OneThatIsOnlyPendingThereIsListedToo) {
    request({order(7, 10)});
    lose_adapter();
    says({.news = News::listed, .id = "7", .open = 10});
    set_up();
    ASSERT_TRUE(is_closed());
    EXPECT_TRUE(is_listed(7));
}

TEST_F(Ahead, OneWhoseReportsNameNoAccountKeepsItsLoginOpenUntilItIsCancelled) {
    request({order(7, 10)});
    lose_adapter();
    account_.clear();
    says({.news = News::accepted, .id = "7", .open = 10});
    set_up();
    now_ += 2 * settings_.lease_term;
    EXPECT_FALSE(is_closed());
    EXPECT_EQ(std::ranges::count(new_requests(), "cancel 7-1 7"), 1);
    says({.news = News::ended, .id = "7"});
    EXPECT_TRUE(is_closed());
}

// It may acknowledge late, and leave the order out of its list.
TEST_F(Ahead, OneThatItsVenueHasYetToTellOfKeepsItsLoginOpen) {
    request({order(7, 10), order(8, 10)});
    lose_adapter();
    says({.news = News::accepted, .id = "8", .open = 10});
    set_up();
    now_ += 2 * settings_.lease_term, pass();
    // Neither a repeat, nor a saved order, nor this adapter's own cancel stands in for it.
    ASSERT_EQ(std::ranges::count(new_requests(), "cancel 8-1 8"), 1);
    says({.news = News::described, .id = "8", .open = 10});
    says({.news = News::described, .id = "1", .open = 10});
    says({.news = News::ended, .id = "8-1"});
    EXPECT_FALSE(is_closed()) << "disowned";
    says({.news = News::accepted, .id = "7", .open = 10});
    ASSERT_TRUE(is_closed());
    EXPECT_TRUE(is_listed(7));
}

TEST_F(Ahead, AnothersFillIsBookedMeanwhileAndItsGatewayIsNoLongerHeard) {
    request({order(7, 10), order(8, 10)});
    lose_adapter();
    venue_tells_of_order_7();
    set_up();
    EXPECT_FALSE(is_closed());
    EXPECT_EQ(std::ranges::count(new_drops(), "fill 7 x4"), 1);
    lose_adapter();
    kept_->let_gateway_repeat(now_);
    EXPECT_EQ(kept_->broker().open_orders(), 2);
}

TEST_F(Ahead, OneThatTurnsUpLateMakesTheBooksForgetNoOther) {
    for (std::uint64_t serial = 2; serial < 300; ++serial) request({order(serial, 1)});
    pass(), kept_->save_all();
    request({order(300, 10)});
    lose_adapter();
    now_ += 1min;
    says({.news = News::accepted, .id = "300", .open = 10});
    set_up();
    ASSERT_TRUE(is_closed());
    EXPECT_TRUE(is_listed(299));
    EXPECT_TRUE(is_listed(300));
}

TEST_F(Ahead, WhatTheVenueHasYetToTellOfOutlivesAnotherLoss) {
    request({order(7, 10), order(8, 10), cancel(1)});
    lose_adapter();
    says({.news = News::accepted, .id = "8", .open = 10});
    lose_adapter();
    says({.news = News::accepted, .id = "8", .open = 10});
    says({.news = News::ended, .id = "1-1"});
    set_up();
    EXPECT_FALSE(is_closed());
    says({.news = News::accepted, .id = "7", .open = 10});
    EXPECT_TRUE(is_closed());
}

// The first successor has skipped that cancel's version, and is lost before the venue answers it.
TEST_F(Ahead, ALostCancelIsCountedAfterItsRepeatAndAnotherLoss) {
    request({cancel(1)});
    lose_adapter();
    set_up();
    kept_->let_gateway_repeat(now_), pass();
    ASSERT_EQ(std::ranges::count(new_requests(), "cancel 1-11 1"), 1);
    lose_adapter();
    set_up();
    EXPECT_FALSE(is_closed());
    says({.news = News::ended, .id = "1-1"});
    EXPECT_TRUE(is_closed());
}

TEST_F(Ahead, OneOfWhichTheVenueTellsOnlyItsRejectionIsListedWhole) {
    request({order(7, 10)});
    lose_adapter();
    says({.news = News::rejected, .id = "7", .quantity = 10, .may_be_repeat = true});
    set_up();
    ASSERT_TRUE(is_closed());
    EXPECT_EQ(std::ranges::count(new_drops(), "unsaved 7 x10"), 1);
}

TEST_F(Ahead, AnOperatorIsCalledForOneThatItsVenueNeverTellsOf) {
    request({order(7, 10)});
    lose_adapter();
    set_up();
    const VenueCommand end{1, VenueAction::end_order, std::string(LostRequests::name)};
    for (int second = 0; second < 12; ++second, now_ += 1s) EXPECT_FALSE(is_closed());
    EXPECT_EQ(alerts_, 1);
    tell(venue::ledger, end);
    EXPECT_TRUE(is_closed());
}

TEST_F(Ahead, AFillWithNoClOrdIdThatComesFirstIsItsOrders) {
    request({order(7, 10)});
    lose_adapter();
    says_by_name({.venue_id = "V7", .quantity = 4, .trade = "V7/T", .open = 6, .filled = 4});
    says({.news = News::described, .id = "7", .quantity = 4, .open = 6});
    set_up();
    ASSERT_TRUE(is_closed());
    now_ += 5s, pass(), pass();
    std::map<std::uint64_t, Quantity> by_serial;
    for (const DropEvent& each : drops_[0]) {
        if (each.kind == DropKind::fill)
            by_serial[each.token.serial] += signed_quantity(each.side, each.quantity);
    }
    EXPECT_EQ(by_serial[7], 4);
    EXPECT_EQ(by_serial[0], 0);
}

TEST_F(Ahead, AnOrderWhoseIdItsNameCouldNotTellWaitsButHoldsUpNoOtherUnderlying) {
    EXPECT_EQ(place_as(2, {8, 1}), "");
    EXPECT_NE(place_as(3, {7, 1003}, other_stock), "");
    kept_->save_all();
    EXPECT_EQ(new_requests(), Lines{"order 2"});
    EXPECT_NE(place_as(4, {8, 2}), "");
}

TEST_F(Ahead, ABusyConnectionNeverWaitsNorMakesAQuietOneWait) {
    place_as(2, {8, 1});
    std::uint64_t serial = 2;
    constexpr std::uint64_t step = IdBlocks::ids_per_block / 3;
    for (std::uint64_t sequence = step; sequence < 2 * id_tags; sequence += step) {
        kept_->save_all();
        ASSERT_NE(place_as(++serial, {7, sequence}), "") << sequence;
    }
    EXPECT_NE(place_as(++serial, {8, 2}), "");
}

class AheadGames : public Ahead, public testing::WithParamInterface<int> {};

// There are more connections than slots, and some skip far ahead.
TEST_P(AheadGames, EachOrderThatOnlyTheVenueRemembersIsListedUnderItsClientsId) {
    std::mt19937_64 random(GetParam());
    std::map<std::uint64_t, std::uint64_t> sequences;
    std::map<std::uint64_t, IdBlocks::Id> ids;
    std::vector<std::string> unsaved;
    const std::uint64_t count = 20 + random() % 900;
    for (std::uint64_t serial = 2; serial < count; ++serial) {
        if (serial + 12 < count && random() % 3 == 0) kept_->save_all(), unsaved.clear();
        const std::uint64_t connection = 10 + random() % (random() % 2 == 0 ? 3 : 1000);
        const std::uint64_t step = 1 + random() % (random() % 8 == 0 ? 50'000 : 50);
        const IdBlocks::Id id = ids[serial] = {connection, sequences[connection] += step};
        const std::string name = place_as(serial, id, InstrumentId(random() % 3));
        if (!name.empty()) unsaved.push_back(name);
    }
    pass();
    kept_->take_over(now_, random() % 3);
    kept_->saves_at_once = true;
    for (const std::string& name : kept_->sent_orders)
        says_by_name({.news = News::accepted, .id = name, .venue_id = name, .open = 10});
    set_up();
    tell(venue::ledger, CloseLogin{0, venue::login, 1}), pass();
    std::set<std::uint64_t> listed;
    for (const DropEvent& event : drops_[0]) {
        if (event.kind != DropKind::unsaved) continue;
        listed.insert(event.token.serial);
        EXPECT_TRUE((IdBlocks::Id{event.connection, event.id} == ids.at(event.token.serial)))
            << "misnamed: " << event.token.serial;
    }
    for (const std::string& name : unsaved)
        EXPECT_TRUE(
            listed.contains(serial_in(RequestName::parse(name).value_or(RequestName{}).number)));
}
INSTANTIATE_TEST_SUITE_P(Seeds, AheadGames, testing::Range(1, 25));

TEST(RequestNames, WithATagReadBackAndFitInTwentyCharacters) {
    const std::string books = RequestName::draw_books(1);
    for (const std::uint64_t tag : {std::uint64_t{1}, tag_of(3, 77), id_tags}) {
        for (const std::uint64_t serial : {1, 35, 36, 2'000'000'000}) {
            const std::string text = RequestName{books, with_tag(serial, tag), 9}.text();
            EXPECT_LE(text.size(), 20);
            EXPECT_EQ(RequestName::parse(text).value_or(RequestName{}).number,
                      with_tag(serial, tag));
        }
    }
    EXPECT_FALSE(RequestName::parse("MANUAL-ORDER17"));
}

TEST_F(Ahead, ANameOfAnEarlierReleaseIsStillListedUnderItsTag) {
    const std::uint64_t number = with_tag(7, id_tags);
    const std::string name = RequestName{std::string_view(books_).substr(0, 6), number}.text();
    lose_adapter();
    says_by_name({.news = News::accepted, .id = name, .venue_id = "V7", .open = 10});
    set_up();
    tell(venue::ledger, CloseLogin{0, venue::login, 1}), pass();
    const auto listed = std::ranges::find(drops_[0], DropKind::unsaved, &DropEvent::kind);
    ASSERT_NE(listed, drops_[0].end());
    EXPECT_EQ(listed->connection, unknown_connection);
    EXPECT_EQ(listed->id, number);
}

TEST_F(Ahead, NothingIsAtRestWhileAFillIsParked) {
    request({order(7, 4)});
    lose_adapter();
    tell(self, ReferenceHeard{});
    says({.id = "7", .quantity = 4, .trade = "V7/T", .filled = 4});
    says({.news = News::ended, .id = "1"});
    set_up();
    tell({Role::tool, 1}, RestQuery{1}), pass();
    EXPECT_NE(wire::decode<RestAnswer>(tool_got_).value().unsettled, 0);
}

TEST_F(BrokerTest, AListThatATakeoverInterruptsHasEachOrderOnce) {
    constexpr std::uint64_t count = 6000;
    std::vector<OrderRequest> orders;
    for (std::uint64_t serial = 1; serial <= count; ++serial) orders.push_back(order(serial, 1));
    request(orders), step(), step();
    tell(venue::ledger, SumLogin{{0, venue::login, count}});
    step(0ms);
    EXPECT_NE(drops_[0].back().kind, DropKind::login_closed);
    step(), step();
    EXPECT_EQ(std::ranges::count(drops_[0], DropKind::resting, &DropEvent::kind), count);
    EXPECT_EQ(drops_[0].back().kind, DropKind::login_closed);
}

}  // namespace
}  // namespace headroom::broker
