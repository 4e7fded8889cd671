// A session with a venue that the test plays, message by message, on loopback.
#include "fix_venue/session.h"

#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "fix/tags.h"
#include "support/results.h"

namespace headroom::fix_venue {
namespace {

using support::eventually;
using testing::HasSubstr;
namespace tag = fix::tag;

constexpr std::int64_t reset_s = 1'800'000'000;

class VenueSession : public testing::Test, Session::Listener {
protected:
    VenueSession() {
        sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
        socklen_t size = sizeof address;
        auto* plain = reinterpret_cast<sockaddr*>(&address);
        EXPECT_EQ(bind(listener_.get(), plain, size), 0);
        EXPECT_EQ(listen(listener_.get(), 4), 0);
        getsockname(listener_.get(), plain, &size);
        settings_.address = {"127.0.0.1", ntohs(address.sin_port)};
    }

    // Both sides' next number is 50, from before the reset.
    void start() { session_.emplace(settings_, Place{50, 50, reset_s - 100}, listener()); }
    Session::Listener& listener() { return *this; }
    bool poll_until(const std::function<bool()>& holds) {
        return eventually([&] { return session_->poll(), holds(); }, 20s);
    }
    fix::Incoming next_logon() {
        poll_until([&] {
            link_ = Descriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
            return static_cast<bool>(link_);
        });
        unread_.clear();
        framer_ = {};
        return next("A");
    }
    fix::Incoming next(const std::string& type) {
        std::optional<fix::Incoming> message;
        const bool has_come = poll_until([&] {
            std::array<char, 4096> block{};
            unread_.append(block.data(), std::max(0L, read(link_.get(), block.data(), 4096)));
            std::string_view rest = unread_;
            message = framer_.take(rest).message;
            unread_ = std::string(rest);
            return message && message->field(tag::msg_type) == type;
        });
        if (!has_come) throw std::runtime_error("no message of type " + type);
        return message.value_or(fix::Incoming{});
    }
    void say(int sequence, const fix::Outgoing& message) {
        const std::string time = fix::timestamp_of(wall_us());
        const std::string text = fix::encode({"VENUE", "FIRM", sequence, time}, message);
        send(link_.get(), text.data(), text.size(), MSG_NOSIGNAL);
    }
    void log_on(int sequence, const char* resets = "") {
        say(sequence, {'A', {{tag::heart_bt_int, "30"}, {tag::reset_seq_num_flag, resets}}});
    }
    void answer_test(int sequence) {
        say(sequence, {'0', {{tag::test_req_id, next("1").field(tag::test_req_id)}}});
    }
    void get_in_step() {
        start();
        next_logon();
        log_on(50);
        answer_test(51);
        ASSERT_TRUE(poll_until([&] { return session_->is_prompt(); }));
    }
    static bool resets(const fix::Incoming& logon) {
        return logon.field(tag::reset_seq_num_flag) == "Y";
    }

    Descriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
    Descriptor link_;
    SessionSettings settings_{
        .name = "test", .sender = "FIRM", .target = "VENUE", .resets_s = {reset_s}};
    std::optional<Session> session_;
    std::int64_t wall_s_ = reset_s - 10;
    int reports_ = 0;
    int socket_ = -1;  // The session's.
    std::string alerts_;

private:
    void on_message(const Session& /*from*/, const fix::Incoming& /*message*/) override {
        ++reports_;
    }
    void save_places() override {}
    void watch(int descriptor) override { socket_ = descriptor; }
    void log(adapter::Level level, std::string_view text) override {
        if (level == adapter::Level::alert) alerts_ += text;
    }
    std::int64_t wall_us() override { return wall_s_ * 1'000'000; }

    fix::Framer framer_;
    std::string unread_;
};

TEST_F(VenueSession, CollectsWhatItMissedBeforeItsDailyReset) {
    wall_s_ = reset_s + 10;
    start();
    ASSERT_FALSE(resets(next_logon()));
    log_on(51);
    next("2");
    say(50, {'8', {{tag::poss_dup_flag, "Y"}}});
    answer_test(52);
    next("5");
    EXPECT_EQ(reports_, 1);
    say(53, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    answer_test(2);
    EXPECT_TRUE(poll_until([&] { return session_->is_in_step(); }));
    EXPECT_EQ(session_->place().next_incoming, 3);
}

TEST_F(VenueSession, ResetsIfTheVenueHasStartedTheDayByItself) {
    wall_s_ = reset_s + 10;
    settings_.is_drop_copy = true;
    start();
    next_logon();
    log_on(1);
    ASSERT_TRUE(resets(next_logon()));
    log_on(1, "Y");
    next("1");
    EXPECT_THAT(alerts_, HasSubstr("reset before it was in step"));
}

TEST_F(VenueSession, ResetsIfTheVenueKeepsHangingUpOnTheOldNumbers) {
    wall_s_ = reset_s + 10;
    start();
    for (int count = 0; count < 3; ++count) {
        ASSERT_FALSE(resets(next_logon()));
        link_ = {};
    }
    EXPECT_TRUE(resets(next_logon()));
}

TEST_F(VenueSession, KnowsALogoutFromABreak) {
    get_in_step();
    EXPECT_FALSE(session_->was_logged_out());
    say(52, {'5'});
    EXPECT_TRUE(poll_until([&] { return session_->was_logged_out(); }));
}

TEST_F(VenueSession, OnlyAnUndeliveredOrderMakesItImpatient) {
    const auto patience_ms = [&] {
        unsigned value = 0;
        socklen_t size = sizeof value;
        getsockopt(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, &value, &size);
        return value;
    };
    get_in_step();
    session_->send({'F', {{tag::cl_ord_id, "A"}}}, false);
    EXPECT_GT(patience_ms(), 1000);
    session_->send({'D', {{tag::cl_ord_id, "B"}}}, true);
    EXPECT_LT(patience_ms(), 1000);
    EXPECT_TRUE(poll_until([&] { return patience_ms() > 1000; }));
}

TEST_F(VenueSession, KeepsItsNumbersUntilTheVenueAgreesToAReset) {
    get_in_step();
    wall_s_ = reset_s + 10'000;
    next("5");
    say(52, {'5'});
    ASSERT_TRUE(resets(next_logon()));
    EXPECT_EQ(session_->place().next_incoming, 53);
    say(53, {'5', {{tag::text, "SendingTime accuracy problem"}}});
    wall_s_ = reset_s - 5;
    const fix::Incoming logon = next_logon();
    EXPECT_FALSE(resets(logon));
    EXPECT_GT(std::stoi(logon.field(tag::msg_seq_num)), 52);
}

TEST_F(VenueSession, AGapInTheDropCopyRaisesAnAlert) {
    settings_.is_drop_copy = true;
    get_in_step();
    say(52, {'4', {{tag::new_seq_no, "54"}}});
    EXPECT_TRUE(poll_until([&] { return session_->take_suspicion(); }));
    EXPECT_THAT(alerts_, HasSubstr("skipped its messages 52 to 53"));
}

TEST_F(VenueSession, ASilentDropCopyIsProbed) {
    settings_.is_drop_copy = true;
    get_in_step();
    ASSERT_TRUE(poll_until([&] { return !session_->is_prompt(); }));
    answer_test(52);
    EXPECT_TRUE(poll_until([&] { return session_->is_prompt(); }));
}

// The session isn't polled during the cut, as if its process were paused.
TEST_F(VenueSession, AnOrderIsNotDeliveredAfterACut) {
    get_in_step();
    sock_filter drop_all{BPF_RET, 0, 0, 0};
    const sock_fprog filter{1, &drop_all};
    ASSERT_EQ(setsockopt(link_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
    session_->send({'D', {{tag::cl_ord_id, "LATE"}}}, true);
    pollfd own{socket_, POLLERR, 0};
    EXPECT_EQ(::poll(&own, 1, 5000), 1);
}

}  // namespace
}  // namespace headroom::fix_venue
