#include "operate/calendar.h"

namespace headroom::operate {
namespace {

using std::chrono::days;

// By this time in UTC no market has yet to open that day, and Sydney's is about to open the next.
constexpr Duration last_opening = std::chrono::hours(20);
// Friday's evening may open Monday. A date that was further from the clock is not a calendar's.
constexpr std::int32_t in_step_days = 3;
constexpr Duration habit_slack = std::chrono::hours(2);

// From its start, when a day is too late to be opened unnamed. A firm that opens each day on the
// eve means the next one by then.
Duration too_late_after(Date today, std::int64_t opened_wall_ns) {
    const Date eve = date_at(opened_wall_ns);
    const bool is_weekday = next_weekday(eve + -1) == eve;
    if (!is_weekday || next_weekday(eve) != today) return last_opening;
    return std::min(last_opening, Duration{opened_wall_ns} % days(1) - habit_slack);
}

}  // namespace

Date date_at(std::int64_t wall_ns) { return Date{} + wall_ns * 1ns / days(1); }

Result<> check_unnamed_day(Date today, Date next, const Recent& recent, std::int64_t wall_ns) {
    if (today == Date::unknown) {
        for (const DatedImport& each : recent.imports) {
            if (next_weekday(each.counted_to) - each.counted_to == 1) continue;
            return failure("an import's days have reached {}, before a weekend; give --date",
                           date_text(each.counted_to));
        }
        return {};
    }
    const std::int64_t dated = recent.dated_wall_ns;
    if (std::abs(date_at(dated) - today) > in_step_days || Duration{wall_ns - dated} < days(1) ||
        Duration{wall_ns} < days(next - Date{}) +
                                too_late_after(today, next == today ? 0 : recent.opened_wall_ns)) {
        return {};
    }
    return failure(
        "the next day would be {}, but the clock is past it; was it a holiday? Give --date",
        date_text(next));
}

}  // namespace headroom::operate
