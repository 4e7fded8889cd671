// A ledger that can't keep up with the fills costs orders, and no fill its 2 s.
#include "protocol/exchange.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

// Takes each exchange's drop copy for shard 0 from a queue, so many events a second.
class SlowBooker final : public Node {
public:
    SlowBooker(std::unique_ptr<Node> node, Duration per_event)
        : node_(std::move(node)), per_event_(per_event) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto batch =
            frame.type == DropBatch::type ? wire::decode<DropBatch>(frame.body) : std::nullopt;
        if (!batch || batch->shard != 0) return node_->on_message(now, from, frame);
        busy_until_ = std::max(busy_until_, now) + per_event_ * std::ssize(batch->events);
        queue_.push_back({busy_until_, from, {frame.body.begin(), frame.body.end()}});
    }
    void on_hangup(Instant now, NodeId peer) override { node_->on_hangup(now, peer); }
    Instant on_tick(Instant now) override {
        for (; !queue_.empty() && queue_.front().due <= now; queue_.pop_front()) {
            node_->on_message(now, queue_.front().from, {DropBatch::type, queue_.front().body});
        }
        return std::min(node_->on_tick(now), queue_.empty() ? Instant::max() : queue_.front().due);
    }

private:
    struct Queued {
        Instant due;
        NodeId from;
        Buffer body;
    };

    std::unique_ptr<Node> node_;
    Duration per_event_;
    Instant busy_until_;
    std::deque<Queued> queue_;
};

// By how many times the fills outrun the ledger. The audit judges their lag.
class Overload : public Scenario, public testing::WithParamInterface<double> {
protected:
    static constexpr Duration order_gap = 500us;

    void SetUp() override {
        const auto per_event = std::chrono::round<Duration>(order_gap * GetParam());
        blueprint.wrap_ledger = [per_event](std::unique_ptr<Node> node) {
            return std::make_unique<SlowBooker>(std::move(node), per_event);
        };
        start();
    }
};

TEST_P(Overload, RefusesOnlyTheOrdersWhoseFillsWouldBeLate) {
    const Duration since = world().now();
    std::map<Reason, int> answers;
    constexpr int orders = 8000;
    for (int step = 0; step < orders; ++step, world().run_for(order_gap)) {
        ++answers[reason(step % 3, filling(step % 2 == 0 ? order(roomy, 1) : sale(roomy, 1)))];
        if (step % 100 == 0) {
            EXPECT_EQ(reason(0, order(roomy_too, 1)), Reason::none) << step;
        }
    }
    EXPECT_EQ(answers[Reason::none] + answers[Reason::too_many_orders], orders);
    EXPECT_GE(answers[Reason::none], std::min<double>(orders, 0.9 * orders / GetParam()));
    EXPECT_TRUE(traced(TraceKind::leading, since).empty());
    EXPECT_NE(insist(0, order(roomy, 1), 2s), nullptr);
}

INSTANTIATE_TEST_SUITE_P(Times, Overload, testing::Values(0.8, 2, 6));

}  // namespace
}  // namespace headroom::sim
