#include "ledger/drop_copies.h"

#include "protocol/stream.h"

namespace headroom::ledger {
namespace {

constexpr Duration confirm_interval_min = 5ms;
constexpr Duration confirm_interval_max = 50ms;

}  // namespace

void DropCopies::on_batch(Instant now, NodeId from, const DropBatch& batch) {
    const Books& books = office_.books;
    if (from.index >= confirmed_.size()) return;
    const auto fresh = fresh_part(books.cursor(from.index).position, batch.first, batch.events);
    if (fresh.empty()) return;
    records::Dropped record{from.index, {fresh.begin(), fresh.end()}};
    std::vector<std::pair<Incarnation, Seat>> closing;
    for (DropEvent& event : record.events) {
        if (event.kind == DropKind::fill) charge_if_tokenless(event);
        if (event.kind != DropKind::login_closed) continue;
        if (const auto seat = books.seat_of(event.token.incarnation))
            closing.emplace_back(event.token.incarnation, *seat);
    }
    office_.commit(record);
    for (const auto& [incarnation, seat] : closing) {
        if (!books.seat_of(incarnation)) budgets_.on_reclaimed(seat);
    }
    // What the ledger holds itself changes with no gateway to report it.
    for (const DropEvent& event : record.events) {
        if (event.kind == DropKind::login_closed || books.seat_of(event.token.incarnation))
            continue;
        if (!books.owns(event.account)) continue;
        const bool is_short = budgets_.state(event.account).terms.stop != Reason::none;
        if (is_short || event.token.incarnation == Incarnation{}) budgets_.touch(event.account);
    }
    if (office_.entry_is_large()) office_.append(now);
}

void DropCopies::charge_if_tokenless(DropEvent& event) {
    const Books& books = office_.books;
    if (!books.can_book(event)) {
        office_.host.log(
            Severity::alert,
            fmt::format("fill {} can't be booked, and is only kept in the journal: account {}, "
                        "instrument {}, quantity {}",
                        event.id, raw(event.account), raw(event.instrument), event.quantity));
        return;
    }
    const Incarnation incarnation = event.token.incarnation;
    if (books.seat_of(incarnation) || books.was_reclaimed(incarnation)) return;
    event.token = {.unit_charge = budgets_.prices().quotes().unit_charge(event.instrument,
                                                                         event.side, event.price)};
}

void DropCopies::confirm(Instant now) {
    for (std::uint32_t exchange = 0; exchange < confirmed_.size(); ++exchange) {
        Confirmed& last = confirmed_[exchange];
        const std::uint64_t position = office_.books.cursor(exchange).position;
        if (now - last.at <
            (position == last.position ? confirm_interval_max : confirm_interval_min))
            continue;
        last = {position, now};
        office_.send(
            {Role::exchange, exchange},
            DropConfirm{.shard = office_.shard, .epoch = office_.epoch, .saved = position});
    }
}

}  // namespace headroom::ledger
