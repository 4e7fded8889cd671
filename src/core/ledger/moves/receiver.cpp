#include "ledger/moves/receiver.h"

#include "ledger/books/parcel.h"
#include "ledger/moves/grounds.h"

namespace headroom::ledger {
namespace {
constexpr Duration progress_interval = 20ms;

// A leader that has been deposed unawares may lack a gateway that its successor told the giver of.
bool can_adopt(const Books& books, Bytes bytes) {
    const auto parcel = wire::decode<Parcel>(bytes);
    return parcel && std::ranges::all_of(parcel->seats, [&](Incarnation each) {
               return each == Incarnation{} || books.seat_of(each);
           });
}
}  // namespace

MoveReply Receiver::begin(Instant now, const MoveRequest& request, bool is_stormy) {
    const Books& books = office_.books;
    const MoveBook& moves = books.moves();
    std::vector<AccountId> lacking = request.accounts;
    std::erase_if(lacking, [&](AccountId id) { return books.owns(id); });
    if (lacking.empty()) {
        const std::uint32_t awaited = moves.unpassed() | moves.unswitched;
        if (awaited == 0) return {.state = MoveState::done};
        return {.state = MoveState::adopted,
                .cause = fmt::format("exchange:{}", std::countr_zero(awaited))};
    }
    if (moves.expects(lacking.front())) {
        return {.state = MoveState::begun,
                .cause = fmt::format("shard {}", moves.arrival.front().giver)};
    }
    if (request.attempt == attempt_) return {.cause = refusal_};
    if (auto valid = check_arrival(now, office_, sessions_, request); !valid)
        return {.cause = valid.error()};
    if (is_stormy) return {.cause = "prices are moving too fast"};
    attempt_ = request.attempt;
    due_ = now;
    office_.commit(records::ArrivalExpected{request.giver, std::move(lacking), request.who,
                                            request.why, office_.host.wall_ns()});
    return {.state = MoveState::begun, .cause = fmt::format("shard {}", request.giver)};
}

void Receiver::on_request(Instant now, NodeId from, const MoveRequest& request, bool is_stormy) {
    MoveReply reply = begin(now, request, is_stormy);
    reply.shard = office_.shard;
    reply.attempt = request.attempt;
    office_.send(from, reply);
}

MoveProgress Receiver::progress() const {
    const MoveBook& moves = office_.books.moves();
    const Arrival& arrival = moves.arrival.front();
    MoveProgress progress{arrival.giver, office_.shard, moves.arrivals_expected, MoveState::adopted,
                          arrival.taken};
    if (arrival.is_adopted != 0) return progress;
    progress.state = MoveState::begun;
    progress.accounts = arrival.accounts;
    progress.ground = ground_of(office_.books);
    return progress;
}

void Receiver::on_delivery(Instant now, NodeId from, const Delivery& delivery) {
    const MoveBook& moves = office_.books.moves();
    const auto is_current = [&] {
        return delivery.number == moves.arrivals_expected && !moves.arrival.empty();
    };
    if (is_current() && moves.expects_any()) {
        if (can_adopt(office_.books, delivery.parcel))
            adoption_ = {delivery.number, delivery.parcel};
        if (!delivery.refusal.empty())
            office_.commit(records::ArrivalCalledOff{refusal_ = delivery.refusal});
        return;
    }
    if (is_current()) take_events(now, delivery);
    if (!is_current() && delivery.number <= moves.arrivals_expected)
        office_.send(from,
                     MoveProgress{delivery.giver, office_.shard, delivery.number, MoveState::done});
}

void Receiver::take_events(Instant now, const Delivery& delivery) {
    const MoveBook& moves = office_.books.moves();
    const std::uint64_t taken = moves.arrival.front().taken;
    if (delivery.first > taken || taken - delivery.first >= delivery.events.size()) return;
    std::span fresh = std::span(delivery.events).subspan(taken - delivery.first);
    while (!fresh.empty() && !moves.arrival.empty()) {
        const auto exchange = static_cast<std::uint32_t>(fresh.front().exchange);
        std::vector<DropEvent> events;
        for (; !fresh.empty() && fresh.front().exchange == exchange; fresh = fresh.subspan(1))
            events.push_back(fresh.front().event);
        drop_copies_.take_passed(now, exchange, std::move(events));
    }
    due_ = now;
}

bool Receiver::holds_back(const Command& command) const {
    const MoveBook& moves = office_.books.moves();
    if (names_one_account(command)) return moves.expects(account_in(command));
    if (moves.expects_any()) return command.kind != CommandKind::kill;
    // Its sender has seen that the exchanges' fills are saved, but some are yet to be passed on.
    return !command.revision.empty() && (moves.unpassed() & office_.exchanges_heard) != 0;
}

void Receiver::tell_exchanges() {
    const MoveBook& moves = office_.books.moves();
    for (std::uint32_t left = moves.unswitched; left != 0; left &= left - 1) {
        const std::uint32_t exchange = std::countr_zero(left);
        const bool is_new = (moves.new_exchanges() >> exchange & 1) != 0;
        SwitchAccounts message{office_.shard, is_new ? office_.shard : moves.arrival.front().giver,
                               moves.arrivals_expected};
        message.rows = moves.since(is_new ? 0 : moves.count - 1).rows;
        std::erase_if(message.rows, [&](const Placed& row) { return row.shard != office_.shard; });
        office_.tell_exchange(exchange, message);
    }
}

void Receiver::on_tick(Instant now) {
    const MoveBook& moves = office_.books.moves();
    if (now < due_ || !moves.is_busy()) return;
    due_ = now + progress_interval;
    tell_exchanges();
    if (!moves.arrival.empty()) office_.tell_shard(moves.arrival.front().giver, progress());
}

}  // namespace headroom::ledger
