#pragma once

#include <cstdint>

namespace headroom::model {

// Who does the runs: the stand-in, or a firm's program that gives a limit, or slack as well. Each
// has its own scenarios, so one's outcome means nothing to another.
enum class Source : std::uint8_t { built_in, limit, slack };

}  // namespace headroom::model
