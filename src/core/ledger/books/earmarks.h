// The slack that gateways have earmarked for their open orders. Most accounts have none.
#pragma once

#include <map>

#include "records/shard_records.h"

namespace headroom::ledger {

class Earmarks {
public:
    void take(const records::SlackEarmarked& record) {
        by_account_[record.account][record.seat] = record.earmark;
        if (record.earmark == no_earmark) end(by_account_.find(record.account), record.seat);
    }
    void on_reclaimed(records::Seat seat) {
        for (auto next = by_account_.begin(); next != by_account_.end();) end(next++, seat);
    }

    [[nodiscard]] bool has_any(AccountId id) const { return by_account_.contains(id); }
    // Null if it has none.
    [[nodiscard]] const Earmark* find(AccountId id, records::Seat seat) const {
        const auto account = by_account_.find(id);
        if (account == by_account_.end()) return nullptr;
        const auto found = account->second.find(seat);
        return found != account->second.end() ? &found->second : nullptr;
    }
    // The most that the seat has in any scenario, and the sum of that over the seats.
    [[nodiscard]] double largest(AccountId id, records::Seat seat) const {
        const Earmark* earmark = find(id, seat);
        return earmark != nullptr ? std::ranges::max(*earmark) : 0;
    }
    [[nodiscard]] double largest(AccountId id) const {
        double sum = 0;
        for_each(id, [&](const Earmark& each) { sum += std::ranges::max(each); });
        return sum;
    }
    template <class Visit>
    void for_each(AccountId id, Visit visit) const {
        const auto account = by_account_.find(id);
        if (account == by_account_.end()) return;
        for (const auto& [seat, earmark] : account->second) visit(earmark);
    }

    [[nodiscard]] std::vector<records::SlackEarmarked> all() const {
        std::vector<records::SlackEarmarked> all;
        for (const auto& [account, seats] : by_account_) {
            for (const auto& [seat, earmark] : seats) all.push_back({account, seat, earmark});
        }
        return all;
    }

private:
    using ByAccount = std::map<AccountId, std::map<records::Seat, Earmark>>;

    void end(ByAccount::iterator account, records::Seat seat) {
        account->second.erase(seat);
        if (account->second.empty()) by_account_.erase(account);
    }

    ByAccount by_account_;
};

}  // namespace headroom::ledger
