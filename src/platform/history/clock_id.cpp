#include "history/clock_id.h"

#include <unistd.h>

#include <array>
#include <ctime>
#include <fstream>
#include <string>

namespace headroom::history {
namespace {

std::int64_t read_clock(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

}  // namespace

ClockId this_machine_clock() {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    // Machines restored from one snapshot share a boot id.
    std::array<char, 256> host{};
    gethostname(host.data(), host.size() - 1);
    return {std::hash<std::string>{}(boot_id + host.data()),
            read_clock(CLOCK_REALTIME) - read_clock(CLOCK_BOOTTIME)};
}

}  // namespace headroom::history
