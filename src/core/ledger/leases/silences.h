// Since when, on a standby's own clock, the books have listed each gateway as silent.
//
// No leader sends a renewal to a gateway that is on that list. So its lease is no younger than the
// listing, and a successor need not wait a whole term again before it reclaims.
#pragma once

#include <map>

#include "ledger/books/books.h"

namespace headroom::ledger {

class Silences {
public:
    // Call it whenever the list may have changed, and on a new object after a restore.
    void follow(Instant now, const Books& books) {
        std::erase_if(since_, [&](const auto& each) { return !books.is_silent(each.first); });
        for (const Incarnation each : books.noted_marks().silent) since_.try_emplace(each, now);
    }

    // The latest time at which the gateway can have asked for a lease that it got.
    [[nodiscard]] Instant renewed_by(Instant now, Incarnation incarnation) const {
        const auto found = since_.find(incarnation);
        return found == since_.end() ? now : found->second;
    }

private:
    std::map<Incarnation, Instant> since_;
};

}  // namespace headroom::ledger
