#include "frontend/switchboard.h"

#include <gmock/gmock.h>

#include <random>

#include "frontend/scripted_backend.h"
#include "gateway/orders/ended_orders.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class Switchboards : public testing::Test {
protected:
    struct Trader : Listener {
        void on_report(const Report& report) override {
            heard.emplace_back(report.token.serial, report.kind);
            last_token = report.token;
        }
        void on_answer(const Order& /*order*/, const Answer& answer) override {
            last_reason = answer.reason;
        }
        std::optional<Reason> last_reason;
        Token last_token;
        std::vector<std::pair<std::uint64_t, ReportKind>> heard;
    };

    void submit(Token replaces = {}) {
        switchboard.submit(
            permit, {.id = {owners, ++sequence}, .quantity = 10, .replaces = {replaces}}, {});
    }
    void cancel_as_other(std::uint64_t serial) {
        EXPECT_EQ(switchboard.cancel(permit, backend.token(serial), {}, others), Reason::none);
    }

    ScriptedBackend backend{101};
    Switchboard switchboard{backend, 1};
    Permit permit{test_clients[0], backend};
    Trader owner;
    Trader other;
    Connection owners = switchboard.join(owner, permit).value();
    Connection others = switchboard.join(other, permit).value();
    std::uint64_t sequence = 0;
};

TEST_F(Switchboards, WhatItDeniesItselfIsRecordedWithItsClient) {
    Permit narrow{test_clients[1], backend};
    const Labels labels{.cl_ord_id = "c1"};
    switchboard.submit(narrow, {.id = {owners, 1}, .account = AccountId{1}}, {}, &labels);
    switchboard.submit(permit, {.id = {owners, 2}, .replaces = {backend.token(9)}}, {});
    switchboard.record_denial(narrow, "A1", "NOPE", {.quantity = 3}, Reason::unknown_account);
    ASSERT_EQ(backend.denials.size(), 3U);
    EXPECT_EQ(backend.denials[0].reason, Reason::not_permitted);
    EXPECT_EQ(backend.denials[0].labels, (Labels{.client = "narrow", .cl_ord_id = "c1"}));
    EXPECT_EQ(backend.denials[1].reason, Reason::invalid_order);
    EXPECT_EQ(backend.denials[1].order.id, (OrderId{owners, 2}));
    EXPECT_EQ(backend.denials[2].order.account, AccountId{1});
    EXPECT_EQ(backend.denials[2].labels.text, "for A1 in NOPE");
    EXPECT_NE(backend.denials[2].order.id.sequence, 0U);
}

TEST_F(Switchboards, DenialsWaitForAFullQueueAndTheOverflowIsCounted) {
    submit();
    backend.has_room = false;
    for (std::size_t count = 0; count < DenialLog::waiting_max + 5; ++count) submit();
    for (const std::uint64_t id : {1, 2, 3}) switchboard.submit(permit, {.id = {others, id}}, {});
    EXPECT_EQ(backend.checked.size(), 1U);
    backend.has_room = true;
    switchboard.poll();
    ASSERT_EQ(backend.denials.size(), DenialLog::waiting_max + 4);
    EXPECT_EQ(backend.denials.front().order.id.sequence, 2U);
    EXPECT_EQ(backend.denials.front().reason, Reason::journal_behind);
    std::vector<std::pair<OrderId, std::string>> ends;
    for (const auto& each : std::span(backend.denials).last(4)) {
        ends.emplace_back(each.order.id, each.labels.text);
    }
    EXPECT_THAT(
        ends,
        ElementsAre(
            Pair(OrderId{others, 1}, ""),
            Pair(OrderId{others, 3}, "1 earlier denials of this connection have no row"),
            Pair(OrderId{owners, sequence - 4}, ""),
            Pair(OrderId{owners, sequence}, "3 earlier denials of this connection have no row")));
}

TEST_F(Switchboards, ACancelOfAnotherConnectionsOrderGetsOneAnswerHoweverThatEnds) {
    for (int order = 0; order < 3; ++order) submit();
    submit(backend.token(3));
    for (const std::uint64_t serial : {1, 1, 2, 3}) cancel_as_other(serial);
    backend.report(2, ReportKind::fill, 4);
    backend.report(4, ReportKind::amended);
    switchboard.poll();
    EXPECT_THAT(other.heard, IsEmpty());

    backend.report(1, ReportKind::cancelled);
    backend.report(2, ReportKind::fill, 6);
    backend.report(4, ReportKind::cancelled);
    switchboard.poll();
    EXPECT_THAT(other.heard,
                ElementsAre(Pair(1, ReportKind::cancelled), Pair(2, ReportKind::cancel_rejected),
                            Pair(3, ReportKind::cancelled)));
    EXPECT_EQ(owner.heard.size(), 5);
}

TEST_F(Switchboards, ACancelUnderATokenThatAmendsHaveLeftBehindEndsTheOrder) {
    submit();
    for (const std::uint64_t amend : {2, 3, 4}) {
        submit(backend.token(std::min<std::uint64_t>(amend - 1, 3)));
        backend.report(amend, amend < 4 ? ReportKind::amended : ReportKind::amend_rejected);
        switchboard.poll();
    }
    EXPECT_EQ(switchboard.cancel(permit, backend.token(4)), Reason::none);
    cancel_as_other(1);
    switchboard.poll();
    EXPECT_THAT(backend.cancelled, ElementsAre(backend.token(3)));
    backend.report(3, ReportKind::cancelled);
    switchboard.poll();
    EXPECT_THAT(other.heard, ElementsAre(Pair(1, ReportKind::cancelled)));
    EXPECT_EQ(switchboard.cancel(permit, backend.token(1)), Reason::invalid_order);
}

TEST_F(Switchboards, TheFirstTokenServesHoweverManyAmendsFollow) {
    constexpr std::uint64_t last = (1 << 17) + 10;
    submit();
    for (std::uint64_t amend = 2; amend <= last; ++amend) {
        submit(backend.token(amend - 1));
        backend.report(amend, ReportKind::amended);
        switchboard.poll();
    }
    EXPECT_EQ(switchboard.cancel(permit, backend.token(1)), Reason::none);
    backend.report(last, ReportKind::cancelled);
    switchboard.poll();
    EXPECT_THAT(backend.cancelled, ElementsAre(backend.token(last)));
    EXPECT_EQ(switchboard.cancel(permit, backend.token(1)), Reason::invalid_order);
}

TEST_F(Switchboards, ACancelIsAnsweredThoughItsIncarnationEnds) {
    submit();
    submit();
    const Token own = backend.token(1);
    const Token foreign{Incarnation{100}, 9};
    EXPECT_EQ(switchboard.cancel(permit, own, {}, owners), Reason::none);
    EXPECT_EQ(switchboard.cancel_foreign(permit, foreign, {}, others), Reason::none);
    for (const std::uint64_t incarnation : {102, 103}) {
        backend.restart(incarnation);
        switchboard.poll();
        backend.cancelled.clear();
        switchboard.poll();
        EXPECT_THAT(backend.cancelled, ElementsAre(foreign, own));
    }
    EXPECT_TRUE(switchboard.owes_answers_to(owners));
    backend.report({.token = own, .quantity = 10, .kind = ReportKind::cancelled});
    backend.report({.token = foreign, .kind = ReportKind::cancel_rejected});
    switchboard.poll();
    EXPECT_THAT(owner.heard, ElementsAre(Pair(1, ReportKind::cancelled)));
    EXPECT_THAT(other.heard, ElementsAre(Pair(9, ReportKind::cancel_rejected)));
    EXPECT_FALSE(switchboard.owes_answers_to(owners));
}

TEST_F(Switchboards, AnOrdersOwnConnectionHearsOfNoEndThatWouldHideAFillOrAnAmend) {
    for (int order = 0; order < 3; ++order) submit();
    submit(backend.token(3));
    backend.report(2, ReportKind::fill, 2);
    switchboard.poll();
    const std::array tokens{backend.token(1), backend.token(2), backend.token(3)};
    for (const Token& each : tokens)
        EXPECT_EQ(switchboard.cancel(permit, each, {}, owners), Reason::none);
    backend.restart(102);
    // Two lots of the first have filled unheard. The amend of the third changed only its price.
    backend.report({tokens[0], {}, 8, ReportKind::cancelled});
    backend.report({tokens[1], {}, 8, ReportKind::cancelled});
    backend.report({tokens[2], {}, 10, ReportKind::cancelled});
    switchboard.poll();
    EXPECT_THAT(owner.heard,
                ElementsAre(Pair(2, ReportKind::fill), Pair(2, ReportKind::cancelled)));
    EXPECT_FALSE(switchboard.owes_answers_to(owners));
}

TEST_F(Switchboards, ItDoesNotVouchForAConnectionThatIsStillToCome) {
    switchboard.leave(others);
    EXPECT_TRUE(switchboard.has_left(others));
    EXPECT_FALSE(switchboard.has_left(owners));
    EXPECT_FALSE(switchboard.has_left({others.incarnation, others.number + 1}));
}

TEST_F(Switchboards, AnAmendIsCheckedWithWhatHasFilled) {
    submit();
    backend.report(1, ReportKind::fill, 4);
    switchboard.poll();
    submit(backend.token(1));
    EXPECT_EQ(backend.last_replaced.filled, 4);
}

// The first gets no answer while any exchange is down.
TEST_F(Switchboards, AnUnansweredCancelOfADeadGatewaysOrderHoldsUpNoOtherAndSharesNoAnswer) {
    const Token dead{Incarnation{100}, 9, Money{1}};
    switchboard.cancel_foreign(permit, dead, AccountId{1}, others);
    switchboard.cancel_foreign(permit, dead, AccountId{0}, owners);
    switchboard.poll();
    ASSERT_THAT(backend.cancelled_for, ElementsAre(AccountId{1}, AccountId{0}));
    EXPECT_EQ(backend.cancelled[1].incarnation, dead.incarnation);
    EXPECT_EQ(backend.cancelled[1].serial, dead.serial);
    backend.report({.token = backend.cancelled[1], .kind = ReportKind::cancelled});
    switchboard.poll();
    EXPECT_THAT(owner.heard, ElementsAre(Pair(9, ReportKind::cancelled)));
    EXPECT_EQ(owner.last_token, dead);
    EXPECT_THAT(other.heard, IsEmpty());
}

TEST_F(Switchboards, OrdersThatNeverTradedNeitherHideNorDelayAnOldTrade) {
    submit();
    backend.report(1, ReportKind::fill, 10);
    for (std::uint64_t serial = 2; serial < (1 << 19) + 3; ++serial) {
        submit();
        backend.checked.clear();
        backend.report(serial, ReportKind::cancelled);
        switchboard.poll();
    }
    owner.heard.clear();
    backend.report(1, ReportKind::busted, 10);
    switchboard.poll();
    EXPECT_THAT(owner.heard, ElementsAre(Pair(1, ReportKind::busted)));

    // A search through all that have ended would take a second.
    const std::clock_t start = std::clock();
    for (int count = 0; count < 2000; ++count) backend.report(9, ReportKind::fill, 1);
    switchboard.poll();
    EXPECT_LT(std::clock() - start, CLOCKS_PER_SEC / 5);
    EXPECT_EQ(owner.heard.size(), 2001);
}

TEST(EndedOrders, FindsJustThoseThatItWasGivenLast) {
    constexpr std::size_t capacity = 8192;
    gateway::EndedOrders ended(capacity);
    std::mt19937_64 random(1);
    std::vector<std::uint64_t> serials;
    for (int round = 0; round < 40; ++round) {
        if (round == 20) ended.clear(), serials.clear();
        for (auto left = random() % (round % 3 == 0 ? 3 * capacity : 100); left > 0; --left) {
            serials.push_back(2 * ((serials.size() + 1) * 4096 + random() % 4096));
            ended.add(serials.back(), Money{static_cast<std::int64_t>(serials.size())}, {}, {});
        }
        for (int search = 0; search < 200 && !serials.empty(); ++search) {
            const std::size_t age = random() % std::min(serials.size(), 2 * capacity);
            const std::size_t place = serials.size() - 1 - age;
            const auto* found = ended.find(serials[place]);
            ASSERT_EQ(found ? found->unit_charge.micros : 0, age < capacity ? place + 1 : 0);
            ASSERT_EQ(ended.find(serials[place] + 1), nullptr);
        }
    }
}

TEST_F(Switchboards, AnOrderThatWaitsDoesNotOutlastItsSendersRight) {
    const Credentials& own = test_clients[0];
    const std::vector<std::function<void()>> changes{
        [] {}, [&] { backend.killed_login = own.name; }, [&] { permit.revoke(); },
        [&] {
            permit.restate({own.name, "another-secret-than-before", {"*"}});
        },
        [&] {
            permit.restate({own.name, own.secret, {"A1"}});
        }};
    for (const auto& change : changes) {
        switchboard.submit(permit, {.id = {owners, ++sequence}, .quantity = 10}, 1s);
        change();
        backend.answer_waiting();
        switchboard.poll();
        EXPECT_EQ(owner.last_reason, sequence == 1 ? Reason::none : Reason::not_permitted);
        backend.killed_login.clear();
        permit.restate(own);
    }
}

TEST_F(Switchboards, AKilledTradersOrderIsNotAmendedUnderAnyName) {
    const Labels padded{.trader = " TWAP\t  "};
    const Labels another{.trader = "VWAP"};
    switchboard.submit(permit, {.id = {owners, ++sequence}, .quantity = 10}, {}, &padded);
    backend.killed_trader = "TWAP";
    for (const Labels* labels : {&another, static_cast<const Labels*>(nullptr)}) {
        switchboard.submit(
            permit, {.id = {owners, ++sequence}, .quantity = 20, .replaces = {backend.token(1)}},
            {}, labels);
        EXPECT_EQ(owner.last_reason, Reason::kill_switch);
    }
}

TEST_F(Switchboards, AnAmendKeepsItsOrdersMarkWhenTheLoginsSettingChanges) {
    Credentials own = test_clients[0];
    for (const bool was_set : {false, true}) {
        submit();
        own.cancel_on_disconnect = !was_set;
        permit.restate(own);
        submit(backend.token(sequence));
        EXPECT_EQ(owner.last_reason, Reason::none);
        EXPECT_EQ(backend.checked.back().handling.cancel_on_disconnect, was_set);
    }
}

TEST_F(Switchboards, TheRecordsLetASenderCancelADeadGatewaysOrderWithoutItsAccount) {
    const lookup::Heard order{.id = {{Incarnation{100}, 1}, 1}, .token = {Incarnation{100}, 9}};
    backend.records[order.id] = {Fate::approved, true, {.token = order.token}, 10};
    permit.restate({.name = "desk", .accounts = {"A1"}});
    for (const char* sender : {"another", "desk"}) {
        backend.sender = sender;
        const bool is_own = backend.sender == "desk";
        EXPECT_EQ(switchboard.follow(permit, order).is_known, is_own);
        EXPECT_EQ(switchboard.cancel_foreign(permit, order.token, {}, owners),
                  is_own ? Reason::none : Reason::not_permitted);
    }
}

}  // namespace
}  // namespace headroom::frontend
