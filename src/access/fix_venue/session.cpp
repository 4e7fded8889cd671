#include "fix_venue/session.h"

#include "base/parse.h"
#include "fix/messages.h"
#include "fix_codec/dictionary.h"
#include "runtime/clock.h"

namespace headroom::fix_venue {
namespace {

namespace tag = fix::tag;

constexpr int username_tag = 553;
constexpr Duration logon_patience = 10s;
constexpr int reads_per_poll_max = 32;  // The answers to a gateway's largest batch.
constexpr int logons_before_reset = 3;
constexpr Duration pause_min = 250ms;
constexpr Duration pause_max = 5s;
constexpr Duration answer_patience = 500ms;
// A silent drop copy must be told from a cut one well within a fill's 2 s.
constexpr Duration probe_after = 750ms;
constexpr Duration gap_patience = 2s;
constexpr Duration gap_patience_before_reset = 10s;
constexpr Duration queue_patience = 250ms;  // For what a venue sends behind its Logon.
constexpr Duration write_patience = 100ms;
// Heartbeats and cancels must go on while nothing can be saved.
constexpr Duration save_patience = write_patience / 2;
// An outgoing number must be saved before it is used. Setting many aside spares a wait for each,
// and costs one gap fill after a crash. A busy session takes enough to outlast a slow save.
constexpr fix::Sequence set_aside_min = 256;
constexpr fix::Sequence set_aside_max = 65'536;
constexpr Duration set_aside_for = 100ms;

// A TestReqID is a round and the request's own number.
std::optional<fix::Sequence> test_answered_by(const fix::Incoming& message) {
    const std::string_view id = message.field(tag::test_req_id);
    const std::size_t dash = id.find('-');
    if (message.field(tag::msg_type) != "0" || dash == std::string_view::npos) return std::nullopt;
    return parse_number<fix::Sequence>(id.substr(dash + 1));
}

Bytes bytes_of(const std::string& text) {
    return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

bool is_sequence_reset(const fix::Incoming* message) {
    return message != nullptr && message->field(tag::msg_type) == "4";
}

// Nothing of such a session counts: neither its numbers, nor the trades behind its Logon.
Result<> check_venues_logon(const fix::Incoming& logon, const SessionSettings& settings) {
    if (logon.field(tag::test_message_indicator) == "Y" && !settings.is_test) {
        return failure(
            "its Logon says that it is a test session; to trade on one, set test_session = true");
    }
    if (const std::string& version = logon.field(tag::begin_string); version != fix::begin_string)
        return failure("its Logon has the BeginString {:?}, and not {}", version,
                       fix::begin_string);
    if (logon.field(tag::sender_comp_id) != settings.target ||
        logon.field(tag::target_comp_id) != settings.sender) {
        return failure("its Logon has the CompIDs of another session: from {:?} to {:?}",
                       logon.field(tag::sender_comp_id), logon.field(tag::target_comp_id));
    }
    return {};
}

}  // namespace

Session::Session(SessionSettings settings, Place place, Listener& listener, GapNotes notes)
    : settings_(std::move(settings)),
      listener_(listener),
      place_(place),
      engine_(settings_.sender, settings_.target, numbers_, *this,
              [&listener] { return listener.wall_us(); }),
      gaps_(std::move(notes)) {
    numbers_.next_incoming = place.next_incoming;
    numbers_.next_outgoing = place.unused_from;
}

void Session::poll() {
    const Instant now = runtime::now();
    if (!broken_ && !has_called_) dial(now);
    if (!broken_ && has_called_) {
        read(now);
        for (int count = 1; count < reads_per_poll_max && line_->may_have_more() && !broken_;
             ++count)
            read(now);
        engine_.tick(now);
        watch_gap(now);
        test(now);
        flush();
    }
    if (line_ && !is_logged_on_ && now - dial_at_ > logon_patience) on_disconnect("no answer");
    if (order_unsent_since_ < now - write_patience) on_disconnect("it has stopped reading");
    if (is_in_step_ && is_reset_due() && engine_.is_logged_on()) leave_for_reset();
    if (broken_) hang_up(now);
    if (is_logged_on_ && !saving_unused_from_ &&
        place_.unused_from - numbers_.next_outgoing < spare_ + set_aside_ / 2) {
        set_numbers_aside(now);
    }
}

void Session::set_numbers_aside(Instant now) {
    const bool is_busy = is_in_step_ && now - std::exchange(set_aside_at_, now) < set_aside_for;
    set_aside_ =
        std::clamp(is_busy ? 2 * set_aside_ : set_aside_ / 2, set_aside_min, set_aside_max);
    place_.unused_from = std::max(saved_unused_from_, numbers_.next_outgoing + spare_ + set_aside_);
    saving_unused_from_ = {place_.unused_from, listener_.begin_saving()};
}

bool Session::is_reset_due() const {
    return settings_.hours.has_reset_between(place_.logon_s, wall_ms() / 1000);
}

// A drop copy may have been cut a while ago, and only an answer shows that nothing is missing. With
// none, the next call has the old numbers. That one has only just got in step, and needs no answer.
void Session::leave_for_reset() {
    if (!settings_.is_drop_copy || called_after_reset_time_) may_reset_ = true;
    engine_.log_out("the reset of the numbers");
    leaves_for_reset_ = true;
    is_in_step_ = false;
}

void Session::dial(Instant now) {
    if (now < dial_at_) return;
    if (!line_) {
        line_.emplace(settings_, [this](int descriptor) { listener_.watch(descriptor); });
        dial_at_ = now;
    }
    const auto connected = line_->connect();
    if (!connected) return on_disconnect(connected.error());
    if (!*connected) return;
    has_called_ = true;
    called_after_reset_time_ = place_.logon_s != 0 && is_reset_due();
    called_while_open_ = is_venue_open_;
    const bool may_reset = std::exchange(may_reset_, false);
    // A drop copy's old numbers may still bring the trades that were missed.
    const bool resets =
        (settings_.reset_on_logon && !settings_.is_drop_copy) || (may_reset && wants_reset());
    if (resets) {
        before_reset_ = {numbers_.next_incoming, numbers_.next_outgoing, place_.logon_s};
        place_ = {.logon_s = place_.logon_s};
        save_before_sending();
        sent_.clear();
    }
    if (settings_.is_drop_copy && !resets)
        gaps_.on_call(numbers_.next_outgoing, called_after_reset_time_);
    if (settings_.is_drop_copy) save_before_sending();
    engine_.call(now, settings_.heartbeat, resets,
                 {{username_tag, settings_.username}, {tag::password, settings_.password}});
}

void Session::read(Instant now) {
    const auto status = line_->read(input_);
    std::string_view rest(reinterpret_cast<const char*>(input_.bytes().data()), input_.size());
    while (!broken_) {
        const fix::Sequence first = numbers_.next_incoming;
        bool skips = is_sequence_reset(engine_.next_early());
        if (!engine_.catch_up()) {
            const fix::Framer::Cut cut = framer_.take(rest);
            if (!cut.complete) break;
            skips = is_sequence_reset(cut.message);
            if (cut.message != nullptr) receive(now, *cut.message);
        }
        if (skips && numbers_.next_incoming > first) note_skipped(first, numbers_.next_incoming);
        place_.next_incoming = numbers_.next_incoming;
    }
    input_.consume(input_.size() - rest.size());
    if (low_logon_ && !broken_ && now - heard_at_ > queue_patience) {
        engine_.receive(now, *std::exchange(low_logon_, std::nullopt));
    }
    if (leaves_for_reset_ && line_->has_ended() && !broken_ && !has_gap() && input_.empty()) {
        may_reset_ = true;
    }
    if (!status) on_disconnect(status.error());
}

void Session::receive(Instant now, const fix::Incoming& message) {
    const std::string& type = message.field(tag::msg_type);
    if (type == "A") {
        if (const auto sound = check_venues_logon(message, settings_); !sound)
            return on_disconnect(sound.error());
    }
    if (low_logon_) return receive_behind_low_logon(message);
    unanswered_since_ = Instant::max();
    is_slow_ = false;
    heard_at_ = now;
    const bool is_next = fix::sequence_in(message, tag::msg_seq_num) == numbers_.next_incoming;
    if (settings_.is_drop_copy) note_answer(message);
    note_clock(message);
    if (!is_logged_on_) {
        note_answer_to_logon(message);
        if (low_logon_) return;
    } else if (type == "A" && message.field(tag::reset_seq_num_flag) == "Y") {
        note_reset(/*is_seamless=*/is_in_step_ && !has_gap());
        sent_.clear();
        unsaved_output_.clear();
        begin_round();
    }
    if (type != "4")
        highest_seen_ = std::max(highest_seen_, fix::sequence_in(message, tag::msg_seq_num));
    if (is_in_step_ && is_next && settings_.is_drop_copy)
        gaps_.on_heard_in_step(message, wall_ms());
    if (is_in_step_ && type == "5") was_logged_out_ = is_next;
    if (leaves_for_reset_ && type == "5" && is_next) may_reset_ = true;
    engine_.receive(now, message);
    if (const fix::Sequence wanted = knows_first_wanted_ ? 0 : first_wanted_by(message);
        wanted > 0 && engine_.is_logged_on())
        note_first_wanted(wanted);
    if (is_logged_on_ || !engine_.is_logged_on()) return;
    is_logged_on_ = true;
    if (line_) line_->keep_address();
    was_logged_out_ = follows_venues_reset_ = false;
    unanswered_logons_ = 0;
    test_at_ = now;
}

// A reset would wipe it, and whatever else the venue has queued.
void Session::receive_behind_low_logon(const fix::Incoming& message) {
    if (first_wanted_by(message) == 1) follows_venues_reset_ = may_reset_ = true;
    if (settings_.is_drop_copy && !fix::is_session_type(message.field(tag::msg_type)))
        on_application(message);
}

void Session::note_answer_to_logon(const fix::Incoming& message) {
    const bool is_logon = message.field(tag::msg_type) == "A";
    const bool is_reset = before_reset_ || message.field(tag::reset_seq_num_flag) == "Y";
    const bool is_behind = fix::sequence_in(message, tag::msg_seq_num) < numbers_.next_incoming;
    if (!is_logon || (is_behind && !is_reset)) {
        // The venue has begun a day or a week by itself. Other low numbers may be a standby's.
        if (is_logon && (was_logged_out_ || fix::sequence_in(message, tag::msg_seq_num) == 1 ||
                         first_wanted_by(message) == 1)) {
            follows_venues_reset_ = true;
        }
        may_reset_ = !before_reset_ && wants_reset();
        if (is_logon) low_logon_ = message;
        if (!is_logon && !before_reset_) listener_.on_refusal(message);
        return;
    }
    if (is_reset) note_reset(/*is_seamless=*/false);
    // A first Logon that is taken has the numbers of the venue's present day.
    if (is_reset || place_.logon_s == 0 || !is_reset_due())
        place_.logon_s = listener_.wall_us() / 1'000'000;
    if (std::exchange(before_reset_, std::nullopt)) save_before_sending();
}

void Session::note_clock(const fix::Incoming& message) {
    const auto sent_us = fix::parse_timestamp(message.field(tag::sending_time));
    const auto lead =
        std::chrono::ceil<std::chrono::seconds>((sent_us.value_or(0) - listener_.wall_us()) * 1us);
    if (lead > clock_lead_s_ * 1s && lead <= fix::Engine::skew_max)
        clock_lead_s_ = static_cast<std::int32_t>(lead.count());
}

void Session::note_answer(const fix::Incoming& message) {
    gaps_.on_message(message, numbers_.next_incoming);
    if (const auto sequence = test_answered_by(message)) gaps_.on_answered(*sequence);
}

// A venue that wants the first message of all may have begun its numbers again.
void Session::note_first_wanted(fix::Sequence wanted) {
    if (std::exchange(knows_first_wanted_, true)) return;
    first_wanted_ = wanted > 1 ? static_cast<std::uint64_t>(wanted) : UINT64_MAX;
}

// It is seamless if it comes on a connection that has just brought all that was before it.
void Session::note_reset(bool is_seamless) {
    highest_seen_ = 0;
    suspects_loss_ = has_been_reset_ = true;
    note_first_wanted(0);
    Gap gap = gaps_.on_reset(wall_ms());
    if (settings_.is_drop_copy && !is_seamless) listener_.on_gap(std::move(gap));
}

// A reset that follows at once has a gap of its own. Without one, other exchanges trade on for as
// long as the numbers don't fit.
void Session::tell_open_gap() {
    const auto gap = gaps_.open_gap(wall_ms());
    if (!gap || may_reset_ || settings_.hours.is_quiet(gap->from_ms / 1000, gap->to_ms / 1000))
        return;
    if (!std::exchange(has_told_open_gap_, true)) listener_.on_gap(*gap);
}

void Session::note_skipped(fix::Sequence first, fix::Sequence end) {
    suspects_loss_ = true;
    if (!settings_.is_drop_copy) return;
    for (const fix::Incoming& early : gaps_.on_skipped(first, end)) on_application(early);
    if (is_in_step_ && gaps_.notes().skipped != 0) begin_round();
}

// A message that is garbled each time it is sent holds up all that follow, until a reset.
void Session::watch_gap(Instant now) {
    const fix::Sequence awaited = has_gap() ? numbers_.next_incoming : 0;
    if (std::exchange(stuck_at_, awaited) != awaited) {
        stuck_since_ = now;
        has_told_of_gap_ = false;
    }
    if (awaited == 0 || now - stuck_since_ < gap_patience) return;
    if (!std::exchange(has_told_of_gap_, true)) {
        listener_.log(
            adapter::Level::alert,
            fmt::format("{}: the venue's message {} is missing or garbled, and new orders "
                        "are refused until it comes",
                        name(), awaited));
    }
    if (now - stuck_since_ < gap_patience_before_reset || !wants_reset()) return;
    may_reset_ = true;
    on_disconnect("a gap was not filled");
}

void Session::begin_round() {
    is_in_step_ = false;
    ++round_;
    test_at_ = {};
}

void Session::test(Instant now) {
    if (!engine_.is_logged_on()) return;
    is_slow_ = unanswered_since_ < now - answer_patience;
    const bool probes = settings_.is_drop_copy && now - heard_at_ > probe_after;
    if (!saving_test_ && ((is_prompt() && !probes) || now < test_at_)) return;
    const fix::Sequence sequence = numbers_.next_outgoing;
    if (settings_.is_drop_copy) {
        // After a crash, its answer would be a gap that nothing explains.
        if (!saving_test_) {
            gaps_.await(sequence);
            saving_test_ = {sequence, listener_.begin_saving()};
        }
        if (!listener_.is_saved(saving_test_->begun)) {
            is_slow_ = is_slow_ || now - heard_at_ > probe_after + answer_patience;
            return;
        }
        saving_test_.reset();
        now = runtime::now();
    }
    test_at_ = now + answer_patience;
    if (probes) unanswered_since_ = std::min(unanswered_since_, now);
    engine_.send({'1', {{tag::test_req_id, fmt::format("{}-{}", round_, sequence)}}});
}

void Session::on_session(const fix::Incoming& message) {
    const std::string& type = message.field(tag::msg_type);
    if (type == "3") return listener_.on_message(*this, message);
    if (type == "2") return begin_round();
    const auto answered = test_answered_by(message);
    if (!answered || !message.field(tag::test_req_id).starts_with(fmt::format("{}-", round_)))
        return;
    if (auto gap = gaps_.judge(*answered, wall_ms()); gap && settings_.is_drop_copy) {
        listener_.on_gap(std::move(*gap));
    }
    gaps_.on_heard_in_step(message, wall_ms());
    if (is_in_step_) return;
    if (first_question_ && questioned_in_ != round_) {
        engine_.send(*first_question_);
        begin_round();
        questioned_in_ = round_;
        return;
    }
    first_question_.reset();
    note_first_wanted(0);
    is_in_step_ = true;
    has_told_open_gap_ = false;
    pause_ = {};
    last_complaint_.clear();
    listener_.log(adapter::Level::info, name() + ": in step with " + settings_.address.text());
}

bool Session::on_application(const fix::Incoming& message) {
    listener_.on_message(*this, message);
    return true;
}

void Session::send(const fix::Outgoing& message, bool is_order) {
    if (!is_in_step_) return;
    Sent sent{.type = message.type};
    for (const fix::Field& field : message.fields) {
        if (field.tag == tag::cl_ord_id) sent.id = field.value;
        if (field.tag == tag::orig_cl_ord_id) sent.replaces = field.value;
    }
    add(std::move(sent), message.whole_type(), fix::Body().add_fields(message).text(), is_order);
    flush();
}

void Session::add(Sent sent, std::string_view type, std::string_view fields, bool is_order) {
    if (!is_in_step_) return;
    if (unanswered_since_ == Instant::max()) unanswered_since_ = runtime::now();
    if (is_order && order_unsent_since_ == Instant::max()) order_unsent_since_ = runtime::now();
    sent.sequence = numbers_.next_outgoing;
    is_adding_request_ = is_order || sent.type == 'F';
    sent_.push_back(std::move(sent));
    engine_.send(type, fields);
    is_adding_request_ = false;
}

const Sent& Session::refused_by(const fix::Incoming& message) const {
    static const Sent none;
    const fix::Sequence sequence = fix::sequence_in(message, tag::ref_seq_num);
    const auto found = std::ranges::lower_bound(sent_, sequence, {}, &Sent::sequence);
    return found != sent_.end() && found->sequence == sequence ? *found : none;
}

void Session::write(const std::string& text) {
    if (saving_test_) {
        gaps_.on_answered(saving_test_->number);  // This has taken its number.
        saving_test_.reset();
        save_before_sending();
    }
    if (saves_before_others_ && !is_adding_request_) {
        saving_other_ = {listener_.begin_saving(),
                         saving_other_ ? saving_other_->second : runtime::now()};
    }
    if (!waits_for_save() && numbers_.next_outgoing <= saved_unused_from_)
        return output_.append(bytes_of(text));
    unsaved_output_.emplace_back(numbers_.next_outgoing, text);
}

void Session::save_before_sending() {
    saved_unused_from_ = 0;
    saving_unused_from_.reset();
}

void Session::take_saved_numbers() {
    if (waits_for_save() && !saving_unused_from_) set_numbers_aside(runtime::now());
    if (!saving_unused_from_ || !listener_.is_saved(saving_unused_from_->begun)) return;
    saved_unused_from_ = saving_unused_from_->number;
    saving_unused_from_.reset();
    for (; waits_for_save() && unsaved_output_.front().first <= saved_unused_from_;
         unsaved_output_.pop_front()) {
        output_.append(bytes_of(unsaved_output_.front().second));
    }
}

void Session::flush() {
    if (!line_) return;
    take_saved_numbers();
    if (order_unsent_since_ < runtime::now() - write_patience) {
        return on_disconnect("an order could not be sent in time");
    }
    if (saving_other_ && !broken_ && !listener_.is_saved(saving_other_->first) &&
        runtime::now() - saving_other_->second < save_patience) {
        return;
    }
    saving_other_.reset();
    if (const auto written = line_->write(output_, order_unsent_since_ != Instant::max()); !written)
        on_disconnect(written.error());
    if (output_.empty() && !waits_for_save()) order_unsent_since_ = Instant::max();
}

void Session::on_disconnect(std::string cause) {
    if (!broken_) broken_ = std::move(cause);
    is_in_step_ = false;
}

void Session::hang_up(Instant now) {
    engine_.disconnect({});
    if (order_unsent_since_ != Instant::max() || line_->has_undelivered()) {
        line_->abandon_unsent();
    } else if (has_called_) {
        flush();  // It may hold a Logout.
    }
    const std::string complaint =
        fmt::format("{}: no session with {}: {}", name(), settings_.address.text(), *broken_);
    if (std::exchange(last_complaint_, complaint) != complaint && !is_stopping_) {
        listener_.log(adapter::Level::alert, complaint);
    }
    // Some venues refuse the last day's numbers without a word.
    if (has_called_ && !waits_for_save() && !is_logged_on_ && !before_reset_ && wants_reset() &&
        ++unanswered_logons_ >= logons_before_reset && called_while_open_) {
        may_reset_ = true;
        unanswered_logons_ = 0;
    }
    for (const auto& [next, text] : unsaved_output_) {
        if (!before_reset_) gaps_.on_answered(next - 1);  // No answer to it can come.
    }
    if (before_reset_) {
        place_ = *std::exchange(before_reset_, std::nullopt);
        numbers_.next_incoming = place_.next_incoming;
        numbers_.next_outgoing = place_.unused_from;
        save_before_sending();
    }
    if (saving_test_) gaps_.on_answered(saving_test_->number);
    saving_test_ = saving_unused_from_ = std::nullopt;
    saving_other_.reset();
    line_.reset();
    gaps_.on_hang_up();
    tell_open_gap();
    highest_seen_ = stuck_at_ = 0;
    broken_.reset();
    low_logon_.reset();
    framer_ = fix::Framer(message_bytes_max);
    input_ = {};
    output_ = {};
    unsaved_output_.clear();
    clock_lead_s_ = 0;
    has_called_ = is_logged_on_ = leaves_for_reset_ = false;
    ++round_;
    unanswered_since_ = order_unsent_since_ = Instant::max();
    pause_ = std::clamp(2 * pause_, pause_min, pause_max);
    dial_at_ = now + (may_reset_ ? pause_min : pause_);
}

void Session::log_out() {
    is_stopping_ = true;
    if (!engine_.is_logged_on()) return;
    engine_.log_out({});
    flush();
}

void Session::close() { place_.unused_from = numbers_.next_outgoing; }

}  // namespace headroom::fix_venue
