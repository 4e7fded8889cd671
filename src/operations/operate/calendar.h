// The day that an `open-day` starts when it names none.
//
// Nothing here knows holidays. The clock is only a witness: it never gives a date, but it can show
// that the obvious one has passed, and with it options and orders would trade a day late.
#pragma once

#include "protocol/recent.h"

namespace headroom::operate {

Date date_at(std::int64_t wall_ns);

// Fails if `next` may not be the day that is starting. Both dates are unknown if the cluster has
// none, and one day is then counted.
Result<> check_unnamed_day(Date today, Date next, const Recent& recent, std::int64_t wall_ns);

}  // namespace headroom::operate
