// What the leveller tells gateways besides their budgets: when to block, and when to report.
#include "ledger/leveller.h"

namespace headroom::ledger {
namespace {
constexpr Duration watch_for = 1s;
}

// What a gateway takes the room to be until it is told better.
float Leveller::plain_room(Money limit) {
    return static_cast<float>(std::max(0.0, to_double(limit)) * (1 + float_error));
}

// A gateway blocks only an order that is larger than its `room`, which is normally the limit. One
// that has refused an order for which there is no room is told a figure between the two. It then
// blocks such orders without asking, until the room passes that figure.
void Leveller::advise_of_room(Instant now, AccountId id, AccountState& state) {
    const AccountBook& book = office_.books.account(id);
    const double room = std::max(0.0, to_double(state.choice.most - state.known_exposure(book)));
    const float limit =
        std::max(plain_room(book.limit), static_cast<float>(room * (1 + float_error)));
    Watch& watch = state.watch;
    if (watch.on && room < state.flow.size_at(3)) watch.until = now + watch_for;
    watch.on = watch.on && now < watch.until;
    for (const Seat seat : seats_) {
        SeatState& seated = state.seats[seat];
        if (seated.room >= room && (watch.on || !seated.knows_room)) continue;
        seated.room = limit;
        seated.knows_room = false;
        mark_changed(seat, id, seated);
    }
    for (const Want& want : state.wants.all()) {
        SeatState& seated = state.seats[want.seat];
        if (want.charge <= room * (1 + float_error) || seated.room < want.charge) continue;
        const bool within_limit = want.charge <= limit;
        if (within_limit) {
            if (!std::exchange(watch.on, true)) watch.exact_from = now + 2 * sessions_.round_trip();
            watch.until = now + watch_for;
        }
        // Until the watch has brought them in, unreported releases may make room for it.
        const double doubt = now < watch.exact_from ? report_band * to_double(state.free) : 0;
        if (within_limit && want.charge <= room + doubt) {
            level_again(watch.exact_from, id);
            continue;
        }
        seated.room = within_limit ? static_cast<float>((room + doubt + want.charge) / 2) : limit;
        seated.knows_room = within_limit;
        mark_changed(want.seat, id, seated);
    }
}

// While any gateway blocks by the room, the ledger must hear of every release.
void Leveller::set_watches(AccountId id, AccountState& state) {
    for (std::size_t place = 0; place < seats_.size(); ++place) {
        SeatState& seated = state.seats[seats_[place]];
        const Share& share = shares_[place];
        seated.low = static_cast<float>(share.low_mark());
        const bool watched = state.watch.on && (seated.watched || share.spent > 0);
        if (seated.watched == watched) continue;
        seated.watched = watched;
        mark_changed(seats_[place], id, seated);
    }
}

}  // namespace headroom::ledger
