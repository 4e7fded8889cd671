// TCP's flow control between two loops.
#include <gmock/gmock.h>

#include <future>
#include <numeric>

#include "runtime/windows.h"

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

void expect_room_after_chatter(Peer& from, Peer& to) {
    std::size_t sent = to.numbers().size();
    chatter([&](std::size_t bytes) { from.send(to.loop().self(), {sent++, 0, Buffer(bytes)}); });
    ASSERT_TRUE(to.wait_for(sent));
    expect_windows_of_a_segment();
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
