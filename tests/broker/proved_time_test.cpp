// Plays a drop copy against a venue that trades, resets and forgets while the line is down. Each
// trade must come, or lie in a gap. HEADROOM_GAP_TURNS sets the number of breaks.
#include <netinet/tcp.h>

#include <random>

#include "base/parse.h"
#include "broker/session_fixture.h"
#include "fix/messages.h"
#include "fix_venue/bookmark.h"

namespace headroom::fix_venue {
namespace {

class ProvedTime : public VenueSession {
protected:
    void trade() {
        kept_[next_++] = ++wall_s_;
        unheard_.insert(wall_s_++);
    }
    void reset() {
        next_ = expected_ = 1;
        kept_.clear();
    }
    void serve_until_in_step() {
        ASSERT_TRUE(poll_until([&] { return !session_->is_in_step(); }));
        ASSERT_TRUE(poll_until([&] {
            if (take_call()) {
                const int on = 1;
                setsockopt(link_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
            }
            while (const auto message = take_message()) answer(*message);
            return session_->is_in_step();
        }));
    }

    std::map<int, std::int64_t> kept_;  // The times of the trades that it can resend.
    std::set<std::int64_t> unheard_;
    int next_ = 1;

private:
    void answer(const fix::Incoming& message) {
        const std::string& type = message.field(tag::msg_type);
        const int number = fix::number_in(message, tag::msg_seq_num);
        if (type == "A") {
            if (resets(message)) reset();
            log_on(next_++, resets(message) ? "Y" : "");
            if (number > expected_)
                say(next_++,
                    {'2',
                     {{tag::begin_seq_no, std::to_string(expected_)}, {tag::end_seq_no, "0"}}});
        }
        if (type == "2") resend(fix::number_in(message, tag::begin_seq_no));
        if (number != expected_) return;
        expected_ = type == "4" ? fix::number_in(message, tag::new_seq_no) : number + 1;
        if (type == "1") say(next_++, {'0', {{tag::test_req_id, message.field(tag::test_req_id)}}});
    }
    void resend(int first) {
        for (int number = first; number < next_; ++number) {
            if (kept_.contains(number)) {
                say(number, {'8', {{tag::poss_dup_flag, "Y"}}});
                unheard_.erase(kept_.at(number));
            } else {
                say(number, {'4',
                             {{tag::poss_dup_flag, "Y"},
                              {tag::gap_fill_flag, "Y"},
                              {tag::new_seq_no, std::to_string(number + 1)}}});
            }
        }
    }

    int expected_ = 1;
};

TEST_F(ProvedTime, HasNoTradeThatNeverCame) {
    const char* stated = std::getenv("HEADROOM_GAP_TURNS");
    const int turns = parse_number<int>(stated != nullptr ? stated : "").value_or(12);
    std::mt19937 random(3);
    settings_.is_drop_copy = true;
    settings_.hours = {};
    Bookmark first;
    first.begin(0, wall_s_, settings_.hours);
    session_.emplace(settings_, first.drop_copy, listener(), first.gaps);
    for (int turn = 0; turn < turns && !HasFailure(); ++turn) {
        link_ = {};
        if (turn > 0 && random() % 3 == 0)
            session_.emplace(settings_, saved_.first, listener(), saved_.second);
        const unsigned messages = next_;
        if (random() % 2 == 0) trade();
        const auto mishap = random() % 3;
        if (mishap == 0) {
            reset();
            for (auto count = random() % std::min(2 * messages, 200U); count > 0; --count) trade();
        }
        if (mishap == 1) kept_.clear();
        serve_until_in_step();
        for (const Gap& gap : std::exchange(gaps_, {}))
            unheard_.erase(unheard_.lower_bound(gap.from_ms / 1000),
                           unheard_.upper_bound(gap.to_ms / 1000));
        EXPECT_THAT(unheard_, testing::IsEmpty()) << "in turn " << turn;
    }
}

}  // namespace
}  // namespace headroom::fix_venue
