#include "fix_venue/hours.h"

#include <algorithm>
#include <array>

#include "base/date.h"
#include "base/parse.h"

namespace headroom::fix_venue {
namespace {

using cctz::civil_day;

constexpr int days_in_week = 7;
constexpr unsigned minutes_in_day = 24 * 60;

civil_day day_at(std::int64_t time_s, const cctz::time_zone& zone) {
    return civil_day(cctz::convert(std::chrono::sys_seconds(cctz::seconds(time_s)), zone));
}

std::int64_t time_on(civil_day day, const Moment& moment, const cctz::time_zone& zone) {
    const cctz::civil_second local(cctz::civil_minute(day) + moment.minute);
    return cctz::convert(local, zone).time_since_epoch().count();
}

// Its first time after that one. A moment with a date may have none.
std::optional<std::int64_t> next_after(std::int64_t time_s, const Moment& moment,
                                       const cctz::time_zone& zone) {
    const civil_day first = moment.date.value_or(day_at(time_s, zone) - 1);
    for (civil_day day = first; day <= first + days_in_week + 1; ++day) {
        if (!moment.falls_on(day)) continue;
        if (const std::int64_t then = time_on(day, moment, zone); then > time_s) return then;
    }
    return std::nullopt;
}

// The end of the span's latest turn that had begun by then, or else that time itself.
std::int64_t end_after(std::int64_t time_s, const Span& span, const cctz::time_zone& zone) {
    const civil_day last = span.from.date.value_or(day_at(time_s, zone));
    for (civil_day day = last; day >= last - days_in_week - 1; --day) {
        if (!span.from.falls_on(day)) continue;
        const std::int64_t start_s = time_on(day, span.from, zone);
        if (start_s > time_s) continue;
        // The change to summer time can swallow a whole turn, which must not run on for a day.
        const auto end_of_day = time_on(day, span.to, zone);
        if (span.to.falls_on(day) && span.to.minute > span.from.minute) return end_of_day;
        return next_after(start_s, span.to, zone).value_or(time_s);
    }
    return time_s;
}

}  // namespace

std::optional<Moment> Moment::parse(std::string_view text) {
    constexpr std::array<std::string_view, days_in_week> names{"Mon", "Tue", "Wed", "Thu",
                                                               "Fri", "Sat", "Sun"};
    Moment moment;
    if (const std::size_t space = text.find(' '); space != std::string_view::npos) {
        const std::string_view day = text.substr(0, space);
        if (const auto* name = std::ranges::find(names, day); name != names.end()) {
            moment.weekday = static_cast<cctz::weekday>(name - names.begin());
        } else if (const auto date = parse_date(day)) {
            moment.date = civil_day(1970) + day_of(*date).time_since_epoch().count();
        } else {
            return std::nullopt;
        }
        text.remove_prefix(space + 1);
    }
    if (text.size() != 5 || text[2] != ':') return std::nullopt;
    const auto hours = parse_number<unsigned>(text.substr(0, 2));
    const auto minutes = parse_number<unsigned>(text.substr(3));
    if (!hours || !minutes || *minutes >= 60 || 60 * *hours + *minutes > minutes_in_day) {
        return std::nullopt;
    }
    moment.minute = static_cast<int>(60 * *hours + *minutes);
    return moment;
}

bool Moment::falls_on(civil_day day) const {
    return date.value_or(day) == day && (!weekday || *weekday == cctz::get_weekday(day));
}

std::optional<Span> Span::parse(std::string_view text) {
    constexpr std::string_view link = " to ";
    const std::size_t middle = text.find(link);
    if (middle == std::string_view::npos) return std::nullopt;
    const auto from = Moment::parse(text.substr(0, middle));
    const auto to = Moment::parse(text.substr(middle + link.size()));
    if (!from || !to || from->minute == minutes_in_day ||
        from->weekday.has_value() != to->weekday.has_value() ||
        from->date.has_value() != to->date.has_value()) {
        return std::nullopt;
    }
    const bool is_empty =
        from->date ? std::pair(from->date, from->minute) >= std::pair(to->date, to->minute)
                   : from->weekday == to->weekday && from->minute == to->minute;
    return is_empty ? std::nullopt : std::optional(Span{*from, *to});
}

bool Hours::has_reset_between(std::int64_t after_s, std::int64_t until_s) const {
    return reset && next_after(after_s, *reset, zone).value_or(INT64_MAX) <= until_s;
}

std::optional<std::int64_t> Hours::last_reset_between(std::int64_t after_s,
                                                      std::int64_t until_s) const {
    std::optional<std::int64_t> last;
    while (reset && has_reset_between(last.value_or(after_s), until_s))
        last = next_after(last.value_or(after_s), *reset, zone);
    return last;
}

bool Hours::is_quiet(std::int64_t first_s, std::int64_t last_s) const {
    if (first_s > last_s) return false;
    for (std::int64_t reached_s = first_s; reached_s <= last_s;) {
        const std::int64_t before_s = reached_s;
        for (const Span& span : quiet) {
            reached_s = std::max(reached_s, end_after(reached_s, span, zone));
        }
        if (reached_s == before_s) return false;
    }
    return true;
}

}  // namespace headroom::fix_venue
