#pragma once

#include <cstdint>

namespace headroom::model {

// Who does the runs: the stand-in, or a firm's program that gives a limit, or slack as well, for
// the whole portfolio or for each group of underlyings, or each instrument's arrays. One's outcome
// means nothing to another.
enum class Source : std::uint8_t { built_in, limit, slack, groups, arrays };

// Its slack fits no scenarios that gateways could know, so only the ledger can use it.
constexpr bool has_groups(Source source) {
    return source == Source::limit || source == Source::groups || source == Source::arrays;
}

}  // namespace headroom::model
