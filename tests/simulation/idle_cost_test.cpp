// What ledgers do while nothing happens.
#include "scenario.h"

namespace headroom::sim {
namespace {

// Counts the turns that a standby asks for.
class WatchedStandby final : public Node {
public:
    WatchedStandby(std::unique_ptr<Node> node, int& turns)
        : node_(std::move(node)), turns_(turns) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        node_->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        const Instant next = node_->on_tick(now);
        if (node_->is_standing_by() && now >= due_) {
            ++turns_;
            due_ = next;
        }
        return next;
    }

private:
    std::unique_ptr<Node> node_;
    int& turns_;
    Instant due_;
};

class IdleCost : public Scenario {
protected:
    int turns = 0;
};

TEST_F(IdleCost, AStandbyRestsWhileItsLeaderIsHeard) {
    blueprint.settings.topology.shards = 1;
    blueprint.wrap_ledger = [&](std::unique_ptr<Node> node) {
        return std::make_unique<WatchedStandby>(std::move(node), turns);
    };
    start();
    world().run_for(200ms);
    turns = 0;
    world().run_for(1s);
    EXPECT_LT(turns, 2 * 500);
}

}  // namespace
}  // namespace headroom::sim
