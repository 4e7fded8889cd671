#include "outside/fix_session.h"

#include "base/parse.h"
#include "fix_codec/tags.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::outside {
namespace {

namespace tag = fix::tag;

// It sends no heartbeats of its own, and answers the TestRequest that follows.
constexpr int heartbeat_s = 30;

}  // namespace

std::int64_t number_in(const fix::Incoming& message, int tag) {
    return parse_number<std::int64_t>(message.field(tag)).value_or(0);
}

void FixSession::accept(client::Socket socket) {
    hang_up();
    runtime::widen_window(socket.descriptor());
    socket_.emplace(std::move(socket));
}

void FixSession::call(client::Socket socket, std::string_view password) {
    accept(std::move(socket));
    has_called_ = true;
    body_.clear().add(tag::encrypt_method, 0).add(tag::heart_bt_int, heartbeat_s);
    body_.add(tag::password, password);
    send_own('A');
}

void FixSession::hang_up() {
    socket_.reset();
    has_called_ = is_logged_on_ = false;
    framer_ = {};
    output_.clear();
    early_.clear();
}

std::optional<std::uint32_t> FixSession::note_of(fix::Sequence sequence) const {
    if (sequence < 1 || sequence > std::ssize(notes_) || notes_[sequence - 1] == no_note) return {};
    return notes_[sequence - 1];
}

void FixSession::put(fix::Sequence sequence, char type) {
    text_.clear();
    fix::put_message(text_, {sender_, target_, sequence, stamp_.of(runtime::wall_ns() / 1000)},
                     {&type, 1}, body_.text());
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(text_.data());
    output_.insert(output_.end(), bytes, bytes + text_.size());
}

void FixSession::send_own(char type) {
    notes_.push_back(no_note);
    put(std::ssize(notes_), type);
}

void FixSession::send(std::uint32_t note) {
    notes_.push_back(note);
    if (is_logged_on_) put(std::ssize(notes_), owner_.write(note, body_.clear()));
}

void FixSession::flush() {
    if (socket_ && !socket_->send(output_)) hang_up();
}

void FixSession::receive() {
    if (!socket_) return;
    const bool is_open = socket_->receive();
    Bytes& input = socket_->input();
    std::string_view rest(reinterpret_cast<const char*>(input.data()), input.size());
    while (!rest.empty()) {
        const fix::Framer::Cut cut = framer_.take(rest);
        if (!cut.complete) break;
        if (cut.message == nullptr) throw std::runtime_error(target_ + " sent a garbled message");
        on_arrival(*cut.message);
    }
    input = input.last(rest.size());
    if (!is_open) hang_up();
}

void FixSession::on_arrival(const fix::Incoming& message) {
    const std::string_view type = message.field(tag::msg_type);
    if (type == "A") on_logon(message);
    if (type == "2")
        resend(number_in(message, tag::begin_seq_no), number_in(message, tag::end_seq_no));
    const fix::Sequence sequence = number_in(message, tag::msg_seq_num);
    if (sequence > next_incoming_) {
        if (early_.empty()) {
            body_.clear().add(tag::begin_seq_no, next_incoming_).add(tag::end_seq_no, 0);
            send_own('2');
        }
        early_.emplace(sequence, message);
        return;
    }
    if (sequence == next_incoming_ || type == "4") {
        on_next(message);
    } else if (message.field(tag::poss_dup_flag) != "Y") {
        throw std::runtime_error(fmt::format("{} used MsgSeqNum {} again", target_, sequence));
    }
    while (!early_.empty() && early_.begin()->first <= next_incoming_) {
        on_next(early_.extract(early_.begin()).mapped());
    }
}

void FixSession::on_logon(const fix::Incoming& message) {
    is_logged_on_ = true;
    if (has_called_) return;
    body_.clear()
        .add(tag::encrypt_method, 0)
        .add(tag::heart_bt_int, message.field(tag::heart_bt_int));
    if (message.field(tag::reset_seq_num_flag) == "Y") {
        notes_.clear();
        next_incoming_ = 1;
        body_.add(tag::reset_seq_num_flag, 'Y');
    }
    send_own('A');
}

void FixSession::on_next(const fix::Incoming& message) {
    const std::string_view type = message.field(tag::msg_type);
    next_incoming_ = std::max(next_incoming_, number_in(message, tag::msg_seq_num) + 1);
    if (type == "4") {
        next_incoming_ = std::max(next_incoming_, number_in(message, tag::new_seq_no));
    } else if (type == "1") {
        body_.clear().add(tag::test_req_id, message.field(tag::test_req_id));
        send_own('0');
    } else if (type == "5") {
        body_.clear();
        send_own('5');
        is_logged_on_ = false;
    } else if (type != "0" && type != "2" && type != "A") {
        owner_.on_message(message);
    }
}

void FixSession::resend(fix::Sequence first, fix::Sequence last) {
    if (last == 0 || last > std::ssize(notes_)) last = std::ssize(notes_);
    const std::string time = stamp_.of(runtime::wall_ns() / 1000);
    for (fix::Sequence next = first; next <= last;) {
        const fix::Sequence sequence = next++;
        body_.clear().add(tag::poss_dup_flag, 'Y').add(tag::orig_sending_time, time);
        if (const auto note = note_of(sequence)) {
            put(sequence, owner_.write(*note, body_));
            continue;
        }
        while (next <= last && !note_of(next)) ++next;
        body_.add(tag::gap_fill_flag, 'Y').add(tag::new_seq_no, next);
        put(sequence, '4');
    }
}

}  // namespace headroom::outside
