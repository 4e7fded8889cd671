#include "directory/exit_gate.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace headroom::directory {
namespace {

std::atomic<bool> is_in_use{false};

// Its handler stands for a library's, and lingers so that a use which comes too late would show.
void exit_beside_a_user() {
    std::atexit([] {
        for (int turn = 0; turn < 100; ++turn) {
            if (is_in_use) _exit(1);
            std::this_thread::sleep_for(std::chrono::milliseconds(1));
        }
        _exit(0);
    });
    std::thread([] {
        while (true) {
            const ExitGate gate;
            if (!gate.is_open()) continue;
            is_in_use = true;
            std::this_thread::sleep_for(std::chrono::milliseconds(20));
            is_in_use = false;
        }
    }).detach();
    while (!is_in_use) std::this_thread::yield();
    std::exit(2);
}

TEST(ExitGate, NoLibraryIsTornDownWhileAThreadUsesIt) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    EXPECT_EXIT(exit_beside_a_user(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace headroom::directory
