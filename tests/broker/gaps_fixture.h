// A drop copy that is in step, with a venue that fills its gaps.
#pragma once

#include "broker/session_fixture.h"

namespace headroom::fix_venue {

class DropCopyGaps : public VenueSession {
protected:
    static constexpr std::int64_t start_s = reset_s - 1000;

    DropCopyGaps() {
        settings_.is_drop_copy = true;
        wall_s_ = start_s;
        get_in_step();
    }

    void fill_gap(int first, int end) {
        say(first, {'4',
                    {{tag::poss_dup_flag, "Y"},
                     {tag::gap_fill_flag, "Y"},
                     {tag::new_seq_no, std::to_string(end)}}});
    }
    void ask_again(const std::string& first) {
        say(next_++, {'2', {{tag::begin_seq_no, first}, {tag::end_seq_no, "0"}}});
    }
    bool answer_tests_until(const std::function<bool()>& holds) {
        return poll_until([&] {
            const auto message = take_message();
            const std::string type = message ? message->field(tag::msg_type) : "";
            if (type == "1")
                say(next_++, {'0', {{tag::test_req_id, message->field(tag::test_req_id)}}});
            return holds();
        });
    }
    void settle() {
        ASSERT_TRUE(answer_tests_until([&] { return session_->is_in_step(); }));
    }
    // The venue has numbered so many messages that never came, and fills their gap.
    void reconnect(
        int missed, const std::function<void()>& before_filling = [] {}) {
        const std::size_t sent = session_->gap_notes().awaited.size();
        link_ = {};
        next_logon();
        const auto probes = session_->gap_notes().awaited;
        const int first = next_;
        next_ += missed;
        log_on(next_++);
        next("2");
        // After a stall, the poll that finds the line ended also probes it. Nobody has read that.
        if (probes.size() > sent + 1) ask_again(std::to_string(probes[sent]));
        before_filling();
        fill_gap(first, next_);
    }
    void log_out() {
        say(next_++, {'5'});
        ASSERT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
    }
    // The next Logon asks for a reset, and gets it.
    void agree_to_reset() {
        ASSERT_TRUE(resets(next_logon()));
        log_on(1, "Y");
        next_ = 2;
        settle();
    }
    void expect_gap(std::int64_t from_s, std::int64_t to_s) {
        ASSERT_EQ(gaps_.size(), 1);
        EXPECT_EQ(gaps_[0].from_ms, from_s * 1000);
        EXPECT_EQ(gaps_[0].to_ms, to_s * 1000);
    }
    void restart() { session_.emplace(settings_, saved_.first, listener(), saved_.second); }
    void stop_and_start() {
        session_->log_out();
        next("5");
        say(next_++, {'5'});
        ASSERT_TRUE(poll_until([&] { return !session_->is_leaving(); }));
        listener().begin_saving();
        restart();
    }

    int next_ = 52;
};

}  // namespace headroom::fix_venue
