// What leaders have learnt from the market, and a successor can't learn from its first prices.
#pragma once

#include <cmath>
#include <map>
#include <set>

#include "records/shard_records.h"

namespace headroom::ledger {

struct NotedFigures {
    std::vector<float> beliefs;  // By index, and NaN for none. See records::BeliefsNoted.
    // These two are as in records::StocksFollowed.
    std::map<InstrumentId, Price> followed;
    std::map<InstrumentId, Price> outlived;
    std::vector<InstrumentId> doubted_closes;  // Ascending.
    std::map<InstrumentId, Price> at_close;    // See ShardView::at_close.
    std::map<InstrumentId, records::Guess> guesses;
    std::map<InstrumentId, float> interims;  // See records::InterimsNoted.
    std::set<AccountId> suspects;            // See records::SuspicionNoted.

    [[nodiscard]] std::optional<float> belief_in(InstrumentId id) const {
        if (index_of(id) >= beliefs.size() || std::isnan(beliefs[index_of(id)])) return {};
        return beliefs[index_of(id)];
    }
    [[nodiscard]] std::optional<float> interim_of(InstrumentId id) const {
        const auto found = interims.find(id);
        return found == interims.end() ? std::nullopt : std::optional(found->second);
    }
    [[nodiscard]] bool has_come_to(InstrumentId id, Price price) const {
        const auto found = followed.find(id);
        return found != followed.end() && found->second == price;
    }
    // The stocks that have traded away from their superseded prices.
    [[nodiscard]] std::vector<InstrumentId> live_stocks() const {
        std::vector<InstrumentId> stocks;
        for (const auto& [id, price] : outlived) stocks.push_back(id);
        return stocks;
    }
};

}  // namespace headroom::ledger
