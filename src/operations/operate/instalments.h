// Divides a revision that is too large for one command, or for one turn of a leader.
#pragma once

#include "protocol/revision.h"

namespace headroom::operate {

inline constexpr std::size_t instalment_bytes = 2 << 20;

// Takes out of a large `revision` what gives the same books if it comes later: new terms for
// options that leave a lot as it is, and adjustments in which nothing expires. Each instalment
// counts on the one before it. An underlying's new scan range comes after its options', as a
// repeat knows those that follow it only by their having its old one.
Result<std::vector<Revision>> take_instalments(Revision& revision, const Reference& before,
                                               std::size_t bytes_max = instalment_bytes);

}  // namespace headroom::operate
