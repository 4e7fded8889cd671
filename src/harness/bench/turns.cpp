#include "bench/turns.h"

#include "protocol/names.h"

namespace headroom::bench {
namespace {

using runtime::Reading;
using runtime::TurnWindow;

struct ReadingSum {
    std::uint64_t count = 0;
    std::uint64_t bytes = 0;
    Duration time{};
    Duration longest{};
    std::map<Duration, std::uint64_t> lengths;

    void add(const Reading& reading) {
        count += reading.count;
        bytes += reading.bytes;
        time += reading.time;
        longest = std::max(longest, reading.longest);
        for (const auto& [length, waits] : reading.lengths) lengths[length] += waits;
    }

    [[nodiscard]] Duration quantile(double part) const {
        double left = part * static_cast<double>(count);
        for (const auto& [length, waits] : lengths) {
            left -= static_cast<double>(waits);
            if (left <= 0) return std::min(length, longest);
        }
        return longest;
    }
};

struct TurnSums {
    Duration cpu{};
    std::map<std::pair<Reading::Kind, std::string>, ReadingSum> readings;

    void add(const TurnWindow& window) {
        cpu += window.cpu;
        for (const Reading& each : window.readings) readings[{each.kind, each.name}].add(each);
    }
};

std::string group_of(const TurnWindow& window) {
    if (window.node.role == Role::gateway) return "agents";
    if (window.node.role != Role::ledger) return std::string(role_name(window.node.role));
    if (std::ranges::count(window.readings, "front", &Reading::name) != 0) return "fronts";
    return std::ranges::count(window.readings, "leading", &Reading::name) != 0 ? "leaders"
                                                                               : "standbys";
}

Json figures_of(const TurnSums& sums, double seconds) {
    const auto cores = [&](Duration time) {
        return std::round(seconds_in(time) / seconds * 1e3) / 1e3;
    };
    const auto rate = [&](std::uint64_t count) {
        return std::llround(static_cast<double>(count) / seconds);
    };
    const auto us = [](Duration time) { return time / 1us; };
    Json keys{{"cores", cores(sums.cpu)}};
    for (const auto& [key, sum] : sums.readings) {
        const auto& [kind, name] = key;
        const Json job{{"cores", cores(sum.time)},
                       {"per_s", rate(sum.count)},
                       {"longest_us", us(sum.longest)}};
        switch (kind) {
            case Reading::Kind::job:
                keys["jobs"][name] = job;
                break;
            case Reading::Kind::received:
                keys["received"][name] = job;
                keys["received"][name]["bytes_per_s"] = rate(sum.bytes);
                break;
            case Reading::Kind::sent:
                keys["sent"][name] = {{"per_s", rate(sum.count)}, {"bytes_per_s", rate(sum.bytes)}};
                break;
            case Reading::Kind::count:
                keys["counts_per_s"][name] = rate(sum.count);
                break;
            case Reading::Kind::wait:
                keys["waits_us"][name] = {{"per_s", rate(sum.count)},
                                          {"p50", us(sum.quantile(0.5))},
                                          {"p99", us(sum.quantile(0.99))},
                                          {"max", us(sum.longest)}};
                break;
        }
    }
    return keys;
}

}  // namespace

Json summarise_turns(std::span<const TurnWindow> windows, Instant start, Instant end) {
    std::map<std::string, TurnSums> wholes;
    std::map<std::string, std::map<std::int64_t, TurnSums>> steps;
    for (const TurnWindow& window : windows) {
        const Instant middle = window.from + TurnWindow::length / 2;
        if (middle < start || middle >= end) continue;
        const std::string group = group_of(window);
        wholes[group].add(window);
        if (group == "leaders" || group == "agents")
            steps[group][(middle - start) / TurnWindow::length].add(window);
    }
    Json turns = Json::object();
    for (const auto& [group, sums] : wholes) {
        turns[group] = figures_of(sums, seconds_in(end - start));
        // A mean over the run would hide a shock.
        const auto longest = [](const auto& step) {
            const auto turn = step.second.readings.find({Reading::Kind::wait, "turn"});
            return turn == step.second.readings.end() ? Duration{} : turn->second.quantile(0.99);
        };
        const auto worst = std::ranges::max_element(steps[group], {}, longest);
        if (worst == steps[group].end()) continue;
        Json& keys = turns[group]["slowest_100ms"];
        keys["at_s"] = seconds_in(worst->first * TurnWindow::length);
        keys.update(figures_of(worst->second, seconds_in(TurnWindow::length)));
    }
    return turns;
}

}  // namespace headroom::bench
