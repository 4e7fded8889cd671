#pragma once

#include <cstddef>

namespace headroom::ledger {

// About so many holdings are settled in one turn. Journals rest on this number.
inline constexpr std::size_t settled_per_turn_max = 32'768;

}  // namespace headroom::ledger
