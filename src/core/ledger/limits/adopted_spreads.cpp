#include "ledger/limits/adopted_spreads.h"

#include <boost/container_hash/hash.hpp>

namespace headroom::ledger {
namespace {

// For an exchange that did not answer.
constexpr Duration spreads_asked_again_after = 1s;
// Each is priced in every valuation of its account. Any more count leg by leg.
constexpr std::size_t adopted_spreads_max = 256;

// Zero if no adopted lot is a leg.
std::size_t print_of_legs(const AccountBook& book) {
    std::size_t print = 0;
    for (const Lot& lot : book.resting) {
        if (lot.seat != adopted_seat || lot.has_legs == 0) continue;
        boost::hash_combine(print, std::uint64_t{raw(lot.instrument)} * 2 + raw(lot.side));
        boost::hash_combine(print, lot.quantity);
        boost::hash_combine(print, lot.bids);
    }
    return print;
}

}  // namespace

std::span<const SpreadLegs> AdoptedSpreads::of(AccountId id, const AccountBook& book) const {
    const auto found = known_.find(id);
    if (found == known_.end() || found->second.print != print_of_legs(book)) return {};
    return found->second.spreads;
}

void AdoptedSpreads::watch(Instant now, AccountId id, const AccountBook& book, Inquests& inquests) {
    const std::size_t print = print_of_legs(book);
    if (print == 0) return void(known_.erase(id));
    Known& known = known_[id];
    if (known.print != print) known = {print, now, now};
    if (known.ask_at != Instant::max()) inquests.wish(known.ask_at, id);
}

// Whatever has ended since the question has changed the sums, or will once it is booked.
void AdoptedSpreads::on_evidence(Instant now, AccountId id, const Books& books,
                                 const Inquests::Evidence& evidence) {
    const auto found = known_.find(id);
    if (found == known_.end() || evidence.asked_at < found->second.since) return;
    Known& known = found->second;
    known.ask_at = evidence.is_whole ? Instant::max() : now + spreads_asked_again_after;
    known.spreads.clear();
    std::map<std::pair<InstrumentId, Side>, Quantity> taken;
    const auto is_in_sums = [&](const RestingOrder& leg) {
        return (taken[{leg.instrument, leg.side}] += leg.quantity) <=
               books.account(id).resting_in(adopted_seat, leg.instrument, leg.side);
    };
    SpreadGatherer gatherer;
    for (const RestingOrder& order : evidence.orders) {
        if (!is_leg(order) || books.seat_of(order.token.incarnation)) continue;
        const SpreadLegs* whole = gatherer.add(order);
        if (whole != nullptr && known.spreads.size() < adopted_spreads_max &&
            std::ranges::all_of(*whole, is_in_sums))
            known.spreads.push_back(*whole);
    }
}

}  // namespace headroom::ledger
