#include "client/protocol.h"

#include <sodium.h>

namespace headroom::client {

Submit to_wire(const Order& order, Duration patience) {
    const Duration wait = std::clamp(patience, Duration{}, patience_max);
    return {.sequence = order.id.sequence,
            .account = order.account,
            .instrument = order.instrument,
            .quantity = order.quantity,
            .price = order.price,
            .venue_data = order.venue_data,
            .patience_us = static_cast<std::uint32_t>(wait / 1us),
            .side = order.side,
            .closes = order.closes,
            .short_sale = order.short_sale,
            .wants_room = 2};
}

Order from_wire(const Submit& message, Connection connection) {
    return {.id = {connection, message.sequence},
            .account = message.account,
            .instrument = message.instrument,
            .side = message.side,
            .quantity = message.quantity,
            .price = message.price,
            .venue_data = message.venue_data,
            .closes = message.closes != 0,
            // An unknown mark must not be cut down to a known one.
            .short_sale = std::min(message.short_sale, ShortSale{127})};
}

Handled to_wire(const Amend& request, const Handling& handling) {
    return {request,
            handling.stop_price,
            handling.display_quantity,
            handling.time_in_force,
            handling.post_only,
            handling.legs_before,
            handling.legs_after,
            0,
            handling.cancel_on_disconnect,
            handling.last_day};
}

Handling from_wire(const Handled& message) {
    return {.stop_price = message.stop_price,
            .display_quantity = message.display_quantity,
            .time_in_force = message.time_in_force,
            .post_only = message.post_only != 0 || message.unused != 0,
            .legs_before = message.legs_before,
            .legs_after = message.legs_after,
            .cancel_on_disconnect = message.cancel_on_disconnect != 0,
            .last_day = message.last_day};
}

Answered to_wire(std::uint64_t sequence, const Answer& answer) {
    return {.sequence = sequence,
            .token = answer.token,
            .charge = answer.charge,
            .worst_price = answer.worst_price,
            .retry_after_us = answer.retry_after_us,
            .reason = answer.reason,
            .repeated = answer.repeated};
}

Answer from_wire(const Answered& message) {
    return {.verdict = verdict_of(message.reason),
            .reason = message.reason,
            .repeated = message.repeated != 0,
            .retry_after_us = message.retry_after_us,
            .charge = message.charge,
            .token = message.token,
            .worst_price = message.worst_price};
}

Finding to_wire(const Inquiry& inquiry, const Outcome& outcome) {
    const bool unsent = outcome.fate == Fate::unsent;
    return {.inquiry = inquiry,
            .answer = to_wire(inquiry.sequence, outcome.answer),
            .resting = outcome.resting,
            .filled = outcome.filled,
            .average_price = outcome.average_price,
            .fate = unsent ? Fate::approved : outcome.fate,
            .reclaimed = outcome.reclaimed,
            .unsent = unsent};
}

Follow to_wire(const lookup::Heard& heard) {
    const auto& [id, account, token, lots_before, lots, undoings, open, amends_from] = heard;
    const Inquiry inquiry{id.connection.incarnation, id.sequence, id.connection.number, account};
    return {inquiry, token, lots_before, lots, open, undoings, amends_from};
}

// The numbers are a client's, and are added up.
lookup::Heard from_wire(const Follow& message) {
    const auto bounded = [](Quantity lots) { return std::clamp<Quantity>(lots, 0, INT64_MAX / 4); };
    const Quantity open = std::clamp<Quantity>(message.open, -INT64_MAX / 4, INT64_MAX / 4);
    return {
        message.inquiry.id(),  message.inquiry.account, message.token, bounded(message.lots_before),
        bounded(message.lots), message.undoings,        open,          message.amends_from};
}

Followed to_wire(const Follow& follow, lookup::News news) {
    return {.follow = follow,
            .resting = news.resting,
            .approved = news.is_approved,
            .more = news.has_more,
            .late_answer = news.late_answer,
            .trades = std::move(news.trades)};
}

lookup::News from_wire(const Followed& message) {
    return {true,
            message.approved != 0,
            message.more != 0,
            message.late_answer,
            message.resting,
            message.trades};
}

Outcome from_wire(const Finding& message) {
    const Fate fate = message.fate <= Fate::approved ? message.fate : Fate::unknown;
    return {.fate = message.unsent != 0 ? Fate::unsent : fate,
            .reclaimed = message.reclaimed != 0,
            .answer = from_wire(message.answer),
            .resting = message.resting,
            .filled = message.filled,
            .average_price = message.average_price};
}

Proof prove(const Nonce& nonce, std::string_view name, std::string_view secret) {
    const auto bytes = [](std::string_view text) {
        return reinterpret_cast<const unsigned char*>(text.data());
    };
    crypto_auth_hmacsha256_state state;
    crypto_auth_hmacsha256_init(&state, bytes(secret), secret.size());
    crypto_auth_hmacsha256_update(&state, nonce.data(), nonce.size());
    crypto_auth_hmacsha256_update(&state, bytes(name), name.size());
    Proof proof;
    crypto_auth_hmacsha256_final(&state, proof.data());
    return proof;
}

}  // namespace headroom::client
