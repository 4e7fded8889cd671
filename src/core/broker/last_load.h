// A venue that is in step may still report a trade late. If that is from before a load or a split,
// the statement may have it, or it may be in the former shares. See also UnheardNight.
#pragma once

#include <utility>

#include "base/date.h"
#include "headroom/adapter.h"

namespace headroom::broker {

struct LastLoad {
    bool was_asked = false;  // Whether anything is unsettled, since the last revision.
    bool is_load = false;    // The revision that is being learned is one, or a split.
    Date date = Date::unknown;
    std::int64_t time_s = 0;

    void on_revised(std::int64_t now_s, Date business_date) {
        if (was_asked && is_load) time_s = now_s, date = business_date;
        was_asked = is_load = false;
    }
    [[nodiscard]] bool may_cover(const adapter::Event& trade, Date business_date) const {
        if (time_s == 0) return false;
        if (trade.time_s != 0) return trade.time_s < time_s;
        if (trade.day == 0) return trade.may_be_repeat && business_date == date;
        const auto day = parse_date(fmt::format("{:04}-{:02}-{:02}", trade.day / 10'000,
                                                trade.day / 100 % 100, trade.day % 100));
        return day && *day < date;
    }
};

}  // namespace headroom::broker
