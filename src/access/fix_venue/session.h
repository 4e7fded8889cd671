// One FIX session with a venue, which calls again whenever its connection breaks.
//
// It never sends a message twice, since an order must not arrive late: a ResendRequest gets a gap
// fill. So it stores only its numbers. A gap fill may also cover what was sent just before it, and
// the session is *in step* only once a later TestRequest has been answered. By then the venue has
// resent all that it kept, and has read all of ours that it ever will.
//
// A reset of the numbers throws away what the venue has kept. So the session gets in step before
// its own reset, and keeps the old numbers until the venue has agreed to the new.
#pragma once

#include <boost/circular_buffer.hpp>

#include "fix/engine.h"
#include "fix_codec/framing.h"
#include "fix_venue/gaps.h"
#include "fix_venue/line.h"
#include "fix_venue/reports.h"

namespace headroom::fix_venue {

// What outlives the process.
struct Place {
    fix::Sequence next_incoming = 1;
    fix::Sequence unused_from = 1;  // No outgoing number from here on has been sent.
    std::int64_t logon_s = 0;       // The last one, since 1970.
};

class Session final : private fix::Engine::Owner {
public:
    // A report with a thousand contra brokers has a twentieth of this.
    static constexpr std::size_t message_bytes_max = 1 << 20;

    class Listener {
    public:
        virtual ~Listener() = default;
        // Every application message, and every Reject.
        virtual void on_message(const Session& from, const fix::Incoming& message) = 0;
        // Its place() and gap_notes() are to be saved, with no wait. is_saved() is given the
        // result.
        virtual std::uint64_t begin_saving() = 0;
        virtual bool is_saved(std::uint64_t /*begun*/) { return true; }
        // Only of a drop copy.
        virtual void on_gap(Gap gap) = 0;
        // It has answered a Logon that kept the numbers.
        virtual void on_refusal(const fix::Incoming& /*logout*/) {}
        virtual void watch(int descriptor) = 0;
        virtual void log(adapter::Level level, std::string_view text) = 0;
        virtual std::int64_t wall_us() = 0;
    };

    Session(SessionSettings settings, Place place, Listener& listener, GapNotes notes = {});

    void poll();
    // An order that can't be written at once is worth less than the connection.
    void send(const fix::Outgoing& message, bool is_order);
    // The same in two steps, so that many share one write. `sent` needs no sequence number.
    void add(Sent sent, std::string_view type, std::string_view fields, bool is_order);
    void flush();
    // So many messages can then be sent while nothing can be saved.
    void keep_spare_numbers(fix::Sequence count) { spare_ = count; }
    // The next message waits for a save of all that has happened so far.
    void save_before_sending();
    // From now on so does each that is no order, amend or cancel, though only for a moment.
    void save_before_other_messages() { saves_before_others_ = true; }
    [[nodiscard]] bool waits_for_save() const { return !unsaved_output_.empty(); }
    // It is first in step once the venue has also read this.
    void begin_with(fix::Outgoing question) { first_question_ = std::move(question); }
    // A venue that is shut may hang up on a Logon as one does that wants a reset. So that counts as
    // a refusal only for a call that was made while this was true.
    void set_venue_open(bool is_open) { is_venue_open_ = is_open; }
    // Poll for as long as it is leaving, and then close it.
    void log_out();
    [[nodiscard]] bool is_leaving() const { return is_logged_on_; }
    // Gives back the outgoing numbers that were set aside.
    void close();

    [[nodiscard]] const std::string& name() const { return settings_.name; }
    [[nodiscard]] Place place() const { return before_reset_.value_or(place_); }
    [[nodiscard]] fix::Sequence next_outgoing() const { return numbers_.next_outgoing; }
    // The first number that the venue has not had from earlier processes, or the largest if that
    // can't be told. It is given once.
    std::optional<std::uint64_t> take_first_wanted() { return std::exchange(first_wanted_, {}); }
    [[nodiscard]] const GapNotes& gap_notes() const { return gaps_.notes(); }
    [[nodiscard]] bool is_logged_on() const { return is_logged_on_; }
    [[nodiscard]] bool is_in_step() const { return is_in_step_; }
    // It is in step, has no gap, and has not left a request or a probe without a word for long.
    [[nodiscard]] bool is_prompt() const { return is_in_step_ && !is_slow_ && !has_gap(); }
    // The venue ended it with a Logout while it was in step, and no Logon has succeeded since.
    [[nodiscard]] bool was_logged_out() const { return was_logged_out_; }
    // The recent request whose number the message refers to, or a blank one.
    [[nodiscard]] const Sent& refused_by(const fix::Incoming& message) const;
    // By the venue's SendingTime, rounded up. It is the most of this connection.
    [[nodiscard]] std::int32_t clock_lead_s() const { return clock_lead_s_; }
    [[nodiscard]] bool has_been_reset() const { return has_been_reset_; }
    // Whether messages of the venue may have been skipped since the last call of this.
    bool take_suspicion() { return std::exchange(suspects_loss_, false); }

private:
    struct Saving {
        fix::Sequence number = 0;
        std::uint64_t begun = 0;
    };

    void dial(Instant now);
    void read(Instant now);
    void receive(Instant now, const fix::Incoming& message);
    void receive_behind_low_logon(const fix::Incoming& message);
    void note_answer_to_logon(const fix::Incoming& message);
    void note_answer(const fix::Incoming& message);
    void note_first_wanted(fix::Sequence wanted);
    void note_reset(bool is_seamless);
    void tell_open_gap();
    void note_skipped(fix::Sequence first, fix::Sequence end);
    void watch_gap(Instant now);
    void begin_round();
    void leave_for_reset();
    void test(Instant now);
    void set_numbers_aside(Instant now);
    void take_saved_numbers();
    void note_clock(const fix::Incoming& message);
    void hang_up(Instant now);
    [[nodiscard]] bool is_reset_due() const;
    [[nodiscard]] bool has_gap() const { return highest_seen_ > numbers_.next_incoming; }
    [[nodiscard]] bool wants_reset() const {
        return settings_.reset_on_logon || follows_venues_reset_ || is_reset_due();
    }
    [[nodiscard]] std::int64_t wall_ms() const { return listener_.wall_us() / 1000; }

    void write(const std::string& text) override;
    void on_disconnect(std::string cause) override;
    bool on_application(const fix::Incoming& message) override;
    void on_session(const fix::Incoming& message) override;

    const SessionSettings settings_;
    Listener& listener_;
    Place place_;
    std::optional<Place> before_reset_;  // While a Logon that asks for one is unanswered.
    fix::Sequence saved_unused_from_ = 0;
    std::optional<Saving> saving_unused_from_;
    std::optional<Saving>
        saving_test_;              // A TestRequest that is noted as awaited, and not yet sent.
    fix::Sequence set_aside_ = 0;  // The last time,
    Instant set_aside_at_;         // which was then.
    fix::Sequence spare_ = 0;
    // The last save that the output waits for, and since when it has waited.
    std::optional<std::pair<std::uint64_t, Instant>> saving_other_;
    bool saves_before_others_ = false;
    bool is_adding_request_ = false;
    std::optional<std::uint64_t> first_wanted_;
    bool knows_first_wanted_ = false;
    fix::Numbering numbers_;
    fix::Engine engine_;
    Gaps gaps_;  // Only a drop copy's count: the venue can be asked about our own orders.
    std::optional<Line> line_;
    fix::Framer framer_{message_bytes_max};
    runtime::ByteQueue input_;
    runtime::ByteQueue output_;
    // It follows that, each message once the numbers below the first are saved as used.
    std::deque<std::pair<fix::Sequence, std::string>> unsaved_output_;
    std::optional<std::string> broken_;  // Why the line is to be hung up.
    std::string last_complaint_;
    boost::circular_buffer<Sent> sent_{16'384};
    std::optional<fix::Outgoing> first_question_;
    std::uint64_t questioned_in_ = UINT64_MAX;  // The round that followed it.
    // The venue's Logon, if its number is too low. It is refused a little later.
    std::optional<fix::Incoming> low_logon_;
    fix::Sequence highest_seen_ = 0;
    fix::Sequence stuck_at_ = 0;  // The number that a gap has waited for,
    Instant stuck_since_;         // and since when.
    bool has_told_of_gap_ = false;
    bool has_told_open_gap_ = false;
    bool may_reset_ = false;  // The last call got in step, or its old numbers were refused.
    bool follows_venues_reset_ = false;  // It has begun its numbers again by itself.
    bool called_after_reset_time_ = false;
    bool is_venue_open_ = true;
    bool called_while_open_ = false;
    bool leaves_for_reset_ = false;
    bool was_logged_out_ = false;
    int unanswered_logons_ = 0;  // In a row.
    std::int32_t clock_lead_s_ = 0;
    bool has_been_reset_ = false;
    bool has_called_ = false;
    bool is_logged_on_ = false;
    bool is_in_step_ = false;
    bool is_slow_ = false;
    bool is_stopping_ = false;
    bool suspects_loss_ = false;
    std::uint64_t round_ = 0;  // Only an answer to a TestRequest of this round counts.
    Instant dial_at_;
    Duration pause_{};
    Instant test_at_;
    Instant heard_at_;
    Instant unanswered_since_ = Instant::max();
    Instant order_unsent_since_ = Instant::max();
};

}  // namespace headroom::fix_venue
