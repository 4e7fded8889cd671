// The labels of a cancel go with it to the exchanges.
#include "gateway_core/guest.h"
#include "protocol/labels.h"

namespace headroom::sim {
namespace {

using CancelLabels = Guest;

TEST_F(CancelLabels, GoWithTheirMassCancelAndWithNoLaterOne) {
    start();
    std::set<std::pair<std::uint64_t, std::string>> traders;
    world().on_send = [&](NodeId /*from*/, NodeId /*to*/, Frame frame) {
        if (frame.type != LabelledBatch::type) return true;
        const LabelledBatch sent = wire::decode<LabelledBatch>(frame.body).value();
        for (const auto& [place, packed] : sent.labels) traders.emplace(place, trader_in(packed));
        return true;
    };
    ASSERT_TRUE(checker().label(
        {.incarnation = connection.incarnation, .entry = gateway::Entry::cancel_labels},
        pack(Labels{.trader = "ANN"})));
    for (int count = 0; count < 2; ++count) {
        ASSERT_TRUE(checker().cancel_all(AccountId{}, any_instrument));
        run_for(50ms);
    }
    world().on_send = {};
    ASSERT_EQ(traders.size(), 1);
    EXPECT_EQ(traders.begin()->second, "ANN");
}

TEST_F(CancelLabels, GoWithEachRepeatOfOneThatHasOvertakenItsOrder) {
    start();
    std::set<std::uint64_t> cancels;
    std::set<std::uint64_t> labelled;
    const auto note = [&](const OrderBatch& batch) {
        for (std::size_t at = 0; at < batch.requests.size(); ++at) cancels.insert(batch.first + at);
    };
    world().on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from != node || to != NodeId{Role::exchange, 0}) return true;
        if (frame.type == OrderBatch::type) note(wire::decode<OrderBatch>(frame.body).value());
        if (frame.type != LabelledBatch::type) return true;
        const LabelledBatch sent = wire::decode<LabelledBatch>(frame.body).value();
        note(sent.batch);
        for (const PlacedLabels& each : sent.labels) labelled.insert(each.place);
        return true;
    };
    const Token token{Incarnation{raw(connection.incarnation) + 1}, 1000};
    ASSERT_TRUE(checker().label({.incarnation = token.incarnation,
                                 .sequence = token.serial,
                                 .entry = gateway::Entry::cancel_labels},
                                pack(Labels{.trader = "ANN"})));
    ASSERT_TRUE(checker().cancel(token, roomy));
    run_for(200ms);
    world().on_send = {};
    EXPECT_GT(cancels.size(), 1);
    EXPECT_EQ(labelled, cancels);
}

struct InheritedCancel : Guest {
    void cancel_unheard() {
        start();
        token = checker().check(order(roomy, 10)).token;
        run_for(20ms);
        world().cut(node, exchange);
        ASSERT_TRUE(checker().label({.incarnation = token.incarnation,
                                     .sequence = token.serial,
                                     .entry = gateway::Entry::cancel_labels},
                                    pack(Labels{.trader = "ANN"})));
        ASSERT_TRUE(checker().cancel(token));
        run_for(100ms);
    }
    // On the requests of later incarnations.
    std::set<std::string> traders_named() {
        std::set<std::string> traders;
        world().on_send = [&](NodeId /*from*/, NodeId /*to*/, Frame frame) {
            if (frame.type != LabelledBatch::type) return true;
            const LabelledBatch sent = wire::decode<LabelledBatch>(frame.body).value();
            for (const auto& [place, packed] : sent.labels) {
                if (sent.batch.login != token.incarnation) traders.emplace(trader_in(packed));
            }
            return true;
        };
        world().heal_all();
        run_for(2s);
        world().on_send = {};
        return traders;
    }

    static constexpr NodeId exchange{Role::exchange, 0};
    Token token;
};

TEST_F(InheritedCancel, KeepsItsLabelsInTheNextIncarnation) {
    cancel_unheard();
    world().isolate(node);
    run_for(3s);
    world().heal(node);
    world().cut(node, exchange);
    run_for(1s);
    EXPECT_EQ(traders_named(), std::set<std::string>{"ANN"});
}

TEST_F(InheritedCancel, KeepsThemInTheNextProcess) {
    cancel_unheard();
    core->bequeath_cancels();
    world().kill(node);
    world().start(node);
    EXPECT_EQ(traders_named(), std::set<std::string>{"ANN"});
}

}  // namespace
}  // namespace headroom::sim
