// What an operator can do about storage by hand.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

enum class Originals : std::uint8_t { keep, remove };

// Frees the keepers' disks now: all that is saved is archived, and dropped without waiting for
// `trim_after`.
Result<> trim(Session& session);

// Writes the records that `folder` does not have yet (see archive_folder.h), and gives
// their number. With archivers, removing the originals is trim(). With none, it happens once their
// copies are synced, and only on a closed day, as nothing can look an order up in those.
Result<std::uint64_t> archive_to(Session& session, const config::Path& folder, Originals originals);

}  // namespace headroom::operate
