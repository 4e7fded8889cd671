// With two feeds and two relays, neither distance nor any one stall may cost a gateway its prices.
#include <gmock/gmock.h>

#include <set>

#include "prices/client.h"
#include "prices/relay.h"
#include "venue/feed.h"
#include "world/world.h"

namespace headroom::prices {
namespace {

constexpr std::uint32_t readers = 6;  // Two in each site.

// It looks at its prices once a turn, as an agent does.
class SteadyReader final : public Node {
public:
    struct Troubles {
        Duration oldest{};
        int breaks = 0;  // After one, every order is refused until each shard has spoken again.
    };

    SteadyReader(Host& host, const Settings& settings, const Reference& reference,
                 Troubles& troubles)
        : client_(host, settings, reference.opening_prices()), troubles_(troubles) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        const FeedPlace before = client_.place();
        client_.on_message(now, from, frame);
        troubles_.breaks += client_.place().follows(before) ? 0 : 1;
    }
    Instant on_tick(Instant now) override {
        troubles_.oldest = std::max(troubles_.oldest, client_.view(now).age);
        return std::min(client_.on_tick(now), now + 1ms);
    }

private:
    Client client_;
    Troubles& troubles_;
};

struct SteadyRig {
    SteadyRig(std::uint64_t seed, sim::Network network) : world(seed, network) {
        for (std::uint32_t id = 0; id < 20; ++id) {
            const Contract contract{.scan_range = 0.1, .opening_price = price_near(100)};
            EXPECT_TRUE(reference.add({fmt::format("S{}", id), "all", contract}));
        }
        world.on_log = [this](NodeId node, Severity, std::string_view text) {
            if (text.starts_with("standing by")) leaders.erase(node.index);
            if (!text.starts_with("leading")) return;
            leaders.insert(node.index);
            ++takeovers;
        };
        for (const std::uint32_t index : {0, 1}) {
            world.add({Role::feed, index}, [this, index](Host& host) {
                return venue::make_feed(host, settings, reference,
                                        venue::make_shared_walk(reference, host, 5000), nullptr, {},
                                        index);
            });
            world.add({Role::prices, index},
                      [this](Host& host) { return make_relay(host, settings); });
        }
        for (std::uint32_t index = 0; index < readers; ++index) {
            world.add({Role::gateway, index}, [this](Host& host) {
                return std::make_unique<SteadyReader>(host, settings, reference, troubles);
            });
        }
    }

    void settle() {
        world.run_for(2s);
        troubles = {};
        takeovers = 0;
    }

    Reference reference;
    const Settings settings{.price_feeds = 2};
    SteadyReader::Troubles troubles;
    std::set<std::uint32_t> leaders;
    int takeovers = 0;
    sim::World world;
};

TEST(SteadyPrices, FeedsInTwoSitesSettleOnOneLeaderAtAnyDistance) {
    for (Duration trip = 0ms; trip <= 30ms; trip += 1500us) {
        SCOPED_TRACE(trip / 1us);
        SteadyRig rig(1, {.site_trip = trip});
        rig.settle();
        rig.world.run_for(1s);
        EXPECT_EQ(rig.leaders.size(), 1);
        EXPECT_EQ(rig.takeovers, 0);
        EXPECT_EQ(rig.troubles.breaks, 0);
        EXPECT_LT(rig.troubles.oldest, rig.settings.blind_max);
    }
}

TEST(SteadyPrices, AFeedThatIsNearerToBothRelaysComesToLead) {
    for (const std::uint32_t far : {0, 1}) {
        SteadyRig rig(1, {});
        rig.world.slow_down({Role::feed, 1 - far}, 300ms);
        rig.world.slow_down({Role::feed, far}, 20ms);
        rig.world.run_for(500ms);
        ASSERT_THAT(rig.leaders, testing::ElementsAre(far));
        rig.world.slow_down({Role::feed, 1 - far}, {});
        rig.settle();
        rig.world.run_for(1s);
        EXPECT_THAT(rig.leaders, testing::ElementsAre(1 - far));
        EXPECT_LT(rig.troubles.oldest, 10ms);
    }
}

TEST(SteadyPrices, OnQuietHostsARelayThatIsLostWithTheLeaderIsNotWaitedFor) {
    for (const std::uint32_t relay : {0, 1}) {
        SteadyRig rig(1, {});
        rig.settle();
        ASSERT_EQ(rig.leaders.size(), 1);
        rig.world.kill({Role::feed, *rig.leaders.begin()});
        rig.world.kill({Role::prices, relay});
        EXPECT_TRUE(rig.world.run_until([&] { return rig.takeovers == 1; }, 18ms));
    }
}

enum class Stalled : std::uint8_t { feed, relay, way_to_relay, ways_from_relay };

void stall_one(sim::World& world, Stalled what) {
    const Duration length = world.random().spread(10ms, 100ms);
    const NodeId feed{Role::feed, world.random().below(2)};
    const NodeId relay{Role::prices, world.random().below(2)};
    const auto stall_way = [&](NodeId other) {
        world.stall(relay, other, length);
        world.stall(other, relay, length);
    };
    if (what == Stalled::feed) world.pause(feed);
    if (what == Stalled::relay) world.pause(relay);
    if (what == Stalled::way_to_relay) stall_way(feed);
    for (std::uint32_t index = 0; what == Stalled::ways_from_relay && index < readers; ++index)
        stall_way({Role::gateway, index});
    world.run_for(length);
    world.resume(feed);
    world.resume(relay);
}

// Far apart, the way round a stall is too long for `blind_max`, but nobody has to start afresh.
TEST(SteadyPrices, NoOneStallMakesThemStaleOrBreaksTheirLine) {
    using enum Stalled;
    for (const Duration trip : {0ms, 6ms, 14ms}) {
        for (const Stalled what : {feed, relay, way_to_relay, ways_from_relay}) {
            SCOPED_TRACE(fmt::format("{} ms, kind {}", trip / 1ms, static_cast<int>(what)));
            SteadyRig rig(2, {.delay_min = 500us, .delay_max = 1500us, .site_trip = trip});
            rig.settle();
            for (int left = 20; left > 0; --left) {
                stall_one(rig.world, what);
                rig.world.run_for(rig.world.random().spread(50ms, 300ms));
            }
            EXPECT_EQ(rig.troubles.breaks, 0);
            EXPECT_LT(rig.troubles.oldest, rig.settings.blind_max + (trip < 10ms ? 0ms : trip));
            EXPECT_EQ(rig.takeovers != 0, what == feed || what == way_to_relay);
        }
    }
}

// A crowded host keeps stopping the node, or only its packets.
void keep_shaking(sim::World& world, NodeId node) {
    sim::Random& random = world.random();
    const Duration length =
        random.chance(0.01) ? random.spread(20ms, 100ms) : random.spread(2ms, 24ms);
    if (random.chance(0.5)) {
        world.pause(node);
        world.after(length, [&world, node] { world.resume(node); });
    } else {
        for (const NodeId other : world.nodes()) {
            world.stall(node, other, length);
            world.stall(other, node, length);
        }
    }
    world.after(length + random.between(1ms, 30ms), [&world, node] { keep_shaking(world, node); });
}

// Only a relay that is silent for long, just as the other turns, may be left behind.
TEST(SteadyPrices, OnCrowdedHostsHardlyAnyTakeoverBreaksTheirLine) {
    int takeovers = 0;
    int breaks = 0;
    for (std::uint64_t seed = 1; seed <= 4; ++seed) {
        SteadyRig rig(seed, {.delay_min = 700us, .delay_max = 3ms});
        rig.settle();
        for (const NodeId node : rig.world.nodes()) {
            if (node.role != Role::gateway) keep_shaking(rig.world, node);
        }
        for (int step = 0; step < 200; ++step) {
            rig.world.run_for(100ms);
            breaks += std::exchange(rig.troubles, {}).breaks != 0 ? 1 : 0;
        }
        takeovers += rig.takeovers;
    }
    EXPECT_GT(takeovers, 100);
    EXPECT_LT(breaks * 50, takeovers);
}

}  // namespace
}  // namespace headroom::prices
