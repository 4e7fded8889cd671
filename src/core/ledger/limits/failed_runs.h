// The accounts whose last run failed. They want a run more than any, and a model that hangs on one
// portfolio will hang on it again, so by their priority they would take every slot for good.
#pragma once

#include <map>
#include <set>

#include "base/units.h"

namespace headroom::ledger {

class FailedRuns {
public:
    static constexpr Duration rest = 1s;
    static constexpr std::size_t good_runs_between = 3;

    // A failure that took so long was a hang.
    static constexpr Duration hang_min = 1s;

    void on_failure(Instant now, AccountId id, Duration took) {
        failed_at_[id] = now;
        if (took >= hang_min) hung_.insert(id);
        good_runs_ = 0;
    }
    void on_success(AccountId id) {
        failed_at_.erase(id);
        hung_.erase(id);
        ++good_runs_;
    }
    [[nodiscard]] bool has_hung(AccountId id) const { return hung_.contains(id); }

    [[nodiscard]] std::size_t size() const { return failed_at_.size(); }

    // None for an account whose last run was good. The others take turns: ahead of all while the
    // model works, behind all after a failure, and below zero while they rest.
    [[nodiscard]] std::optional<double> priority_of(Instant now, AccountId id) const {
        const auto found = failed_at_.find(id);
        if (found == failed_at_.end()) return std::nullopt;
        const double waited_s = seconds_in(now - found->second - rest);
        return waited_s * (good_runs_ >= good_runs_between ? 1e100 : 1e-100);
    }

private:
    std::map<AccountId, Instant> failed_at_;
    std::set<AccountId> hung_;
    std::size_t good_runs_ = 0;
};

}  // namespace headroom::ledger
