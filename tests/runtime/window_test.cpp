// TCP's flow control between two loops.
#include <gmock/gmock.h>
#include <linux/tcp.h>

#include <future>
#include <numeric>

#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

struct WindowTest : testing::Test, Rig {
    [[nodiscard]] LoopOptions over_tcp(NodeId self) const {
        LoopOptions remote = options(self);
        remote.dial_nearby = false;
        return remote;
    }
    void SetUp() override {
        left.send(right_id, {});
        ASSERT_TRUE(right.wait_for(1));
    }

    Peer left{over_tcp(left_id)};
    Peer right{over_tcp(right_id)};
};

// A sender holds back a segment that is larger than the window, until a timer of 200 ms fires.
void expect_room_after_chatter(Peer& from, Peer& to) {
    std::size_t sent = to.numbers().size();
    chatter([&](std::size_t bytes) { from.send(to.loop().self(), {sent++, 0, Buffer(bytes)}); });
    ASSERT_TRUE(to.wait_for(sent));
    int senders = 0;
    for (const int descriptor : own_descriptors()) {
        tcp_info info{};
        socklen_t size = sizeof info;
        if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) continue;
        if (size <= offsetof(tcp_info, tcpi_snd_wnd)) GTEST_SKIP() << "the kernel hides windows";
        if (info.tcpi_bytes_sent < 100'000) continue;
        ++senders;
        EXPECT_GE(info.tcpi_snd_wnd, info.tcpi_snd_mss);
    }
    EXPECT_GE(senders, 1);
}

TEST_F(WindowTest, SmallMessagesLeaveTheAcceptorRoomForABurst) {
    expect_room_after_chatter(left, right);
}

TEST_F(WindowTest, SmallMessagesLeaveTheDiallerRoomForABurst) {
    expect_room_after_chatter(right, left);
}

TEST_F(WindowTest, APeerThatIsOnlySlowLosesNothing) {
    std::promise<void> release;
    right.loop().post([&] { release.get_future().wait(); });
    std::vector<std::uint64_t> expected(100);
    std::iota(expected.begin(), expected.end(), 0);
    for (std::uint64_t number = 1; number < expected.size(); ++number) {
        left.send(right_id, {number, 0, Buffer(256 << 10)});
        std::this_thread::sleep_for(15ms);
    }
    release.set_value();
    ASSERT_TRUE(right.wait_for(expected.size()));
    EXPECT_EQ(right.numbers(), expected);
}

}  // namespace
}  // namespace headroom::runtime
