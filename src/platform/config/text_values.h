// The values that the file spells as strings.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace headroom::config {

// A number and one of ns, us, ms, s, m and h, such as "250ms" or "1.5s".
Result<Duration> parse_duration(std::string_view text);
std::string duration_text(Duration duration);

// As for taskset: "0-3,8".
Result<std::vector<int>> parse_cpus(std::string_view text);
std::string cpus_text(const std::vector<int>& cpus);

}  // namespace headroom::config
