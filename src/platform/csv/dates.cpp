#include "csv/dates.h"

#include <boost/algorithm/string.hpp>
#include <regex>

namespace headroom::csv {
namespace {

constexpr std::size_t length_max = 64;  // A regex recurses for each character.

// A time may stand before, within or after a date.
std::vector<std::string> numbers_of_day(std::string_view text) {
    static const std::regex time(
        R"((^|[ T_,:-])\d\d?:\d\d(:\d\d([.,]\d+)?)?(?![\d:])( ?[A-Za-z]*[+-]\d\d:?(\d\d)?)?)");
    const std::string day = std::regex_replace(std::string(text), time, " ");
    std::vector<std::string> numbers;
    boost::split(numbers, day, !boost::is_digit());
    std::erase(numbers, "");
    return numbers;
}

// From 1, or else 0.
std::ptrdiff_t month_named_in(std::string_view text) {
    constexpr std::array months{"jan", "feb", "mar", "apr", "may", "jun",
                                "jul", "aug", "sep", "oct", "nov", "dec"};
    const auto* month = std::ranges::find_if(
        months, [&](const char* each) { return boost::icontains(text, each); });
    return month == months.end() ? 0 : month - months.begin() + 1;
}

}  // namespace

std::optional<Date> read_date(std::string_view text) {
    if (text.size() != 8) return parse_date(text);
    return parse_date(
        fmt::format("{}-{}-{}", text.substr(0, 4), text.substr(4, 2), text.substr(6)));
}

std::optional<std::chrono::year_month> read_month(std::string_view text) {
    const auto first = read_date(fmt::format("{}{}", text, text.size() == 6 ? "01" : "-01"));
    if (!first) return std::nullopt;
    const std::chrono::year_month_day day{day_of(*first)};
    return day.year() / day.month();
}

// A year of two digits comes last. Further numbers are a time with no colons.
std::vector<Date> readings_of(std::string_view text) {
    const std::vector<std::string> parts = numbers_of_day(text.substr(0, length_max));
    std::vector<Date> readings;
    const auto add = [&](std::string_view year, std::string_view month, std::string_view day) {
        const auto date = parse_date(
            fmt::format("{}{}-{:0>2}-{:0>2}", year.size() == 2 ? "20" : "", year, month, day));
        if (date) readings.push_back(*date);
    };
    if (parts.empty()) return readings;
    const std::string_view first = parts[0];
    const bool is_year_first = first.size() == 4;
    if (first.size() == 8 || first.size() == 12 || first.size() == 14) {
        add(first.substr(0, 4), first.substr(4, 2), first.substr(6, 2));
    } else if (const auto month = month_named_in(text); month != 0 && parts.size() >= 2) {
        add(parts[is_year_first ? 0 : 1], std::to_string(month), parts[is_year_first ? 1 : 0]);
    } else if (parts.size() >= 3 && is_year_first) {
        add(first, parts[1], parts[2]);
    } else if (parts.size() >= 3) {
        add(parts[2], first, parts[1]);
        add(parts[2], parts[1], first);
    }
    return readings;
}

bool is_same_day(std::string_view one, std::string_view other) {
    const std::vector<Date> readings = readings_of(one);
    return !readings.empty() && readings == readings_of(other);
}

}  // namespace headroom::csv
