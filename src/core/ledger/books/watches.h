// What leaders were in the middle of for each account. See records::WatchNoted.
#pragma once

#include <map>

#include "records/shard_records.h"

namespace headroom::ledger {

class Watches {
public:
    using Stored = std::vector<records::WatchNoted>;

    Watches() = default;
    explicit Watches(const Stored& stored) {
        for (const records::WatchNoted& each : stored) take(each);
    }

    void take(const records::WatchNoted& record) {
        values_[{record.account, record.watch}] = record.value;
        if (record.value == 0) values_.erase({record.account, record.watch});
    }

    [[nodiscard]] std::uint32_t of(AccountId id, records::Watch watch) const {
        const auto found = values_.find({id, watch});
        return found != values_.end() ? found->second : 0;
    }
    [[nodiscard]] std::vector<AccountId> accounts(records::Watch watch) const {
        std::vector<AccountId> ids;
        for (const auto& [key, value] : values_) {
            if (key.second == watch) ids.push_back(key.first);
        }
        return ids;
    }
    [[nodiscard]] Stored stored() const {
        Stored all;
        for (const auto& [key, value] : values_) all.push_back({key.first, key.second, value});
        return all;
    }

private:
    std::map<std::pair<AccountId, records::Watch>, std::uint32_t> values_;
};

}  // namespace headroom::ledger
