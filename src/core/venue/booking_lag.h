// Whether a drop copy is so far behind that more orders would make its fills late.
//
// Only its sender sees all of the wait: the network, the leader's turns and the journal. The age of
// the oldest event alone tells too late, as a ledger that is four times too slow has four times
// that much work waiting by then. So while confirmations come steadily, their rate counts too.
#pragma once

#include <deque>

#include "base/units.h"

namespace headroom::venue {

class BookingLag {
public:
    // Call it whenever the stream is sent, with its first unconfirmed position and its end.
    bool is_behind(Instant now, std::uint64_t confirmed, std::uint64_t end);

private:
    // The events up to `end` have waited since `at`.
    struct Mark {
        Instant at;
        std::uint64_t confirmed = 0;  // By then.
        std::uint64_t end = 0;
    };

    std::deque<Mark> marks_;
    std::uint64_t confirmed_ = 0;
    Instant confirmed_at_;
    Instant steady_since_;
};

}  // namespace headroom::venue
