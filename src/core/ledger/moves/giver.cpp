#include "ledger/moves/giver.h"

#include "ledger/moves/grounds.h"

namespace headroom::ledger {
namespace {
constexpr Duration reminder_interval = 100ms;
constexpr std::size_t passed_events_max = 4096;  // In one message.

Delivery blank_delivery(const Office& office) {
    const Departure& leaving = office.books.moves().departure.front();
    return {leaving.receiver, office.shard, leaving.number};
}
}  // namespace

Delivery Giver::with_parcel(const Office& office) {
    Delivery delivery = blank_delivery(office);
    delivery.parcel = office.books.moves().departure.front().parcel;
    return delivery;
}

void Giver::refuse(NodeId to, const MoveProgress& wanted) {
    office_.send(to, Delivery{wanted.receiver, office_.shard, wanted.number, refusal_});
}

void Giver::on_progress(NodeId from, const MoveProgress& progress) {
    if (progress.receiver >= shards_max) return office_.host.reject_frame();
    const MoveBook& moves = office_.books.moves();
    const bool is_leaving = !moves.departure.empty() &&
                            moves.departure.front().receiver == progress.receiver &&
                            moves.departure.front().number == progress.number;
    if (!is_leaving) {
        if (progress.state != MoveState::begun) return;
        // If it was released, the receiver has long had the accounts, and ignores the refusal.
        if (!moves.answered.empty() && progress.number <= moves.answered[progress.receiver])
            return refuse(from, progress);
        wanted_ = {from, progress};
    } else if (progress.state == MoveState::begun) {
        office_.send(from, with_parcel(office_));
    } else if (progress.state == MoveState::adopted) {
        taker_ = from;
        sent_ = progress.taken;
    } else {
        office_.commit(records::DepartureEnded{progress.number});
        taker_.reset();
    }
}

std::optional<records::AccountsReleased> Giver::take_release(Instant now) {
    if (!wanted_) return std::nullopt;
    const auto [from, wanted] = *std::exchange(wanted_, std::nullopt);
    const Result<> valid = check_release(now, office_, sessions_, wanted);
    if (valid) {
        records::AccountsReleased release{wanted.receiver, wanted.number};
        for (const AccountId id : wanted.accounts)
            release.rows.push_back(
                {id, wanted.receiver, office_.books.placement().row_of(id).moves + 1});
        return release;
    }
    office_.commit(records::ReleaseRefused{.receiver = wanted.receiver, .number = wanted.number});
    refusal_ = valid.error();
    refuse(from, wanted);
    return std::nullopt;
}

void Giver::pass_on(NodeId to) {
    const std::vector<PassedEvent>& all = office_.books.moves().departure.front().events;
    if (sent_ >= all.size()) return;
    Delivery delivery = blank_delivery(office_);
    delivery.first = sent_;
    do {
        delivery.events.push_back(all[sent_++]);
    } while (sent_ < all.size() && (delivery.events.size() < passed_events_max ||
                                    delivery.events.back().event.awaits_next));
    office_.send(to, delivery);
}

void Giver::on_tick(Instant now) {
    const MoveBook& moves = office_.books.moves();
    if (moves.departure.empty()) return;
    if (taker_) pass_on(*taker_);
    if (now < due_) return;
    due_ = now + reminder_interval;
    office_.tell_shard(moves.departure.front().receiver, blank_delivery(office_));
}

}  // namespace headroom::ledger
