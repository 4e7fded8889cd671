// Cancels an adapter's open orders without its books, by the venue's own list.
//
// It books nothing, and leaves the drop copy alone, so that the venue keeps its trades for whatever
// books come next. The order session's numbers were in the books, so it resets them.
#pragma once

#include "fix_venue/venue_file.h"

namespace headroom::fix_venue {

// Each has lines such as: KMUCAR-17 of "A001".
struct Sweep {
    std::vector<std::string> ended;
    std::vector<std::string> open;     // Still, when the time was up.
    std::vector<std::string> foreign;  // No adapter gave their names, and they were left alone.
    // So were these, whose names only release a579be9 or a stranger would give.
    std::vector<std::string> unclear;
    bool was_answered = false;  // A venue with no open order may say nothing.
};

// Orders whose names begin with `letters` and a dash count as an adapter's too.
Result<Sweep> cancel_open_orders(VenueFile file, Duration timeout, std::string letters);

}  // namespace headroom::fix_venue
