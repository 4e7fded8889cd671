#include "venue/exchange_fixture.h"

namespace headroom::venue {
namespace {

constexpr Script fill_at_once{Fate::fill, 0, 10};

using DropCopies = ExchangeTest;

TEST_F(DropCopies, ANewLeaderGetsAReplayAndTheOldOneNothing) {
    constexpr NodeId successor{Role::ledger, 1};
    request({order(1, 10, fill_at_once), order(2, 10, fill_at_once)});
    run_for(1ms);
    drop_batches_.clear();
    tell(successor, DropConfirm{0, 2, 1});
    tell(ledger, DropConfirm{0, 1, 0});
    run_for(1ms);
    ASSERT_EQ(drop_batches_.size(), 1);
    EXPECT_EQ(drop_batches_[0].first, successor);
    EXPECT_EQ(drop_batches_[0].second.first, 1);
    EXPECT_EQ(control().drop_backlog, 1);
}

TEST_F(DropCopies, ClosingListsTheUnsavedAndTheRestingOfThatShardOnce) {
    request({order(1, 10), order(2, 10), cancel(2), order(3, 10), cancel(3), order(4, 10),
             amend(5, 4, 6), order(6, 10, {}, 1)});
    run_for(60s);
    tell(ledger, CloseLogin{0, login, 2});
    tell(ledger, CloseLogin{0, login, 2});
    run_for(1ms);
    EXPECT_EQ(new_drops(), (Lines{"unsaved 3 x10", "unsaved 4 x10", "unsaved 5 x6", "resting 1 x10",
                                  "resting 5 x6", "login_closed 0 x0"}));
    EXPECT_EQ(drops_[0][0].id, 1003);
    EXPECT_EQ(drops_[0][0].connection, 7);
    EXPECT_EQ(+drops_[0][1].replaces, 0);
    EXPECT_EQ(+drops_[0][2].replaces, 4);
    EXPECT_EQ(new_drops(1), Lines{});
}

TEST_F(DropCopies, AClosedLoginsOrdersLiveOnAndAreReleasedToShardsThatAdoptedThem) {
    request({order(1, 10, {Fate::fill, 5000, 4}), order(2, 10, {Fate::fill, 5000, 4}, 1),
             order(3, 10, {}, 1)});
    tell(ledger, CloseLogin{0, login, 3});
    run_for(10ms);
    tell(ledger, CloseLogin{1, login, 3});
    control({.action = ExchangeAction::cancel_all});
    run_for(1ms);
    EXPECT_EQ(new_drops(0),
              (Lines{"resting 1 x10", "login_closed 0 x0", "fill 1 x4", "released 1 x6"}));
    EXPECT_EQ(new_drops(1),
              (Lines{"fill 2 x4", "resting 3 x10", "login_closed 0 x0", "released 3 x10"}));
}

class LongList : public DropCopies {
protected:
    static constexpr std::uint64_t orders = 50'000;

    // The last order but one fills in part, and the last wholly, while the list is under way.
    LongList() {
        for (std::uint64_t serial = 1; serial <= orders - 2; ++serial) request({order(serial, 10)});
        request({order(orders - 1, 10, {Fate::fill_in_parts, 4'000'000, 4}),
                 order(orders, 10, {Fate::fill, 500'000, 10})});
        tell(ledger, SumLogin{{0, login, orders}});
        run_for(1500ms);
    }

    void expect_whole_list() {
        for (int round = 0; round < 100; ++round) {
            tell(ledger, DropConfirm{0, 1, drops_[0].size()});
            run_for(2ms);
        }
        Lines listed = new_drops();
        std::erase_if(listed, [](const auto& line) { return line.starts_with("fill"); });
        Lines expected{"resting_sum 100000000 x500000", "sums_ended 0 x0"};
        for (std::uint64_t serial = 1; serial < orders; ++serial) {
            expected.push_back(
                fmt::format("resting {} x{}", serial, serial == orders - 1 ? 9 : 10));
        }
        expected.emplace_back("login_closed 0 x0");
        EXPECT_TRUE(listed == expected);
        EXPECT_EQ(control().drop_backlog, 0);
    }
};

TEST_F(LongList, HoldsUpNeitherItsSumsNorFills) {
    EXPECT_LT(drops_[0].size(), orders / 3);
    EXPECT_EQ(drops_[0].back().kind, DropKind::fill);
    EXPECT_GE(control().drop_backlog, orders);
    expect_whole_list();
}

TEST_F(LongList, IsFinishedAfterARestart) {
    const Buffer saved = exchange_->save(now_);
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, saved));
    expect_whole_list();
}

TEST_F(DropCopies, ALoginClosedBeforeItWasSeenTakesNoOrder) {
    tell(ledger, CloseLogin{0, login, 0});
    report_batches_.clear();
    request({order(1, 10)});
    run_for(1ms);
    EXPECT_EQ(new_drops(), Lines{"login_closed 0 x0"});
    EXPECT_EQ(report_batches_.at(0).closed, 1);
    EXPECT_EQ(control().orders, 0);
}

TEST_F(DropCopies, OnlyTheEndOfALoginsFlowIsRemembered) {
    for (std::uint64_t serial = 1; serial <= 10'000; ++serial) {
        request({order(serial, 10, {}, serial % 2), cancel(serial)});
        run_for(1ms);
    }
    run_for(60s);
    tell(ledger, CloseLogin{0, login, 7000});
    EXPECT_EQ(alerts_, 0);
    tell(ledger, CloseLogin{1, login, 0});
    EXPECT_EQ(alerts_, 1);
    run_for(1ms);
    EXPECT_EQ(drops_[0].size(), 1500 + 1);
    EXPECT_LT(drops_[1].size(), 2000);
}

TEST_F(DropCopies, ALateFillNeverFollowsTheAnswerToAClose) {
    control({.action = ExchangeAction::set_mischief, .mischief = {.late_chance = 1}});
    request({order(1, 10, fill_at_once)});
    run_for(5ms);
    EXPECT_EQ(new_drops(), Lines{});
    tell(ledger, CloseLogin{0, login, 1});
    run_for(1s);
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x10", "login_closed 0 x0"}));
}

TEST_F(DropCopies, AStallHoldsFillsBack) {
    control({.action = ExchangeAction::stall_fills, .stall = 1s});
    request({order(1, 10, fill_at_once)});
    run_for(999ms);
    EXPECT_EQ(new_reports(), Lines{"fill 1 x10"});
    EXPECT_EQ(new_drops(), Lines{});
    run_for(2ms);
    EXPECT_EQ(new_drops(), Lines{"fill 1 x10"});
}

TEST_F(DropCopies, ThroughAllMischiefEachIdOnceGivesTheTruePosition) {
    control({.action = ExchangeAction::set_mischief, .mischief = {0.2, 0.2, 0.2, 0.2}});
    for (std::uint64_t serial = 1; serial <= 500; ++serial)
        request({order(serial, 10, fill_at_once)});
    run_for(50ms);
    std::map<std::uint64_t, DropEvent> by_id;
    Quantity position = 0;
    int busts_first = 0;
    for (const DropEvent& fill : drops_[0]) {
        if (!by_id.emplace(fill.id, fill).second) continue;
        position += signed_quantity(fill.side, fill.quantity);
        busts_first += fill.side == Side::sell && !by_id.contains(fill.id - 1);
    }
    EXPECT_GT(busts_first, 0);
    EXPECT_GT(drops_[0].size(), by_id.size());
    EXPECT_EQ(by_id.rbegin()->first, by_id.size());
    EXPECT_EQ(control().fills, by_id.size());
    EXPECT_THAT(control().net_fills, testing::ElementsAre(NetFill{{}, {}, position}));
}

TEST_F(DropCopies, ARestoredExchangeCarriesOnWhereItStopped) {
    constexpr Incarnation closed = make_incarnation(4, 3, 0);
    tell(ledger, CloseLogin{1, closed, 0});
    request({order(1, 10, fill_at_once), order(2, 10, {Fate::fill, 50'000, 3}), order(3, 10),
             order(4, 10), amend(5, 4, 7)});
    exchange_->on_tick(now_);
    const Buffer saved = exchange_->save(now_);
    reports_.clear();
    drops_ = {};

    now_ = Instant{5s};  // The machine was restarted.
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, saved));
    EXPECT_EQ(exchange_->save(now_), saved);
    tell(ledger, DropConfirm{0, 1, 0});
    tell(gateway, OrderBatch{closed, 0, 0, {order(1, 10)}});
    request({cancel(3)});
    run_for(49ms);
    EXPECT_EQ(new_reports(), (Lines{"amended 5 x7", "fill 1 x10", "cancelled 3 x10"}));
    run_for(2ms);
    tell(ledger, CloseLogin{0, login, 4});
    run_for(1ms);
    EXPECT_EQ(new_drops(), (Lines{"fill 1 x10", "fill 2 x3", "unsaved 5 x7", "resting 5 x7",
                                  "login_closed 0 x0"}));
    EXPECT_EQ(drops_[0][1].id, 2);
    EXPECT_EQ(+drops_[0][2].replaces, 4);
    EXPECT_THAT(control().net_fills, testing::ElementsAre(NetFill{{}, {}, 13}));
}

TEST_F(DropCopies, StateOfEarlierVersionsStillOpens) {
    request({order(1, 10)});
    Buffer saved = exchange_->save(now_);
    // They don't have the order's age.
    std::ranges::copy(wire::encode(Duration{24h}), saved.begin() + 28);
    for (const std::uint8_t version : {1, 2, 3, 4, 5, 6}) {
        Buffer older = saved;
        older[8] = version;
        // The amends follow the version (one login, with none), then the handlings (none), the ages
        // (one), the former serials (none), the positions (none) and two lists of traders (none).
        older.erase(older.begin() + std::array{12, 20, 24, 36, 40, 44}.at(version - 1),
                    older.begin() + 52);
        exchange_ = make_exchange(*this, settings_, reference_);
        ASSERT_TRUE(exchange_->restore(now_, older));
        EXPECT_EQ(exchange_->save(now_), saved);
    }
}

TEST_F(DropCopies, InputsThatFollowAnEarlierVersionGetTheSumsOfTheirTime) {
    request({order(1, 10)});
    Buffer older = exchange_->save(now_);
    older[8] = 3;
    older.erase(older.begin() + 24, older.begin() + 52);
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, older));
    OrderRequest ordinary = order(2, 10);
    ordinary.expires = expiry_at(now_ + 1s);
    OrderRequest close = order(3, 10);
    close.flags |= OrderRequest::reduce_only;
    request({ordinary, close});
    tell(ledger, DropConfirm{0, 1, 0});
    tell(ledger, SumLogin{{0, login, 3}});
    run_for(2ms);
    EXPECT_THAT(new_drops(), testing::Contains("resting_sum 100000000 x30"));
}

TEST_F(DropCopies, UnfitSavedStateIsRefused) {
    const auto error = [&](const Buffer& bytes) {
        return make_exchange(*this, settings_, reference_)->restore(now_, bytes).error();
    };
    const Buffer saved = exchange_->save(now_);
    Buffer newer = saved;
    ++newer[8];
    EXPECT_THAT(error({}), testing::HasSubstr("not an exchange's"));
    EXPECT_THAT(error(newer), testing::HasSubstr("has version 10"));
    EXPECT_THAT(error({saved.begin(), saved.end() - 1}), testing::HasSubstr("damaged"));
    settings_.topology.shards = 3;
    EXPECT_THAT(error(saved), testing::HasSubstr("has 2 shards"));
}

TEST_F(DropCopies, AnAmendWhoseAnswerItsGatewayNeverConfirmedIsOnRecordAtTheClose) {
    request({order(1, 10), amend(2, 1, 6), amend(3, 1, 7), cancel(2)});
    run_for(5ms);
    for (const std::uint32_t shard : {1, 0, 0}) tell(ledger, CloseLogin{shard, login, 100});
    run_for(5ms);
    ASSERT_EQ(drops_[0].size(), 2U);
    EXPECT_EQ(drops_[0][0].kind, DropKind::amended);
    EXPECT_EQ(drops_[0][0].token.serial, 2U);
    EXPECT_EQ(drops_[0][0].connection, DropEvent::ordinary);
    EXPECT_EQ(new_drops(1), Lines{"login_closed 0 x0"});
}

}  // namespace
}  // namespace headroom::venue
