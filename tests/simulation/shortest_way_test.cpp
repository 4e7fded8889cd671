// Every gateway waits for a leader's prices and fills, so they take no hop that they can spare.
#include "ledger/failover/detour.h"
#include "prices/protocol.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class ShortestWay : public Scenario {
protected:
    // Who gets messages of that type from that role, in the next 200 ms.
    std::set<NodeId> receivers(MessageType type, Role sender) {
        std::set<NodeId> nodes;
        world().on_send = [&](NodeId from, NodeId to, Frame frame) {
            if (frame.type == type && from.role == sender) nodes.insert(to);
            return true;
        };
        world().run_for(200ms);
        world().on_send = nullptr;
        return nodes;
    }
    std::set<NodeId> followers_of_the_feed(Duration delay) {
        world().set_network({delay, delay});
        cluster().market().move({alfa}, 1.001, 2s);
        world().run_for(1500ms);
        std::set<NodeId> nodes = receivers(prices::Moves::type, Role::feed);
        std::erase_if(nodes, [](NodeId node) { return node.role == Role::prices; });
        return nodes;
    }
};

TEST_F(ShortestWay, OnlyLeadersLeaveOutRelaysThatAreSomewhatSlow) {
    start();
    EXPECT_EQ(followers_of_the_feed(3500us), (std::set{cluster().leader(0), cluster().leader(1)}));
    EXPECT_EQ(followers_of_the_feed(200us), std::set<NodeId>{});
}

// A leader tries its routes in turn meanwhile, and the exchange answers on whichever it has
// reached.
TEST_F(ShortestWay, AnExchangeThatWasLongAwayIsNotLeftOnADetour) {
    constexpr NodeId exchange{Role::exchange, 0};
    start();
    for (const Duration away : {1400ms, 1800ms, 2200ms}) {
        cluster().apply(Fault::cut, exchange);
        world().run_for(away);
        cluster().apply(Fault::heal, exchange);
        world().run_for(600ms);
        EXPECT_EQ(receivers(ledger::DetouredBatch::type, Role::ledger), std::set<NodeId>{})
            << away / 1ms;
    }
}

}  // namespace
}  // namespace headroom::sim
