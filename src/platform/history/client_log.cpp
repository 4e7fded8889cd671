#include "history/client_log.h"

#include <utility>

namespace headroom::history {
namespace {

std::uint32_t distance(std::int64_t from_ns, std::int64_t to_ns) {
    return static_cast<std::uint32_t>(std::clamp<std::int64_t>(to_ns - from_ns, 0, UINT32_MAX));
}

bool is_priced(const Answer& answer) {
    return answer.reason == Reason::none || answer.worst_price != Price{};
}

std::uint8_t flags_of(const Order& order, const Answer& answer) {
    std::uint8_t flags = 0;
    if (order.side == Side::sell) flags |= OrderRecord::sell;
    if (order.price == market_price) flags |= OrderRecord::market;
    if (answer.repeated) flags |= OrderRecord::repeated;
    if (order.closes) flags |= OrderRecord::closes;
    if (order.handling.legs_before != 0) flags |= OrderRecord::has_legs_before;
    if (order.handling.legs_after != 0) flags |= OrderRecord::has_legs_after;
    if (order.handling.is_leg() && !is_priced(answer)) flags |= OrderRecord::market;
    if (order.replaces.token != Token{}) flags |= OrderRecord::amend;
    return flags;
}

}  // namespace

ClientLog::ClientLog(Recorder& recorder, std::uint32_t gateway, std::size_t orders_max,
                     std::uint64_t writer)
    : writer_(writer != 0 ? writer : recorder.new_writer()),
      orders_(recorder.open<OrderRecord>({Role::gateway, gateway}, orders_max, writer_)),
      marks_(recorder.open<Mark>({Role::gateway, gateway}, orders_max / 8 + 64, writer_)) {}

void ClientLog::answered(const Order& order, const Answer& answer, Timing timing, Script script) {
    const std::uint8_t flags = flags_of(order, answer) | (answer.asked ? OrderRecord::asked : 0);
    // Marks go first, so that a kill in between leaves no order without its marks.
    if (answer.reason == Reason::none) restarted(answer.token.incarnation);
    if ((flags & OrderRecord::amend) != 0) {
        marks_.append(
            {MarkKind::amend, orders_.size(), order.replaces.token.serial, answer.charge.micros});
    }
    if (order.venue != usual_venue && !std::exchange(has_routed_, true))
        marks_.append({MarkKind::routed, orders_.size()});
    // A repeat carries the first answer's clock reading, and an early denial may carry none.
    const bool is_stamped = answer.decided_ns != 0 && !answer.repeated;
    const std::int64_t decided_ns = is_stamped ? answer.decided_ns : timing.answered_ns;
    orders_.append({
        .decided_ns = decided_ns,
        .serial = answer.token.serial,
        .unit_charge = answer.token.unit_charge,
        .price = is_priced(answer) ? answer.worst_price : order.price,
        .intended_before_ns = distance(timing.intended_ns, decided_ns),
        .called_before_ns = distance(timing.called_ns, decided_ns),
        .answered_after_ns = distance(decided_ns, timing.answered_ns),
        .account = order.account,
        .instrument = order.instrument,
        .quantity = static_cast<std::int32_t>(std::clamp<Quantity>(order.quantity, -1, INT32_MAX)),
        .life_us = script.life_us,
        .fill_quantity = script.fill_quantity,
        .sequence = static_cast<std::uint32_t>(order.id.sequence),
        .connection = static_cast<std::uint16_t>(order.id.connection.number),
        .reason = answer.reason,
        .flags = flags,
    });
}

void ClientLog::restarted(Incarnation incarnation) {
    if (std::exchange(incarnation_, incarnation) == incarnation) return;
    marks_.append({MarkKind::incarnation, orders_.size(), raw(incarnation), 0});
}

void ClientLog::acknowledged(std::int64_t time_ns, std::uint64_t serial) {
    marks_.append({MarkKind::acknowledged, orders_.size(), serial, time_ns});
}

}  // namespace headroom::history
