// A day of the calendar. It is always stated by someone, and never read from a clock.
#pragma once

#include <fmt/format.h>

#include <chrono>

#include "base/parse.h"

namespace headroom {

// Days since 1970.
enum class Date : std::int32_t { unknown };

inline std::int32_t operator-(Date later, Date earlier) {
    return static_cast<std::int32_t>(later) - static_cast<std::int32_t>(earlier);
}
inline Date operator+(Date date, std::int32_t days) { return Date{date - Date{} + days}; }

inline std::chrono::sys_days day_of(Date date) {
    return std::chrono::sys_days{std::chrono::days{date - Date{}}};
}

// Only 2027-03-19, since 03/04/2027 has two readings.
inline std::optional<Date> parse_date(std::string_view text) {
    if (text.size() != 10 || text[4] != '-' || text[7] != '-') return std::nullopt;
    const auto part = [&](std::size_t first, std::size_t size) {
        return parse_number<unsigned>(text.substr(first, size)).value_or(0);
    };
    const std::chrono::year year{static_cast<int>(part(0, 4))};
    const auto day = year / std::chrono::month{part(5, 2)} / std::chrono::day{part(8, 2)};
    if (!day.ok() || year <= std::chrono::year{1970}) return std::nullopt;
    return Date{static_cast<std::int32_t>(std::chrono::sys_days{day}.time_since_epoch().count())};
}

inline std::string date_text(Date date) {
    const std::chrono::year_month_day day{day_of(date)};
    return fmt::format("{:04}-{:02}-{:02}", static_cast<int>(day.year()),
                       static_cast<unsigned>(day.month()), static_cast<unsigned>(day.day()));
}

inline Date next_weekday(Date date) {
    const unsigned weekday = std::chrono::weekday{day_of(date)}.iso_encoding();
    return date + (weekday < 5 ? 1 : static_cast<std::int32_t>(8 - weekday));
}

}  // namespace headroom
