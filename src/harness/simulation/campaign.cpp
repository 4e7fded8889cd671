#include "simulation/campaign.h"

#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <map>

#include "base/mapping.h"
#include "simulation/simulation.h"

namespace headroom::sim {
namespace {

constexpr unsigned jobs_max = 1024;
// Processor time, so a busy machine can't trip it. A seed needs a small fraction of a second.
constexpr time_t seed_seconds_max = 60;

struct Shared {
    std::atomic<std::uint64_t> taken;
    std::atomic<std::uint64_t> failures;
    std::array<std::uint64_t, jobs_max> running;  // Each job's seed.
    std::array<Tally, jobs_max> tallies;
};

void report_failure(Shared& shared, std::uint64_t seed, std::string_view problem) {
    ++shared.failures;
    fmt::print("seed {} failed: {}\n", seed, problem);
    std::fflush(stdout);
}

[[noreturn]] void work(const Campaign& campaign, Shared& shared, unsigned job) noexcept {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    Tally& tally = shared.tallies[job];
    while (shared.failures < campaign.failures_max) {
        const std::uint64_t number = shared.taken++;
        if (number >= campaign.seeds) break;
        const std::uint64_t seed = shared.running[job] = campaign.first_seed + number;
        const itimerval limit{{}, {seed_seconds_max, 0}};
        setitimer(ITIMER_PROF, &limit, nullptr);
        ++tally.seeds;
        const Outcome outcome = simulate(seed);
        tally.orders += outcome.orders;
        tally.approved += outcome.approved;
        tally.faults += outcome.faults;
        tally.reclaims += outcome.reclaims;
        tally.moves += outcome.moves;
        tally.takeovers += outcome.takeovers;
        tally.simulated_ms += outcome.length / 1ms;
        if (!outcome.problem.empty()) report_failure(shared, seed, outcome.problem);
    }
    _exit(0);
}

Result<> supervise(const Campaign& campaign, Shared& shared) {
    std::map<pid_t, unsigned> children;
    const auto start = [&](unsigned job) {
        std::fflush(stdout);
        const pid_t child = fork();
        if (child == 0) work(campaign, shared, job);
        if (child > 0) children[child] = job;
    };
    for (unsigned job = 0; job < campaign.jobs; ++job) start(job);
    while (!children.empty()) {
        int status = 0;
        const auto ended = children.extract(wait(&status));
        if (ended.empty() && errno == ECHILD) break;
        if (ended.empty() || status == 0) continue;
        report_failure(shared, shared.running[ended.mapped()],
                       WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "the process exited");
        start(ended.mapped());
    }
    if (shared.taken < campaign.seeds && shared.failures < campaign.failures_max) {
        return failure("can't start a process for the remaining seeds");
    }
    return {};
}

}  // namespace

Result<Tally> run_campaign(const Campaign& campaign) {
    if (campaign.jobs == 0 || campaign.jobs > jobs_max) {
        return failure("the number of jobs must be from 1 to {}, not {}", jobs_max, campaign.jobs);
    }
    const Mapping memory({}, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_ANONYMOUS);
    if (!memory) return failure("can't map memory: {}", last_error());
    auto* shared = new (memory.bytes().data()) Shared{};
    const Result<> ran = supervise(campaign, *shared);

    Tally sum{.failures = shared->failures};
    for (const Tally& each : shared->tallies) {
        sum.seeds += each.seeds;
        sum.orders += each.orders;
        sum.approved += each.approved;
        sum.faults += each.faults;
        sum.reclaims += each.reclaims;
        sum.moves += each.moves;
        sum.takeovers += each.takeovers;
        sum.simulated_ms += each.simulated_ms;
    }
    return ran.map([&] { return sum; });
}

}  // namespace headroom::sim
