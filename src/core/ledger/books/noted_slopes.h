// The slope that gateways' open orders may have beyond what they hold. Most accounts have none.
#pragma once

#include <map>

#include "records/shard_records.h"

namespace headroom::ledger {

class NotedSlopes {
public:
    void take(const records::SlopeNoted& record) {
        const Key key{record.account, record.seat};
        amounts_[key] = record.amount;
        if (record.amount == Money{}) amounts_.erase(key);
    }
    void on_reclaimed(records::Seat seat) {
        std::erase_if(amounts_, [&](const auto& each) { return each.first.second == seat; });
    }

    [[nodiscard]] Money of(AccountId id, records::Seat seat) const {
        const auto found = amounts_.find({id, seat});
        return found != amounts_.end() ? found->second : Money{};
    }
    [[nodiscard]] double sum(AccountId id) const {
        double sum = 0;
        for (auto each = amounts_.lower_bound({id, 0});
             each != amounts_.end() && each->first.first == id; ++each) {
            sum += to_double(each->second);
        }
        return sum;
    }
    [[nodiscard]] std::vector<records::SlopeNoted> all() const {
        std::vector<records::SlopeNoted> all;
        all.reserve(amounts_.size());
        for (const auto& [key, amount] : amounts_) all.push_back({key.first, key.second, amount});
        return all;
    }

private:
    using Key = std::pair<AccountId, records::Seat>;

    std::map<Key, Money> amounts_;
};

}  // namespace headroom::ledger
