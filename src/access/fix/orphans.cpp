#include "fix/orphans.h"

namespace headroom::fix {
namespace {

// The search goes on without it, and its next turn finds the reply.
constexpr int ticks_per_turn_max = 4;
// A reply is given once, so a turn that has had one waits longer for the others.
constexpr int ticks_after_reply_max = 300;
// A reclaim mostly comes sooner.
constexpr Duration early_turns_after = 3s;
constexpr int turns_for_a_change = 50;
constexpr std::size_t lives_per_tick_max = 8;

bool is_settled(const lookup::Reply& leg) {
    const Outcome& outcome = leg.outcome;
    return outcome.fate == Fate::denied || (outcome.fate != Fate::unknown && outcome.reclaimed);
}

// Empty if the ticket can't say, and only an exchange's list will do.
std::optional<Quantity> rested_under(const Ticket& ticket, const Leg& leg) {
    const bool is_new = ticket.status == Status::unanswered || ticket.status == Status::pending_new;
    if (is_new || ticket.replacing) return std::nullopt;
    return ticket.ended() || leg.token != ticket.resting_token()
               ? 0
               : ticket.in_force().quantity - ticket.filled;
}

}  // namespace

void Orphans::adopt_all() {
    for (Round* round : {&open_, &unfilled_, &filled_, &changed_})
        *round = {round->legs_max, round->orphans_max};
    lives_.clear();
    adopted_ns_ = store_.clock_ns();
    const std::vector<Ticket*> tickets = store_.tickets_at_hand();
    for (auto next = tickets.rbegin(); next != tickets.rend(); ++next) adopt(**next);
    last_orphan_ = store_.last_number();
    unread_before_ = UINT64_MAX;
}

void Orphans::adopt(const StoredTicket& ticket) {
    Round* round = round_for(ticket);
    if (round == nullptr || round->waiting.size() >= round->orphans_max) return;
    round == &open_ ? open_.waiting.push_front({ticket.number})
                    : round->waiting.push_back({ticket.number});
    note_tokens(ticket);
}

void Orphans::note_tokens(const StoredTicket& ticket) {
    for (const Leg& leg : ticket.legs) {
        if (leg.token == Token{}) continue;
        Life& life = lives_[leg.token.incarnation];
        if (life.places.find(leg.token.serial) != SerialMap::none) continue;
        if (life.tickets.empty() || life.tickets.back() != ticket.number)
            life.tickets.push_back(ticket.number);
        life.places.add(leg.token.serial, static_cast<SerialMap::Place>(life.tickets.size() - 1));
    }
}

// Only a session that has lost records may have amends that it doesn't know of.
void Orphans::ask_for_changes() {
    for (std::size_t left = std::min(lives_.size(), lives_per_tick_max);
         left > 0 && changed_.waiting.size() < changed_.orphans_max; --left) {
        const auto next = lives_.upper_bound(asked_last_);
        auto& [incarnation, life] = *(next != lives_.end() ? next : lives_.begin());
        asked_last_ = incarnation;
        const lookup::Reply reply = switchboard_.look_up(
            permit_, {.id = {{incarnation}}, .changes_from = life.changes_from});
        if (!reply.changed.empty()) life.changes_from = reply.changes_end;
        for (const std::uint64_t serial : reply.changed) {
            const SerialMap::Place place = life.places.find(serial);
            if (place == SerialMap::none) continue;
            changed_.waiting.push_back({.ticket = life.tickets[place],
                                        .cancel_repeated = true,
                                        .was_settled = !store_.may_have_forgotten_any(),
                                        .turns_left = turns_for_a_change});
        }
    }
}

void Orphans::adopt_some_ended() {
    const Bytes records = store_.annals().turn_back(unread_before_);
    if (records.empty()) unread_before_ = 0;
    for_each_record(records, [&](Kind kind, Bytes record) {
        if (kind != Kind::ticket || number_in(record) > last_orphan_) return;
        if (const auto ticket = ticket_in(record)) adopt(*ticket);
    });
}

// Null if nothing more can be expected of it.
Orphans::Round* Orphans::round_for(const StoredTicket& ticket) {
    if (ticket.origin == Origin::doubt && store_.doubted().any()) return nullptr;
    if (!ticket.closed()) return &open_;
    if (was_denied(ticket)) return nullptr;
    if (ticket.filled != 0) return &filled_;
    return store_.age_of(ticket) <= late_fills_within ? &unfilled_ : nullptr;
}

// None is dropped before the records have spoken of it.
void Orphans::queue(const Orphan& orphan, const Ticket& ticket) {
    Round* round = round_for(ticket);
    if (round == nullptr && !orphan.was_settled && !was_denied(ticket)) round = &unfilled_;
    if (round == nullptr) return;
    round->waiting.push_back(orphan);
    if (round->waiting.size() > round->orphans_max && round->waiting.front().was_settled)
        round->waiting.pop_front();
}

Reason Orphans::cancel(const Ticket& ticket, const Labels& labels) {
    return switchboard_.cancel_foreign(permit_, ticket.resting_token(), ticket.account_id,
                                       std::nullopt, labels);
}

// A gateway that has lost only the keepers loses its sessions, but is not given up. So every other
// turn of its orders asks what is booked so far.
bool Orphans::needs_early_turn(const Orphan& orphan, const Ticket& ticket) const {
    const auto life = lives_.find(ticket.in_force().token.incarnation);
    return !orphan.was_settled && !orphan.has_had_early_turn && life != lives_.end() &&
           !life->second.is_reclaimed && rested_under(ticket, ticket.in_force()) &&
           store_.clock_ns() - adopted_ns_ > early_turns_after.count();
}

// A cancel's answer says how many lots were open, and so whether all of the fills are in.
void Orphans::tell_so_far(Ticket& ticket, std::span<const lookup::Reply> replies) {
    if (!lifecycle_.apply_missed(ticket, replies) || ticket.ended()) return;
    const Quantity open = ticket.in_force().quantity - ticket.filled;
    if (switchboard_.lots_cancelled(ticket.resting_token()) == open)
        lifecycle_.apply(ticket, {.kind = ReportKind::cancelled});
}

lookup::Reply Orphans::ask_about(const Ticket& ticket, std::size_t place, bool with_amends,
                                 bool is_early) {
    const Leg& leg = ticket.legs[place];
    lookup::Question question{.id = leg.id,
                              .account = ticket.account_id,
                              .vouched = is_early,
                              .with_amends = with_amends,
                              .token = leg.token,
                              .with_trades = true,
                              .rested = rested_under(ticket, leg)};
    if (ticket.has_instrument) question.instrument = ticket.instrument;
    if (&leg == &ticket.in_force()) {
        for (const Leg& former : std::span(ticket.legs).first(place))
            question.earlier.push_back(former.token.serial);
    }
    return switchboard_.look_up(permit_, std::move(question));
}

// True once it is up to date. The reply for the leg in force says which former ones need asking
// about.
bool Orphans::follow(Turn& turn, Ticket& ticket) {
    std::vector<lookup::Reply>& replies = turn.replies;
    replies.resize(ticket.legs.size());
    std::size_t questions = 0;
    const auto settle = [&](std::size_t place, bool with_amends = false) {
        ++questions;
        if (is_settled(replies[place])) return;
        replies[place] = ask_about(ticket, place, with_amends, turn.is_early);
        if (is_settled(replies[place])) turn.ticks = ticks_per_turn_max - ticks_after_reply_max;
        if (with_amends) lifecycle_.recall_replacements(ticket, replies[place]);
        replies.resize(ticket.legs.size());
    };
    if (turn.is_early && !rested_under(ticket, ticket.in_force())) return true;
    settle(0, !ticket.closed() && !turn.orphan.was_settled && !turn.is_early);
    const std::size_t in_force = &ticket.in_force() - ticket.legs.data();
    for (std::size_t place = std::max<std::size_t>(in_force, 1); place < replies.size(); ++place)
        settle(place);
    for (std::size_t place = 1; place < in_force && is_settled(replies[in_force]); ++place) {
        const auto& traded = replies[in_force].traded_earlier;
        if (!traded || std::ranges::binary_search(*traded, ticket.legs[place].token.serial)) {
            settle(place);
        } else {
            replies[place].outcome = {.fate = Fate::approved, .reclaimed = true};
        }
    }
    turn.orphan.questions = std::max(turn.orphan.questions, questions);
    if (!std::ranges::all_of(replies, is_settled)) return false;
    if (turn.is_early) return tell_so_far(ticket, replies), true;
    const auto life = lives_.find(ticket.in_force().token.incarnation);
    if (life != lives_.end() && replies.front().outcome.reclaimed) life->second.is_reclaimed = true;
    turn.orphan.was_settled = true;
    lifecycle_.reconcile(ticket, replies);
    // A cancel sent earlier may have died with its gateway, or overtaken the order.
    if (ticket.cancel_name.empty() || turn.orphan.cancel_repeated) return true;
    turn.orphan.cancel_repeated = cancel(ticket, ticket.labels_of_cancel()) == Reason::none;
    return true;
}

void Orphans::advance(Round& round) {
    std::size_t legs = 0;
    for (const Turn& turn : round.turns) legs += turn.orphan.questions;
    for (; legs < round.legs_max && !round.waiting.empty(); round.waiting.pop_front()) {
        legs += round.waiting.front().questions;
        round.turns.push_back({round.waiting.front()});
    }
    for (Turn& turn : std::exchange(round.turns, {})) {
        Ticket* ticket = store_.find(turn.orphan.ticket);
        if (ticket == nullptr) continue;
        if (turn.replies.empty()) {
            turn.is_early = needs_early_turn(turn.orphan, *ticket);
            turn.orphan.has_had_early_turn = turn.is_early;
        }
        const bool is_done = follow(turn, *ticket);
        if (!is_done && ++turn.ticks != ticks_per_turn_max) {
            round.turns.push_back(std::move(turn));
        } else if (&round != &changed_) {
            queue(turn.orphan, *ticket);
        } else if (!is_done && --turn.orphan.turns_left > 0) {
            changed_.waiting.push_back(turn.orphan);
        }
    }
}

void Orphans::on_tick() {
    if (unread_before_ != 0 && store_.annals().is_ready()) adopt_some_ended();
    ask_for_changes();
    for (Round* round : {&changed_, &unfilled_, &filled_, &open_}) advance(*round);
}

}  // namespace headroom::fix
