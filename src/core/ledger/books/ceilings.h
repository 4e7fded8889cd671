// The parts of accounts' ceilings that are not in their own books. Most accounts have none.
#pragma once

#include <map>

#include "records/shard_records.h"

namespace headroom::ledger {

class Ceilings {
public:
    using Earmarker = std::pair<AccountId, records::Seat>;
    struct Stored {
        std::vector<std::pair<AccountId, float>> slopes;
        std::vector<std::pair<Earmarker, float>> earmarks;
    };

    void take(const records::CeilingSet& record) {
        slopes_[record.account] = record.slope;
        if (record.slope == 0 && record.money.empty()) slopes_.erase(record.account);
        earmarks_.erase(earmarks_.lower_bound({record.account, 0}),
                        earmarks_.upper_bound({record.account, UINT32_MAX}));
    }
    void take(const records::SlackEarmarked& record) {
        earmarks_[{record.account, record.seat}] = std::ranges::max(record.earmark);
    }
    void take(const Stored& stored) {
        slopes_.insert(stored.slopes.begin(), stored.slopes.end());
        earmarks_.insert(stored.earmarks.begin(), stored.earmarks.end());
    }
    void on_reclaimed(records::Seat seat) {
        std::erase_if(earmarks_, [&](const auto& each) { return each.first.second == seat; });
    }

    // What version 3's earmarks add to the ceiling, in every scenario and in slope.
    [[nodiscard]] double earmarked(AccountId id) const {
        double sum = 0;
        for (auto each = earmarks_.lower_bound({id, 0});
             each != earmarks_.end() && each->first.first == id; ++each) {
            sum += each->second;
        }
        return sum;
    }
    // In version 3, the largest amount of the `money` stood for the slope.
    [[nodiscard]] double slope(AccountId id, const Slack& money) const {
        const auto found = slopes_.find(id);
        return found != slopes_.end() ? found->second : money.step * Slack::steps_max;
    }
    [[nodiscard]] Stored stored() const {
        return {{slopes_.begin(), slopes_.end()}, {earmarks_.begin(), earmarks_.end()}};
    }

private:
    std::map<AccountId, float> slopes_;
    std::map<Earmarker, float> earmarks_;  // The largest amount of each.
};

}  // namespace headroom::ledger
