// Tells a node for how long it has itself been away: paused, without a core, or in one long turn.
//
// What its peers sent meanwhile is still unread, so that time proves nothing about them.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace headroom {

class AbsenceMeter {
public:
    // A node that is well calls since_last() at least this often.
    explicit AbsenceMeter(Duration usual_gap) : usual_gap_(usual_gap) {}

    Duration since_last(Instant now) {
        const Instant last = std::exchange(called_at_, now);
        return last == Instant{} ? Duration{} : std::max(Duration{}, now - last - usual_gap_);
    }

private:
    Duration usual_gap_;
    Instant called_at_;
};

}  // namespace headroom
