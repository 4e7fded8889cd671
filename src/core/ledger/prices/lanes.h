// The rules that keep a shard's two words on prices true while accounts change lanes. They are
// checked in spec/lanes.pml.
#pragma once

#include "protocol/feed_place.h"

namespace headroom::ledger {

struct Traveller {
    Lane lane{};
    double busyness = 0;  // Its orders a second, as a part of those that the express lane is for.
    bool is_current = false;  // It has just been reviewed at the latest prices.
};
[[nodiscard]] Lane next_lane(Traveller account);

// Brings the word up to how far the work for each lane's own accounts has come.
void vouch(Vouched& word, Covered common, Covered express);

}  // namespace headroom::ledger
