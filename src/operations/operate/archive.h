// Moves gateways' records out of the keepers, which otherwise keep them for ever.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

enum class Originals : std::uint8_t { keep, remove };

// Writes the records that `folder` does not have yet to INCARNATION-LAST_ENTRY.csv.zst, and gives
// their number. Originals are removed only once their copies are synced, and only while the day is
// closed: a client that asks about an open order must still find its approval.
Result<std::uint64_t> archive(Session& session, const config::Path& folder, Originals originals);

}  // namespace headroom::operate
