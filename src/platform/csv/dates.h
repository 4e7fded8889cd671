// Dates as files give them.
#pragma once

#include <vector>

#include "base/date.h"

namespace headroom::csv {

// 2027-03-19 or 20270319.
std::optional<Date> read_date(std::string_view text);

// 2027-05 or 202705.
std::optional<std::chrono::year_month> read_month(std::string_view text);

// Every day that the text may mean, with or without a time and a weekday. 03/04/2027 has two.
std::vector<Date> readings_of(std::string_view text);
// They differ at most in their times.
bool is_same_day(std::string_view one, std::string_view other);

}  // namespace headroom::csv
