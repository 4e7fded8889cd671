// Two keepers' disks are capped, so that no quorum hides them. The cluster must not make it worse.
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class SlowDisks : public Scenario {
protected:
    static constexpr std::array<NodeId, 2> capped{{{Role::keeper, 0}, {Role::keeper, 1}}};

    // Orders are placed first and fill one by one, since few are approved under the cap.
    void start_with_caps(std::uint32_t slower_rate) {
        start();
        for (std::int64_t life_us = 100'000; life_us < 25'000'000; life_us += 100'000) {
            Order resting = order(roomy, 1);
            resting.venue_data = venue::fill_after(life_us, 1);
            ASSERT_TRUE(insist(0, resting, 1s));
        }
        for (const NodeId keeper : capped) {
            cluster().record(Fault::degrade, keeper);
            cluster().disk(keeper).set_operations_per_s(slower_rate << keeper.index);
        }
        capped_at_ = world().now();
        world().run_for(2s);
    }

    void TearDown() override {
        for (const NodeId keeper : capped) {
            cluster().disk(keeper).set_operations_per_s(0);
            cluster().record(Fault::heal, keeper);
        }
        Scenario::TearDown();
    }

    void pause_leader() {
        const NodeId leader = cluster().leader(0);
        cluster().apply(Fault::pause, leader);
        world().run_for(300ms);
        cluster().apply(Fault::resume, leader);
    }

    Duration longest_without_a_fill() {
        Duration last = capped_at_;
        Duration longest{};
        for (const Traced& fill : traced(TraceKind::fill_saved, capped_at_)) {
            longest = std::max(longest, fill.time - std::exchange(last, fill.time));
        }
        return std::max(longest, world().now() - last);
    }
    std::size_t new_terms() { return traced(TraceKind::leading, capped_at_).size(); }

private:
    Duration capped_at_{};
};

TEST_F(SlowDisks, AloneTheyKeepFillsOnTime) {
    start_with_caps(20);
    world().run_for(10s);
    EXPECT_LT(longest_without_a_fill(), 1s);
    EXPECT_EQ(new_terms(), 0U);
}

TEST_F(SlowDisks, TheLeaderWaitsOutANeighboursBurst) {
    start_with_caps(20);
    for (const NodeId keeper : capped) cluster().disk(keeper).share_with_neighbour(200);
    world().run_for(15s);
    // The faster disk is busy for 5 s, and then syncs each of its two logs.
    EXPECT_LT(longest_without_a_fill(), 5500ms);
    EXPECT_EQ(new_terms(), 0U);
}

TEST_F(SlowDisks, ATakeoverIsNotStartedAgainForTakingLong) {
    start_with_caps(7);
    pause_leader();
    world().run_for(20s);
    // The fence, the empty entry and the fills each wait for two turns of 1.3 s at most.
    EXPECT_LT(longest_without_a_fill(), 7800ms);
    EXPECT_EQ(new_terms(), 1U);
}

TEST_F(SlowDisks, ABorrowedShardIsHandedBackOnlyOnceTheyAreFast) {
    start_with_caps(40);
    const NodeId home = cluster().leader(0);
    pause_leader();
    world().run_for(15s);
    EXPECT_EQ(new_terms(), 1U);
    for (const NodeId keeper : capped) cluster().disk(keeper).set_operations_per_s(0);
    world().run_for(6s);
    EXPECT_EQ(cluster().leader(0), home);
}

}  // namespace
}  // namespace headroom::sim
