// Keeps the feed's reference data current, and puts its volatilities into force as revisions.
//
// A revision stops every account for a round trip, and the options' holders until their next run.
// So only the last value for an option counts, a small move counts for nothing, and revisions are
// spaced. journal/a-firms-own-parts.md has the reasons.
#pragma once

#include "operate/session.h"
#include "publish/inbox.h"

namespace headroom::publish {

// Well within what one command may hold.
inline constexpr std::size_t revised_at_once_max = 50'000;

// Drops from `wanted` those that are within `step` of the one in force, or no longer trade, and
// gives the revision for the rest. If they are too many, the largest moves go first.
Revision revision_for(Volatilities& wanted, const Reference& reference, double step);

// One thread at a time.
class Reviser {
public:
    Reviser(operate::Session session, Inbox& inbox, Host& log)
        : session_(std::move(session)), inbox_(inbox), log_(log) {}

    // It may wait a few seconds for the ledger.
    void poll();

private:
    Result<> submit(Revision revision);

    operate::Session session_;
    Inbox& inbox_;
    Host& log_;
    Volatilities wanted_;
    Instant revise_at_;
    Instant warn_at_;
    std::size_t revisions_ = 0;
};

}  // namespace headroom::publish
