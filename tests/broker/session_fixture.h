// A session with a venue that the test plays, message by message, on loopback.
#pragma once

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <numeric>

#include "fix_codec/tags.h"
#include "fix_venue/session.h"
#include "support/results.h"

namespace headroom::fix_venue {

using support::eventually;
using testing::HasSubstr;
namespace tag = fix::tag;

inline constexpr std::int64_t reset_s = 1'800'000'000;  // 08:00 UTC on a Friday.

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
    bool take_call() {
        Descriptor call(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
        if (!call) return false;
        link_ = std::move(call);
        unread_.clear();
        framer_ = {};
        return true;
    }
    fix::Incoming next_logon() {
        poll_until([&] { return link_ = {}, take_call(); });
        return next("A");
    }
    std::optional<fix::Incoming> take_message() {
        std::array<char, 4096> block{};
        unread_.append(block.data(), std::max(0L, read(link_.get(), block.data(), 4096)));
        std::string_view rest = unread_;
        const fix::Incoming* message = framer_.take(rest).message;
        unread_ = std::string(rest);
        return message != nullptr ? std::optional(*message) : std::nullopt;
    }
    fix::Incoming next(const std::string& type) {
        std::optional<fix::Incoming> message;
        const bool has_come = poll_until([&] {
            message = take_message();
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
    // The same with another text in place of `ours`.
    void say_but(int sequence, const fix::Outgoing& message, std::string_view ours,
                 std::string_view other) {
        const std::string time = fix::timestamp_of(wall_us());
        std::string text = fix::encode({"VENUE", "FIRM", sequence, time}, message);
        text.replace(text.find(ours), ours.size(), other).resize(text.rfind("10="));
        text += fmt::format("10={:03}\x01", std::accumulate(text.begin(), text.end(), 0) % 256);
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
    SessionSettings settings_{.name = "test",
                              .sender = "FIRM",
                              .target = "VENUE",
                              .hours = {.reset = Moment::parse("08:00")}};
    std::optional<Session> session_;
    std::int64_t wall_s_ = reset_s - 10;
    bool can_save_ = true;
    int reports_ = 0;
    fix::Incoming last_report_;
    int socket_ = -1;  // The session's.
    std::string losses_;
    std::vector<Gap> gaps_;
    std::pair<Place, GapNotes> saved_;

private:
    void on_message(const Session& /*from*/, const fix::Incoming& message) override {
        last_report_ = message;
        ++reports_;
    }
    std::uint64_t begin_saving() override {
        if (can_save_) saved_ = {session_->place(), session_->gap_notes()};
        return 0;
    }
    bool is_saved(std::uint64_t /*begun*/) override { return can_save_; }
    void on_gap(Gap gap) override { losses_ += gap.cause, gaps_.push_back(gap); }
    void watch(int descriptor) override { socket_ = descriptor; }
    void log(adapter::Level /*level*/, std::string_view /*text*/) override {}
    std::int64_t wall_us() override { return wall_s_ * 1'000'000; }

    fix::Framer framer_;
    std::string unread_;
};

}  // namespace headroom::fix_venue
