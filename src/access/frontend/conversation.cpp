#include "frontend/conversation.h"

namespace headroom::frontend {
namespace {

// A refusal takes over half a lease term. The client can't trade on this connection meanwhile.
constexpr Duration cancels_wait = 1s;

}  // namespace

Conversation::~Conversation() {
    if (connection_ != Connection{}) switchboard_.leave(connection_);
}

bool Conversation::join() {
    const auto dead = switchboard_.dead_connection();
    void_ = dead.has_value();
    connection_ = dead ? *dead : switchboard_.join(*this, permit_).value_or(Connection{});
    return connection_ != Connection{};
}

void Conversation::attach(Session& session, std::uint64_t reports_seen) {
    if (session_ != nullptr) {
        // The client saw its connection break, even if the gateway didn't.
        session_->ended = true;
        switchboard_.on_disconnect(connection_);
    }
    session_ = &session;
    const std::uint64_t oldest = reports_sent_ - reports_.size();
    const std::uint64_t first = std::clamp(reports_seen, oldest, reports_sent_);
    send(client::Welcome{.incarnation = connection_.incarnation,
                         .connection = connection_.number,
                         .reports = first});
    for (std::size_t at = first - oldest; at < reports_.size(); ++at) {
        send(client::Reported{reports_[at]});
    }
    session.replayed = session.output.size();
    if (serial_approved_ != 0 && serial_saved_ != 0) send(client::Acknowledged{serial_saved_});
    if (void_) send_heartbeat();
}

void Conversation::dismiss_if_superseded(Instant now) {
    if (!void_ || session_ == nullptr || !switchboard_.takes_orders()) return;
    dismiss_at_ = std::min(dismiss_at_, now + cancels_wait);
    if (now >= dismiss_at_ || !switchboard_.owes_answers_to(connection_)) dismiss();
}

void Conversation::dismiss() {
    send(client::Goodbye{"the gateway began a new incarnation"});
    session_->ended = true;
}

void Conversation::detach(const Session& session, Instant now) {
    if (session_ != &session) return;
    session_ = nullptr;
    detached_at_ = now;
    switchboard_.on_disconnect(connection_);
}

std::optional<Instant> Conversation::idle_since() const {
    const bool recorded = void_ || (waiting_ == 0 && serial_saved_ >= serial_approved_);
    return session_ == nullptr && recorded ? std::optional(detached_at_) : std::nullopt;
}

Conversation::Memory* Conversation::recall(std::uint64_t sequence) {
    if (!answers_.empty() && answers_.back().answer.sequence == sequence) return &answers_.back();
    const auto found = std::partition_point(answers_.begin(), answers_.end(), [&](const auto& at) {
        return at.answer.sequence < sequence;
    });
    return found != answers_.end() && found->answer.sequence == sequence ? &*found : nullptr;
}

void Conversation::submit(const Order& order, Duration patience, const Labels* labels) {
    const std::uint64_t sequence = order.id.sequence;
    if (sequence <= sequence_spent_) {
        const Memory* first = recall(sequence);
        if (first == nullptr) {
            switchboard_.record_denial(permit_, order, Reason::id_too_old);
            send(client::Answered{.sequence = sequence, .reason = Reason::id_too_old});
        } else if (!first->waiting) {
            client::Answered again = first->answer;
            again.repeated = 1;
            send(again);
            if (again.reason == Reason::none && again.token.serial <= serial_saved_)
                send(client::Acknowledged{serial_saved_});
        }
        return;
    }
    sequence_spent_ = sequence;
    if (answers_.full()) {
        sequence_forgotten_ = answers_.front().answer.sequence;
        serial_forgotten_ = std::max(serial_forgotten_, answers_.front().answer.token.serial);
    }
    answers_.push_back({.answer = {.sequence = sequence}});
    ++waiting_;
    if (!void_) return switchboard_.submit(permit_, order, patience, labels);
    switchboard_.record_denial(permit_, order, Reason::lease_expired);
    on_answer(order, {.reason = Reason::lease_expired});
}

Outcome Conversation::inquire(const client::Inquiry& inquiry) {
    sequence_spent_ = std::max(sequence_spent_, inquiry.sequence);
    if (inquiry.sequence <= sequence_forgotten_) {
        const bool vouched = waiting_ == 0 && serial_saved_ >= serial_forgotten_;
        return switchboard_.look_up(permit_, {inquiry.id(), inquiry.account, vouched}).outcome;
    }
    const Memory* memory = recall(inquiry.sequence);
    if (memory == nullptr) return {.fate = Fate::absent};
    if (memory->waiting) return {};
    const Answer answer = client::from_wire(memory->answer);
    const bool spent = answer.reason == Reason::none || answer.reason == Reason::deadline_passed;
    // Which way a held approval went is saved after it is answered, and could still be lost.
    if (spent && switchboard_.backend().holds_answers()) {
        return switchboard_.look_up(permit_, {inquiry.id(), inquiry.account}).outcome;
    }
    if (answer.verdict != Verdict::approve) return {.fate = Fate::denied, .answer = answer};
    if (answer.token.serial > serial_saved_) return {};
    return {.fate = Fate::approved, .answer = answer};
}

void Conversation::on_answer(const Order& order, const Answer& answer) {
    --waiting_;
    if (wants_room_ != 0 && answer.verdict == Verdict::block) {
        if (const auto room = switchboard_.backend().room_left(order, answer))
            send(client::RoomLeft{order.id.sequence, *room});
        std::string name = switchboard_.backend().limit_named(order, answer);
        if (wants_room_ > 1 && !name.empty())
            send(client::LimitNamed{order.id.sequence, std::move(name)});
    }
    client::Answered message = client::to_wire(order.id.sequence, answer);
    if (answer.reason != Reason::not_permitted && !void_) {
        if (const auto home = switchboard_.backend().home_of(order.account))
            message.home = static_cast<std::uint16_t>(*home + 1);
    }
    send(message);
    if (Memory* memory = recall(order.id.sequence)) {
        *memory = {.answer = message, .waiting = false};
    } else {
        serial_forgotten_ = std::max(serial_forgotten_, answer.token.serial);
    }
    if (answer.verdict != Verdict::approve) return;
    serial_approved_ = std::max(serial_approved_, answer.token.serial);
    // An answer that was held until saved can come after the acknowledgement that covers it.
    if (answer.token.serial <= serial_saved_) send(client::Acknowledged{serial_saved_});
}

void Conversation::on_acknowledged(std::uint64_t serial) {
    if (serial_approved_ > serial_saved_) send(client::Acknowledged{serial});
    serial_saved_ = serial;
}

void Conversation::on_report(const Report& report) {
    send(client::Reported{report});
    reports_.push_back(report);
    ++reports_sent_;
}

void Conversation::on_restart(Incarnation /*incarnation*/) {
    void_ = true;
    if (session_ == nullptr) return;
    const bool can_go = switchboard_.takes_orders() && !switchboard_.owes_answers_to(connection_);
    can_go ? dismiss() : send_heartbeat();
}

}  // namespace headroom::frontend
