// What is left of a limit (or of a closable quantity), and which approvals took it below zero.
//
// A check debits at some instant between its call and its clock reading, and clocks on different
// machines leave some doubt. So an approval counts as overspend only if no order of events within
// those margins makes it fit. Other approvals are no excuse: whichever came last saw them all.
#pragma once

#include <vector>

#include "audit/findings.h"

namespace headroom::audit {

class Balance {
public:
    struct Excess {
        std::int64_t time_ns = 0;
        std::int64_t amount = 0;
        std::uint32_t approval = 0;
        bool is_certain = false;
    };

    explicit Balance(std::int64_t doubt_ns) : margin_ns_(2 * doubt_ns) {}

    // Any change but an approval. Times never go back.
    void change(std::int64_t time_ns, std::int64_t amount) {
        judge_before(time_ns);
        left_ += amount;
        if (amount < 0) losses_.push_back({time_ns, -amount});
        if (amount > 0 && judged_ < excesses_.size()) gained_ += amount;
    }

    void spend(std::int64_t called_ns, std::int64_t time_ns, std::int64_t amount,
               std::uint32_t approval) {
        left_ -= amount;
        if (left_ >= 0) return;
        std::int64_t excused = 0;
        for (auto loss = losses_.rbegin(); loss != losses_.rend(); ++loss) {
            if (loss->time_ns < called_ns - margin_ns_) break;
            excused += loss->amount;
        }
        excesses_.push_back({time_ns, -left_, approval});
        gain_needed_.push_back(gained_ - left_ - excused);
    }

    // Call it once, after the last event.
    const std::vector<Excess>& finish() {
        judge_before(never);
        return excesses_;
    }

private:
    struct Loss {
        std::int64_t time_ns = 0;
        std::int64_t amount = 0;
    };

    void judge_before(std::int64_t time_ns) {
        for (; judged_ < excesses_.size(); ++judged_) {
            if (excesses_[judged_].time_ns + margin_ns_ >= time_ns) return;
            excesses_[judged_].is_certain = gained_ < gain_needed_[judged_];
        }
    }

    std::int64_t margin_ns_;
    std::int64_t left_ = 0;
    std::int64_t gained_ = 0;
    std::vector<Loss> losses_;
    std::vector<Excess> excesses_;
    std::vector<std::int64_t> gain_needed_;  // For each excess, the `gained_` that would excuse it.
    std::size_t judged_ = 0;
};

}  // namespace headroom::audit
