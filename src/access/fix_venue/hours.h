// What the venue file says of a session's hours, in the venue's own zone.
#pragma once

#include <cctz/time_zone.h>

#include <optional>
#include <string_view>
#include <vector>

namespace headroom::fix_venue {

// "17:00" on every day, "Fri 17:00" in every week, or "2027-12-24 13:00" once.
struct Moment {
    static std::optional<Moment> parse(std::string_view text);

    [[nodiscard]] bool falls_on(cctz::civil_day day) const;

    int minute = 0;  // Of its day. 24:00 is that day's end.
    std::optional<cctz::weekday> weekday;
    std::optional<cctz::civil_day> date;
};

// Such as "Fri 17:00 to Mon 07:00". Its ends differ, and are of one kind.
struct Span {
    static std::optional<Span> parse(std::string_view text);

    Moment from;
    Moment to;
};

// All times are in seconds since 1970.
struct Hours {
    [[nodiscard]] bool has_reset_between(std::int64_t after_s, std::int64_t until_s) const;
    [[nodiscard]] std::optional<std::int64_t> last_reset_between(std::int64_t after_s,
                                                                 std::int64_t until_s) const;
    // Whether every second from the first to the last lies in some span.
    [[nodiscard]] bool is_quiet(std::int64_t first_s, std::int64_t last_s) const;

    cctz::time_zone zone;
    std::optional<Moment> reset;
    std::vector<Span> quiet;  // No trade is made, busted or corrected in these.
};

}  // namespace headroom::fix_venue
