// Linked with one patched source file. Runs seeds until the planted bug is caught.
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <regex>

#include "simulation/campaign.h"

namespace {

using headroom::sim::Campaign;
using headroom::sim::run_campaign;

constexpr std::uint64_t seeds_max = 5000;

// A bug may also do other harm, in an earlier seed. Only the expected kind of failure counts.
int run_until(const std::string& kind, std::uint64_t first_seed) {
    const std::regex expected("(seed [0-9]+ failed: .*|:[0-9]+: )(" + kind + ")");
    // Seeds fail in child processes, which say how only in their output.
    const int shown = dup(STDOUT_FILENO);
    const int kept = memfd_create("failures", 0);
    std::ifstream failures(fmt::format("/proc/self/fd/{}", kept));
    if (shown < 0 || !failures || dup2(kept, STDOUT_FILENO) < 0 || dup2(kept, STDERR_FILENO) < 0) {
        std::perror("can't keep the seeds' output");
        return 2;
    }
    for (std::uint64_t done = 0; done < seeds_max;) {
        const auto tally = run_campaign(
            {.first_seed = first_seed + done, .seeds = seeds_max - done, .failures_max = 1});
        if (!tally) {
            dprintf(shown, "%s\n", tally.error().c_str());
            return 2;
        }
        done += tally->seeds;
        bool is_caught = false;
        failures.clear();
        for (std::string line; std::getline(failures, line);) {
            dprintf(shown, "%s\n", line.c_str());
            is_caught = is_caught || std::regex_search(line, expected);
        }
        if (is_caught) return 0;
    }
    dprintf(shown, "no seed failed as %s\n", kind.c_str());
    return 1;
}

}  // namespace

// With a number, it runs that many seeds whatever they find, which measures the rate of catching.
// The first seed may come last.
int main(int argument_count, char** arguments) {
    const auto first_seed = [&](int place) -> std::uint64_t {
        return argument_count > place ? std::strtoull(arguments[place], nullptr, 10) : 1;
    };
    if (argument_count >= 3 && std::string_view(arguments[1]) == "--until") {
        return run_until(arguments[2], first_seed(3));
    }
    Campaign campaign{.first_seed = first_seed(2), .seeds = seeds_max, .failures_max = 1};
    if (argument_count > 1) {
        campaign.failures_max = campaign.seeds = std::strtoull(arguments[1], nullptr, 10);
    }
    const auto tally = run_campaign(campaign);
    if (!tally) {
        fmt::print(stderr, "{}\n", tally.error());
        return 2;
    }
    fmt::print("caught in {} of {} seeds\n", tally->failures, tally->seeds);
    return tally->failures > 0 ? 0 : 1;
}
