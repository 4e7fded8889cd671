// An adapter that sends before it saves, and its standby.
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

}  // namespace
}  // namespace headroom::fix_venue
