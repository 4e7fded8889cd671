#include "fix/engine.h"

#include "base/parse.h"
#include "fix/messages.h"

namespace headroom::fix {
namespace {

// Some venues resend only so many messages for each request.
constexpr Duration resend_pause_max = 1s;

void advance(Sequence& next) { next += next < std::numeric_limits<Sequence>::max() ? 1 : 0; }

bool is_set(const Incoming& message, int tag) {
    return std::string_view(message.field(tag)) == "Y";
}

}  // namespace

Engine::Engine(std::string own_name, std::string peer_name, Numbering& store, Owner& owner,
               WallClock wall_us)
    : own_name_(std::move(own_name)),
      peer_name_(std::move(peer_name)),
      store_(store),
      owner_(owner),
      wall_us_(std::move(wall_us)) {}

// Venues add tags of their own to session messages, and would never get past a Reject of those.
std::optional<Flaw> Engine::flaw_in(const Incoming& message) const {
    auto flaw = find_flaw(message);
    const bool is_stray = flaw && (flaw->defect == Defect::invalid_tag ||
                                   flaw->defect == Defect::tag_of_another_type ||
                                   flaw->defect == Defect::misplaced_tag);
    return initiates_ && is_stray ? std::nullopt : flaw;
}

Result<> Engine::check_logon(const Incoming& logon) const {
    if (const auto flaw = flaw_in(logon)) {
        return failure("{}: tag {}", flaw->text(), flaw->tag.value_or(tag::msg_type));
    }
    if (logon.field(tag::begin_string) != begin_string) {
        return failure("BeginString must be {}", begin_string);
    }
    if (sequence_in(logon, tag::msg_seq_num) < 1) return failure("MsgSeqNum must be 1 or more");
    if (number_in(logon, tag::encrypt_method) != 0) return failure("EncryptMethod must be 0");
    if (is_set(logon, tag::test_message_indicator) && !initiates_) {
        return failure("TestMessageIndicator is Y, but orders here are real");
    }
    const int heartbeat_s = number_in(logon, tag::heart_bt_int);
    if (heartbeat_s < 1 || heartbeat_s > heartbeat_s_max) {
        return failure("HeartBtInt must be 1 to {}", heartbeat_s_max);
    }
    if (const auto flaw = find_fatal_flaw(logon)) return failure("{}", flaw->text());
    return {};
}

void Engine::begin(Instant now, Duration heartbeat) {
    if (state_ == State::away) {
        written_bytes_ = 0;
        undelivered_.clear();
    }
    logon_sequence_ = 0;
    state_ = State::active;
    heard_at_ = now_ = now;
    tested_ = false;
    heartbeat_ = heartbeat;
    early_.clear();
    early_logout_.reset();
    asked_through_ = 0;
}

void Engine::call(Instant now, std::chrono::seconds heartbeat, bool resets,
                  std::vector<Field> fields) {
    initiates_ = true;
    begin(now, heartbeat);
    if (resets) store_.reset();
    credentials_ = std::move(fields);
    send_logon(resets);
    state_ = State::calling;
}

void Engine::send_logon(bool resets) {
    std::vector<Field> fields = credentials_;
    fields.insert(fields.end(), {{tag::encrypt_method, "0"},
                                 {tag::heart_bt_int, std::to_string(heartbeat_ / 1s)},
                                 {tag::reset_seq_num_flag, resets ? "Y" : ""}});
    send({'A', std::move(fields)});
}

void Engine::on_answer(const Incoming& logon, Sequence sequence) {
    if (logon.field(tag::msg_type) != "A") return disconnect("it did not answer with a Logon");
    state_ = State::active;
    if (is_set(logon, tag::reset_seq_num_flag)) store_.next_incoming = 1;
    if (sequence < store_.next_incoming) return refuse_low_number(sequence);
    // A venue that gives this sends no ResendRequest.
    const Sequence expected = sequence_in(logon, tag::next_expected_msg_seq_num);
    if (expected > 0 && expected < store_.next_outgoing - 1)
        resend_.emplace(expected, store_.next_outgoing);
    count_in(sequence);
}

void Engine::log_on(Instant now, const Incoming& logon) {
    const Sequence sequence = sequence_in(logon, tag::msg_seq_num);
    const bool resets = is_set(logon, tag::reset_seq_num_flag);
    begin(now, std::chrono::seconds(number_in(logon, tag::heart_bt_int)));
    if (!resets && sequence < store_.next_incoming) return refuse_low_number(sequence);
    const Sequence expected = resets ? 0 : sequence_in(logon, tag::next_expected_msg_seq_num);
    if (expected > store_.next_outgoing) {
        log_out(fmt::format("NextExpectedMsgSeqNum too high, expecting at most {} but received {}",
                            store_.next_outgoing, expected));
        return disconnect(leaving_cause_);
    }
    const bool has_missed = expected > 0 && expected < store_.next_outgoing;
    // Within a connection, what has been written still comes before the answer to this Logon.
    on_delivered(written_bytes_);
    owner_.on_logon(logon);
    if (resets) store_.reset();
    // A client that is asked for the numbers before it would resend what it sent before the reset.
    if (resets && !initiates_) store_.next_incoming = sequence;
    logon_sequence_ = store_.next_outgoing;
    logon_delivered_at_.reset();
    if (expected > 0) confirm_earlier(expected);
    send_logon(resets);
    if (has_missed) resend_.emplace(expected, store_.next_outgoing);
    count_in(sequence);
}

void Engine::disconnect(std::string cause) {
    if (std::exchange(state_, State::away) == State::away) return;
    early_.clear();
    resend_.reset();
    held_.clear();
    owner_.on_disconnect(std::move(cause));
}

const Incoming* Engine::next_early() const {
    const auto next = early_.find(store_.next_incoming);
    return next != early_.end() && next->second ? &*next->second : nullptr;
}

bool Engine::catch_up() {
    if (resend_) {
        const std::string& time = stamp_.of(wall_us_());
        const Resend::Repeat next = resend_->step(store_, time);
        if (next.type != '4') store_.note_resent(next.sequence);
        text_.clear();
        put_message(text_, {own_name_, peer_name_, next.sequence, time}, type_of(next.type),
                    next.fields);
        write(next.sequence, text_);
        heard_at_ = sent_at_ = now_;  // The client's input waits meanwhile.
        if (!resend_->done()) return true;
        resend_.reset();
        for (const auto& [sequence, text] : std::exchange(held_, {})) write(sequence, text);
        return true;
    }
    if (state_ == State::active && early_logout_ &&
        store_.next_incoming > early_logout_->sequence) {
        log_out({});
        return disconnect({}), true;
    }
    if (state_ != State::active || early_.empty()) return false;
    if (early_.begin()->first > store_.next_incoming) return false;
    const auto first = early_.extract(early_.begin());
    if (first.key() < store_.next_incoming) return true;
    if (first.mapped()) {
        on_next(*first.mapped());
    } else {
        count_in(first.key());
    }
    return true;
}

// After these, the client can't be taken for who it was, or its orders for fresh ones.
std::optional<Flaw> Engine::find_fatal_flaw(const Incoming& message) const {
    const std::string& sender = message.field(tag::sender_comp_id);
    const std::string& target = message.field(tag::target_comp_id);
    if ((!sender.empty() && sender != peer_name_) || (!target.empty() && target != own_name_)) {
        return Flaw{Defect::comp_id};
    }
    const auto sent_us = parse_timestamp(message.field(tag::sending_time));
    if (!sent_us) return std::nullopt;
    const std::chrono::microseconds skew(*sent_us - wall_us_());
    if (abs(skew) > skew_max) {
        return Flaw{
            Defect::sending_time, std::nullopt,
            fmt::format("SendingTime is {} s {} the gateway's clock; at most {} are allowed",
                        abs(skew) / 1s, skew > 0s ? "ahead of" : "behind", skew_max / 1s)};
    }
    if (is_set(message, tag::poss_dup_flag) &&
        parse_timestamp(message.field(tag::orig_sending_time)).value_or(0) / 1'000'000 >
            *sent_us / 1'000'000) {
        return Flaw{Defect::sending_time};
    }
    return std::nullopt;
}

void Engine::receive(Instant now, const Incoming& message) {
    heard_at_ = now_ = now;
    tested_ = false;
    const std::string_view type = message.field(tag::msg_type);
    const Sequence sequence = parse_number<Sequence>(message.field(tag::msg_seq_num)).value_or(-1);
    const bool is_next = sequence == store_.next_incoming;
    // A prompt Logout proves nothing: it may be the client's answer to a gap.
    if (type != "2" && logon_delivered_at_ && now - *logon_delivered_at_ >= gap_seen_within) {
        confirm_earlier(logon_sequence_);
    }
    if (type == "5" && !initiates_ && state_ == State::active && sequence > store_.next_incoming) {
        if (!early_logout_) early_logout_ = {sequence, now};
        return on_early(sequence, std::nullopt);
    }
    if (type == "5") {
        if (is_next) count_in(sequence);
        if (state_ == State::active) log_out({});
        return disconnect(initiates_ ? "Logout: " + message.field(tag::text) : leaving_cause_);
    }
    if (const auto flaw = initiates_ ? find_fatal_flaw(message) : std::nullopt) {
        return disconnect(flaw->text());  // Uncounted, so that it is asked for again.
    }
    if (state_ == State::calling) return on_answer(message, sequence);
    // A trade that comes before the answer to our Logout may never be sent again.
    if (state_ == State::leaving && initiates_ && is_next) return on_next(message);
    if (state_ != State::active) return;
    if (message.field(tag::begin_string) != begin_string) {
        if (is_next) count_in(sequence);
        // Once it is counted, nothing would show that a trade in it was lost.
        if (is_next && initiates_ && !is_session_type(type)) owner_.on_application(message);
        return log_out("Incorrect BeginString");
    }
    if (sequence < 0) return log_out("MsgSeqNum(34) is missing or not a number");
    if (const auto flaw = find_fatal_flaw(message)) {
        if (is_next) count_in(sequence);
        // FIX's test cases want its own words in the Reject and none in the Logout. Ours are
        // logged.
        reject(message, {flaw->defect});
        log_out({});
        leaving_cause_ = flaw->text();
        return;
    }
    // These three are acted on whatever their numbers, or two gaps could wait for each other.
    if (type == "A" && is_set(message, tag::reset_seq_num_flag) && check_logon(message)) {
        return log_on(now, message);
    }
    if (type == "4" && !is_set(message, tag::gap_fill_flag) && !flaw_in(message)) {
        return on_sequence_reset(message, store_.next_incoming);
    }
    if (type == "2" && !flaw_in(message)) {
        if (sequence < store_.next_incoming && is_set(message, tag::poss_dup_flag)) return;
        on_resend_request(message);
        return count_in(sequence);
    }
    if (is_next) return on_next(message);
    if (sequence < store_.next_incoming) return on_late(message, sequence);
    on_early(sequence, message);
}

void Engine::on_late(const Incoming& message, Sequence sequence) {
    if (!is_set(message, tag::poss_dup_flag)) return refuse_low_number(sequence);
    if (message.field(tag::msg_type) != "4" && message.field(tag::orig_sending_time).empty()) {
        reject(message, {Defect::missing_tag, tag::orig_sending_time});
    }
}

void Engine::on_early(Sequence sequence, std::optional<Incoming> message) {
    if (early_.size() < early_max) early_.emplace(sequence, std::move(message));
    if (asked_through_ > store_.next_incoming) return;
    asked_through_ = sequence;
    ask_for_resend();
}

void Engine::on_next(const Incoming& message) {
    const std::string_view type = message.field(tag::msg_type);
    count_in(store_.next_incoming);
    if (type == "0" || type == "3") owner_.on_session(message);
    if (initiates_ && !is_session_type(type)) {
        owner_.on_application(message);
    } else if (const auto flaw = flaw_in(message)) {
        reject(message, *flaw);
    } else if (type == "1") {
        send({'0', {{tag::test_req_id, message.field(tag::test_req_id)}}});
    } else if (type == "4") {
        on_sequence_reset(message, store_.next_incoming - 1);
    } else if (type == "A") {
        log_out("a Logon while logged on must be valid and have ResetSeqNumFlag");
    } else if (!is_session_type(type) && !owner_.on_application(message)) {
        send(unsupported_type(message));
    }
}

void Engine::on_resend_request(const Incoming& message) {
    const Sequence first = sequence_in(message, tag::begin_seq_no);
    const Sequence last = sequence_in(message, tag::end_seq_no);
    if (first < 1) return reject(message, {Defect::wrong_value, tag::begin_seq_no});
    if (last != 0 && last < first) return reject(message, {Defect::wrong_value, tag::end_seq_no});
    const Sequence end =
        last == 0 || last >= store_.next_outgoing ? store_.next_outgoing : last + 1;
    if (first < end) resend_.emplace(first, end);
    confirm_earlier(first);
    owner_.on_session(message);
}

void Engine::on_sequence_reset(const Incoming& message, Sequence sequence_min) {
    const Sequence next = sequence_in(message, tag::new_seq_no);
    if (next < sequence_min) return reject(message, {Defect::wrong_value});
    if (next > sequence_min) owner_.on_skipped(sequence_min);
    store_.next_incoming = std::max(store_.next_incoming, next);
    gap_moved_at_ = now_;
}

// For a message that has been dealt with.
void Engine::count_in(Sequence sequence) {
    if (sequence > store_.next_incoming) return on_early(sequence, std::nullopt);
    if (sequence < store_.next_incoming) return;
    advance(store_.next_incoming);
    gap_moved_at_ = now_;
}

void Engine::ask_for_resend() {
    asked_from_ = store_.next_incoming;
    gap_moved_at_ = now_;
    send(
        {'2', {{tag::begin_seq_no, std::to_string(store_.next_incoming)}, {tag::end_seq_no, "0"}}});
}

void Engine::tick(Instant now) {
    now_ = now;
    if (state_ == State::leaving && now - sent_at_ > logout_wait) disconnect(leaving_cause_);
    if (state_ != State::active) return;
    if (early_logout_ && now - early_logout_->came > logout_wait) {
        log_out(fmt::format("messages from MsgSeqNum {} on have not been acted on",
                            store_.next_incoming));
        return disconnect(leaving_cause_);
    }
    const Duration patience = heartbeat_ + heartbeat_ / 5;
    if (now - heard_at_ >= 2 * patience) return disconnect("it did not answer a TestRequest");
    if (now - heard_at_ >= patience && !std::exchange(tested_, true)) {
        send({'1', {{tag::test_req_id, "TEST"}}});
    }
    // The request or its answer may have been garbled, and a cancel may be waiting behind the gap.
    const bool has_had_part = initiates_ && store_.next_incoming > asked_from_;
    if (!early_.empty() && now - gap_moved_at_ >= (has_had_part ? resend_pause_max : patience))
        ask_for_resend();
    if (now - sent_at_ >= heartbeat_ && !tested_) send({'0'});
}

void Engine::reject(const Incoming& message, const Flaw& flaw) {
    send(session_reject(message, flaw));
}

void Engine::log_out(const std::string& cause) {
    send({'5', {{tag::text, cause}}});
    state_ = State::leaving;
    leaving_cause_ = cause;
}

void Engine::refuse_low_number(Sequence sequence) {
    log_out(fmt::format("MsgSeqNum too low, expecting {} but received {}", store_.next_incoming,
                        sequence));
    disconnect(leaving_cause_);
}

void Engine::send(const Outgoing& message) {
    send(message.whole_type(), Body().add_fields(message).text());
}

void Engine::send(std::string_view type, std::string_view fields, bool lasts) {
    const std::int64_t wall_us = wall_us_();
    std::string& text = text_;
    text.clear();
    put_message(text, {own_name_, peer_name_, store_.next_outgoing, stamp_.of(wall_us)}, type,
                fields);
    // A Reject may be the only answer that a client's request gets.
    if (!is_session_type(type) || (type == "3" && !initiates_)) {
        store_.keep(store_.next_outgoing, {type, fields, lasts}, wall_us, state_ == State::active);
    }
    const Sequence sequence = store_.next_outgoing;
    advance(store_.next_outgoing);
    if (state_ != State::active) return;
    sent_at_ = now_;
    if (resend_) {
        held_.push_back({sequence, text});
    } else {
        write(sequence, text);
    }
}

void Engine::write(Sequence sequence, const std::string& text) {
    owner_.write(text);
    if (initiates_) return;
    written_bytes_ += text.size();
    undelivered_.push_back({written_bytes_, sequence});
}

void Engine::on_delivered(std::uint64_t bytes) {
    const auto has_more = [&] {
        return !undelivered_.empty() && undelivered_.front().end <= bytes;
    };
    while (has_more()) {
        const Sequence first = undelivered_.front().sequence;
        Sequence end = first;
        for (; has_more() && undelivered_.front().sequence == end; advance(end))
            undelivered_.pop_front();
        store_.note_told(first, end);
        if (first <= logon_sequence_ && logon_sequence_ < end) logon_delivered_at_ = now_;
    }
}

// Or a reset on some later day would repeat what the client got just before a break.
void Engine::confirm_earlier(Sequence lacked_from) {
    store_.confirm_before(std::min(lacked_from, std::exchange(logon_sequence_, 0)));
}

}  // namespace headroom::fix
