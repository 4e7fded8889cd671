// Every order fills one lot at once, so the ledger's position counts the orders that were really
// live. The client's own account of them must come to the same number, whatever befalls a gateway.
#include <gtest/gtest.h>

#include <set>

#include "clients/live_cluster.h"
#include "headroom/spread.h"
#include "venue/script.h"

namespace headroom::frontend {
namespace {

constexpr AccountId account{0};
constexpr InstrumentId instrument{4};  // The account holds none at the opening.

class BinaryLive : public testing::Test, public ClientListener {
protected:
    struct Story {
        int answers = 0;
        bool approved = false;
        bool acknowledged = false;
        bool lost = false;
        std::optional<Outcome> outcome;
    };

    BinaryLive() { EXPECT_TRUE(client.wait_until_connected(30s)); }

    void send(int count) {
        for (; count > 0; --count) {
            const Order order{.account = account,
                              .instrument = instrument,
                              .quantity = 1,
                              .venue_data = venue::fill_after(0, 1)};
            if (const auto id = client.submit(order, 500ms)) stories[*id] = {};
            client.poll();
        }
    }
    void settle() {
        ASSERT_TRUE(eventually([&] { return client.poll(5ms), client.unsettled() == 0; }));
    }

    // Asks the records how much filled on an incarnation that has died.
    void expect_true_stories(Incarnation dead) {
        Quantity filled = 0;
        std::size_t survivors = 0;
        for (auto& [id, story] : stories) {
            EXPECT_EQ(story.answers, 1);
            EXPECT_EQ(story.approved, story.acknowledged != story.lost);
            if (id.connection.incarnation != dead) survivors += story.acknowledged;
            if (id.connection.incarnation == dead)
                story.outcome.reset(), client.inquire(id, account);
        }
        for (auto& [id, story] : stories) {
            if (id.connection.incarnation != dead) continue;
            const auto& outcome = story.outcome;
            ASSERT_TRUE(eventually([&] { return outcome || (client.poll(5ms), false); }));
            // A gateway that has just woken still answers for itself, and knows no fills.
            const OrderId asked = id;
            const auto told_all = [&] {
                return outcome->fate != Fate::approved || outcome->reclaimed;
            };
            ASSERT_TRUE(eventually([&] { return told_all() || (look_up(asked), false); }));
            if (story.acknowledged) {
                EXPECT_EQ(outcome->fate, Fate::approved);
            }
            if (!story.acknowledged) {
                EXPECT_EQ(outcome->filled + outcome->resting, 0);
            }
            filled += outcome->filled + outcome->resting;
        }
        EXPECT_GT(filled, 0);
        EXPECT_GT(survivors, 0);
        const Quantity expected = filled + static_cast<Quantity>(survivors);
        eventually(
            [&] { return client.poll(20ms), live.position(account, instrument) >= expected; });
        EXPECT_EQ(live.position(account, instrument), expected);
        eventually([&] { return client.poll(20ms), lots_heard >= expected; });
        EXPECT_EQ(lots_heard, expected);
    }

    // The fault strikes with orders at every stage: answered, unread, and not yet sent.
    void trade_through(const std::function<void()>& fault, const std::function<void()>& mend = {}) {
        send(50);
        settle();
        const Incarnation first = stories.begin()->first.connection.incarnation;
        victim = fmt::format("gateway:{}", gateway_of(first));
        send(200);
        fault();
        send(50);
        settle();
        send(50);
        settle();
        if (mend) mend();
        expect_true_stories(first);
    }

    void on_answer(const Order& order, const Answer& answer) override {
        ++stories.at(order.id).answers;
        stories.at(order.id).approved = answer.verdict == Verdict::approve;
    }
    void on_acknowledged(const Order& order, const Answer& /*answer*/) override {
        stories.at(order.id).acknowledged = true;
    }
    void on_lost(const Order& order, const Answer& /*answer*/) override {
        stories.at(order.id).lost = true;
    }
    void on_outcome(const OrderId& id, const Outcome& outcome) override {
        stories.at(id).outcome = outcome;
    }

    void on_report(const Report& report) override {
        if (report.kind == ReportKind::fill) lots_heard += report.quantity;
        if (report.kind == ReportKind::cancelled) cancels.emplace_back(report.token, Reason::none);
    }
    void on_cancel_refused(const Token& token, Reason reason) override {
        cancels.emplace_back(token, reason);
    }

    Reason cancel(const Token& token, AccountId owner) {
        cancels.clear();
        EXPECT_TRUE(client.cancel(token, owner));
        EXPECT_TRUE(eventually([&] { return client.poll(5ms), !cancels.empty(); }));
        EXPECT_EQ(cancels.at(0).first, token);
        return cancels.at(0).second;
    }
    Outcome look_up(const OrderId& id) {
        auto& outcome = stories.at(id).outcome = std::nullopt;
        client.inquire(id, account);
        eventually([&] { return client.poll(5ms), outcome.has_value(); });
        return outcome.value_or(Outcome{});
    }
    static config::ClusterFile with_two_exchanges() {
        config::ClusterFile file;
        file.settings.topology.exchanges = 2;
        file.placements["gateway:1"].home_of = {"A003"};
        return file;
    }

    LiveCluster live{with_two_exchanges()};
    std::vector<std::pair<Token, Reason>> cancels;
    Client client{live.options, *this};
    std::map<OrderId, Story> stories;
    std::string victim;
    Quantity lots_heard = 0;
};

// Of the three gateways, the last is not running.
TEST_F(BinaryLive, AClientFollowsEachAccountsHomeOrElseTheNextGateway) {
    ClientOptions options = live.options;
    options.follows_homes = true;
    std::ranges::reverse(options.gateways);
    ClientListener deaf;
    Client follower(options, deaf);
    const auto goes_to = [&](AccountId id, std::uint32_t gateway) {
        int in_a_row = 0;
        return eventually([&] {
            const auto sent = follower.submit({.account = id, .instrument = instrument});
            eventually([&] { return follower.poll(5ms), follower.unsettled() == 0; });
            in_a_row =
                sent && gateway_of(sent->connection.incarnation) == gateway ? in_a_row + 1 : 0;
            return in_a_row == 3;
        });
    };
    const AccountId chosen = client.find_account("A003").value_or(any_account);
    ASSERT_NE(raw(chosen) % 3, 1U);
    EXPECT_TRUE(goes_to(chosen, 1));
    EXPECT_TRUE(goes_to(AccountId{6}, 0));
    EXPECT_TRUE(goes_to(AccountId{5}, 0));
    must(live.nodes->kill("gateway:0"));
    EXPECT_TRUE(goes_to(AccountId{6}, 1));
}

TEST_F(BinaryLive, AGatewayIsKilledAndRestarted) {
    trade_through([&] {
        must(live.nodes->kill(victim));
        must(live.nodes->start(victim));
    });
}

TEST_F(BinaryLive, AGatewayIsLostWithItsMachine) {
    trade_through([&] { must(live.nodes->wipe(victim)); });
}

TEST_F(BinaryLive, AnAdoptedOrderIsCancelledThroughAnotherGateway) {
    const OrderId id =
        client.submit({.account = account, .instrument = instrument, .quantity = 3}, 1s).value();
    stories[id] = {};
    settle();
    must(live.nodes->wipe(fmt::format("gateway:{}", gateway_of(id.connection.incarnation))));
    ASSERT_TRUE(eventually([&] { return look_up(id).reclaimed; }));
    const Outcome adopted = look_up(id);
    ASSERT_EQ(adopted.resting, 3);

    EXPECT_EQ(cancel(adopted.answer.token, AccountId{1}), Reason::invalid_order);
    EXPECT_EQ(cancel(adopted.answer.token, account), Reason::none);
    EXPECT_EQ(cancel(adopted.answer.token, account), Reason::invalid_order);
    EXPECT_TRUE(eventually([&] { return look_up(id).resting == 0; }));
}

TEST_F(BinaryLive, APausedGatewayWakesUpWithOrdersThatWereCalledAbsent) {
    trade_through([&] { must(live.nodes->pause(victim)); },
                  [&] {
                      must(live.nodes->resume(victim));
                      live.start_gateway(runtime::parse_node(victim)->index);
                  });
}

TEST_F(BinaryLive, AGatewayThatIsCutOffAloneKeepsAnsweringOnTheSameConnection) {
    struct Last : ClientListener {
        void on_answer(const Order& /*order*/, const Answer& given) override { answer = given; }
        std::optional<Answer> answer;
    } last;
    Client own({{live.options.gateways.at(0)}, live.options.name, live.options.secret, 30s}, last);
    ASSERT_TRUE(own.wait_until_connected(30s));
    std::set<Connection> used;
    const auto check = [&] {
        last.answer.reset();
        const auto id = own.submit({.account = account, .instrument = instrument, .quantity = 1});
        used.insert(id.value_or(OrderId{}).connection);
        EXPECT_TRUE(id && eventually([&] { return own.poll(5ms), last.answer.has_value(); }));
        return last.answer.value_or(Answer{.verdict = Verdict::block}).verdict;
    };
    // It still hears the keepers, and so learns that its journal has been sealed.
    runtime::Faults faults{.cut_in = true, .cut_out = true, .peer_count = 1};
    faults.peers[0] = {Role::ledger, runtime::Faults::every_index};
    must(live.nodes->inject("gateway:0", faults));
    ASSERT_TRUE(eventually([&] { return own.poll(5ms), !own.last_error().empty(); }));
    for (int count = 0; count < 100; ++count) {
        ASSERT_EQ(check(), Verdict::refuse_unavailable);
        own.poll(10ms);
    }
    EXPECT_EQ(used.size(), 1);

    must(live.nodes->heal("gateway:0"));
    ASSERT_TRUE(eventually([&] { return own.poll(5ms), !own.connected(); }));
    ASSERT_TRUE(own.wait_until_connected(30s));
    EXPECT_TRUE(eventually([&] { return own.poll(5ms), check() == Verdict::approve; }));
}

// Whether any approval is lost depends on how far the gateway had got.
TEST_F(BinaryLive, AGatewayIsLostJustAsItIsCutOff) {
    trade_through([&] {
        must(live.nodes->cut(victim));
        const auto awaits_saving = [](const auto& at) {
            return at.second.approved && !at.second.acknowledged;
        };
        send(20);
        EXPECT_TRUE(eventually(
            [&] { return client.poll(1ms), std::ranges::any_of(stories, awaits_saving); }));
        must(live.nodes->wipe(victim));
    });
}

TEST_F(BinaryLive, ApprovalsOfAGatewayThatIsCutOffAreHandedBack) {
    trade_through([&] {
        must(live.nodes->cut(victim));
        const auto earlier = stories;
        const auto has_answered = [&](bool approved) {
            return std::any_of(stories.begin(), stories.end(), [&](const auto& at) {
                return !earlier.contains(at.first) && at.second.answers != 0 &&
                       at.second.approved == approved && !at.second.acknowledged;
            });
        };
        // Orders still get out in the turn that the gateway is in. Its refusals show the cut.
        send(20);
        EXPECT_TRUE(eventually([&] {
            std::this_thread::sleep_for(5ms);
            return send(1), has_answered(true) && has_answered(false);
        }));
        send(20);
        must(live.nodes->wipe(victim));
    });
    EXPECT_TRUE(
        std::any_of(stories.begin(), stories.end(), [](const auto& at) { return at.second.lost; }));
}

TEST_F(BinaryLive, EachLegOfASpreadAtANegativePriceIsAnsweredAndFilled) {
    const auto leg = [&](std::string_view symbol, Side side) {
        return Order{.account = AccountId{7},
                     .instrument = client.find_instrument(symbol).value_or(instrument),
                     .side = side,
                     .quantity = 5,
                     .venue_data = venue::fill_after(0, 2)};
    };
    std::array legs{leg("ACME", Side::buy), leg("CHIP", Side::sell)};
    const auto held = [&](const Order& each) {
        return live.position(each.account, each.instrument);
    };
    const std::array before{held(legs[0]), held(legs[1])};
    make_spread(legs, price_near(-150.25));
    for (const Order& each : legs) stories[client.submit(each).value_or(OrderId{})];
    ASSERT_TRUE(eventually([&] { return client.poll(5ms), lots_heard == 4; }));
    for (const auto& [id, story] : stories) EXPECT_TRUE(story.approved && story.answers == 1);
    ASSERT_TRUE(eventually([&] { return held(legs[0]) == before[0] + 2; }));
    EXPECT_EQ(held(legs[1]), before[1] - 2);
}

TEST_F(BinaryLive, AClosingOrderNeedsNoPatienceAndHoldsUpNoOther) {
    send(3);
    settle();
    ASSERT_TRUE(eventually([&] { return live.position(account, instrument) == 3; }));
    struct Answers : ClientListener {
        void on_answer(const Order& order, const Answer& answer) override {
            reasons.emplace_back(order.quantity, answer.reason);
        }
        std::vector<std::pair<Quantity, Reason>> reasons;
    } answers;
    Client own(live.options, answers);
    ASSERT_TRUE(own.wait_until_connected(30s));
    const auto submit = [&](Side side, Quantity quantity) {
        Order order{
            .account = account, .instrument = instrument, .side = side, .quantity = quantity};
        order.closes = side == Side::sell;
        ASSERT_TRUE(own.submit(order));
    };
    submit(Side::sell, 3);
    submit(Side::buy, 1);
    ASSERT_TRUE(eventually([&] { return own.poll(5ms), answers.reasons.size() == 2; }));
    submit(Side::sell, 2);
    ASSERT_TRUE(eventually([&] { return own.poll(5ms), answers.reasons.size() == 3; }));
    const decltype(answers.reasons) expected{
        {1, Reason::none}, {3, Reason::none}, {2, Reason::would_open}};
    EXPECT_EQ(answers.reasons, expected);
}

}  // namespace
}  // namespace headroom::frontend
