#include "config/text_values.h"

#include <fmt/format.h>
#include <sched.h>

#include <array>
#include <charconv>

namespace headroom::config {
namespace {

constexpr std::array<std::pair<std::string_view, Duration>, 6> units{
    {{"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};

template <class Number>
bool take_number(std::string_view& text, Number& number) {
    const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    text.remove_prefix(stop - text.data());
    return error == std::errc{} && number >= 0;
}

bool take_mark(std::string_view& text, char mark) {
    if (!text.starts_with(mark)) return false;
    text.remove_prefix(1);
    return true;
}

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
    constexpr Duration longest = 365 * 24h;
    double count = 0;
    const bool has_number = take_number(text, count);
    for (const auto& [name, unit] : units) {
        if (!has_number || text != name) continue;
        if (count * seconds_in(unit) > seconds_in(longest)) return failure("is longer than a year");
        return Duration{std::llround(count * static_cast<double>(unit.count()))};
    }
    return failure("must be a duration such as \"250ms\", in ns, us, ms, s, m or h");
}

std::string duration_text(Duration duration) {
    if (duration == Duration{}) return "0s";
    const auto& [name, unit] = *std::find_if(units.begin(), units.end(), [&](const auto& each) {
        return duration % each.second == Duration{};
    });
    return fmt::format("{}{}", duration / unit, name);
}

Result<std::vector<int>> parse_cpus(std::string_view text) {
    std::vector<int> cpus;
    bool valid = true;
    while (valid && !text.empty()) {
        int first = 0;
        valid = take_number(text, first);
        int last = first;
        if (valid && take_mark(text, '-')) valid = take_number(text, last);
        valid =
            valid && first <= last && last < CPU_SETSIZE && (text.empty() || take_mark(text, ','));
        for (int cpu = first; valid && cpu <= last; ++cpu) cpus.push_back(cpu);
    }
    if (!valid) return failure("must be a list of CPUs below {}, such as \"0-3,8\"", CPU_SETSIZE);
    return cpus;
}

std::string cpus_text(const std::vector<int>& cpus) {
    return fmt::format("{}", fmt::join(cpus, ","));
}

}  // namespace headroom::config
