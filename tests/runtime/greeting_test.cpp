#include <gtest/gtest.h>

#include <deque>

#include "rig.h"
#include "runtime/clock.h"

namespace headroom::runtime {
namespace {

struct NoteCounter final : Node {
    void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override { ++notes; }
    Instant on_tick(Instant now) override { return now; }

    std::size_t notes = 0;
};

int slow_greetings = 0;

// One thread turns all the loops, so every caller's next step is waiting whenever the node looks.
TEST(Greetings, ManyCallersAtOnceAreLetInOverSeveralTurns) {
    constexpr std::uint32_t callers = 32;
    const Rig rig;
    LoopOptions options = rig.options(left_id);
    options.objections = [](const Terms&, const Terms&) {
        ++slow_greetings;
        std::this_thread::sleep_for(10ms);
        return std::string();
    };
    const auto node = support::must(Loop::open(options));
    NoteCounter counter;
    NoteCounter ignorer;
    std::deque<std::unique_ptr<Loop>> loops;
    for (std::uint32_t index = 0; index < callers; ++index)
        loops.push_back(support::must(Loop::open(rig.options({Role::tool, index}))));
    for (const auto& loop : loops) loop->send(left_id, Note{});
    int most = 0;
    for (const Instant end = now() + 60s; counter.notes < callers && now() < end;) {
        for (const auto& loop : loops) loop->turn(ignorer, {});
        for (std::uint32_t turn = 0; turn < 2 * callers; ++turn) {
            node->turn(counter, {});
            most = std::max(most, std::exchange(slow_greetings, 0));
        }
    }
    EXPECT_EQ(counter.notes, callers);
    EXPECT_GT(most, 0);
    EXPECT_LT(most, 24);
}

}  // namespace
}  // namespace headroom::runtime
