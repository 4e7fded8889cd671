#include "fix/outbox.h"

#include "fix/resend.h"
#include "fix_codec/tags.h"

namespace headroom::fix {
namespace {

// An Outgoing's own layout is free to change.
struct StoredOwed {
    std::int64_t place = 0;
    char type = 0;
    std::vector<std::pair<std::int32_t, std::string>> fields;
};

StoredOwed stored(std::int64_t place, const Outgoing& message) {
    StoredOwed record{place, message.type};
    for (const Field& field : message.fields) record.fields.emplace_back(field.tag, field.value);
    return record;
}

// The reply to a ClOrdID that is in use has an end's type, and a client may ask for any number.
bool tells_of_trade_or_end(std::string_view text) {
    constexpr std::string_view exec_type =
        "\001"
        "150=";
    constexpr std::string_view types = "48FGH";
    const std::size_t at = text.find(exec_type);
    return at != std::string_view::npos &&
           types.find(text[at + exec_type.size()]) != std::string_view::npos &&
           text.find(
               "\001"
               "103=6\001") == std::string_view::npos;
}

}  // namespace

void Outbox::replay(Kind kind, Bytes record) {
    if (kind == Kind::reset) {
        kept_.clear();
        untold_.clear();
    } else if (kind == Kind::untold || kind == Kind::unconfirmed || kind == Kind::told) {
        const Sequence sequence = wire::decode<std::int32_t>(record).value_or(0);
        untold_[sequence] = kind == Kind::unconfirmed;
        if (kind == Kind::told) untold_.erase(sequence);
    } else if (kind == Kind::undated_message) {
        if (auto message = wire::decode<std::pair<std::int32_t, std::string>>(record)) {
            kept_[message->first] = {std::move(message->second)};
        }
    } else if (kind == Kind::message) {
        if (auto message = wire::decode<std::pair<std::int32_t, Kept>>(record)) {
            kept_[message->first] = std::move(message->second);
        }
    } else if (kind == Kind::reserved) {
        reserved_before_ = wire::decode<std::int32_t>(record).value_or(reserved_before_);
    } else if (kind == Kind::posted) {
        if (const auto place = wire::decode<std::int64_t>(record)) owed_.erase(*place);
    } else if (auto owed = kind == Kind::owed ? wire::decode<StoredOwed>(record) : std::nullopt) {
        Outgoing& message = owed_[owed->place].message = {owed->type};
        for (auto& [tag, value] : owed->fields) message.fields.push_back({tag, std::move(value)});
    }
}

void Outbox::resume(bool are_dated) {
    if (!are_dated) {
        for (auto& [sequence, kept] : kept_) kept.kept_ns = clock_ns_;
    }
    next_outgoing = std::max<Sequence>(next_outgoing, std::exchange(reserved_before_, 0));
    std::erase_if(untold_, [&](const auto& each) { return !kept_.contains(each.first); });
    for (auto& [place, owed] : owed_) owed.message.fields.push_back({tag::poss_resend, "Y"});
}

void Outbox::keep(Sequence sequence, const std::string& text) {
    const auto kept = kept_.insert_or_assign(kept_.end(), sequence, Kept{text, clock_ns_});
    log_.append(Kind::message, *kept);
}

std::optional<Outbox::Message> Outbox::first_kept_from(Sequence sequence) const {
    const auto at = kept_.lower_bound(sequence);
    return at != kept_.end() ? std::optional(Message{at->first, at->second.text}) : std::nullopt;
}

void Outbox::note_untold(Sequence sequence, bool may_have_left) {
    untold_.insert_or_assign(untold_.end(), sequence, may_have_left);
    log_.append(may_have_left ? Kind::unconfirmed : Kind::untold, std::int32_t(sequence));
}

void Outbox::note_told(Sequence sequence) {
    if (untold_.erase(sequence) != 0) log_.append(Kind::told, std::int32_t(sequence));
}

void Outbox::confirm_before(Sequence sequence) {
    for (auto next = untold_.begin(); next != untold_.end() && next->first < sequence;) {
        const auto [earlier, may_have_left] = *next++;
        if (may_have_left) note_told(earlier);
    }
}

// No ResendRequest can reach the untold ones any more. The client may have had some after all.
void Outbox::reset() {
    Numbering::reset();
    std::int64_t place = (owed_.empty() ? 0 : owed_.begin()->first) - std::ssize(untold_);
    for (const auto& [sequence, may_have_left] : std::exchange(untold_, {})) {
        const auto kept = kept_.find(sequence);
        auto first = kept != kept_.end() ? parse(kept->second.text) : std::nullopt;
        if (!first) continue;
        const Owed& owed = owed_[place] = {repeat_of(std::move(*first), {{tag::poss_resend, "Y"}})};
        log_.append(Kind::owed, stored(place++, owed.message));
    }
    kept_.clear();
    reserved_before_ = recent_from_ = 0;
    reservations_.clear();
    log_.append(Kind::reset);
}

Outbox::Position Outbox::reserve() {
    const auto ahead = [&](std::int64_t count) {
        return static_cast<std::int32_t>(std::min<std::int64_t>(next_outgoing + count, INT32_MAX));
    };
    if (reserved_before_ < ahead(reserved_ahead / 2)) {
        log_.append(Kind::reserved, reserved_before_ = ahead(reserved_ahead));
        reservations_.push_back({reserved_before_, log_.appended()});
    }
    while (reservations_.front().before < next_outgoing) reservations_.pop_front();
    return reservations_.front().position;
}

void Outbox::prove_tenure() {
    reserved_before_ = 0;
    reservations_.clear();
    reserve();
}

void Outbox::give_back_numbers() {
    reservations_.clear();
    if (reserved_before_ != 0) log_.append(Kind::reserved, reserved_before_ = 0);
}

void Outbox::owe(std::uint64_t ticket, Outgoing message) {
    std::erase_if(message.fields, [](const Field& field) { return field.value.empty(); });
    const std::int64_t place = owed_.empty() ? 0 : owed_.rbegin()->first + 1;
    log_.append(Kind::owed, stored(place, message));
    owed_.emplace_hint(owed_.end(), place, Owed{std::move(message), ticket, log_.appended()});
    ++owing_[ticket];
}

std::optional<Outgoing> Outbox::take_owed() {
    if (owed_.empty() || owed_.begin()->second.needs > log_.saved()) return std::nullopt;
    auto oldest = owed_.extract(owed_.begin());
    log_.append(Kind::posted, oldest.key());
    const auto owing = owing_.find(oldest.mapped().ticket);
    if (owing != owing_.end() && --owing->second == 0) owing_.erase(owing);
    return std::move(oldest.mapped().message);
}

bool Outbox::must_keep(Sequence sequence, const Kept& kept) const {
    return sequence >= recent_from_ || untold_.contains(sequence) ||
           (clock_ns_ - kept.kept_ns <= memory_.count() && tells_of_trade_or_end(kept.text));
}

void Outbox::begin_rewrite() {
    rewritten_before_ = 0;
    recent_from_ = kept_.size() <= recent_max ? 0 : std::prev(kept_.end(), recent_max)->first;
}

bool Outbox::rewrite(std::size_t count) {
    auto next = kept_.lower_bound(rewritten_before_);
    for (; next != kept_.end() && count > 0; --count) {
        if (!must_keep(next->first, next->second)) {
            next = kept_.erase(next);
            continue;
        }
        log_.append(Kind::message, *next);
        if (const auto untold = untold_.find(next->first); untold != untold_.end()) {
            note_untold(untold->first, untold->second);
        }
        ++next;
    }
    if (next != kept_.end()) {
        rewritten_before_ = next->first;
        return false;
    }
    for (const auto& [place, owed] : owed_) log_.append(Kind::owed, stored(place, owed.message));
    log_.append(Kind::reserved, reserved_before_);
    return true;
}

}  // namespace headroom::fix
