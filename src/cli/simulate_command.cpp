#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "simulation/campaign.h"
#include "simulation/simulation.h"

namespace headroom::cli {
namespace {

Result<int> narrate_seed(std::uint64_t seed) {
    const sim::Outcome outcome = sim::simulate(seed, stdout);
    if (outcome.problem.empty()) {
        fmt::print("seed {} passed\n", seed);
        return 0;
    }
    fmt::print("seed {} failed: {}\n", seed, outcome.problem);
    return 1;
}

Result<int> run_seeds(const sim::Campaign& campaign) {
    return sim::run_campaign(campaign).map([](const sim::Tally& tally) {
        fmt::print("{} of {} seeds failed, in {} s of simulated time\n", tally.failures,
                   tally.seeds, tally.simulated_ms / 1000);
        fmt::print(
            "{} orders, {} approved; {} faults, {} gateways reclaimed, {} ledger takeovers\n",
            tally.orders, tally.approved, tally.faults, tally.reclaims, tally.takeovers);
        if (tally.moves != 0) fmt::print("{} accounts moved between shards\n", tally.moves);
        if (tally.failures == 0) return 0;
        fmt::print("To see one again: headroom simulate --seed N --verbose\n");
        return 1;
    });
}

}  // namespace

void add_simulate_command(Commands& commands) {
    auto campaign = std::make_shared<sim::Campaign>();
    auto verbose = std::make_shared<bool>();
    CLI::App& command = commands.add(
        "simulate", "Run whole clusters on simulated time, with seeded faults",
        [=] { return *verbose ? narrate_seed(campaign->first_seed) : run_seeds(*campaign); });
    command.add_option("--seed", campaign->first_seed, "The first seed")
        ->check(CLI::NonNegativeNumber)
        ->capture_default_str();
    auto* seeds = command.add_option("--seeds", campaign->seeds, "How many seeds to run")
                      ->check(CLI::Range(1, 1'000'000'000))
                      ->capture_default_str();
    command.add_option("--jobs", campaign->jobs, "How many processes share the seeds")
        ->check(CLI::Range(1, 1024))
        ->capture_default_str();
    command.add_option("--failures-max", campaign->failures_max, "Stop after so many failed seeds")
        ->check(CLI::Range(1, 1'000'000'000))
        ->capture_default_str();
    command.add_flag("-v,--verbose", *verbose, "Print all that happens in one seed")
        ->excludes(seeds);
}

}  // namespace headroom::cli
