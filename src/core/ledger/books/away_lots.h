// How many of the lots that ended gateways have left resting are at another venue than their
// instrument's own exchange. A Lot doesn't say, and only the retirement of an exchange needs it.
#pragma once

#include <map>
#include <vector>

#include "protocol/closing.h"

namespace headroom::ledger {

class AwayLots {
public:
    struct Row {
        ClosingKey key;  // Its `right` means nothing.
        std::uint64_t exchange = 0;
        Quantity lots = 0;
    };

    void add(const ClosingKey& key, std::uint32_t exchange, Quantity lots) {
        if ((lots_[{key, exchange}] += lots) <= 0) lots_.erase({key, exchange});
    }
    Quantity take(const ClosingKey& key, std::uint32_t exchange) {
        const auto taken = lots_.extract({key, exchange});
        return taken ? taken.mapped() : 0;
    }
    [[nodiscard]] Quantity sum_of(const ClosingKey& key) const {
        Quantity sum = 0;
        for (auto next = lots_.lower_bound({key, 0});
             next != lots_.end() && next->first.first == key; ++next)
            sum += next->second;
        return sum;
    }

    [[nodiscard]] std::vector<Row> rows() const {
        std::vector<Row> all;
        all.reserve(lots_.size());
        for (const auto& [place, lots] : lots_) all.push_back({place.first, place.second, lots});
        return all;
    }
    void restore(const std::vector<Row>& all) {
        for (const auto& [key, exchange, lots] : all) lots_[{key, exchange}] = lots;
    }

private:
    std::map<std::pair<ClosingKey, std::uint32_t>, Quantity> lots_;
};

}  // namespace headroom::ledger
