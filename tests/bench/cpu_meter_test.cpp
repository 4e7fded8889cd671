#include "bench/cpu_meter.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>
#include <thread>

namespace headroom::bench {
namespace {

void burn(double seconds) {
    const auto used = [] {
        timespec time{};
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
        return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
    };
    for (const double until = used() + seconds; used() < until;) {
    }
}

TEST(CpuMeter, PartsTheCheckThreadFromTheAgentsAndKeepsWhatAnEndedThreadUsed) {
    CpuMeter meter;
    burn(0.05);
    meter.read("gateway:0", getpid());
    meter.forget_so_far();
    burn(0.1);
    std::jthread([&] {
        burn(0.2);
        meter.read("gateway:0", getpid());
    }).join();
    meter.read("gateway:0", getpid());
    meter.read("keeper:0", 0);
    const CoresUsed cores = meter.cores_over(2);
    EXPECT_NEAR(cores.at("checks"), 0.05, 0.015);
    EXPECT_NEAR(cores.at("agents"), 0.1, 0.015);
    EXPECT_FALSE(cores.contains("keepers"));
}

}  // namespace
}  // namespace headroom::bench
