// FIX 4.4's session layer, on either side: logon, heartbeats, sequence numbers and
// resending.
//
// It has no socket or thread. Its timers run on elapsed time: the wall clock only stamps messages
// and judges the client's stamps. Whatever is long, such as a resend, is done in steps that its
// owner asks for, so that other clients get their turns. journal/fix-engine.md says why it isn't
// QuickFIX.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "base/result.h"
#include "base/units.h"
#include "fix/resend.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/writer.h"

namespace headroom::fix {

// Microseconds since 1970.
using WallClock = std::function<std::int64_t()>;

class Engine {
public:
    static constexpr int heartbeat_s_max = 300;
    static constexpr std::chrono::seconds skew_max{120};
    static constexpr Duration logout_wait = 2s;
    // A client that has had our Logon for so long, and asked for no resend, has seen no gap.
    static constexpr Duration gap_seen_within = 2s;
    // Messages that wait behind a gap. Any more are dropped, and asked for again.
    static constexpr std::size_t early_max = 1000;

    class Owner {
    public:
        virtual ~Owner() = default;
        virtual void write(const std::string& text) = 0;
        // `cause` is for the log, and empty after an orderly Logout.
        virtual void on_disconnect(std::string cause) = 0;
        // Well formed, in sequence, once each. False if the type is not supported.
        virtual bool on_application(const Incoming& message) = 0;
        // Each Heartbeat, Reject and ResendRequest.
        virtual void on_session(const Incoming& /*message*/) {}
        // Each that an acceptor takes.
        virtual void on_logon(const Incoming& /*logon*/) {}
        // The other side won't send this message, nor perhaps some after it.
        virtual void on_skipped(Sequence /*first*/) {}
    };

    Engine(std::string own_name, std::string peer_name, Numbering& store, Owner& owner,
           WallClock wall_us);

    // Why a Logon can't be taken, other than for its names or its sequence number.
    [[nodiscard]] Result<> check_logon(const Incoming& logon) const;
    // Call it, with one that has passed, when a connection begins.
    void log_on(Instant now, const Incoming& logon);
    // The initiator calls this instead. It is given every application message, even a flawed one,
    // as rejecting the report of a trade would not undo the trade.
    void call(Instant now, std::chrono::seconds heartbeat, bool resets, std::vector<Field> fields);
    [[nodiscard]] bool is_logged_on() const { return state_ == State::active; }
    // The other side has said nothing since a TestRequest, on this connection or the last.
    [[nodiscard]] bool is_unanswered() const { return tested_; }
    [[nodiscard]] const std::optional<Resend>& resend() const { return resend_; }
    void log_out(const std::string& cause);
    void disconnect(std::string cause);
    // Does one step of what must precede the next input. False if there is none.
    bool catch_up();
    // The message that waited behind a gap, and that catch_up() will take next.
    [[nodiscard]] const Incoming* next_early() const;
    void receive(Instant now, const Incoming& message);
    void tick(Instant now);
    // While nobody is logged on, the message is only numbered and kept, for a later resend.
    void send(std::string_view type, std::string_view fields, bool lasts = false);
    void send(const Outgoing& message);
    // The other side's machine has so many of the bytes that were written since its first Logon.
    void on_delivered(std::uint64_t bytes);

private:
    enum class State : std::uint8_t {
        away,
        calling,  // It has sent the first Logon.
        active,
        leaving,  // It has sent a Logout, and an acceptor takes nothing but the client's.
    };

    struct Written {
        std::uint64_t end = 0;  // In the connection's bytes.
        Sequence sequence = 0;
    };

    struct EarlyLogout {
        Sequence sequence = 0;
        Instant came;
    };

    void write(Sequence sequence, const std::string& text);
    void confirm_earlier(Sequence lacked_from);
    [[nodiscard]] std::optional<Flaw> find_fatal_flaw(const Incoming& message) const;
    void begin(Instant now, Duration heartbeat);
    void send_logon(bool resets);
    void on_answer(const Incoming& logon, Sequence sequence);
    [[nodiscard]] std::optional<Flaw> flaw_in(const Incoming& message) const;
    void on_late(const Incoming& message, Sequence sequence);
    void on_early(Sequence sequence, std::optional<Incoming> message);
    void on_next(const Incoming& message);
    void on_resend_request(const Incoming& message);
    void on_sequence_reset(const Incoming& message, Sequence sequence_min);
    void count_in(Sequence sequence);
    void ask_for_resend();
    void reject(const Incoming& message, const Flaw& flaw);
    void refuse_low_number(Sequence sequence);

    const std::string own_name_;
    const std::string peer_name_;
    Numbering& store_;
    Owner& owner_;
    WallClock wall_us_;
    Stamp stamp_;
    std::string text_;  // Of the message that is being sent.
    State state_ = State::away;
    bool initiates_ = false;
    std::vector<Field> credentials_;  // An initiator's, for each of its Logons.
    std::string leaving_cause_;
    Duration heartbeat_{};
    Instant now_;
    Instant heard_at_;
    Instant sent_at_;
    bool tested_ = false;  // A TestRequest is out.
    // By sequence. An empty one was acted on when it came, and has only to be counted.
    std::map<Sequence, std::optional<Incoming>> early_;
    // A client's that came behind a gap. It waits a little for that, which may hold a cancel.
    std::optional<EarlyLogout> early_logout_;
    Sequence asked_through_ = 0;  // A ResendRequest of ours covers the numbers below this.
    Sequence asked_from_ = 0;
    Instant gap_moved_at_;
    std::optional<Resend> resend_;
    std::vector<std::pair<Sequence, std::string>> held_;  // New messages, which follow the resend.
    std::uint64_t written_bytes_ = 0;
    std::deque<Written> undelivered_;
    // Of our Logon, until the client has shown what it lacks of the messages before it.
    Sequence logon_sequence_ = 0;
    std::optional<Instant> logon_delivered_at_;
};

}  // namespace headroom::fix
