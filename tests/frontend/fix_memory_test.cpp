// What a FIX session remembers, and for how long, whatever the wall clock does.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t step_us = 25h / 1us;

class FixMemory : public testing::Test, public FixRig {
protected:
    void trade(const std::string& name) {
        log_on();
        send('D', "11=" + name + "|" + ten_lots);
        backend->report(backend->checked.size(), ReportKind::fill, 10);
        backend->acknowledge();
        EXPECT_THAT(replies({150}), ElementsAre("A", "8 A", "8 0", "8 F"));
        session.reset();
    }
    bool remembers(const std::string& name) {
        run();
        log_on();
        send('H', "11=" + name + "|");
        replies();
        session.reset();
        return last[39] == "2";
    }
    void expect_no_second_trade(const std::string& name) {
        const std::size_t checks = backend->checked.size();
        log_on();
        send('D', "97=Y|11=" + name + "|" + ten_lots);
        send('D', "11=" + name + "|" + ten_lots);
        EXPECT_THAT(replies({150, 39}), ElementsAre("A", "8 I 2", "8 8 2"));
        EXPECT_EQ(backend->checked.size(), checks);
    }
};

TEST_F(FixMemory, AStepOfTheWallClockForgetsNothing) {
    trade("a");
    wall_us += step_us;
    pass(1s);
    wall_us -= step_us;
    expect_no_second_trade("a");
}

TEST_F(FixMemory, NorDoesARestartOrARebootWhileItIsAhead) {
    trade("a");
    wall_us += step_us;
    start(102);
    pass(1s);
    reboot();
    start(103);
    pass(1s);
    wall_us -= step_us;
    expect_no_second_trade("a");
}

TEST_F(FixMemory, NorIsALossOfRecordsForgotten) {
    trade("a");
    reboot();
    keepers.journals.clear();
    start(102);
    sequence = 0;
    log_on("141=Y|");
    wall_us += step_us;
    send('D', "97=Y|11=a|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("A", "j"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixMemory, AnOrderIsForgottenOnceADayIsKnownToHavePassed) {
    trade("a");
    pass(10h);
    stop();
    now += 60h;  // Nobody holds the session meanwhile.
    start(102);
    run();
    pass(10h);
    EXPECT_TRUE(remembers("a"));
    reboot();
    now += 100h;  // Another machine's time since its boot says nothing.
    start(103);
    run();
    pass(3h);
    EXPECT_TRUE(remembers("a"));
    pass(2h);
    EXPECT_FALSE(remembers("a"));
}

TEST_F(FixMemory, IdsDoNotRepeatWhenTheWallClockDoes) {
    trade("a");
    const Message first = last;
    pass(25h);
    wall_us = noon_us;
    start(102);
    trade("b");
    EXPECT_GT(std::stoull(last[37]), std::stoull(first.at(37)));
    EXPECT_GT(std::stoull(last[17]), std::stoull(first.at(17)));
}

TEST_F(FixMemory, ACorrectionTakesNoLongerForALongHistory) {
    trade("a");
    const auto cpu_time_of = [&](const std::function<void()>& work) {
        keepers.holds_syncs = true;
        const std::clock_t start = std::clock();
        work();
        return std::clock() - start;
    };
    const auto correct = [&] {
        for (int count = 0; count < 500; ++count) {
            backend->report({backend->token(1), Price{100'000'000}, 10, ReportKind::busted, 1});
            backend->report(1, ReportKind::corrected, 10);
        }
        run();
    };
    const std::clock_t at_first = cpu_time_of(correct);
    finish_syncs();
    log_on();
    for (int number = 0; number < 20'000; ++number) {
        send('D', fmt::format("11=r{}|1=nobody|55=XYZ|54=1|40=1|38=1|", number));
        session->output.clear();
    }
    replies();
    run();
    EXPECT_LT(cpu_time_of(correct), 5 * at_first + CLOCKS_PER_SEC / 50);
    finish_syncs();
    EXPECT_EQ(std::ranges::count(replies({150}), "8 G"), 500);
}

}  // namespace
}  // namespace headroom::frontend
