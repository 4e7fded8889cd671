// The usual alternative to leases: every order asks a central counter. This plays the orders of
// `headroom bench` against Redis, on the same cores, with every advantage that it can be given.
//
// The gateways get the cores of Headroom's check threads, and each other core runs one server.
// Redis saves nothing, remembers no order and sees no tick or risk run, and charges are worked out
// beforehand. It is reached over Unix sockets, so a real network would only add to its times.
#include <sys/prctl.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <future>

#include "bench/scratch.h"
#include "runtime/clock.h"
#include "score.h"
#include "trader.h"

namespace headroom::redis {
namespace {

constexpr Duration grace = 5s;  // For a backlog, after the last order is due.

struct Options {
    workload::Recipe recipe{.seconds = 10};
    std::uint32_t shards = 0;
    std::uint32_t check_cores = 0;
    std::size_t depth = 2;
    bool find_rate = false;
    std::string report;
};

bench::CorePlan plan_for(const Day& day, const Options& options) {
    std::vector<std::uint64_t> orders;
    orders.reserve(day.trades.size());
    for (const auto& trades : day.trades) orders.push_back(trades.size());
    std::vector<int> cpus = bench::allowed_cpus();
    std::ifstream interrupts("/proc/interrupts");
    bench::sort_by_interrupts(cpus, interrupts);
    return bench::plan_cores(cpus, orders, {.check_cores = options.check_cores});
}

void play(Day& day, const Servers& servers, const bench::CorePlan& plan, const Options& options) {
    std::deque<Trader> traders;
    for (auto& trades : day.trades) traders.emplace_back(servers, trades, options.depth);
    const std::int64_t start_ns = nanos(runtime::now() + 300ms);
    const std::int64_t give_up_ns = start_ns + options.recipe.length_us() * 1000 + grace.count();
    std::vector<std::future<void>> threads;
    for (std::size_t gateway = 0; gateway < traders.size(); ++gateway) {
        threads.push_back(std::async(std::launch::async, [&, gateway] {
            if (plan.check_cpu[gateway] != bench::any_cpu) bench::run_on({plan.check_cpu[gateway]});
            prctl(PR_SET_TIMERSLACK, 1);
            traders[gateway].play(start_ns, give_up_ns, plan.waiting);
        }));
    }
    for (auto& thread : threads) thread.get();
}

Json measure(Options options, double rate, const std::filesystem::path& folder) {
    options.recipe.orders_per_s = rate;
    if (const auto valid = validate(options.recipe); !valid)
        throw std::runtime_error(valid.error());
    Day day = generate(options.recipe);
    const bench::CorePlan plan = plan_for(day, options);
    const std::uint32_t shards =
        options.shards != 0 ? options.shards : plan.cores - plan.check_cores;
    play(day, Servers(folder, shards, plan.service_cpus, day.limits), plan, options);

    Json report = score(day, options.recipe.length_us() * 1000);
    fmt::print(stderr, "{:.0f} orders/s: {}\n", rate, report.dump());
    report["accounts"] = options.recipe.accounts;
    report["gateways"] = options.recipe.gateways;
    report["settings"] = {{"cores", plan.cores},
                          {"check_cores", plan.check_cores},
                          {"shards", shards},
                          {"depth", options.depth}};
    return report;
}

// Doubles or halves the rate until it has both a held and a lost one, and then narrows the gap.
double highest_rate_held(const Options& options, bool first_held,
                         const std::filesystem::path& folder) {
    constexpr double rate_min = 1000;
    double held = 0;
    double lost = 0;
    (first_held ? held : lost) = options.recipe.orders_per_s;
    while (lost == 0 || (lost > held * 1.15 && lost > rate_min)) {
        const double rate = lost == 0 ? held * 2 : (held + lost) / 2;
        (measure(options, rate, folder)["held"] ? held : lost) = rate;
    }
    return held;
}

// Each gateway has a connection to each server.
void allow_many_files() {
    rlimit files{};
    getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
}

int run(const Options& options) {
    allow_many_files();
    const bench::Scratch scratch({}, 0);
    Json report = measure(options, options.recipe.orders_per_s, scratch.disk());
    if (options.find_rate) {
        report["highest_rate_held"] = highest_rate_held(options, report["held"], scratch.disk());
    }
    fmt::print("{}\n", report.dump(2));
    if (!options.report.empty() && !(std::ofstream(options.report) << report.dump(2) << '\n')) {
        throw std::runtime_error("can't write " + options.report);
    }
    return report["approved"] > 0 ? 0 : 1;
}

}  // namespace
}  // namespace headroom::redis

int main(int argc, char** argv) {
    using namespace headroom;
    redis::Options options;
    std::string name = "peak";
    CLI::App app("Plays a generated workload against a central check in Redis");
    app.option_defaults()->always_capture_default();
    app.add_option("workload", name)->check(CLI::IsMember({"peak", "fragmentation"}));
    app.add_option("--rate", options.recipe.orders_per_s, "Mean orders a second");
    app.add_option("--seconds", options.recipe.seconds, "Length of each run");
    app.add_option("--seed", options.recipe.seed);
    app.add_option("--gateways", options.recipe.gateways);
    app.add_option("--accounts", options.recipe.accounts);
    app.add_option("--check-cores", options.check_cores,
                   "Cores for the gateways; 0 is as in bench");
    app.add_option("--shards", options.shards, "Redis servers; 0 is one for each other core");
    app.add_option("--depth", options.depth, "Calls in flight on one connection")
        ->check(CLI::PositiveNumber);
    app.add_flag("--find-rate", options.find_rate, "Then search for the highest rate held");
    app.add_option("--report", options.report, "Write the report, as JSON, to this file too");
    CLI11_PARSE(app, argc, argv);
    options.recipe.kind = workload::kinds_by_name().at(name);
    try {
        return redis::run(options);
    } catch (const std::exception& error) {
        fmt::print(stderr, "{}\n", error.what());
        return 1;
    }
}
