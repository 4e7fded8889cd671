#include "fix/counterparty.h"

namespace headroom::fix {
namespace {

// Beyond either, a client's requests wait, so that it can't fill the gateway's memory.
constexpr std::size_t owed_max = 100'000;
constexpr SessionLog::Position unsaved_bytes_max = 64 << 20;
// Well short of what gets a client closed for reading too slowly.
constexpr std::size_t output_bytes_enough = 4 << 20;
constexpr std::size_t posted_per_turn_max = 256;
constexpr Duration logout_waits_max = 500ms;

}  // namespace

Counterparty::Counterparty(frontend::Switchboard& switchboard, frontend::Permit& permit,
                           const std::string& own_name, std::unique_ptr<Store> store,
                           const ServiceOptions& options, Notebook& notebook,
                           journal::JournalId session)
    : name_(permit.credentials().name),
      store_(std::move(store)),
      engine_(own_name, name_, store_->outbox(), *this, [this] { return turn_wall_us_; }),
      wall_us_(options.wall_us),
      lease_term_(options.lease_term),
      pulse_(store_->log(), options.lease_term),
      blotter_(
          switchboard, permit, *store_, pulse_, [this](const Letter& letter) { send(letter); },
          notebook, session),
      lacks_before_(store_->may_lack_requests() ? INT64_MAX : 0) {
    store_->outbox().set_recent_max(options.resendable_max);
    blotter_.set_questions_max(options.questions_max);
}

Counterparty::~Counterparty() {
    if (connection_ == nullptr) return;
    connection_->refuse(fmt::format("FIX: {}: another gateway has taken its session", name_));
}

bool Counterparty::is_settling(Instant now) {
    if (!settles_until_) settles_until_ = now + lease_term_;
    return store_->doubted().any() && !store_->doubted().are_narrowed() && now < *settles_until_;
}

Result<> Counterparty::attach(Instant now, frontend::Session& connection, const Incoming& logon) {
    if (connection_ != nullptr) {
        // The client may have given that connection up, and must not wait out its heartbeats.
        connection_->cut_max = frontend::Session::usual_cut_max;
        return failure("it is logged on already");
    }
    begin_turn(now);
    if (auto checked = engine_.check_logon(logon); !checked) return checked;
    count_last_receipts();
    last_connection_ = connection_ = &connection;
    heard_us_ = attached_us_ = turn_wall_us_;
    connection.wants_receipts = true;
    // The engine's own patience, which is shorter, decides.
    connection.cut_max =
        std::max<Duration>(connection.cut_max, 3s * number_in(logon, tag::heart_bt_int));
    output_bytes_ = 0;
    store_->before_logon(sequence_in(logon, tag::msg_seq_num));
    store_->outbox().prove_tenure();  // The client may have been at another gateway meanwhile.
    engine_.log_on(now, logon);
    publish();
    return {};
}

void Counterparty::on_logon(const Incoming& logon) {
    store_->on_logon();
    store_->set_may_lack_requests(true);
    blotter_.on_logon(logon);
    if (logon.field(tag::reset_seq_num_flag) == "Y") on_skipped(store_->outbox().next_incoming);
    lacks_before_ = std::min(lacks_before_, sequence_in(logon, tag::msg_seq_num));
}

// Nothing but the client knows their ClOrdIDs, so unless it resends them they have only numbers.
void Counterparty::on_skipped(Sequence first) {
    if (first >= std::exchange(lacks_before_, 0)) return;
    store_->doubted().note_skip(first);
    tell_of_skips();
}

// Each order that is recovered has had its New by then.
void Counterparty::tell_of_skips() {
    DoubtedNames& doubted = store_->doubted();
    for (const Sequence first : doubted.take_skips()) {
        const Outgoing notice = store_->may_have_forgotten_any() ? doubt_notice(first)
                                : doubted.has_recovered()        ? settled_notice(first)
                                                                 : void_notice(first);
        store_->outbox().owe({type_of(notice.type), Body().add_fields(notice).text()});
    }
    if (store_->outbox().next_incoming >= lacks_before_) doubted.forget_recovered();
}

void Counterparty::detach(const frontend::Session& connection) {
    if (last_connection_ != &connection) return;
    count_last_receipts();
    last_connection_ = nullptr;
    if (connection_ == nullptr) return;
    engine_.disconnect({});
    drop_connection();
}

void Counterparty::begin_turn(Instant now) {
    turn_wall_us_ = wall_us_();
    pulse_.beat(now);
}

// A Logout waits for the replies to what came before it.
bool Counterparty::must_wait(Instant now, const Incoming* message) {
    const SessionLog& log = store_->log();
    const std::size_t owed = store_->outbox().owed();
    if (closing_ || owed > owed_max || log.appended() - log.saved() > unsaved_bytes_max)
        return true;
    if (message == nullptr) return false;
    if (!blotter_.can_take(*message)) return true;
    if (owed == 0 || std::string_view(message->field(tag::msg_type)) != "5") return false;
    if (!logout_came_) logout_came_ = now;
    return now - *logout_came_ < logout_waits_max;
}

bool Counterparty::catch_up() {
    if (const auto& resend = engine_.resend()) {
        if (is_output_full() || !store_->outbox().can_resend_from(resend->next())) return true;
    } else if (const Incoming* early = engine_.next_early()) {
        if (!blotter_.can_take(*early)) return true;
    }
    if (!engine_.catch_up()) return false;
    publish();
    return true;
}

void Counterparty::receive(Instant now, const Incoming& message) {
    heard_us_ = turn_wall_us_;
    engine_.receive(now, message);
    publish();
}

bool Counterparty::on_turn() {
    bool worked = blotter_.on_turn();
    const SessionLog::Position saved = store_->log().saved();
    worked |= store_->flush();
    worked |= post_owed();
    publish();
    return worked || store_->log().saved() != saved;
}

void Counterparty::on_tick(Instant now) {
    turn_wall_us_ = wall_us_();
    store_->on_tick(now);
    if (connection_ != nullptr) pulse_.beat(now);
    engine_.tick(now);
    count_receipts();
    blotter_.on_tick(connection_ != nullptr, turn_wall_us_);
    tell_of_skips();
    if (!closing_) return;
    if (!closed_by_) closed_by_ = now + logout_waits_max;
    if (now >= *closed_by_) drop_connection();
}

bool Counterparty::wind_up() {
    if (store_->is_discarded()) return true;
    while (blotter_.on_turn() || post_owed()) continue;
    const SessionLog& log = store_->log();
    const bool is_saved = log.saved() == log.appended();
    store_->outbox().give_back_numbers();
    store_->flush();
    return is_lost() || (is_saved && log.saved() == log.appended());
}

// A write costs as much as dozens of messages, so those of one save go together.
bool Counterparty::post_owed() {
    std::size_t count = 0;
    for (; count < posted_per_turn_max && !is_output_full(); ++count) {
        const auto letter = store_->outbox().next_owed();
        if (!letter) break;
        if (count == 0) turn_wall_us_ = wall_us_();
        send(*letter);
    }
    return count != 0;
}

void Counterparty::put_out(const std::string& text) {
    wire::put_bytes(connection_->output, text.data(), text.size());
    output_bytes_ += text.size();
}

void Counterparty::write(const std::string& text) {
    const SessionLog::Position needs = store_->outbox().reserve();
    if (unreserved_.empty() && needs <= store_->log().saved()) return put_out(text);
    if (unreserved_.empty() || unreserved_.back().needs != needs) unreserved_.push_back({needs});
    unreserved_.back().text += text;
}

void Counterparty::publish() {
    if (connection_ == nullptr) return;
    for (; !unreserved_.empty() && unreserved_.front().needs <= store_->log().saved();
         unreserved_.pop_front()) {
        put_out(unreserved_.front().text);
    }
    if (!closing_ || !unreserved_.empty()) return;
    connection_->lingers = true;
    drop_connection();
}

bool Counterparty::is_output_full() const {
    return connection_ != nullptr && connection_->output.size() >= output_bytes_enough;
}

void Counterparty::count_receipts() {
    if (last_connection_ == nullptr) return;
    engine_.on_delivered(output_bytes_ - last_connection_->output.size() -
                         last_connection_->unconfirmed);
}

// A machine takes the bytes for a program that hangs too. They are lost when that is killed.
void Counterparty::count_last_receipts() {
    count_receipts();
    if (last_connection_ == nullptr || !(last_connection_->is_aborted || engine_.is_unanswered()))
        return;
    store_->outbox().doubt_since(std::max(attached_us_, heard_us_ - Engine::gap_seen_within / 1us));
}

void Counterparty::drop_connection() {
    std::exchange(connection_, nullptr)->ended = true;
    store_->set_may_lack_requests(store_->outbox().next_incoming < lacks_before_);
    closing_ = false;
    logout_came_.reset();
    closed_by_.reset();
    unreserved_.clear();
}

void Counterparty::on_disconnect(std::string cause) {
    closing_ = true;
    blotter_.on_disconnect();
    if (!cause.empty()) connection_->complaint = fmt::format("FIX: {}: {}", name_, cause);
}

}  // namespace headroom::fix
