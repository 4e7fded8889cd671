#include "fix/orphans.h"

namespace headroom::fix {
namespace {

constexpr std::size_t orphans_per_tick_max = 64;

bool is_settled(const Outcome& leg) {
    return leg.fate == Fate::denied || (leg.fate != Fate::unknown && leg.reclaimed);
}

}  // namespace

void Orphans::adopt_all() {
    orphans_.clear();
    for (const auto& [number, ticket] : store_.tickets()) {
        if (!ticket.closed()) orphans_.push_back({number});
    }
}

std::vector<std::uint64_t> Orphans::tickets() const {
    std::vector<std::uint64_t> numbers;
    for (const Orphan& orphan : orphans_) numbers.push_back(orphan.ticket);
    return numbers;
}

Reason Orphans::cancel(const Ticket& ticket, const Labels& labels) {
    return switchboard_.cancel_foreign(permit_, ticket.in_force().token, ticket.account_id,
                                       std::nullopt, labels);
}

void Orphans::follow(Orphan& orphan, Ticket& ticket) {
    const lookup::Reply first = switchboard_.look_up(
        permit_, {.id = ticket.legs.front().id, .account = ticket.account_id, .with_amends = true});
    lifecycle_.recall_replacements(ticket, first);
    std::vector<Outcome> outcomes{first.outcome};
    for (const Leg& leg : std::span(ticket.legs).subspan(1)) {
        outcomes.push_back(switchboard_.look_up(permit_, {leg.id, ticket.account_id}).outcome);
    }
    if (!std::ranges::all_of(outcomes, is_settled)) return;
    lifecycle_.reconcile(ticket, outcomes);
    // A cancel sent earlier may have died with its gateway, or overtaken the order.
    if (ticket.cancel_name.empty() || std::exchange(orphan.cancel_repeated, true)) return;
    const Reason reason = cancel(ticket, {.cl_ord_id = ticket.cancel_name});
    if (reason != Reason::none) lifecycle_.refuse_cancel(ticket, Objection::other, text_of(reason));
}

void Orphans::on_tick() {
    for (std::size_t left = std::min(orphans_.size(), orphans_per_tick_max); left > 0; --left) {
        Orphan orphan = orphans_.front();
        Ticket& ticket = *store_.find(orphan.ticket);
        orphans_.pop_front();
        follow(orphan, ticket);
        if (!ticket.closed()) orphans_.push_back(orphan);
    }
}

}  // namespace headroom::fix
