// Whether a lender's replies come in time for their orders.
//
// A lender that is taken for late is hardly asked, and its leader splits every account anew. One
// that is only overrun or stalled must not pass for that, or it would refuse the very bursts that
// it is there for. It is sent fewer asks instead. See journal/why-budget-is-elsewhere.md.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace headroom::gateway {

class Promptness {
public:
    // Asks and pings have ascending numbers, and one at a time is timed.
    void on_sent(Instant now, std::uint64_t number) {
        if (now - sent_at_ >= patience) under_way_ = 0;
        ++under_way_;
        sent_at_ = now;
        last_sent_ = number;
        if (timed_ != 0) return;
        timed_ = number;
        timed_from_ = now;
    }
    // One that is found after its time may have lain here for most of that, and proves nothing.
    void on_reply(Instant now, std::uint64_t number, Duration wait) {
        under_way_ = number == last_sent_ ? 0 : std::max(under_way_ - 1, 0);
        if (number != timed_) return;
        timed_ = 0;
        if (now - timed_from_ > wait) return;
        is_behind_ = false;
        trusted_until_ = now + trust_time;
        if (++balance_ > 0) step(1);
    }
    // All replies that had come by `now` have been taken in.
    void on_time(Instant now, Duration wait) {
        if (timed_ == 0 || now - timed_from_ < wait) return;
        timed_ = 0;
        is_behind_ = true;
        --balance_;
        if ((score_ > 0 || now < trusted_until_) && now < doubt_due_) return;
        doubt_due_ = now + doubt_interval;
        step(-1);
    }

    [[nodiscard]] bool is_late() const { return is_late_; }
    // Another ask would only lengthen its queue.
    [[nodiscard]] bool is_overrun(Instant now) const {
        return is_behind_ && !is_late_ && under_way_ >= behind_asks_max &&
               now - sent_at_ < patience;
    }

private:
    // A prompt reply counts one up, and a late one down. At the bottom the lender is late, and at
    // zero all is well again. Above zero, and for a time after a prompt one, the late ones of each
    // interval count as one.
    static constexpr int score_max = 16;
    static constexpr int score_min = -6;
    static constexpr Duration doubt_interval = 10ms;
    static constexpr Duration trust_time = 100ms;
    static constexpr int behind_asks_max = 4;
    static constexpr Duration patience = 1ms;  // Then they may all have been lost.

    void step(int by) {
        balance_ = 0;
        score_ = std::clamp(score_ + by, score_min, score_max);
        if (score_ == score_min || score_ >= 0) is_late_ = score_ < 0;
    }

    std::uint64_t timed_ = 0;
    std::uint64_t last_sent_ = 0;
    Instant timed_from_;
    Instant sent_at_;
    Instant doubt_due_;
    Instant trusted_until_;
    int score_ = 0;
    int balance_ = 0;  // Of the replies since the score last changed.
    int under_way_ = 0;
    bool is_behind_ = false;  // The last that was timed was late.
    bool is_late_ = false;
};

}  // namespace headroom::gateway
