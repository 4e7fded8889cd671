#include "lookup/aftermath.h"

#include "protocol/requests_end.h"
#include "protocol/tagged_serial.h"

namespace headroom::lookup {

OrderId order_id_of(const records::Record& record) {
    return {{record.token.incarnation, record.connection}, record.sequence};
}

Result<> Aftermath::apply(Bytes entry) {
    return records::for_each_record(entry, [this]<class Record>(const Record& record) {
        custody_.take(record);
        if constexpr (std::is_same_v<Record, records::Joined>) {
            on_joined(record.incarnation);
        } else if constexpr (std::is_same_v<Record, records::Sealed>) {
            sealed_ = sealed_ || record.incarnation == incarnation_;
        } else if constexpr (std::is_same_v<Record, Command>) {
            if (record.kind == CommandKind::retire_exchange) on_retired(record.target);
        } else if constexpr (std::is_same_v<Record, records::EventsPassed>) {
            // The move may be older than the incarnation. The giver has left out repeated fills.
            for (const DropEvent& event : record.events) {
                if (event.token.incarnation != incarnation_) continue;
                if (event.kind != DropKind::fill) {
                    on_event(record.exchange, event);
                    continue;
                }
                exchanges_by_instrument_[event.instrument] = record.exchange;
                on_fill(event);
            }
        } else if constexpr (std::is_same_v<Record, records::Dropped>) {
            for (const DropEvent& event : record.events) {
                if (event.token.incarnation == incarnation_) on_event(record.exchange, event);
            }
        }
    });
}

Aftermath::Trading& Aftermath::trading_of(const DropEvent& event) {
    if (sealed_ && event.kind != DropKind::resting) changed_.push_back(event.token.serial);
    const Trading fresh{without_generation(event.account), event.instrument};
    return trading_.try_emplace(event.token.serial, fresh).first->second;
}

void Aftermath::on_joined(Incarnation incarnation) {
    if (incarnation == incarnation_) {
        whole_ = whole_ || !joined_;
        joined_ = true;
    } else if (joined_ && gateway_of(incarnation) == gateway_of(incarnation_)) {
        successors_.push_back(incarnation);
    }
}

void Aftermath::on_retired(std::uint32_t exchange) {
    for (auto& [serial, trading] : trading_) {
        if (trading.rests_at != exchange) continue;
        trading.resting = 0;
        trading.is_released = true;
    }
}

void Aftermath::on_event(std::uint32_t exchange, const DropEvent& event) {
    if (event.kind == DropKind::resting || event.kind == DropKind::fill) {
        exchanges_by_instrument_[event.instrument] = exchange;
    }
    if (event.kind == DropKind::login_closed) {
        // Its lease had ended by the first, so it has no order at a venue that was added later.
        if (closed_ == 0) venues_ = event.venues();
        if (closed_ == 0 && event.exchanges() != 0) exchanges_ = event.exchanges();
        closed_ |= 1U << exchange;
    } else if (event.kind == DropKind::unsaved) {
        const OrderId id{{incarnation_, event.connection}, event.id};
        unsaved_[id] = event;
        if (event.replaces != 0) unsaved_amends_.emplace(event.replaces, id);
    } else if (event.kind == DropKind::resting) {
        trading_of(event).resting = event.quantity;
        trading_of(event).rests_at = exchange;
    } else if (event.kind == DropKind::released) {
        // A late fill may follow. The order has not ended until that is counted too.
        Trading& trading = trading_of(event);
        trading.resting = std::max<Quantity>(0, trading.resting - event.quantity);
        trading.is_released = true;
        trading.cause = event.cause;
    } else if (event.kind == DropKind::fill && fills_seen_.emplace(exchange, event.id).second) {
        on_fill(event);
    } else if (event.kind >= DropKind::busted && event.kind <= DropKind::corrected) {
        on_undoing(event);
    } else if (event.kind == DropKind::amend_pending) {
        late_answers_[event.token.serial] = LateAnswer::awaited;
    } else if (event.kind == DropKind::amended) {
        // One that is `ordinary` came in time, and put its token in force.
        late_answers_[event.token.serial] = event.connection == DropEvent::ordinary
                                                ? LateAnswer::was_in_force
                                                : LateAnswer::amended;
    } else if (event.kind == DropKind::amend_rejected) {
        late_answers_[event.token.serial] = LateAnswer::rejected;
    }
}

void Aftermath::on_fill(const DropEvent& fill) {
    Trading& trading = trading_of(fill);
    if (!fill.is_surplus())
        trading.resting = std::max<Quantity>(0, trading.resting - fill.quantity);
    if (trading.filled == 0 || fill.filled_before() < trading.filled_before) {
        trading.filled_before = fill.filled_before();
    }
    trading.filled += fill.quantity;
    trading.value += fill.quantity * to_double(fill.price);
    if (fill.role() == FillRole::further_part && !trading.trades.empty() &&
        trading.trades.back().kind == ReportKind::fill &&
        trading.trades.back().price == fill.price) {
        trading.trades.back().quantity += fill.quantity;
        return;
    }
    trading.trades.push_back(
        {fill.token, fill.price, fill.quantity, ReportKind::fill, trading.is_correcting});
}

void Aftermath::on_undoing(const DropEvent& event) {
    Trading& trading = trading_of(event);
    trading.is_correcting = event.kind == DropKind::superseded;
    trading.trades.push_back(
        {event.token, event.price, event.quantity,
         event.kind == DropKind::corrected ? ReportKind::corrected : ReportKind::busted,
         trading.is_correcting, 0, event.asker});
}

const DropEvent* Aftermath::unsaved(const OrderId& id) const {
    if (const auto found = unsaved_.find(id); found != unsaved_.end()) return &found->second;
    const std::uint64_t tag = tag_of(id.connection.number, id.sequence);
    const auto found = unsaved_.lower_bound({{incarnation_, unknown_connection}, with_tag(0, tag)});
    return found != unsaved_.end() && tag_in(found->first.sequence) == tag ? &found->second
                                                                           : nullptr;
}

std::vector<records::Record> Aftermath::unsaved_amends_of(std::uint64_t serial) const {
    std::vector<records::Record> amends;
    for (auto [each, end] = unsaved_amends_.equal_range(serial); each != end; ++each) {
        amends.push_back(approval_of(unsaved_.at(each->second)));
    }
    return amends;
}

bool Aftermath::has_reclaimed(std::uint64_t serial, AccountId account) const {
    const auto found = trading_.find(serial);
    return found != trading_.end() && reclaimed(found->second.instrument) &&
           may_be_of(serial, account);
}

std::optional<AccountId> Aftermath::account_of(const Token& token) const {
    const auto found = trading_.find(token.serial);
    if (token.incarnation != incarnation_ || found == trading_.end()) return std::nullopt;
    return found->second.place;
}

bool Aftermath::may_be_of(std::uint64_t serial, AccountId account) const {
    const auto found = trading_.find(serial);
    return found == trading_.end() || account == any_account ||
           found->second.place == without_generation(account);
}

void Aftermath::add_trading(Outcome& outcome) const {
    const auto found = trading_.find(outcome.answer.token.serial);
    if (found == trading_.end()) return;
    const Trading& trading = found->second;
    outcome.resting = trading.resting;
    outcome.filled = trading.filled;
    const bool has_fine =
        std::ranges::any_of(trading.trades, [](const auto& each) { return each.price.is_fine(); });
    if (trading.filled > 0)
        outcome.average_price = price_near(trading.value / trading.filled, has_fine);
}

void Aftermath::list_trades(const Question& question, Reply& reply) const {
    std::ranges::copy_if(question.earlier, std::back_inserter(reply.traded_earlier.emplace()),
                         [this](std::uint64_t serial) { return has_traded(serial); });
    const auto late = late_answers_.find(reply.outcome.answer.token.serial);
    if (late != late_answers_.end()) reply.late_answer = late->second;
    const auto found = trading_.find(reply.outcome.answer.token.serial);
    if (found == trading_.end()) return;
    reply.trades = found->second.trades;
    reply.cause = found->second.cause;
    if (reply.late_answer == LateAnswer::none || reply.late_answer == LateAnswer::was_in_force) {
        const bool shows_itself = !reply.trades.empty() || found->second.resting != 0;
        reply.late_answer = shows_itself ? LateAnswer::none : LateAnswer::was_in_force;
    }
    if (whole_ || found->second.filled == 0) return;
    reply.filled_before = found->second.filled_before.value_or(INT64_MAX);
}

const DropEvent* Aftermath::nameless(const Token& token) const {
    if (token.incarnation != incarnation_) return nullptr;
    for (auto each = unsaved_.lower_bound({{incarnation_, unknown_connection}, 0});
         each != unsaved_.end(); ++each) {
        if (each->second.token.serial == token.serial) return &each->second;
    }
    return nullptr;
}

std::vector<std::uint64_t> Aftermath::nameless_serials() const {
    std::vector<std::uint64_t> serials;
    for (auto each = unsaved_.lower_bound({{incarnation_, unknown_connection}, 0});
         each != unsaved_.end() && tag_in(each->first.sequence) == 0; ++each) {
        serials.push_back(each->second.token.serial);
    }
    return serials;
}

bool Aftermath::is_released(std::uint64_t serial) const {
    const auto found = trading_.find(serial);
    return found != trading_.end() && found->second.is_released;
}

}  // namespace headroom::lookup
