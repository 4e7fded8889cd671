// Linked with one patched source file. Runs seeds until the planted bug is caught.
#include <cstdlib>

#include "simulation/campaign.h"

// With a number, it runs that many seeds whatever they find, which measures the rate of catching.
int main(int argument_count, char** arguments) {
    headroom::sim::Campaign campaign{.seeds = 5000, .failures_max = 1};
    if (argument_count > 1) {
        campaign.failures_max = campaign.seeds = std::strtoull(arguments[1], nullptr, 10);
    }
    const auto tally = headroom::sim::run_campaign(campaign);
    if (!tally) {
        fmt::print(stderr, "{}\n", tally.error());
        return 2;
    }
    fmt::print("caught in {} of {} seeds\n", tally->failures, tally->seeds);
    return tally->failures > 0 ? 0 : 1;
}
