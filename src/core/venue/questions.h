// The ledgers' questions about an account's open orders, which wait while answering would take the
// exchange from its trading. An answer passes over all the orders of its account.
#pragma once

#include <deque>
#include <map>

#include "protocol/deficit.h"

namespace headroom::venue {

class Questions {
public:
    struct Question {
        NodeId from;
        OrdersQuery query;
        bool only_reduce_only = false;
    };

    // It takes the place of the same question from that shard, whose answer is no longer wanted.
    // Those about reduce-only orders go first.
    void add(const Question& question);
    // The next that there is time for. Then say how many orders its answer passed over.
    std::optional<Question> take(Instant now);
    void spend(Instant now, std::size_t orders);
    [[nodiscard]] bool any_waits() const { return !queue_.empty(); }

private:
    using Key = std::tuple<NodeId, std::uint32_t, AccountId, bool>;

    std::map<Key, Question> waiting_;
    std::deque<Key> queue_;
    Instant rests_until_ = Instant::min();
};

}  // namespace headroom::venue
