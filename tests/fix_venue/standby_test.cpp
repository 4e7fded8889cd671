// An adapter that sends before it saves, and its standby.
#include "cluster/roll_call.h"
#include "cluster/rolling.h"
#include "csv/reader.h"
#include "fix_venue/rig.h"

namespace headroom::fix_venue {
namespace {

using venue::fill_after;

struct Standby : VenueTest {
    Standby() : VenueTest({}, cluster::sample_reference(6), /*has_standby=*/true) {}

    // Sends orders that fill at once, with `fault` among them, until a later one has filled.
    void trade_through(const std::function<void()>& fault) {
        const Order order = buy(1, fill_after(0, 1));
        expect_story(placed(order), "fill1");
        for (int count = 0; count < 200; ++count) {
            std::ignore = client.submit(order, 100ms);
            client.poll(100us);
            if (count == 100) fault();
        }
        for (Token token; story(token) != "fill1";) {
            token = approved(order);
            ASSERT_TRUE(wait([&] { return !story(token).empty(); }));
        }
    }

    void expect_one_end_each(const Token& resting) {
        expect_agreement();
        Quantity filled = 3;
        for (const auto& [id, answer] : answers) {
            if (answer.verdict != Verdict::approve || answer.token == resting) continue;
            EXPECT_THAT(story(answer.token), testing::AnyOf("fill1", "rejected", "cancelled"));
            filled += story(answer.token) == "fill1" ? 1 : 0;
        }
        EXPECT_EQ(booked(), fmt::format("A001,EMBR,{};", filled));
    }
};

TEST_F(Standby, EachTakesOverFromTheOtherAndNothingIsLostOrDoubled) {
    const Token resting = placed(buy(10));
    trade_through([&] { must(live.nodes->wipe("exchange:0")); });
    must(live.nodes->start("exchange:0"));
    // A frozen holder keeps its connections, but for those that the venue ends.
    trade_through([&] {
        must(live.nodes->pause("standby:0"));
        venue("hangup orders"), venue("hangup drop_copy");
    });
    trade_through([&] { must(live.nodes->resume("standby:0")); });
    trade_through([&] { must(live.nodes->wipe("exchange:0")); });
    EXPECT_TRUE(venue_says("open", "1"));
    venue("fill 3");
    expect_story(resting, "fill3");
    expect_one_end_each(resting);
}

TEST_F(Standby, NoOrderGoesAheadToAVenueThatWontListThem) {
    const auto name_of_next = [&] {
        placed(buy(10));
        return venue("last");
    };
    EXPECT_THAT(name_of_next(), testing::ContainsRegex("11=[A-Z]{6}-[A-Z]{5}"));
    venue("unlist");
    for (const char* node : {"standby:0", "exchange:0", "gateway:0"}) must(live.nodes->kill(node));
    must(live.nodes->start("exchange:0"));
    ASSERT_TRUE(wait([&] { return log().find("won't list its open") != std::string::npos; }));
    must(live.nodes->start("gateway:0"));
    EXPECT_THAT(name_of_next(), testing::ContainsRegex("11=[A-Z]{6}-[0-9]+"));
}

TEST_F(Standby, ARollCallTellsItFromItsAdapterAndSeesTheVenueGo) {
    const config::ClusterFile& file = live.nodes->file();
    const std::vector<NodeId> pair{{Role::exchange, 0}, {Role::standby, 0}};
    const auto come_to = [&](std::string_view first, std::string_view second) {
        return wait([&] {
            const auto call = cluster::RollCall::take(live.nodes->client(), file, pair, 1s);
            return call.adapters.contains(pair[1]) && call.state_of(pair[0]) == first &&
                   call.state_of(pair[1]) == second;
        });
    };
    must(live.nodes->kill("exchange:0"));
    EXPECT_TRUE(come_to("down", "up"));
    const auto restart = [&](const std::string& name) {
        must(live.nodes->stop(name));
        venue("refuse orders");
        return live.nodes->start(name).map([&] { EXPECT_TRUE(come_to("down", "no session")); });
    };
    const auto ignore = [](const std::string&) {};
    EXPECT_THAT(
        support::error_of(cluster::roll(file, {"standby:0"}, {ignore, restart, ignore}, 1s)),
        testing::HasSubstr("stopped at standby:0"));
    venue("admit orders");
    must(live.nodes->start("exchange:0"));
    EXPECT_TRUE(
        wait([&] { return cluster::check_answering(live.nodes->client(), pair).has_value(); }));
}

// The venue is given an order by hand, under a name that the gateway's next ones could have had.
TEST_F(Standby, AnOrderThatOutlivesItsAdapterAndItsGatewayIsCancelledAndItsFillIsCharged) {
    const Token earlier = placed(buy(1, fill_after(0, 1)));
    expect_story(earlier, "fill1");
    const std::string last = venue("last");
    for (const char* node : {"standby:0", "exchange:0", "gateway:0", "gateway:1"})
        must(live.nodes->wipe(node));
    venue("rest 5 11=" + last.substr(last.find("|11=") + 4, 7) + "9999|1=A001|55=EMBR|54=1|44=57");
    venue("fill 2");
    for (const char* node : {"standby:0", "gateway:0", "gateway:1"}) must(live.nodes->start(node));
    EXPECT_TRUE(venue_says("open", "0"));
    ASSERT_TRUE(wait([&] { return booked() == "A001,EMBR,3;" && view().drop_backlog == 0; }));
    const config::Path path = live.folder / "fills.csv";
    ASSERT_EQ(exit_code_of(fmt::format("export fills '{}'", path.string())), 0);
    std::vector<std::string> rows;
    for (csv::Reader reader(path, std::vector<csv::Column>{{"token"}}, csv::Scrutiny::waived);
         reader.next();) {
        rows.emplace_back(reader.text(0));
    }
    const std::string charged = fmt::format("{:016x}-9999-[1-9].*", raw(earlier.incarnation));
    EXPECT_THAT(rows, testing::Contains(testing::MatchesRegex(charged)));
}

}  // namespace
}  // namespace headroom::fix_venue
