// Knows which of a gateway's reports a shard's journal has, so that a successor need not be told
// those again. A whole first report names nearly every account, and sixty of them take a leader a
// third of a second to read. See journal/warm-takeover.md.
#pragma once

#include <deque>

#include "protocol/budget.h"

namespace headroom::gateway {

class SavedReports {
public:
    // Its first report names again all that is unsaved.
    void on_session() { *this = {}; }
    void on_sent(const BudgetReport& report) {
        if (unsaved_.size() > unsaved_max) {
            unsaved_.clear();
            forgotten_ = report.sequence;
        }
        for (const Usage& usage : report.usage)
            unsaved_.push_back({report.sequence, usage.account});
    }
    void on_update(std::uint64_t epoch, const BudgetUpdate& update) {
        while (!unsaved_.empty() && unsaved_.front().report < update.reports) unsaved_.pop_front();
        epoch_ = epoch;
        index_ = update.journal_index;
        saved_ = update.reports;
    }

    // Its books have all but the unsaved. After `accept-loss` they may have less than was once
    // saved.
    [[nodiscard]] bool are_inherited_by(const Invitation& invitation) const {
        return saved_ >= forgotten_ && invitation.epoch == epoch_ + 1 &&
               invitation.began_at > index_;
    }
    void for_each_unsaved(auto visit) const {
        for (const Named& each : unsaved_) visit(each.account);
    }

private:
    struct Named {
        std::uint64_t report = 0;
        AccountId account{};
    };

    // While no update comes, the list would grow for good.
    static constexpr std::size_t unsaved_max = 1 << 16;

    std::deque<Named> unsaved_;
    // It knows nothing of so many reports. The first stands for all earlier sessions.
    std::uint64_t forgotten_ = 1;
    std::uint64_t saved_ = 0;  // These three are as in the last update.
    std::uint64_t epoch_ = 0;
    std::uint64_t index_ = 0;
};

}  // namespace headroom::gateway
