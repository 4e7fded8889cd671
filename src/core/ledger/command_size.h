#pragma once

#include "journal/journal.h"

namespace headroom::ledger {

// It holds as many contracts as 4 MiB did at 64 bytes each. The rest of an entry is for the records
// that it joins.
inline constexpr std::size_t command_bytes_max = (std::size_t{4} << 20) / 64 * 72;
static_assert(command_bytes_max <= journal::entry_bytes_max * 5 / 8);

}  // namespace headroom::ledger
