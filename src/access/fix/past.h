// Tells which requests an earlier holder of the session may have had.
//
// That holder may have rejected one, and ended before it could save that. Its client has then given
// the order up, so it must not be checked a second time.
#pragma once

#include "fix/messages.h"
#include "fix/store.h"

namespace headroom::fix {

class Past {
public:
    explicit Past(const Store& store) : store_(store) {}

    void on_logon(const Incoming& logon) {
        const bool resets = logon.field(tag::reset_seq_num_flag) == "Y";
        if (!first_logon_) {
            first_logon_ = {sequence_in(logon, tag::msg_seq_num), time_in(logon, tag::sending_time),
                            store_.clock_ns()};
        }
        if (resets) first_logon_->sequence = 0;
    }

    [[nodiscard]] bool may_hold(const Incoming& request) const {
        const bool has_forgotten = store_.may_have_forgotten_any();
        if (!first_logon_ || (!store_.was_taken_over() && !has_forgotten)) return false;
        if (sequence_in(request, tag::msg_seq_num) < first_logon_->sequence) return true;
        if (store_.clock_ns() - first_logon_->clock_ns > memory.count()) return false;
        if (request.field(tag::poss_resend).starts_with('Y')) return true;
        // Both times are from the client's clock.
        return is_repeat(request) &&
               (has_forgotten || time_in(request, tag::orig_sending_time) <= first_logon_->sent_us);
    }

private:
    struct Logon {
        Sequence sequence = 0;
        std::int64_t sent_us = 0;
        std::int64_t clock_ns = 0;
    };

    static std::int64_t time_in(const Incoming& message, int tag) {
        return parse_timestamp(message.field(tag)).value_or(0);
    }

    const Store& store_;
    std::optional<Logon> first_logon_;
};

}  // namespace headroom::fix
