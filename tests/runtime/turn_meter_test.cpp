#include "runtime/turn_meter.h"

#include <gtest/gtest.h>

#include "support/temporary_folder.h"

namespace headroom::runtime {
namespace {

const Reading& reading_named(const TurnWindow& window, std::string_view name) {
    static const Reading none;
    const auto found = std::ranges::find(window.readings, name, &Reading::name);
    return found == window.readings.end() ? none : *found;
}

TEST(TurnMeter, DividesEachTurnAmongItsJobsAndWritesAWindowOnceItIsOver) {
    const support::TemporaryFolder folder;
    TurnMeter turns(folder.path(), {Role::ledger, 2}, 1);
    const Buffer body(10);
    const Instant start{10s};
    for (const Duration at : {0ms, 50ms, 100ms}) {
        turns.on_work(start + at);
        turns.enter(Frame{102, body});
        meter::count("usages", 3);
        turns.leave();
        {
            const meter::Job job("look");
            turns.on_sent(Role::gateway, {104, body});
        }
        turns.end_turn(start + at + 1ms + at / 50);
        EXPECT_FALSE(meter::is_on());
    }

    const TurnWindow window = read_turn_windows(folder.path()).back();
    EXPECT_EQ(window.from, start);
    EXPECT_EQ(window.node.index, 2);
    EXPECT_EQ(reading_named(window, "turn").count, 2);
    EXPECT_EQ(reading_named(window, "turn").longest, 2ms);
    EXPECT_EQ(reading_named(window, "102").bytes, 20);
    EXPECT_EQ(reading_named(window, "104 to gateway").count, 2);
    const Duration jobs = reading_named(window, "102").time + reading_named(window, "look").time +
                          reading_named(window, "other").time;
    EXPECT_LT(std::chrono::abs(jobs - 3ms), 10ns);
}

}  // namespace
}  // namespace headroom::runtime
