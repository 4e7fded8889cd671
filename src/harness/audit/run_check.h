// Recomputes each completed run from the exchanges' own fills, so a limit is never taken on trust.
#pragma once

#include "audit/story.h"

namespace headroom::audit {

// Fills in the runs' holdings, the limits' cash and crossings, and the final positions. Drops a
// completion that is older than the one before it.
void check_runs(const Evidence& evidence, AccountId account, Story& story, Findings& findings);

}  // namespace headroom::audit
