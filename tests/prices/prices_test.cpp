// The real feed, two relays and a client, on simulated time.
#include <gmock/gmock.h>

#include "prices/client.h"
#include "prices/relay.h"
#include "prices/scales.h"
#include "venue/feed.h"
#include "world/world.h"

namespace headroom::prices {
namespace {

constexpr NodeId feed{Role::feed, 0};
constexpr NodeId relay_a{Role::prices, 0};
constexpr NodeId relay_b{Role::prices, 1};
constexpr NodeId subscriber{Role::gateway, 0};
constexpr NodeId tool{Role::tool, 0};
constexpr std::uint32_t names = 8;

struct Subscriber final : Node {
    Subscriber(Host& host, const Settings& settings, std::vector<Price> opening)
        : client(host, settings, std::move(opening)) {}
    void on_message(Instant now, NodeId from, Frame frame) override {
        EXPECT_TRUE(client.on_message(now, from, frame));
    }
    Instant on_tick(Instant now) override {
        const Instant next = client.on_tick(now);
        for (const auto [id, move] : client.new_guesses()) guesses[raw(id)] = move;
        return next;
    }

    Client client;
    std::map<std::uint32_t, float> guesses;
};

class Prices : public testing::Test, venue::FeedObserver {
protected:
    struct Played {
        Duration time;
        double price = 0;
    };

    explicit Prices(std::uint64_t seed = 1) : world_(seed) {
        for (std::uint32_t id = 0; id < names; ++id) {
            const Contract contract{.scan_range = 0.1, .opening_price = price_near(100)};
            EXPECT_TRUE(reference_.add({fmt::format("S{}", id), "all", contract}));
        }
        world_.add(feed, [this](Host& host) {
            first_name_.push_back({world_.now(), 100});
            played_.clear();
            auto source = walking_ ? venue::make_random_walk(reference_, 1, 20'000) : nullptr;
            return venue::make_feed(host, settings_, reference_, std::move(source), this, moves_);
        });
        for (const NodeId relay : {relay_a, relay_b}) {
            world_.add(relay, [this](Host& host) { return make_relay(host, settings_); });
        }
        world_.add(subscriber, [this](Host& host) {
            std::vector<Price> opening = reference_.opening_prices();
            opening.resize(opening.size() + 1);
            return std::make_unique<Subscriber>(host, settings_, opening);
        });
        world_.run_for(100ms);
    }

    void on_played(Instant /*now*/, std::span<const Tick> ticks) override {
        played_.insert(played_.end(), ticks.begin(), ticks.end());
        for (const Tick& tick : ticks) {
            if (raw(tick.underlying) != 0) continue;
            first_name_.push_back({world_.now(), to_double(tick.price)});
        }
    }

    Client& client() { return static_cast<Subscriber*>(world_.node(subscriber))->client; }
    float guess(std::uint32_t id) {
        return static_cast<Subscriber*>(world_.node(subscriber))->guesses[id];
    }
    Duration age() { return world_.clock(subscriber) - client().complete_at(); }
    void teach(const Reference& reference) {
        model::Underlyings underlyings(model::stand_in);
        underlyings.extend(reference, reference.opening_prices());
        client().teach(stamp_of(reference), [&] { return scales_of(reference, underlyings); });
        world_.run_for(20ms);
    }
    bool fresh() { return client().fresh_until() > world_.clock(subscriber); }
    double price(std::uint32_t id = 0) { return to_double(client().prices()[id]); }

    void set(double price, std::uint32_t id = 0) {
        const Tick tick{InstrumentId{id}, 0, price_near(price)};
        world_.host(tool).send(feed, venue::MovePrices{.id = ++move_id_, .set = {tick}});
    }
    void restart(NodeId node) {
        world_.kill(node);
        world_.start(node);
    }
    void start_walking() {
        walking_ = true;
        restart(feed);
        world_.run_for(200ms);
    }
    // How many messages each relay sends the subscriber in that time.
    std::array<int, 2> messages_in(Duration time) {
        std::array<int, 2> counts{};
        world_.on_send = [&](NodeId from, NodeId to, Frame) {
            if (to == subscriber) ++counts.at(from.index);
            return true;
        };
        world_.run_for(time);
        world_.on_send = nullptr;
        return counts;
    }
    NodeId streaming_relay() {
        for (int step = 0; step < 10; ++step) {
            world_.after(step * 1ms, [this, step] { set(50 + step, names - 1); });
        }
        const auto counts = messages_in(16ms);
        return counts[0] > counts[1] ? relay_a : relay_b;
    }
    // Whether the feed showed the client's price at some time since `start`.
    bool feed_agreed_since(Duration start) {
        for (auto played = first_name_.rbegin(); played != first_name_.rend(); ++played) {
            if (price() == played->price) return true;
            if (played->time <= start) break;
        }
        return false;
    }

    Settings settings_;
    Reference reference_;
    bool walking_ = false;
    venue::LastingMoves moves_;
    std::vector<Played> first_name_;
    std::vector<Tick> played_;  // By this life of the feed, after its opening.
    std::uint64_t move_id_ = 0;
    sim::World world_;
};

TEST_F(Prices, AQuietFeedStaysFreshOnPingsAlone) {
    int moves = 0;
    world_.on_send = [&](NodeId, NodeId, Frame frame) {
        moves += frame.type == Moves::type;
        return true;
    };
    EXPECT_FALSE(world_.run_until([&] { return !fresh(); }, 5s));
    EXPECT_EQ(moves, 0);
}

TEST_F(Prices, ADeadFeedGoesStaleWithinTheAgeLimit) {
    world_.kill(feed);
    world_.run_for(settings_.price_age_max);
    EXPECT_FALSE(world_.run_until([&] { return fresh(); }, 1s));
}

TEST_F(Prices, AnyMoveGoesAtOnceAndTheNextWithinATick) {
    world_.set_network({.delay_min = 10us, .delay_max = 10us});
    set(95);
    world_.run_for(100us);
    EXPECT_EQ(price(), 95);
    set(95.000001);
    world_.run_for(settings_.tick);
    EXPECT_EQ(price(), 95.000001);
    world_.run_for(1s);
    set(90);
    world_.run_for(100us);
    set(80);
    world_.run_for(settings_.tick);
    EXPECT_EQ(price(), 80);
}

TEST_F(Prices, EachChangedNameIsReportedOnce) {
    for (const double level : {99, 98}) {
        set(level, 3);
        world_.run_for(10ms);
    }
    std::vector<InstrumentId> changed;
    client().take_changed(changed);
    EXPECT_THAT(changed, testing::ElementsAre(InstrumentId{3}));
    client().take_changed(changed);
    EXPECT_THAT(changed, testing::IsEmpty());
}

TEST_F(Prices, LosingOneRelayCostsNothing) {
    for (const NodeId relay : {relay_a, relay_b}) {
        world_.kill(relay);
        set(90 + relay.index);
        EXPECT_FALSE(world_.run_until([&] { return !fresh(); }, 1s));
        EXPECT_EQ(price(), 90 + relay.index);
        world_.start(relay);
        world_.run_for(100ms);
    }
}

TEST_F(Prices, OneRelayStreamsAndTheOtherOnlyAnswersPings) {
    start_walking();
    const auto counts = messages_in(1s);
    EXPECT_LE(std::ranges::min(counts), 1s / spare_ping_interval + 1);
    EXPECT_GT(std::ranges::max(counts), 1s / settings_.tick / 2);
}

TEST_F(Prices, LosingTheStreamingRelayDelaysMovesByAPingUntilTheOtherStreams) {
    world_.set_network({.delay_min = 10us, .delay_max = 10us});
    const NodeId first = streaming_relay();
    world_.pause(first);
    for (int step = 1; step <= 30; ++step) {
        set(100 - step);
        const Duration allowed = step < 4 ? ping_interval + 100us : settings_.tick + 100us;
        ASSERT_TRUE(world_.run_until([&] { return price() == 100 - step; }, allowed)) << step;
    }
    world_.resume(first);
    world_.run_for(100ms);
    EXPECT_EQ(streaming_relay(), first);
}

TEST_F(Prices, ASlowLinkGetsFewerMessagesAndStaysFresh) {
    start_walking();
    world_.set_network({.delay_min = 5ms, .delay_max = 5ms});
    world_.run_for(200ms);
    const auto counts = messages_in(1s);
    EXPECT_LT(counts[0] + counts[1], 500);
    EXPECT_FALSE(world_.run_until([&] { return !feed_agreed_since(world_.now() - 17ms); }, 1s));
}

TEST_F(Prices, ARelayThatCouldBringNothingNewerIsAskedLessOnASlowLink) {
    start_walking();
    world_.set_network({.delay_min = 2500us, .delay_max = 2500us});
    world_.run_for(200ms);
    EXPECT_LE(std::ranges::min(messages_in(1s)), 1s / ping_interval * 2 / 3);
}

TEST_F(Prices, EitherRelayMayStallOnASlowLinkAndPricesStayWellWithinTheirBound) {
    start_walking();
    world_.set_network({.delay_min = 2500us, .delay_max = 2500us});
    for (int stall = 0; stall < 12; ++stall) {
        world_.run_for(203ms);
        const NodeId relay = stall % 2 == 0 ? relay_a : relay_b;
        world_.pause(relay);
        EXPECT_FALSE(world_.run_until([&] { return age() > 30ms; }, 100ms)) << stall;
        world_.resume(relay);
    }
}

TEST_F(Prices, ASubscriberAtRestGetsFewMessagesAndAllAgainAtOnce) {
    start_walking();
    client().rest_for(4ms);
    world_.run_for(50ms);
    EXPECT_LE(std::ranges::max(messages_in(1s)), 1s / 4ms + 1s / streamed_ping_interval);
    client().rest_for({});
    world_.run_for(5ms);
    EXPECT_GE(std::ranges::max(messages_in(5ms)), 8);
}

TEST_F(Prices, NothingIsSentToASubscriberThatHasGoneSilent) {
    start_walking();
    world_.pause(subscriber);
    world_.run_for(subscription_term + 1ms);
    EXPECT_THAT(messages_in(1s), testing::Each(0));
    world_.resume(subscriber);
    EXPECT_TRUE(world_.run_until([&] { return fresh(); }, 5ms));
}

TEST_F(Prices, AMoveThatOnlyOneRelaySawIsTakenBackThroughTheOther) {
    const NodeId first = streaming_relay();
    const NodeId second{Role::prices, 1 - first.index};
    world_.cut(feed, second);
    set(90);
    world_.run_for(10ms);
    ASSERT_EQ(price(), 90);
    world_.kill(first);
    set(100);
    world_.run_for(1ms);
    world_.heal_all();
    world_.run_for(50ms);
    EXPECT_EQ(price(), 100);
}

TEST_F(Prices, PricesOfEverySizeAndLaterGenerationsArriveExactly) {
    constexpr std::int64_t edge = std::int64_t{1} << 43;
    const std::vector<Tick> ticks{
        {InstrumentId{0}, 0, Price{edge - 1}}, {InstrumentId{1}, 0, Price{edge}},
        {InstrumentId{2}, 0, Price{-edge}},    {InstrumentId{3}, 0, Price{-edge - 1}},
        {InstrumentId{4}, 0, Price{0}},        {instrument_id(5, 511), 0, Price{7}},
        {InstrumentId{6}, 0, Price{-1}}};
    world_.host(tool).send(feed, venue::MovePrices{.id = 1, .set = ticks});
    world_.run_for(10ms);
    world_.host(tool).send(feed,
                           venue::MovePrices{.id = 2, .set = {{InstrumentId{5}, 0, Price{8}}}});
    world_.run_for(10ms);
    for (const Tick& tick : ticks) {
        EXPECT_EQ(client().id_at(index_of(tick.underlying)), tick.underlying);
        EXPECT_EQ(client().prices()[index_of(tick.underlying)], tick.price);
    }
}

TEST_F(Prices, ASlowRelayCannotBringBackAnOlderPrice) {
    world_.stall(relay_a, subscriber, 100ms);
    set(90);
    world_.run_for(10ms);
    world_.cut(feed, relay_a);
    set(80);
    world_.run_for(10ms);
    EXPECT_FALSE(world_.run_until([&] { return price() != 80; }, 1s));
}

TEST_F(Prices, ARelayThatMissedATickCannotOverrideOneThatSawIt) {
    int moves = 0;
    world_.on_send = [&](NodeId from, NodeId to, Frame frame) {
        return from != feed || to != relay_a || (frame.type == Moves::type && moves++ > 0);
    };
    set(90);
    set(99, 1);
    world_.run_for(10ms);
    world_.stall(relay_a, subscriber, 5ms);
    restart(subscriber);
    world_.run_for(10ms);
    EXPECT_EQ(price(), 90);
}

TEST_F(Prices, AMissedMessageStopsFreshnessUntilItsPricesCome) {
    world_.on_send = [](NodeId, NodeId to, Frame frame) {
        if (to != subscriber) return true;
        return frame.type == Echo::type &&
               wire::decode<Echo>(frame.body)->moves.changes.cent_ticks.empty();
    };
    set(90);
    world_.run_for(settings_.price_age_max + 1ms);
    EXPECT_FALSE(fresh());
    world_.on_send = nullptr;
    ASSERT_TRUE(world_.run_until([&] { return fresh(); }, 100ms));
    EXPECT_EQ(price(), 90);
}

TEST_F(Prices, EchoesThatSatInAQueueProveNothing) {
    world_.stall(relay_a, subscriber, 1s);
    world_.stall(relay_b, subscriber, 1s);
    world_.run_for(500ms);
    world_.kill(feed);
    EXPECT_FALSE(world_.run_until([&] { return fresh(); }, 2s));
}

TEST_F(Prices, AClockThatOnceStoodStillKeepsNoPriceFreshForLonger) {
    start_walking();
    for (const NodeId frozen : {subscriber, relay_a}) {
        world_.freeze(frozen);
        world_.run_for(2s);
        world_.resume(frozen);
        world_.run_for(100ms);
        EXPECT_TRUE(fresh());
        world_.isolate(feed);
        world_.run_for(settings_.price_age_max);
        EXPECT_FALSE(world_.run_until([&] { return fresh(); }, 3s));
        world_.heal_all();
        world_.run_for(100ms);
    }
}

TEST_F(Prices, ANewSubscriberIsStaleUntilItHasEveryPrice) {
    set(90);
    world_.run_for(10ms);
    restart(subscriber);
    EXPECT_FALSE(fresh());
    ASSERT_TRUE(world_.run_until([&] { return fresh(); }, 10ms));
    EXPECT_EQ(price(), 90);
}

// With more names than can be sent between two pings, a relay would do nothing else.
TEST_F(Prices, ALargeSnapshotIsRepeatedOnlyOnceItHasHadTimeToArrive) {
    for (std::uint32_t id = names; id < 200'000; ++id) {
        const Contract contract{.scan_range = 0.1, .opening_price = price_near(100.005)};
        ASSERT_TRUE(reference_.add({fmt::format("S{}", id), "all", contract}));
    }
    restart(feed);
    world_.run_for(200ms);
    int snapshots = 0;
    world_.on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (to != subscriber || frame.body.size() < 1 << 20) return true;
        snapshots += from == relay_a;
        return false;
    };
    restart(subscriber);
    world_.run_for(140ms);
    EXPECT_EQ(snapshots, 1);
    EXPECT_FALSE(fresh());
    world_.on_send = nullptr;
    EXPECT_TRUE(world_.run_until([&] { return fresh(); }, 60ms));
    restart(subscriber);
    EXPECT_TRUE(world_.run_until([&] { return fresh(); }, 10ms)) << "a new one need not wait";
}

TEST_F(Prices, ARestartedFeedIsFollowedThoughOneRelayKnowsOnlyTheOldOne) {
    for (int step = 0; step < 10; ++step) set(90 - step);
    world_.run_for(10ms);
    world_.cut(feed, relay_a);
    restart(feed);
    EXPECT_FALSE(world_.run_until([&] { return !fresh(); }, 1s));
    EXPECT_EQ(price(), 100);
}

TEST_F(Prices, AnAddedNameKeepsItsOpeningPriceOnlyUntilItTicks) {
    client().set_opening(InstrumentId{names}, price_near(5));
    EXPECT_EQ(price(names), 5);
    set(6, names);
    set(7, names + 1);
    world_.run_for(10ms);
    client().set_opening(InstrumentId{names}, price_near(5));
    EXPECT_EQ(price(names), 6);
}

TEST_F(Prices, AShockByHandLastsAndARepeatOfItDoesNothing) {
    start_walking();
    const venue::MovePrices shock{.id = 77, .factor = 0.95, .underlyings = {InstrumentId{1}}};
    world_.host(tool).send(feed, shock);
    world_.host(tool).send(feed, shock);
    world_.run_for(1s);
    EXPECT_NEAR(price(1), 95, 0.6);
    EXPECT_NEAR(price(0), 100, 0.6);
}

TEST_F(Prices, AMoveByHandOutlastsRestartsOfAFeedThatKeepsIt) {
    moves_.keep = [this](const std::vector<Tick>& all) { moves_.earlier = all; };
    start_walking();
    for (const std::uint32_t id : {1, 2}) {
        set(80, id);
        world_.run_for(10ms);
        restart(feed);
        world_.run_for(1s);
    }
    EXPECT_NEAR(price(0), 100, 0.6);
    EXPECT_NEAR(price(1), 80, 0.6);
    EXPECT_NEAR(price(2), 80, 0.6);
}

TEST_F(Prices, ASpikeThatNoSubscriberSawIsInTheSwing) {
    const FeedPlace anchor = client().place();
    const std::vector<Tick> spike{{InstrumentId{2}, 0, price_near(95)},
                                  {InstrumentId{2}, 0, price_near(100)}};
    world_.host(tool).send(feed, venue::MovePrices{.id = 1, .set = spike});
    world_.run_for(10ms);
    ASSERT_EQ(price(2), 100);
    const Swing swing = client().swings().since(anchor, 0);
    EXPECT_NEAR(swing.fall, 11 * 5.0 / 100, 0.006);
    EXPECT_NEAR(swing.rise, 11 * 5.0 / 95, 0.006);
    EXPECT_NEAR(swing.strides(), 11 * 5.0 / 100, 0.006);
    EXPECT_EQ(client().swings().since(client().place(), 0).fall, 0);
    restart(feed);
    world_.run_for(100ms);
    EXPECT_EQ(client().swings().since(anchor, 0).fall, HUGE_VALF);
}

TEST_F(Prices, EachLifeOfTheFeedIsTaughtTheLatestContracts) {
    Reference revised = reference_;
    Contract wider = revised.contract(InstrumentId{0});
    wider.scan_range = 0.25;
    revised.take(Edition{.number = 1, .contracts = {{InstrumentId{0}, 1, wider}}});
    const auto fall_by_a_tenth = [&] {
        const FeedPlace anchor = client().place();
        set(0.9 * price());
        world_.run_for(10ms);
        return client().swings().since(anchor, 1).fall;
    };
    EXPECT_EQ(fall_by_a_tenth(), HUGE_VALF);
    teach(revised);
    EXPECT_NEAR(fall_by_a_tenth(), 1.1, 0.01) << "orders may rest on the older, steeper contract";
    restart(feed);
    world_.run_for(100ms);
    EXPECT_NEAR(fall_by_a_tenth(), 1.1, 0.01);
}

TEST_F(Prices, ManyOptionsAreTaughtInPartsAndCountOnlyOnceAllHaveCome) {
    Reference many = reference_;
    const Contract call{
        .kind = InstrumentKind::call, .scan_range = 0.1, .strike = 1, .volatility = 0.3};
    for (int number = 0; number < 40'000; ++number)
        ASSERT_TRUE(many.add({fmt::format("C{}", number), "", call}));
    many.take(Edition{.number = 1});
    bool loses_a_part = true;
    world_.on_send = [&](NodeId /*from*/, NodeId /*to*/, Frame frame) {
        return frame.type != Scales::type || !loses_a_part ||
               wire::decode<Scales>(frame.body).value_or(Scales{}).part != 1;
    };
    teach(many);
    world_.run_for(1s);
    EXPECT_NE(client().swings().stamp, stamp_of(many));
    loses_a_part = false;
    world_.run_for(1s);
    EXPECT_EQ(client().swings().stamp, stamp_of(many));
}

TEST_F(Prices, ATickOfANameThatTheFeedHasNotLearntVoidsAllAnchors) {
    FeedPlace anchor = client().place();
    set(50, names);
    world_.run_for(10ms);
    EXPECT_EQ(client().swings().since(anchor, 0).rise, HUGE_VALF);
    Reference longer = reference_;
    ASSERT_TRUE(longer.add({"NEW", "all", {.scan_range = 0.25, .opening_price = price_near(40)}}));
    teach(longer);
    anchor = client().place();
    set(55, names);
    world_.run_for(10ms);
    EXPECT_NEAR(client().swings().since(anchor, 0).rise, 0.5, 0.005);
}

TEST_F(Prices, AQuietNamesGuessOutlivesEveryRestartAndEndsWithItsNextTick) {
    for (const double level : {99.9, 95.0}) {
        for (std::uint32_t id = 1; id < names; ++id) set(level, id);
        world_.run_for(100ms);
    }
    EXPECT_NEAR(guess(0), -0.05, 0.001);
    EXPECT_EQ(guess(1), 0);
    EXPECT_TRUE(client().digest().mood.is_sliding);
    for (const NodeId node : {relay_a, relay_b, subscriber, feed}) {
        restart(node);
        world_.run_for(500ms);
        EXPECT_NEAR(guess(0), -0.05, 0.001);
        if (node == subscriber) {
            EXPECT_FALSE(client().digest().mood.is_sliding);
        }
    }
    set(96);
    world_.run_for(1ms);
    EXPECT_EQ(guess(0), 0);
}

TEST_F(Prices, WithTwentyMillisecondsOnEveryLinkTheyComeStraightFromTheFeed) {
    world_.set_network({.delay_min = 10ms, .delay_max = 10ms});
    for (const bool walks : {false, true}) {
        if (walks) start_walking();
        world_.run_for(1s);
        EXPECT_FALSE(world_.run_until([&] { return age() > 28ms; }, 1s)) << walks;
        EXPECT_EQ(client().view(world_.clock(subscriber)).late_for, 0s);
    }
    world_.set_network({});
    world_.run_for(300ms);
    int from_feed = 0;
    world_.on_send = [&](NodeId from, NodeId to, Frame) {
        from_feed += from == feed && to == subscriber;
        return true;
    };
    EXPECT_FALSE(world_.run_until([&] { return age() > 10ms; }, 300ms));
    EXPECT_EQ(from_feed, 0);
}

TEST_F(Prices, ALinkThatIsTooSlowIsToldFromADeadFeed) {
    world_.set_network({.delay_min = 25ms, .delay_max = 25ms});
    world_.run_for(3s);
    EXPECT_GT(client().view(world_.clock(subscriber)).late_for, 2s);
    world_.kill(feed);
    world_.run_for(1s);
    EXPECT_EQ(client().view(world_.clock(subscriber)).late_for, 0s);
}

TEST_F(Prices, MalformedAndMisplacedFramesAreRejected) {
    const Buffer garbage{1, 2, 3};
    world_.host(relay_a).send_frame(subscriber, {Moves::type, garbage});
    world_.host(tool).send(subscriber, Moves{});
    world_.host(tool).send(feed, venue::MovePrices{.factor = -1});
    world_.host(tool).send(feed, Scales{{}, {}, {{InstrumentId{9}, 1}}});
    world_.run_for(10ms);
    EXPECT_EQ(world_.frames_rejected(), 4);
}

class PricesInChaos : public Prices, public testing::WithParamInterface<int> {
protected:
    PricesInChaos() : Prices(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, PricesInChaos, testing::Range(1, 11));

// The promise of fresh_until(), while everything that can fail does.
TEST_P(PricesInChaos, AFreshPriceIsNeverOlderThanTheAgeLimit) {
    start_walking();
    world_.set_network({.delay_max = 3ms, .loss_chance = 0.01, .loss_time_max = 100ms});
    const NodeId nodes[] = {feed, relay_a, relay_b};
    std::uint64_t fresh_steps = 0;
    for (int step = 0; step < 30'000; ++step) {
        Host& dice = world_.host(tool);
        const NodeId node = nodes[dice.random() % 3];
        if (step % 70 == 0) set(50 + static_cast<double>(dice.random() % 100));
        if (step % 701 == 0) restart(node);
        if (step % 503 == 0) world_.stall(node, node == feed ? relay_a : subscriber, 400ms);
        if (step % 1999 == 0) {
            world_.pause(node);
            world_.after(400ms, [this, node] { world_.resume(node); });
        }
        world_.run_for(1ms);
        if (!fresh()) continue;
        ++fresh_steps;
        const Duration age = world_.clock(subscriber) - client().complete_at();
        ASSERT_LE(age, settings_.price_age_max);
        ASSERT_TRUE(feed_agreed_since(world_.now() - age)) << step;
    }
    EXPECT_GT(fresh_steps, 15'000);
}

// A leader vouches for its place, and gateways compare theirs with it.
TEST_P(PricesInChaos, EveryPriceIsTheFeedsAtTheClientsPlace) {
    start_walking();
    world_.set_network({.delay_max = 3ms, .loss_chance = 0.02, .loss_time_max = 30ms});
    std::vector<Price> expected = reference_.opening_prices();
    std::map<std::uint64_t, std::size_t> played_by;  // By each sequence that the feed has told.
    world_.on_send = [&](NodeId from, NodeId, Frame frame) {
        if (from != feed || (frame.type != Moves::type && frame.type != Echo::type)) return true;
        const Moves moves = frame.type == Echo::type
                                ? wire::decode<Echo>(frame.body).value_or(Echo{}).moves
                                : wire::decode<Moves>(frame.body).value_or(Moves{});
        played_by[moves.stretch.until.sequence] = played_.size();
        return true;
    };
    ASSERT_TRUE(
        world_.run_until([&] { return played_by.contains(client().place().sequence); }, 1s));
    std::size_t taken = 0;
    for (int step = 0; step < 10'000; ++step) {
        const NodeId relay{Role::prices,
                           static_cast<std::uint32_t>(world_.host(tool).random() % 2)};
        if (step % 3 == 0) set(99 + step % 2, step % names);
        if (step % 301 == 0) restart(relay);
        if (step % 53 == 0) world_.stall(relay, subscriber, 20ms);
        if (step % 71 == 0) world_.stall(feed, relay, 20ms);
        world_.run_for(1ms);
        for (; taken < played_by.at(client().place().sequence); ++taken) {
            expected[raw(played_[taken].underlying)] = played_[taken].price;
        }
        ASSERT_TRUE(std::ranges::equal(expected, client().prices().first(names))) << step;
    }
    EXPECT_GT(taken, played_.size() * 9 / 10);
}

}  // namespace
}  // namespace headroom::prices
