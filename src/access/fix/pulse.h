// Tells whether a session is surely still this gateway's.
//
// A holder that is cut off can't see that it has been taken over, and its successor may have
// traded any ClOrdID. But another gateway first waits for 1.5 lease terms of silence. So a record
// that gets saved vouches for one term from when it was appended.
#pragma once

#include "fix/session_log.h"

namespace headroom::fix {

class Pulse {
public:
    Pulse(SessionLog& log, Duration lease_term) : log_(log), term_(lease_term) {}

    // Before each request, and at each tick while a client is connected.
    void beat(Instant now) {
        now_ = now;
        if (is_out()) return;
        sure_until_ = sent_until_;
        if (now < sure_until_ - term_ / 2) return;
        log_.append(Kind::pulse);
        needs_ = log_.appended();
        sent_until_ = now + term_;
    }
    [[nodiscard]] bool is_sure() const { return now_ < (is_out() ? sure_until_ : sent_until_); }
    // The keepers are away, and not just a moment behind.
    [[nodiscard]] bool is_overdue() const { return is_out() && sent_until_ - now_ < term_ * 3 / 4; }

private:
    [[nodiscard]] bool is_out() const { return log_.saved() < needs_; }

    SessionLog& log_;
    const Duration term_;
    Instant now_;
    Instant sure_until_;
    Instant sent_until_;  // What the last record vouches for, once it is saved.
    SessionLog::Position needs_ = 0;
};

}  // namespace headroom::fix
