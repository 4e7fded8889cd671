#include "fix/orphans.h"

namespace headroom::fix {
namespace {

// The search goes on without it, and its next turn finds the reply.
constexpr int ticks_per_turn_max = 4;
constexpr int adopted_per_tick_max = 512;

bool is_settled(const Outcome& leg) {
    return leg.fate == Fate::denied || (leg.fate != Fate::unknown && leg.reclaimed);
}

}  // namespace

void Orphans::adopt_all() {
    for (Round* round : {&open_, &ended_}) *round = {.legs_max = round->legs_max};
    for (const std::uint64_t number : store_.open_tickets()) open_.waiting.push_back({number});
    unadopted_through_ = store_.tickets().empty() ? 0 : store_.tickets().rbegin()->first;
}

void Orphans::adopt_some_ended() {
    const auto& tickets = store_.tickets();
    auto next = std::reverse_iterator(tickets.upper_bound(unadopted_through_));
    for (int count = 0; next != tickets.rend() && ended_.waiting.size() < ended_max; ++next) {
        unadopted_through_ = next->first;
        if (++count > adopted_per_tick_max) return;
        const Ticket& ticket = next->second;
        if (ticket.closed() && may_yet_fill(ticket)) ended_.waiting.push_front({ticket.number});
    }
    unadopted_through_ = 0;
}

bool Orphans::may_yet_fill(const Ticket& closed) const {
    return closed.status != Status::rejected && store_.age_of(closed) <= late_fills_within;
}

void Orphans::queue(const Orphan& orphan, const Ticket& ticket) {
    if (!ticket.closed()) return open_.waiting.push_back(orphan);
    if (!may_yet_fill(ticket)) return;
    ended_.waiting.push_back(orphan);
    if (ended_.waiting.size() > ended_max) ended_.waiting.pop_front();
}

Reason Orphans::cancel(const Ticket& ticket, const Labels& labels) {
    return switchboard_.cancel_foreign(permit_, ticket.in_force().token, ticket.account_id,
                                       std::nullopt, labels);
}

// True once it is up to date.
bool Orphans::follow(Turn& turn, Ticket& ticket) {
    std::vector<Outcome>& outcomes = turn.outcomes;
    for (std::size_t leg = 0; leg < ticket.legs.size(); ++leg) {
        if (leg == outcomes.size()) outcomes.emplace_back();
        if (is_settled(outcomes[leg])) continue;
        const bool with_amends = leg == 0 && !ticket.closed();
        const lookup::Reply reply =
            switchboard_.look_up(permit_, {.id = ticket.legs[leg].id,
                                           .account = ticket.account_id,
                                           .with_amends = with_amends,
                                           .token = ticket.legs[leg].token});
        if (with_amends) lifecycle_.recall_replacements(ticket, reply);
        outcomes[leg] = reply.outcome;
    }
    if (!std::ranges::all_of(outcomes, is_settled)) return false;
    lifecycle_.reconcile(ticket, outcomes);
    // A cancel sent earlier may have died with its gateway, or overtaken the order.
    if (ticket.cancel_name.empty() || std::exchange(turn.orphan.cancel_repeated, true)) return true;
    const Reason reason = cancel(ticket, {.cl_ord_id = ticket.cancel_name});
    if (reason != Reason::none) lifecycle_.refuse_cancel(ticket, Objection::other, text_of(reason));
    return true;
}

void Orphans::advance(Round& round) {
    std::size_t legs = 0;
    for (const Turn& turn : round.turns) legs += turn.outcomes.size();
    for (; legs < round.legs_max && !round.waiting.empty(); round.waiting.pop_front()) {
        const Ticket* ticket = store_.find(round.waiting.front().ticket);
        legs += ticket != nullptr ? ticket->legs.size() : 1;
        round.turns.push_back({round.waiting.front()});
    }
    for (Turn& turn : std::exchange(round.turns, {})) {
        Ticket* ticket = store_.find(turn.orphan.ticket);
        if (ticket == nullptr) continue;
        if (follow(turn, *ticket) || ++turn.ticks == ticks_per_turn_max) {
            queue(turn.orphan, *ticket);
        } else {
            round.turns.push_back(std::move(turn));
        }
    }
}

void Orphans::on_tick() {
    if (unadopted_through_ != 0) adopt_some_ended();
    advance(ended_);
    advance(open_);
}

}  // namespace headroom::fix
