// Which contracts a firm's own feeds have.
//
// Nodes go by a feed's volatility until the feed replaces it with one that an operator has stated.
// So new contracts are not in force until each running feed has them.
#pragma once

#include "protocol/feed_poll.h"
#include "protocol/operator.h"

namespace headroom::ledger {

class OwnFeeds {
public:
    void on_query(Instant now, const ShardQuery& query) {
        if (query.brief >= brief_for_feed)
            polls_[(query.brief - brief_for_feed) % polls_.size()] = {now + silence_max,
                                                                      query.page};
    }
    [[nodiscard]] bool lag(Instant now, std::uint32_t edition) const {
        return std::ranges::any_of(
            polls_, [&](const Poll& poll) { return now < poll.until && poll.edition < edition; });
    }

private:
    static constexpr Duration silence_max = 2s;  // A feed polls ten times a second.

    struct Poll {
        Instant until;
        std::uint32_t edition = 0;
    };
    std::array<Poll, 2> polls_{};
};

}  // namespace headroom::ledger
