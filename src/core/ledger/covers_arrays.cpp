// Cover under a model that gives arrays. Every order needs it, and it may take room.
#include "ledger/covers.h"

namespace headroom::ledger {
namespace {

// As long as an order waits.
constexpr Duration untold_for_max = 500ms;
constexpr Duration untold_review_interval = 2ms;

// Gateways hold no more than is left, and none leans on an allowance that is gone.
bool is_borne(const Safety& safety) {
    return safety.step == Step::in_force && !safety.needs_valuing && safety.fit.may_grant() &&
           safety.fit.keeps_pledge;
}

}  // namespace

// The books have it at once, so the room falls and budgets are recalled. Until they have been, the
// gateway is not told.
void Covers::hold_back(Instant now, Session& session) {
    ClosingGrant grant = session.closings.back();
    session.closings.pop_back();
    grant.grounds.takes_room = 1;
    const auto [untold, is_new] = untold_.try_emplace({grant.key, session.incarnation});
    untold->second.grant = grant;
    if (is_new) untold->second.until = now + untold_for_max;
}

void Covers::tell(Instant now) {
    const Books& books = office_.books;
    std::erase_if(untold_, [&](auto& each) {
        const auto& [key, incarnation] = each.first;
        const std::optional<Seat> seat = books.seat_of(incarnation);
        if (!seat) return true;
        const bool passes = is_borne(states_[books.place_of(key.account)].safety);
        if (!passes && now < each.second.until) return false;
        ClosingGrant grant = passes ? each.second.grant : ClosingGrant{.key = key, .keep = 0};
        grant.granted = books.account(key.account).stake_of(key, incarnation).granted;
        sessions_.all()[*seat].closings.push_back(grant);
        return true;
    });
}

void Covers::add_waiting(Instant now, std::vector<AccountId>& changed) {
    if (untold_.empty() || now < review_at_) return;
    review_at_ = now + untold_review_interval;
    for (const auto& [holder, untold] : untold_) changed.push_back(holder.first.account);
}

std::vector<Position> Covers::needed_arrays(AccountId id) const {
    std::vector<Position> needed;
    for (const InstrumentId each : instruments_on_order(office_.books.account(id)))
        needed.push_back({each});
    for (auto each = questions_.lower_bound({id}); each != questions_.end(); ++each) {
        if (each->first.account != id) break;
        needed.push_back({each->first.instrument});
    }
    return needed;
}

}  // namespace headroom::ledger
