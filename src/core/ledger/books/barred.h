// The gateways that are barred from loans, and what they hold by scenario.
//
// It is in no checkpoint: a leader that lacks it only holds more.
#pragma once

#include <algorithm>
#include <map>

#include "records/shard_records.h"

namespace headroom::ledger {

class Barred {
public:
    using Holdings = std::map<AccountId, records::HoldingsNoted::Held>;

    void take(const records::LoansBarred& record) {
        gateways_ = record.gateways;
        std::erase_if(holdings_, [&](const auto& each) { return !has(each.first); });
    }
    void take(const records::HoldingsNoted& record) {
        using Kind = records::HoldingsNoted::Kind;
        if (record.kind != Kind::more) holdings_.erase(record.gateway);
        if (record.kind == Kind::all && has(record.gateway)) holdings_.try_emplace(record.gateway);
        const auto noted = holdings_.find(record.gateway);
        if (noted == holdings_.end()) return;
        for (const auto& each : record.held) noted->second[each.account] = each;
    }

    [[nodiscard]] const std::vector<Incarnation>& gateways() const { return gateways_; }
    [[nodiscard]] bool has(Incarnation gateway) const {
        return std::ranges::count(gateways_, gateway) != 0;
    }
    // Null unless they are known.
    [[nodiscard]] const Holdings* holdings_of(Incarnation gateway) const {
        const auto noted = holdings_.find(gateway);
        return noted != holdings_.end() ? &noted->second : nullptr;
    }

private:
    std::vector<Incarnation> gateways_;
    std::map<Incarnation, Holdings> holdings_;
};

}  // namespace headroom::ledger
