#include "csv/dates.h"

#include <boost/algorithm/string.hpp>

namespace headroom::csv {
namespace {

// 8-Jan-27, 08JAN2027 or January 8, 2027. In these, the day always comes before the year.
std::optional<Date> read_with_month_name(std::string_view text) {
    constexpr std::array months{"jan", "feb", "mar", "apr", "may", "jun",
                                "jul", "aug", "sep", "oct", "nov", "dec"};
    const auto* month = std::ranges::find_if(
        months, [&](const char* each) { return boost::icontains(text, each); });
    std::vector<std::string> numbers;
    boost::split(numbers, text, !boost::is_digit());
    std::erase(numbers, "");
    if (month == months.end() || numbers.size() < 2) return std::nullopt;
    if (numbers[0].size() == 4) std::swap(numbers[0], numbers[1]);
    return parse_date(fmt::format("{}{}-{:02}-{:0>2}", numbers[1].size() == 2 ? "20" : "",
                                  numbers[1], month - months.begin() + 1, numbers[0]));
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

std::vector<Date> readings_of(std::string_view text) {
    const std::string day(text.substr(0, text.find_first_of(" T")));
    if (const auto date = read_date(day)) return {*date};
    if (const auto date = read_with_month_name(text)) return {*date};
    std::vector<std::string> parts;
    boost::split(parts, day, boost::is_any_of("/.-"));
    std::vector<Date> readings;
    if (parts.size() != 3) return readings;
    if (parts[0].size() <= 2 && parts[2].size() == 2) parts[2].insert(0, "20");
    for (const auto& [year, month, of_month] : {std::array{0, 1, 2}, {2, 0, 1}, {2, 1, 0}}) {
        const auto date =
            parse_date(fmt::format("{}-{:0>2}-{:0>2}", parts[year], parts[month], parts[of_month]));
        if (date) readings.push_back(*date);
    }
    return readings;
}

}  // namespace headroom::csv
