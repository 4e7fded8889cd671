#include "runtime/inner_loop.h"

#include <gtest/gtest.h>

#include "rig.h"

namespace headroom::runtime {
namespace {

TEST(Handover, GivesEveryFrameOnceAndInOrderHoweverTheThreadsMeet) {
    constexpr std::uint32_t frames = 200'000;
    Handover handover;
    const std::jthread writer([&] {
        for (std::uint32_t number = 0; number < frames; ++number) {
            const Buffer body(number % 100, static_cast<std::uint8_t>(number));
            handover.put({{Role::gateway, number}, number % 100}, body);
            if (number % 7 < 3) handover.publish();
        }
        handover.publish();
    });
    std::uint32_t next = 0;
    std::uint32_t wrong = 0;
    for (const Instant end = now() + 60s; next < frames && now() < end;) {
        handover.take([&](const Handover::Label& label, Bytes body) {
            const Buffer sent(next % 100, static_cast<std::uint8_t>(next));
            wrong += label.peer.index == next++ && std::ranges::equal(body, sent) ? 0 : 1;
        });
    }
    EXPECT_EQ(next, frames);
    EXPECT_EQ(wrong, 0U);
}

// It has no timer, so only a wake-up in each direction gets a note answered.
class TwoThreads final : public Node {
public:
    explicit TwoThreads(const LoopOptions& options)
        : loop_(support::must(Loop::open(options))),
          inner_(loop_->open_inner()),
          inner_thread_([this] { inner_->run(echo_, {}); }),
          outer_thread_([this] { loop_->run(*this); }) {}
    ~TwoThreads() override {
        loop_->stop();
        inner_->stop();
    }

private:
    struct Echo final : Node {
        explicit Echo(Host& host) : host(host) {}
        void on_message(Instant /*now*/, NodeId from, Frame frame) override {
            host.dispatch<Note>(frame, [&](const Note& note) { host.send(from, note); });
        }
        Instant on_tick(Instant now) override { return now + 1h; }
        Host& host;
    };

    void on_message(Instant /*now*/, NodeId from, Frame frame) override {
        inner_->pass(from, frame);
    }
    Instant on_tick(Instant /*now*/) override {
        inner_->exchange([&](NodeId to, Frame frame) { loop_->send_frame(to, frame); });
        return Instant::max();
    }

    std::unique_ptr<Loop> loop_;
    std::unique_ptr<InnerLoop> inner_;
    Echo echo_{*inner_};
    std::jthread inner_thread_;
    std::jthread outer_thread_;
};

TEST(InnerLoop, AnswersByWayOfItsNodesConnections) {
    const Rig rig;
    const TwoThreads left(rig.options(left_id));
    Peer right(rig.options(right_id));
    std::vector<std::uint64_t> sent;
    for (std::uint64_t number = 0; number < 300; ++number) {
        right.send(left_id, {sent.emplace_back(number), 0, Buffer(number == 7 ? 6 << 20 : 0)});
        if (number % 3 != 1) {
            ASSERT_TRUE(right.wait_for(sent.size()));
        }
    }
    EXPECT_EQ(right.numbers(), sent);
}

TEST(InnerLoop, AMalformedFrameEndsItsSendersConnection) {
    const Rig rig;
    const TwoThreads left(rig.options(left_id));
    Peer right(rig.options(right_id));
    right.send(left_id, {1});
    ASSERT_TRUE(right.wait_for(1));
    EXPECT_EQ(right.hangups(), 0);
    right.loop().post([&] { right.loop().send_frame(left_id, {Note::type, Buffer(3)}); });
    EXPECT_TRUE(support::eventually([&] { return right.hangups() == 1; }));
}

TEST(InnerLoop, IsSwampedOnlyWhileItLeavesTooMuchUnread) {
    const auto loop = support::must(Loop::open({.queue_bytes_max = 1000}));
    const auto inner = loop->open_inner();
    const auto is_swamped_after = [&](std::size_t bytes) {
        if (bytes != 0) inner->pass(right_id, {Note::type, Buffer(bytes)});
        inner->exchange([](NodeId, Frame) {});
        return inner->is_swamped();
    };
    EXPECT_FALSE(is_swamped_after(600));
    EXPECT_TRUE(is_swamped_after(600));
    EXPECT_TRUE(is_swamped_after(0));

    struct Reader final : Node {
        explicit Reader(InnerLoop& loop) : loop(loop) {}
        void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
        Instant on_tick(Instant now) override { return loop.stop(), now; }
        InnerLoop& loop;
    } reader(*inner);
    std::jthread([&] { inner->run(reader, {}); }).join();
    EXPECT_FALSE(is_swamped_after(0));
}

}  // namespace
}  // namespace headroom::runtime
