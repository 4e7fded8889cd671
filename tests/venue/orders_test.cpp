#include "venue/exchange_fixture.h"

namespace headroom::venue {
namespace {

using Orders = ExchangeTest;

TEST_F(Orders, FillAndExpireWhenTheirScriptsSay) {
    request({order(1, 10, {Fate::fill, 5000, 4}), order(2, 10, {Fate::fill, 5000, 99}),
             order(3, 10), order(4, 10, {Fate::fill, 60'000'000, 0})});
    run_for(4999us);
    EXPECT_EQ(new_reports(), Lines{});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x4", "cancelled 1 x6", "fill 2 x10"}));
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x4", "fill 2 x10"}));
    EXPECT_EQ(drops_[0][1].id, 2);
    EXPECT_EQ(drops_[0][1].token, (Token{login, 2, Money{10}}));
    run_for(59s);
    EXPECT_EQ(new_reports(), Lines{});
    run_for(1s);
    EXPECT_EQ(new_reports(), Lines{"cancelled 4 x10"});
    EXPECT_EQ(control().open_orders, 1);
}

TEST_F(Orders, WhenVeryManyEndTogetherANewOneIsAnsweredMeanwhile) {
    constexpr std::uint64_t count = 100'000;
    std::vector<OrderRequest> resting;
    for (std::uint64_t serial = 1; serial <= count; ++serial)
        resting.push_back(order(serial, 1, {Fate::fill, 10'000, 0}));
    request(resting);
    run_for(11ms);
    request({order(count + 1, 0)});
    run_for(1ms);
    const Lines early = new_reports();
    EXPECT_THAT(early, testing::Contains("rejected 100001 x0"));
    EXPECT_LT(early.size(), count);
    run_for(10ms);
    EXPECT_EQ(early.size() + new_reports().size(), count + 1);
    EXPECT_EQ(control().open_orders, 0);
}

TEST_F(Orders, FillInPartsUntilCancelled) {
    request({order(1, 20, {Fate::fill_in_parts, 40'000, 10})});
    run_for(35ms);
    request({cancel(1), cancel(1), cancel(99)});
    run_for(1s);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x2", "fill 1 x2", "fill 1 x3", "cancelled 1 x13"}));
}

TEST_F(Orders, ACancelledOrdersTimerLeavesTheNextInItsSlotAlone) {
    request(
        {order(1, 10, {Fate::fill, 5000, 10}), cancel(1), order(2, 10, {Fate::fill, 9000, 10})});
    run_for(8ms);
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
}

TEST_F(Orders, BadOnesAreRejected) {
    request({order(1, 5, {Fate::reject}), order(2, 0), order(3, 5, {}, 1'000'000)});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"rejected 1 x5", "rejected 2 x0", "rejected 3 x5"}));
    EXPECT_EQ(control().open_orders, 0);
}

TEST_F(Orders, MarketOrdersTradeAtTheLatestPriceWithinTheirCollar) {
    const auto fill_price = [&](Side side, double collar, std::uint32_t instrument = 0) {
        OrderRequest market = order(requests_sent_ + 1, 1, {Fate::fill, 0, 1});
        market.flags = OrderRequest::market;
        market.side = side;
        market.price = price_near(collar);
        market.instrument = InstrumentId{instrument};
        request({market});
        run_for(1ms);
        return to_double(reports_.back().price);
    };
    EXPECT_EQ(fill_price(Side::buy, 101), 100);
    EXPECT_EQ(fill_price(Side::buy, 99), 99);
    EXPECT_EQ(fill_price(Side::sell, 99), 100);
    EXPECT_EQ(fill_price(Side::sell, 101), 101);
    EXPECT_NEAR(fill_price(Side::buy, 50, 1), 10, 0.5);
    EXPECT_EQ(fill_price(Side::buy, 50, 2), 50);
}

TEST_F(Orders, AnAmendChangesTheTokenThatFillsCarry) {
    request({order(1, 10, {Fate::fill_in_parts, 40'000, 8})});
    run_for(25ms);
    request({amend(2, 1, 4), amend(3, 1, 9), amend(4, 1, 20), amend(5, 99, 20)});
    run_for(1s);
    EXPECT_EQ(new_reports(), (Lines{"fill 1 x2", "fill 1 x2", "amend_rejected 2 x4", "amended 3 x9",
                                    "amend_rejected 4 x20", "amend_rejected 5 x20", "fill 3 x2",
                                    "fill 3 x2", "cancelled 3 x1"}));
}

TEST_F(Orders, ACancelThatRacedAnAmendStillWorks) {
    request({order(1, 10), amend(2, 1, 5), cancel(1), order(3, 10), amend(4, 3, 0), cancel(4)});
    run_for(1ms);
    EXPECT_EQ(new_reports(),
              (Lines{"amended 2 x5", "cancelled 2 x5", "amend_rejected 4 x0", "cancelled 3 x10"}));
}

TEST_F(Orders, AnotherLoginCancelsOnlyUnderTheRightAccount) {
    const Incarnation other = make_incarnation(4, 3, 1ULL << 41);
    tell({Role::gateway, 4}, OrderBatch{other, 0, 0, {order(1, 10), order(2, 7)}});
    tell(ledger, CloseLogin{0, other, 2});
    const auto foreign = [&](std::uint64_t serial, AccountId account) {
        return OrderRequest{.serial = serial,
                            .replaces = raw(other),
                            .account = account,
                            .kind = RequestKind::foreign_cancel};
    };
    request({foreign(1, AccountId{1}), foreign(1, AccountId{0}), foreign(1, AccountId{0}),
             foreign(2, any_account)});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"cancel_rejected 1 x0", "cancelled 1 x10",
                                    "cancel_rejected 1 x0", "cancelled 2 x7"}));
    EXPECT_EQ(new_drops(), (Lines{"resting 1 x10", "resting 2 x7", "login_closed 0 x0",
                                  "released 1 x10", "released 2 x7"}));
}

TEST_F(Orders, RepeatedAndEarlyBatchesDoNothing) {
    const OrderBatch first{login, 0, 0, {order(1, 10)}};
    tell(gateway, first);
    tell(gateway, first);
    tell(gateway, OrderBatch{login, 0, 2, {order(3, 10)}});
    run_for(1ms);
    EXPECT_EQ(control().orders, 1);
    ASSERT_EQ(report_batches_.size(), 1);
    EXPECT_EQ(report_batches_[0].requests_wanted, 1);
}

TEST_F(Orders, ReportsAreSentAgainUntilConfirmedAndThenAllIsQuiet) {
    request({order(1, 10), cancel(1)});
    run_for(150ms);
    ASSERT_EQ(report_batches_.size(), 2);
    EXPECT_EQ(report_batches_[1].reports.size(), 1);
    request({});
    run_for(10s);
    EXPECT_EQ(report_batches_.size(), 2);
}

TEST_F(Orders, AMassCancelFreesTheChargeNewestFirstAndSparesClosingOrders) {
    OrderRequest closing = order(4, 10);
    closing.unit_charge = {};
    request({order(1, 10), order(2, 10), order(3, 10), closing, order(5, 10, {}, 1)});
    tell(ledger, MassCancel{{{AccountId{0}, 0, Money{101}}}});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"cancelled 3 x10", "cancelled 2 x10"}));
    tell(ledger, MassCancel{{{AccountId{0}, 0, money_max}}, {gateway.index + 1}});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"cancelled 4 x10", "cancelled 1 x10"}));
    tell(ledger, MassCancel{{}, {gateway.index}});
    run_for(1ms);
    EXPECT_EQ(new_reports(), Lines{"cancelled 5 x10"});
}

TEST_F(Orders, TheObserverCanAccountForEveryLot) {
    std::mt19937 dice(1);
    for (std::uint64_t serial = 1; serial < 30'000; serial += 3) {
        const auto roll = [&](std::uint32_t sides) {
            return static_cast<std::uint32_t>(dice() % sides);
        };
        const Script script{static_cast<Fate>(roll(4)), roll(200'000), roll(12)};
        request({order(serial, 10, script, roll(5)), cancel(serial - roll(300))});
        run_for(100us);
    }
    EXPECT_EQ(control({.action = ExchangeAction::cancel_all}).open_orders, 0);
    std::map<std::uint64_t, std::int64_t> open;
    for (const Event& event : events_) {
        if (event.kind == EventKind::rejected) continue;
        open[event.token.serial] +=
            event.kind == EventKind::accepted ? event.quantity : -event.quantity;
    }
    EXPECT_GT(open.size(), 7000);
    EXPECT_THAT(open, testing::Each(testing::Pair(testing::_, 0)));
}

TEST_F(Orders, MalformedMessagesAreRejected) {
    exchange_->on_message(now_, gateway, {OrderBatch::type, Buffer{1}});
    tell(gateway, OrderBatch{login, 0, 0, {{.kind = RequestKind{9}}}});
    tell(gateway, OrderBatch{});
    tell(ledger, DropConfirm{.shard = shards_max});
    tell(ledger, CloseLogin{.shard = shards_max});
    EXPECT_EQ(rejected_frames_, 5);
    // That shard may just have been added, on a ledger node that has others too.
    tell(ledger, DropConfirm{.shard = 2});
    tell(ledger, CloseLogin{.shard = 2});
    EXPECT_EQ(rejected_frames_, 5);
}

TEST_F(Orders, AShortSaleStaysOneThroughAmendsARestartAndItsLoginsClosing) {
    std::vector requests{order(1, 10, {Fate::fill_in_parts, 40'000, 4}), amend(2, 1, 20),
                         amend(3, 1, 20)};
    for (OrderRequest& each : requests) each.side = Side::sell;
    requests[0].short_sale = requests[2].short_sale = ShortSale::exempt;
    request(requests);
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"amend_rejected 2 x20", "amended 3 x20"}));
    const Buffer saved = exchange_->save(now_);
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, saved));
    tell(ledger, DropConfirm{0, 1, 0});
    run_for(15ms);
    tell(ledger, CloseLogin{0, login, 2});
    run_for(1ms);
    ASSERT_EQ(new_drops(),
              (Lines{"fill 3 x1", "unsaved 3 x20", "resting 3 x19", "login_closed 0 x0"}));
    for (const std::size_t index : {0, 1, 2})
        EXPECT_EQ(drops_[0][index].short_sale, ShortSale::exempt);
}

TEST_F(Orders, OneThatHasExpiredIsRejectedUnlessItHadArrivedBefore) {
    std::vector requests{order(1, 5), order(2, 5), order(3, 5), order(4, 5), amend(5, 1, 9)};
    requests[0].expires = expiry_at(now_ + 2ms);
    requests[1].expires = requests[4].expires = expiry_at(now_);
    requests[2].expires = withdrawn;
    requests[3].expires = expiry_at(now_ + 1h);
    request(requests);
    requests[0].expires = withdrawn;
    tell(gateway, OrderBatch{login, 0, 0, requests});
    run_for(1s);
    EXPECT_EQ(new_reports(),
              (Lines{"rejected 2 x5", "rejected 3 x5", "rejected 4 x5", "amend_rejected 5 x9"}));
    EXPECT_EQ(control().open_orders, 1);
}

TEST(Expiry, HoldsAcrossTheWrapOfItsMilliseconds) {
    const Instant wrap{1ms * (std::int64_t{1} << 32)};
    for (const Duration ahead : {0ms, 1ms, 2ms, 300ms}) {
        EXPECT_FALSE(has_expired(expiry_at(wrap + ahead), wrap - 100ms, 1s));
        EXPECT_TRUE(has_expired(expiry_at(wrap + ahead), wrap + ahead, 1s));
    }
}

TEST_F(Orders, OvertradingShowsOnTheReportsAndTheDropCopyUntilTheLoginIsClosed) {
    control({.action = ExchangeAction::set_mischief, .overtrading = {1, 1}});
    request({order(1, 1), cancel(1)});
    run_for(30ms);
    request({order(2, 1, {Fate::fill, 0, 1})});
    run_for(30ms);
    EXPECT_EQ(new_reports(), (Lines{"cancelled 1 x1", "fill 1 x1", "fill 2 x1", "fill 2 x1"}));
    request({order(3, 1), cancel(3)});
    tell(ledger, CloseLogin{0, login, 3});
    run_for(30ms);
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x1", "fill 2 x1", "fill 2 x1", "login_closed 0 x0"}));
}

TEST_F(Orders, AStoredControlWithoutOvertradingIsCarriedOut) {
    request({order(1, 1)});
    const Buffer stored = wire::encode(ExchangeControl{.action = ExchangeAction::cancel_all});
    exchange_->on_message(now_, {Role::tool, 1}, {ExchangeControl::type, Bytes(stored).first(64)});
    EXPECT_EQ(control().open_orders, 0);
}

TEST_F(Orders, AStoredBatchWithoutHandlingsIsCarriedOut) {
    const Buffer stored = wire::encode(OrderBatch{login, 0, 0, {order(1, 1), order(2, 1)}});
    exchange_->on_message(now_, gateway, {OrderBatch::type, Bytes(stored).first(28 + 2 * 72)});
    EXPECT_EQ(control().open_orders, 2);
}

TEST_F(Orders, HandlingsOutliveARestartWhoseOpeningPricesTriggerNoStop) {
    const Script fills{Fate::fill, 0, 3};
    tell(gateway, OrderBatch{login,
                             0,
                             0,
                             {order(1, 1), order(2, 2), order(3, 4, fills), order(4, 5, fills)},
                             {{1, {.time_in_force = TimeInForce::good_till_cancelled}},
                              {2, {.time_in_force = TimeInForce::at_the_close}},
                              {3, {.stop_price = price_near(99)}}}});
    const Buffer saved = exchange_->save(now_);
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, saved));
    tell(gateway, OrderBatch{login, 0, 4});
    run_for(1s);
    EXPECT_EQ(new_reports(), Lines{});
    tell(ledger, MassCancel{{{.day_closes = 1, .charge = money_max}}});
    run_for(1ms);
    EXPECT_EQ(new_reports(),
              (Lines{"cancelled 4 x5", "fill 3 x3", "cancelled 3 x1", "cancelled 1 x1"}));
    EXPECT_EQ(control().open_orders, 1);
}

TEST_F(Orders, ADeficitSparesTheOldestOrdersThatAreWithinThePosition) {
    request({order(1, 10), order(2, 30), order(3, 10), order(4, 10)});
    tell(ledger, DeficitCancel{{AccountId{0}, 0, money_max - Money{1}}, {{{}, 25}}});
    run_for(1ms);
    EXPECT_EQ(new_reports(), (Lines{"cancelled 4 x10", "cancelled 2 x30"}));
}

TEST_F(Orders, ATrimCancelsOnlyReduceOnlyOrdersBeyondItsQuantity) {
    std::vector<OrderRequest> orders{order(1, 10), order(2, 10), order(3, 10), order(4, 10)};
    for (const int place : {1, 2, 3}) orders[place].flags = OrderRequest::reduce_only;
    orders[3].side = Side::sell;
    request(orders);
    tell(ledger, TrimReduceOnly{{{{}, 19}}});
    run_for(1ms);
    EXPECT_EQ(new_reports(), Lines{"cancelled 3 x10"});
}

}  // namespace
}  // namespace headroom::venue
