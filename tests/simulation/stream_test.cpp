// The stream of decisions and fills, read by one that keeps losing all but its cursor.
#include "simulation/scenario.h"
#include "simulation/stream_watch.h"
#include "stream/merger.h"

namespace headroom::sim {
namespace {

class Streaming : public Scenario {
protected:
    void trade(Duration time) {
        for (const Duration end = world().now() + time; world().now() < end;
             world().run_for(20ms)) {
            for (const std::uint32_t gateway : {0, 1}) {
                cluster().gateway(gateway).send(filling(order(roomy, 1)));
                cluster().gateway(gateway).send(filling(sale(roomy_too, 1)));
                cluster().gateway(gateway).send(order(tight, 100'000));
            }
        }
    }
    // One way, its entries are saved and stay in its ring too. The other way, they are only there.
    void cut_keepers(bool are_saved) {
        for (std::uint32_t index = 0; index < 3; ++index) {
            const NodeId keeper{Role::keeper, index};
            are_saved ? world().cut(keeper, gateway_node(0)) : world().cut(gateway_node(0), keeper);
        }
    }
    void crash(Fault fault) {
        cut_keepers(/*are_saved=*/true);
        trade(40ms);
        cut_keepers(/*are_saved=*/false);
        trade(40ms);
        cluster().apply(fault, gateway_node(0));
        world().heal_all();
        cluster().apply(Fault::start, gateway_node(0));
    }
    stream::Merger& open(stream::Start start) {
        const NodeId tool{Role::tool, 77};
        world().add(tool, [this, start](Host& host) {
            return std::make_unique<stream::Merger>(host, cluster().settings(), stream::Cursor{},
                                                    start);
        });
        return dynamic_cast<stream::Merger&>(*world().node(tool));
    }
    StreamWatch::Counts checked(StreamWatch& watch) {
        EXPECT_TRUE(cluster().settle());
        const auto counts = watch.check();
        EXPECT_TRUE(counts) << counts.error();
        return counts.value_or(StreamWatch::Counts{});
    }
};

TEST_F(Streaming, EachComesOnceAndWithinASecondThroughFailovers) {
    blueprint.settings.archivers = 1;
    blueprint.settings.trim_after = {};
    start();
    StreamWatch watch(cluster(), 170ms);
    for (std::uint32_t index = 0; index < cluster().settings().topology.exchanges; ++index) {
        world()
            .host({Role::tool, 9})
            .send({Role::exchange, index},
                  venue::ExchangeControl{.action = venue::ExchangeAction::set_mischief,
                                         .mischief = {.repeat_chance = 0.3,
                                                      .late_chance = 0.2,
                                                      .bust_chance = 0.1,
                                                      .delay = 200ms}});
    }
    trade(500ms);
    for (const NodeId node : {cluster().leader(0), NodeId{Role::keeper, 1}}) {
        cluster().apply(Fault::power_loss, node);
        trade(1500ms);
        cluster().apply(Fault::start, node);
        trade(500ms);
    }
    for (const Fault fault : {Fault::kill, Fault::power_loss}) {
        crash(fault);
        trade(1500ms);
    }
    const auto counts = checked(watch);
    EXPECT_GT(counts.fills, 500);
    EXPECT_GT(counts.from_rings, 0);
    EXPECT_GT(counts.from_exchanges, 0);
    EXPECT_LT(counts.decision_delay_max, 1s);
    EXPECT_LT(counts.fill_delay_max, 1s);

    StreamWatch from_the_archive(cluster(), 30ms);
    world().run_for(1s);
    EXPECT_EQ(checked(from_the_archive).fills, counts.fills);
}

TEST_F(Streaming, TheCursorDoesNotGrowWithAGatewaysLives) {
    start();
    StreamWatch watch(cluster(), 110ms);
    const auto live = [&](int lives) {
        for (; lives > 0; --lives) crash(Fault::kill), trade(400ms);
    };
    live(5);
    const std::size_t early = checked(watch).cursor_size;
    live(10);  // Each of these begins and ends while the reader is away.
    EXPECT_LT(checked(watch).cursor_size, early + 30);
}

TEST_F(Streaming, ADenialUnderALostMachinesConnectionIsNoRepeat) {
    start();
    StreamWatch watch(cluster(), 110ms);
    const Ticket first = ask(0, order(roomy, 1));
    trade(200ms);
    cluster().apply(Fault::power_loss, gateway_node(0));
    world().run_for(1s);
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(1s);
    EXPECT_EQ(cluster().gateway(0).retry(first).answer.value().reason, Reason::stale_connection);
    EXPECT_EQ(checked(watch).stale, 1);
}

TEST_F(Streaming, ACursorOfAnotherHistoryIsRefused) {
    struct Nothing final : stream::Sink {
        void on_decision(const records::Record&, stream::Source) override { ADD_FAILURE(); }
        void on_fill(const stream::Fill&) override { ADD_FAILURE(); }
        void on_gap(journal::JournalId) override { ADD_FAILURE(); }
    } nothing;
    start();
    trade(200ms);
    for (const std::uint32_t index : {5, 1'000'000}) {
        const stream::Cursor cursor{.shards = {{.next = index + 1, .witness = index, .digest = 7}}};
        world().add({Role::tool, index}, [this, cursor](Host& host) {
            return std::make_unique<stream::Merger>(host, cluster().settings(), cursor);
        });
        world().run_for(300ms);
        auto& merger = dynamic_cast<stream::Merger&>(*world().node({Role::tool, index}));
        EXPECT_FALSE(merger.take(nothing, 1 << 20));
        EXPECT_TRUE(merger.is_of_another_history());
    }
}

TEST_F(Streaming, AnOldMachinesRingRepeatsNothing) {
    start();
    StreamWatch watch(cluster(), 110ms);
    const auto move = [&] {
        cluster().apply(Fault::kill, gateway_node(0));
        world().heal_all();
        cluster().gateway(0).change_machine();
        cluster().apply(Fault::start, gateway_node(0));
        trade(2s);
    };
    trade(200ms);
    for (const bool are_saved : {true, false}) cut_keepers(are_saved), trade(40ms);
    move();
    for (int lives = 0; lives < 6; ++lives) crash(Fault::kill), trade(400ms);
    move();
    EXPECT_GT(checked(watch).from_exchanges, 0);
}

struct Ignored final : stream::Sink {
    void on_decision(const records::Record&, stream::Source) override {}
    void on_fill(const stream::Fill&) override {}
    void on_gap(journal::JournalId) override {}
};

TEST_F(Streaming, ACursorFromNowHasAWitnessOfEachShard) {
    start();
    stream::Merger& merger = open(stream::Start::now);
    Ignored sink;
    ASSERT_TRUE(world().run_until([&] { return merger.has_place() || !merger.take(sink, 1); }, 2s));
    for (const stream::ShardPlace& place : merger.cursor().shards)
        EXPECT_GE(place.witness + 1, place.next);
}

TEST_F(Streaming, OneJournalThatCannotBeReadShowsThoughOthersGoOn) {
    blueprint.settings.archivers = 1;
    blueprint.settings.trim_after = {};
    blueprint.replica_sizes = {1 << 30};  // So the keepers drop only the gateways' entries.
    start();
    trade(3s);
    world().pause({Role::archiver, 0});
    stream::Merger& merger = open(stream::Start::at_the_cursor);
    Ignored sink;
    const auto read = [&] {
        for (int turn = 0; turn < 100; ++turn, trade(20ms)) ASSERT_TRUE(merger.take(sink, 1 << 20));
    };
    read();
    EXPECT_GT(merger.stalled_for(), 1500ms);
    world().resume({Role::archiver, 0});
    read();
    EXPECT_LT(merger.stalled_for(), 200ms);
}

TEST(StreamCursor, ItsTextIsReadOnlyWhenWhole) {
    stream::Cursor cursor{.cluster = UINT64_MAX, .shards = {{.fills = {{}}}}};
    stream::Numbers& fills = cursor.shards[0].fills[0];
    for (const int id : {1, 5, 3, 2, 7}) EXPECT_TRUE(fills.add(id));
    EXPECT_FALSE(fills.add(3));
    EXPECT_EQ(fills.runs.size(), 3);
    const std::string text = text_of(cursor);
    EXPECT_EQ(text_of(stream::parse_cursor(text).value()), text);
    for (std::size_t size = 0; size < text.size(); ++size) {
        EXPECT_FALSE(stream::parse_cursor(text.substr(0, size)));
        std::string changed = text;
        changed[size] = changed[size] == '0' ? '1' : '0';
        EXPECT_FALSE(stream::parse_cursor(changed));
    }
}

}  // namespace
}  // namespace headroom::sim
