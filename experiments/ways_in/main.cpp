// Measures each way in against a running cluster of the sample firm. It trades: never point it at
// a real one. Gateway 0 must be up, and FREE_GATEWAY must not be.
//
//     ways_in CLUSTER_FILE FREE_GATEWAY [WAY]
#include "frontend/local_client.h"
#include "runtime/clock.h"
#include "ways.h"

namespace headroom::ways {
namespace {

constexpr std::size_t samples = 10'000;
constexpr Duration pause = 200us;
constexpr Duration flood_for = 2s;

void settle(Way& way, std::uint64_t submitted) {
    while (way.answered < submitted || way.acknowledged < way.approved) way.poll();
}

// Sorted times from submit() to the answer, with one order unanswered at a time.
std::vector<double> latencies_us(Way& way) {
    std::vector<double> times;
    while (times.size() < samples) {
        const std::uint64_t before = way.answered;
        const Instant start = runtime::now();
        way.submit();
        while (way.answered == before) way.poll();
        times.push_back(seconds_in(runtime::now() - start) * 1e6);
        do way.poll();
        while (runtime::now() < start + pause);
    }
    settle(way, way.answered);
    std::sort(times.begin(), times.end());
    return times;
}

// Acknowledged approvals a second, with up to `window` orders unanswered or unsaved.
double throughput(Way& way, std::uint64_t window) {
    constexpr int batch = 64;
    std::uint64_t submitted = way.answered;
    const std::uint64_t before = way.acknowledged;
    const Instant start = runtime::now();
    while (runtime::now() < start + flood_for) {
        const std::uint64_t open = submitted - way.answered + way.approved - way.acknowledged;
        for (int count = 0; count < batch && open + count < window; ++count, ++submitted)
            way.submit();
        way.poll();
    }
    settle(way, submitted);
    return static_cast<double>(way.acknowledged - before) / seconds_in(runtime::now() - start);
}

void measure(std::string_view name, const std::unique_ptr<Way>& way, std::uint64_t window) {
    latencies_us(*way);  // Warms the caches and draws budget to the gateway.
    const std::vector<double> times = latencies_us(*way);
    const auto late = times.end() - std::upper_bound(times.begin(), times.end(), 50.0);
    const double rate = throughput(*way, window);
    fmt::print("{:<10}{:>8.2f}{:>8.2f}{:>10.2f}%{:>12.0f}{:>10.1f}%   {}\n", name,
               times[samples / 2], times[samples * 99 / 100],
               100.0 * static_cast<double>(late) / samples, rate,
               100.0 * static_cast<double>(way->approved) / static_cast<double>(way->answered),
               name_of(way->last_denial));
}

Result<> run(const config::ClusterFile& file, std::uint32_t free_gateway, std::string_view only) {
    return frontend::local_client(file).map([&](const ClientOptions& options) {
        fmt::print("way         p50 us  p99 us  over 50 us     saved/s   approved   last denial\n");
        const auto wanted = [&](std::string_view name) { return only.empty() || only == name; };
        measure("TCP echo", bare_echo(), 8000);
        if (wanted("embedded")) measure("embedded", embedded(file, free_gateway), 8000);
        if (wanted("binary")) measure("binary", binary(options), 8000);
        if (wanted("FIX")) measure("FIX", fix(file, options), 1000);
    });
}

}  // namespace
}  // namespace headroom::ways

int main(int count, char** arguments) try {
    if (count != 3 && count != 4) return 2;
    const auto done = headroom::config::load(arguments[1]).and_then([&](const auto& file) {
        return headroom::ways::run(file, std::stoul(arguments[2]), count == 4 ? arguments[3] : "");
    });
    if (!done) fmt::print(stderr, "{}\n", done.error());
    return done ? 0 : 1;
} catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
}
