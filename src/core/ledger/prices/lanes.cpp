#include "ledger/prices/lanes.h"

#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {

// Of two lives of the feed, neither may cover the other. The word then stays where it was.
void bring_to_both(FeedPlace& word, FeedPlace one, FeedPlace other) {
    if (one.covers(other) || other.covers(one)) word = one.covers(other) ? other : one;
}

}  // namespace

// The look that is under way in the new lane may have passed the account by.
Lane next_lane(Traveller account) {
    if (!account.is_current) return account.lane;
    const double least = account.lane == Lane::express ? tuning::express_staying_part : 1;
    return account.busyness >= least ? Lane::express : Lane::common;
}

// A gateway may not have heard that an account has become express. So the common word is for all.
void vouch(Vouched& word, Covered common, Covered express) {
    auto& [for_all, for_express] = word.lanes;
    for_express.guarded = express.guarded;
    bring_to_both(for_express.settled, express.settled, express.guarded);
    bring_to_both(for_all.guarded, common.guarded, express.guarded);
    FeedPlace settled = for_all.settled;
    bring_to_both(settled, common.settled, for_express.settled);
    bring_to_both(for_all.settled, settled, for_all.guarded);
}

}  // namespace headroom::ledger
