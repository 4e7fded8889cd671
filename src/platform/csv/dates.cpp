#include "csv/dates.h"

#include <boost/algorithm/string.hpp>

namespace headroom::csv {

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
    std::vector<std::string> parts;
    boost::split(parts, day, boost::is_any_of("/.-"));
    std::vector<Date> readings;
    if (parts.size() != 3) return readings;
    for (const auto& [year, month, of_month] : {std::array{0, 1, 2}, {2, 0, 1}, {2, 1, 0}}) {
        const auto date =
            parse_date(fmt::format("{}-{:0>2}-{:0>2}", parts[year], parts[month], parts[of_month]));
        if (date) readings.push_back(*date);
    }
    return readings;
}

}  // namespace headroom::csv
