// Keeps a firm that `accept-loss` has killed from going on with other names than its adapters'.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

// Who gives that kill. No user has such a name.
inline constexpr const char* loss_killer = "headroom accept-loss";

// Fails if an adapter that answers knows of imports, renames or loads that shard 0 lacks.
Result<> check_no_lost_names(Session& session);

// While the firm is killed for a loss, an import must give each id that an adapter knows to the
// same name, and a revive needs all names to agree.
Result<> check_against_adapters(Session& session, const CommandRequest& request);

}  // namespace headroom::operate
