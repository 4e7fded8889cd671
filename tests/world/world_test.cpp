#include "world/world.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace headroom::sim {
namespace {

struct Count {
    static constexpr MessageType type = 1;
    std::uint64_t number = 0;
};

// Sends its peer the next number every millisecond of its own clock.
class Counter : public Node {
public:
    Counter(Host& host, NodeId peer, std::vector<std::uint64_t>& heard)
        : host_(host), peer_(peer), heard_(heard) {}

    void on_message(Instant, NodeId, Frame frame) override {
        host_.dispatch<Count>(frame, [&](const Count& count) { heard_.push_back(count.number); });
    }
    Instant on_tick(Instant now) override {
        if (now >= due_) {
            host_.send(peer_, Count{sent_++});
            due_ = now + 1ms;
        }
        return due_;
    }

private:
    Host& host_;
    NodeId peer_;
    std::vector<std::uint64_t>& heard_;
    std::uint64_t sent_ = 0;
    Instant due_;
};

constexpr NodeId left{Role::ledger, 0};
constexpr NodeId right{Role::keeper, 0};

struct Pair {
    explicit Pair(std::uint64_t seed = 1, Network network = {}) : world(seed, network) {
        world.add(left,
                  [&](Host& host) { return std::make_unique<Counter>(host, right, at_left); });
        world.add(right,
                  [&](Host& host) { return std::make_unique<Counter>(host, left, at_right); });
    }
    std::vector<std::uint64_t> at_left;
    std::vector<std::uint64_t> at_right;
    World world;
};

TEST(World, AFarCentreDelaysOnlyWhatPassesBetweenALedgerAndTheOutside) {
    const Network network{.centre_trip = 50ms};
    constexpr NodeId gateway{Role::gateway, 0};
    EXPECT_EQ(network.added_delay(left, gateway), 25ms);
    EXPECT_EQ(network.added_delay({Role::prices, 0}, left), 25ms);
    EXPECT_EQ(network.added_delay(left, right), 0ms);
    EXPECT_EQ(network.added_delay(gateway, right), 0ms);
}

TEST(World, LosesRunsOfMessagesButKeepsTheirOrder) {
    Pair pair(1, {.delay_max = 10ms, .loss_chance = 0.01});
    pair.world.run_for(2s);
    EXPECT_TRUE(std::is_sorted(pair.at_left.begin(), pair.at_left.end()));
    EXPECT_GT(pair.at_left.size(), 1500U);
    EXPECT_LT(pair.at_left.size(), 1950U);
}

TEST(World, ASeedRepeats) {
    const auto fingerprint = [](std::uint64_t seed) {
        Pair pair(seed, {.loss_chance = 0.01});
        pair.world.run_for(1s);
        return pair.world.fingerprint();
    };
    EXPECT_EQ(fingerprint(7), fingerprint(7));
    EXPECT_NE(fingerprint(7), fingerprint(8));
}

TEST(World, ClocksHaveTheirOwnOriginsAndRates) {
    Pair pair;
    EXPECT_NE(pair.world.clock(left), pair.world.clock(right));
    pair.world.set_drift(left, 0.05);
    pair.world.run_for(1s);
    EXPECT_NEAR(pair.at_right.size(), 1050, 2);
    EXPECT_NEAR(pair.at_left.size(), 1000, 2);
}

TEST(World, ACutGoesOneWay) {
    Pair pair;
    pair.world.cut(left, right);
    pair.world.run_for(100ms);
    EXPECT_TRUE(pair.at_right.empty());
    EXPECT_FALSE(pair.at_left.empty());
    pair.world.heal(left);
    ASSERT_TRUE(pair.world.run_until([&] { return !pair.at_right.empty(); }, 10ms));
    EXPECT_GE(pair.at_right.front(), 99U);
}

TEST(World, MessagesWaitForAPausedNodeButNotForADeadOne) {
    Pair pair;
    pair.world.pause(right);
    pair.world.run_for(100ms);
    EXPECT_TRUE(pair.at_right.empty());
    pair.world.resume(right);
    EXPECT_NEAR(pair.at_right.size(), 100, 1);
    pair.world.kill(right);
    pair.world.run_for(100ms);
    pair.world.start(right);
    pair.world.run_for(10ms);
    EXPECT_NEAR(pair.at_right.size(), 110, 2);
}

TEST(World, AStallDelaysAndLosesNothing) {
    Pair pair;
    pair.world.stall(left, right, 50ms);
    pair.world.run_for(49ms);
    EXPECT_TRUE(pair.at_right.empty());
    pair.world.run_for(2ms);
    EXPECT_NEAR(pair.at_right.size(), 51, 1);
}

}  // namespace
}  // namespace headroom::sim
