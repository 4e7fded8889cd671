#include "fix/outbox.h"

#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"
#include "fix_codec/writer.h"

namespace headroom::fix {
namespace {

// And as many as were used in the last such time, so that no answer waits even for a slow save.
constexpr Sequence reserved_ahead_min = 10'000;
constexpr Duration reserved_for = 250ms;
constexpr std::size_t tidied_per_turn = 32;
constexpr std::string_view poss_resend = "97=Y\001";

}  // namespace

void Outbox::replay(Kind kind, Bytes record) {
    MessageHead head;
    if (kind == Kind::reset) {
        older_.clear();
    } else if (kind == Kind::untold || kind == Kind::unconfirmed || kind == Kind::told) {
        const Sequence sequence = wire::decode<std::int32_t>(record).value_or(0);
        const Receipt lacking = kind == Kind::untold ? Receipt::untold : Receipt::unconfirmed;
        replay({sequence, sequence + 1, kind == Kind::told ? Receipt::told : lacking});
    } else if (kind == Kind::whole_message) {
        replay_whole(record);
    } else if (kind == Kind::receipts) {
        replay(wire::decode<Receipts>(record).value_or(Receipts{}));
    } else if (kind == Kind::reserved) {
        reserved_before_ = wire::decode<Sequence>(record).value_or(reserved_before_);
    } else if (kind == Kind::era) {
        era_ = wire::decode<Era>(record).value_or(era_);
    } else if ((kind == Kind::message || kind == Kind::owed) && wire::take(record, head)) {
        auto& all = kind == Kind::owed ? replayed_owed_ : older_;
        all.insert_or_assign(all.end(), head.sequence, Kept{head, texts_.add(text_in(record))});
    } else if (kind == Kind::posted && wire::take(record, head)) {
        // If it was owed before the journal's start, a rewrite has it further on.
        auto owed = replayed_owed_.extract(wire::decode<std::int64_t>(record).value_or(0));
        if (!owed) return;
        older_.insert_or_assign(older_.end(), head.sequence,
                                Kept{head, std::move(owed.mapped().fields)});
    }
}

void Outbox::replay(const Receipts& receipts) {
    for (auto at = older_.lower_bound(receipts.first);
         at != older_.end() && at->first < receipts.end; ++at) {
        at->second.head.receipt = receipts.receipt;
    }
}

void Outbox::replay_whole(Bytes record) {
    const auto stored = wire::decode<std::pair<std::int32_t, std::string>>(record);
    const auto message = stored ? parse(stored->second) : std::nullopt;
    if (!message || is_session_type(message->field(tag::msg_type))) return;
    constexpr std::array envelope{tag::begin_string,   tag::body_length,    tag::msg_type,
                                  tag::msg_seq_num,    tag::sender_comp_id, tag::sending_time,
                                  tag::target_comp_id, tag::check_sum};
    Body body;
    for (const Field& field : message->fields) {
        if (std::ranges::count(envelope, field.tag) == 0) body.add(field.tag, field.value);
    }
    const MessageHead head{
        .sequence = stored->first,
        .sent_ms = parse_timestamp(message->field(tag::sending_time)).value_or(0) / 1000,
        .type = message->field(tag::msg_type)[0],
        .lasts = is_trade_or_end(static_cast<ExecType>(message->field(tag::exec_type)[0]))};
    older_[head.sequence] = {head, texts_.add(body.text())};
}

void Outbox::resume(std::int64_t wall_ns) {
    if (era_.base == 0) era_.base = wall_ns;  // Clear of any earlier session's.
    counted_from_ = next_outgoing = std::max(next_outgoing, std::exchange(reserved_before_, 0));
    for (auto& [sequence, kept] : std::exchange(older_, {})) recent_.push_back(std::move(kept));
    for (const auto& [place, owed] : std::exchange(replayed_owed_, {})) {
        owed_.push_back({owed.head, flagged(owed.fields)});
        next_place_ = place + 1;
    }
}

Text Outbox::flagged(const Text& fields) {
    if (fields.view.starts_with(poss_resend)) return fields;
    return texts_.add(std::string(poss_resend).append(fields.view));
}

void Outbox::append(Kind kind, const Kept& kept) {
    log_.append(kind, bytes_of(kept.head), bytes_of(kept.fields.view));
}

void Outbox::keep(Sequence sequence, const Letter& letter, std::int64_t sent_us, bool leaves) {
    Kept& kept = recent_.emplace_back();
    kept.head = {sequence, sent_us / 1000, letter.type.front(),
                 leaves ? Receipt::unconfirmed : Receipt::untold, letter.lasts};
    if (!owed_.empty() && owed_.front().fields.view.data() == letter.fields.data()) {
        // The journal may have it only as an earlier holder owed it, without the flag.
        if (letter.fields.starts_with(poss_resend)) append(Kind::owed, owed_.front());
        log_.append(Kind::posted, bytes_of(kept.head), bytes_of(owed_.front().head.sequence));
        kept.fields = std::move(owed_.front().fields);
        owed_.pop_front();
    } else {
        kept.fields = texts_.add(letter.fields);
        append(Kind::message, kept);
    }
    kept.needs = log_.appended();
}

Outbox::Kept* Outbox::first_from(Sequence sequence) {
    if (recent_.empty() || sequence < recent_.front().head.sequence) {
        if (const auto old = older_.lower_bound(sequence); old != older_.end()) return &old->second;
    }
    const auto recent = recent_from(sequence);
    return recent != recent_.end() ? &*recent : nullptr;
}

// It is no further from the end than its number is, and mostly just so far.
std::deque<Outbox::Kept>::iterator Outbox::recent_from(Sequence sequence) {
    if (recent_.empty() || sequence > recent_.back().head.sequence) return recent_.end();
    const auto first =
        recent_.end() - std::min(recent_.back().head.sequence - sequence + 1, std::ssize(recent_));
    if (first->head.sequence >= sequence) return first;
    return std::partition_point(first, recent_.end(),
                                [&](const Kept& kept) { return kept.head.sequence < sequence; });
}

std::optional<Outbox::Message> Outbox::first_kept_from(Sequence sequence) {
    const Kept* kept = first_from(sequence);
    if (kept == nullptr || kept->head.sequence != sequence) {
        Bytes record = annals_.first_message_from(era_.base + sequence);
        MessageHead head;
        if (wire::take(record, head) &&
            (kept == nullptr || head.sequence - era_.base < kept->head.sequence)) {
            return Message{head.sequence - era_.base, head.type, text_in(record),
                           head.sent_ms * 1000};
        }
    }
    if (kept == nullptr) return std::nullopt;
    return Message{kept->head.sequence, kept->head.type, kept->fields.view,
                   kept->head.sent_ms * 1000};
}

void Outbox::note(const Receipts& receipts) {
    const auto old = older_.lower_bound(receipts.first);
    auto recent = recent_from(receipts.first);
    if (old == older_.end() && recent == recent_.end()) return;
    log_.append(Kind::receipts, bytes_of(receipts));
    if (receipts.receipt == Receipt::told) older_.erase(old, older_.lower_bound(receipts.end));
    replay(receipts);
    for (; recent != recent_.end() && recent->head.sequence < receipts.end; ++recent)
        recent->head.receipt = receipts.receipt;
}

// One that only the annals had is now known to be lacking, and so must outlive a reset.
void Outbox::note_resent(Sequence sequence) {
    const Kept* kept = first_from(sequence);
    if (kept != nullptr && kept->head.sequence == sequence)
        return note({sequence, sequence + 1, Receipt::unconfirmed});
    const auto message = first_kept_from(sequence);
    if (!message || (!recent_.empty() && sequence > recent_.front().head.sequence)) return;
    append(Kind::message, older_[sequence] = {{sequence, message->sent_us / 1000, message->type,
                                               Receipt::unconfirmed, true},
                                              texts_.add(message->fields)});
}

void Outbox::note_told(Sequence first, Sequence end) { note({first, end}); }

void Outbox::confirm_before(Sequence sequence) {
    for (const Kept* kept = first_from(0); kept != nullptr && kept->head.sequence < sequence;) {
        const MessageHead head = kept->head;
        if (head.receipt == Receipt::unconfirmed) note_told(head.sequence, head.sequence + 1);
        kept = first_from(head.sequence + 1);
    }
}

void Outbox::doubt_since(std::int64_t sent_us) {
    for (auto kept = recent_.rbegin();
         kept != recent_.rend() && kept->head.sent_ms >= sent_us / 1000; ++kept) {
        const MessageHead head = kept->head;
        if (head.receipt == Receipt::told)
            note({head.sequence, head.sequence + 1, Receipt::unconfirmed});
    }
}

// No ResendRequest can reach the untold ones any more. The client may have had some after all.
void Outbox::reset() {
    std::vector<Kept> untold;
    for (const Kept* kept = first_from(0); kept != nullptr;
         kept = first_from(kept->head.sequence + 1)) {
        // A Reject names its request by a number, which would now be another's.
        if (kept->head.receipt != Receipt::told && kept->head.type != '3')
            untold.push_back({kept->head, flagged(kept->fields)});
    }
    for (auto again = untold.rbegin(); again != untold.rend(); ++again) {
        again->head.sequence = (owed_.empty() ? next_place_ : owed_.front().head.sequence) - 1;
        append(Kind::owed, owed_.emplace_front(std::move(*again)));
    }
    era_ = {era_.base + next_outgoing};
    Numbering::reset();
    recent_.clear();
    older_.clear();
    reserved_before_ = rewritten_before_ = counted_from_ = 0;
    reservations_.clear();
    log_.append(Kind::reset);
    log_.append(Kind::era, bytes_of(era_));
}

Outbox::Position Outbox::reserve() {
    const Sequence ahead = reserved_ahead_min + used_lately_;
    if (reserved_before_ < next_outgoing + ahead / 2) {
        log_.append(Kind::reserved, bytes_of(reserved_before_ = next_outgoing + ahead));
        reservations_.push_back({reserved_before_, log_.appended()});
    }
    while (reservations_.front().before < next_outgoing) reservations_.pop_front();
    return reservations_.front().position;
}

void Outbox::on_tick(Instant now) {
    if (now < count_at_) return;
    count_at_ = now + reserved_for;
    const Sequence used = next_outgoing - std::exchange(counted_from_, next_outgoing);
    used_lately_ = used > reserved_ahead_min / 10 ? used : 0;
}

void Outbox::prove_tenure() {
    const Sequence before = std::max(reserved_before_, next_outgoing + reserved_ahead_min);
    log_.append(Kind::reserved, bytes_of(reserved_before_ = before));
    reservations_ = {{before, log_.appended()}};
}

void Outbox::give_back_numbers() {
    reservations_.clear();
    if (reserved_before_ != 0) log_.append(Kind::reserved, bytes_of(reserved_before_ = 0));
}

std::int64_t Outbox::owe(const Letter& letter) {
    Kept& owed = owed_.emplace_back();
    owed.head = {.sequence = next_place_, .type = letter.type.front(), .lasts = letter.lasts};
    owed.fields = texts_.add(letter.fields);
    append(Kind::owed, owed);
    owed.needs = log_.appended();
    return next_place_++;
}

std::optional<Letter> Outbox::next_owed() const {
    if (owed_.empty() || owed_.front().needs > log_.saved()) return std::nullopt;
    const Kept& owed = owed_.front();
    return Letter{type_of(owed.head.type), owed.fields.view, owed.head.lasts};
}

bool Outbox::tidy() {
    if (recent_.size() <= recent_max_ || !annals_.is_ready()) return false;
    for (std::size_t count =
             std::min(tidied_per_turn + (recent_.size() - recent_max_) / 16, 16 * tidied_per_turn);
         count > 0; --count) {
        Kept& kept = recent_.front();
        if (recent_.size() <= recent_max_ || kept.needs > log_.saved()) return false;
        MessageHead head = kept.head;
        if (head.lasts) {
            era_.last_in_annals = std::max(era_.last_in_annals, head.sequence);
            head.sequence += era_.base;
            annals_.add(head, kept.fields.view);
        }
        if (head.receipt != Receipt::told)
            older_.emplace_hint(older_.end(), kept.head.sequence, kept);
        recent_.pop_front();
    }
    return true;
}

bool Outbox::rewrite() {
    if (const Kept* kept = first_from(rewritten_before_)) {
        append(Kind::message, *kept);
        rewritten_before_ = kept->head.sequence + 1;
        return false;
    }
    for (const Kept& owed : owed_) append(Kind::owed, owed);
    log_.append(Kind::reserved, bytes_of(reserved_before_));
    log_.append(Kind::era, bytes_of(era_));
    return true;
}

}  // namespace headroom::fix
