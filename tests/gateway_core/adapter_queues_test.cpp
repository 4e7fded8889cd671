// A gateway that is offered more orders than its adapter can pass on.
#include <gtest/gtest.h>

#include "guest.h"

namespace headroom::sim {
namespace {

// Its exchange poses as an adapter that takes one message after the other.
struct SlowAdapter : Guest, Listener {
    struct Queued {
        Instant came;
        Instant done;
        MessageType type{};
        Buffer body;
    };

    SlowAdapter() {
        blueprint.settings.open_orders_max = 1 << 17;
        blueprint.settings.ring_records = 1 << 16;
        start();
        world().on_send = std::bind_front(&SlowAdapter::on_send, this);
        offer(0, 200ms);
    }
    ~SlowAdapter() override { world().on_send = nullptr; }
    SlowAdapter(const SlowAdapter&) = delete;
    SlowAdapter& operator=(const SlowAdapter&) = delete;

    bool on_send(NodeId from, NodeId to, Frame frame) {
        if (from == exchange && to == node) {
            if (frame.type != ExchangePong::type)
                return confirms || frame.type != ReportBatch::type;
            ExchangePong pong = wire::decode<ExchangePong>(frame.body).value();
            if (std::exchange(pong.sees_own_connections, 1) != 0) return true;
            return world().host(from).send(to, pong), false;
        }
        if (from != node || to != exchange || is_delivering) return true;
        busy_until = std::max(busy_until, world().clock(node));
        if (frame.type == OrderBatch::type) {
            const OrderBatch batch = wire::decode<OrderBatch>(frame.body).value();
            const std::uint64_t end = std::max(taken, batch.first + batch.requests.size());
            busy_until += static_cast<int>(end - std::exchange(taken, end)) * per_order;
        }
        queue.push_back(
            {world().clock(node), busy_until, frame.type, {frame.body.begin(), frame.body.end()}});
        return false;
    }
    void offer(int per_ms, Duration time) {
        for (; time > 0ms; time -= 1ms) {
            for (int count = 0; count < per_ms; ++count)
                ++answers[checker().check(order(roomy, 1)).reason];
            run_for(1ms);
            while (checker().poll(*this) != 0) continue;
            is_delivering = true;
            for (; !queue.empty() && queue.front().done <= world().clock(node); queue.pop_front()) {
                const Queued& next = queue.front();
                longest_wait = std::max(longest_wait, next.done - next.came);
                world().host(node).send_frame(exchange, {next.type, next.body});
            }
            is_delivering = false;
        }
    }

    static constexpr NodeId exchange{Role::exchange, 0};
    Duration per_order = 50us;
    bool confirms = true;
    std::map<Reason, int> answers;
    Duration longest_wait{};

    std::deque<Queued> queue;
    Instant busy_until;
    std::uint64_t taken = 0;
    bool is_delivering = false;
};

TEST_F(SlowAdapter, WhatItCanNotPassOnInTimeIsRefusedAtOnceAndItStaysBusy) {
    offer(40, 2s);
    EXPECT_LT(longest_wait, 160ms);
    EXPECT_GT(answers[Reason::none], 36'000) << "it can take 40,000";
    EXPECT_EQ(answers[Reason::none] + answers[Reason::too_many_orders], 80'000);
    offer(0, 200ms);
    answers.clear();
    offer(15, 200ms);
    EXPECT_EQ(answers[Reason::none], 3000);
}

TEST_F(SlowAdapter, ABasketThatItSoonWorksOffIsNot) {
    offer(300, 3ms);
    offer(1, 200ms);
    EXPECT_EQ(answers[Reason::none], 1100);
}

TEST_F(SlowAdapter, NorAreOrdersWhoseConfirmationsOnlyWaitForASave) {
    confirms = false;
    offer(10, 300ms);
    EXPECT_EQ(answers[Reason::none], 3000);
}

}  // namespace
}  // namespace headroom::sim
