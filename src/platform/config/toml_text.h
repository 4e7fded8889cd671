#pragma once

#include <toml++/toml.h>

#include "base/result.h"

namespace headroom::config {

// An error begins with `source` and the line.
Result<toml::table> parse_toml(std::string_view text, const std::string& source);

}  // namespace headroom::config
