#include "ledger/leases/sessions.h"

namespace headroom::ledger {

Sessions::Sessions(Office& office, const Silences& silences, Instant now)
    : office_(office),
      silence_max_(office.settings.lease_renewal * 5 / 2),
      round_trip_(3 * office.settings.tick) {
    for (const Holder& holder : office.books.holders()) {
        Session& session = sessions_.emplace_back();
        session.incarnation = holder.incarnation;
        if (holder.stage != Stage::live) continue;
        session.heard_at = session.reached_at = now;
        session.lease_until = silences.renewed_by(now, holder.incarnation) +
                              office.settings.lease_term + office.settings.lease_margin;
        invite({Role::gateway, gateway_of(holder.incarnation)}, holder.incarnation, 0);
    }
}

bool Sessions::is_dead(Incarnation incarnation) const {
    const auto seat = office_.books.seat_of(incarnation);
    return seat ? office_.books.holders()[*seat].stage != Stage::live
                : office_.books.was_reclaimed(incarnation);
}

// A gateway that lacks more than the last move asks for the rest.
void Sessions::invite(NodeId to, Incarnation incarnation, std::uint64_t broken_session,
                      std::optional<std::uint32_t> moves_known) {
    const MoveBook& moves = office_.books.moves();
    const std::uint32_t known = moves_known.value_or(std::max(moves.count, 1U) - 1);
    office_.send(to, Invitation{.shard = office_.shard,
                                .incarnation = incarnation,
                                .epoch = office_.epoch,
                                .broken_session = broken_session,
                                .began_at = began_at_,
                                .dead = is_dead(incarnation),
                                .moves = moves.since(known)});
}

// After a cut a renewal takes a new session, which is several messages and a save. Only a renewal
// earns this wait again, so a gateway that comes and goes can't put its end off for ever.
void Sessions::note_contact(Instant now, Session& session) const {
    const Duration silence = now - std::exchange(session.reached_at, now);
    if (silence > silence_max_ && now < session.lease_until + reconnection_time()) {
        session.awaited_until =
            std::max(session.awaited_until, now + office_.settings.lease_term * 2 / 5);
    }
}

void Sessions::on_probe(Instant now, NodeId from, const LeaderProbe& probe) {
    const auto seat = office_.books.seat_of(probe.incarnation);
    if (seat) note_contact(now, sessions_[*seat]);
    const bool broken = seat && !sessions_[*seat].open;
    invite(from, probe.incarnation, broken ? sessions_[*seat].number : 0, probe.moves_known);
}

Seat Sessions::seat_for(Instant now, Incarnation incarnation) {
    if (const auto seat = office_.books.seat_of(incarnation)) return *seat;
    office_.restate_moves();
    office_.commit(records::Joined{incarnation});
    const Seat seat = office_.books.seat_of(incarnation).value_or(0);
    sessions_.resize(office_.books.holders().size());
    sessions_[seat] = {.incarnation = incarnation,
                       .joined_now = true,
                       .heard_at = now,
                       .lease_until = now + office_.settings.lease_term,
                       .reached_at = now,
                       .terms_counted = office_.books.terms().book.version()};
    return seat;
}

std::optional<Seat> Sessions::admit(Instant now, NodeId from, const BudgetReport& report) {
    if (const auto seat = office_.books.seat_of(report.incarnation)) {
        note_contact(now, sessions_[*seat]);
    }
    // The books forget reclaimed incarnations in the end, but each knows that it had a seat.
    if (report.seated != 0 && !office_.books.seat_of(report.incarnation)) {
        office_.send(from, Invitation{.shard = office_.shard,
                                      .incarnation = report.incarnation,
                                      .epoch = office_.epoch,
                                      .broken_session = report.session,
                                      .dead = 1});
        return std::nullopt;
    }
    // One that was held up since this node last led lacks all that its gateway has done since.
    if (is_dead(report.incarnation) || report.epoch != office_.epoch ||
        (report.sequence != 0 && !office_.books.seat_of(report.incarnation))) {
        invite(from, report.incarnation, report.session);
        return std::nullopt;
    }
    const Seat seat = seat_for(now, report.incarnation);
    Session& session = sessions_[seat];
    if (report.session < session.number) return std::nullopt;
    if (report.session > session.number && report.sequence == 0) {
        session.gateway = from;
        session.open = false;
    } else if (!session.open || report.session != session.number ||
               report.sequence != session.reports) {
        session.open = false;
        invite(from, report.incarnation, report.session);
        return std::nullopt;
    }
    return seat;
}

void Sessions::on_report(Instant now, Seat seat, const BudgetReport& report) {
    Session& session = sessions_[seat];
    if (report.sequence == 0) {
        session.number = report.session;
        session.resumes = report.seated != 0;
        session.open = session.owes_everything = true;
        session.reports = session.updates = session.updates_left = 0;
        session.updates_with_stops = 1;
        session.renewed_request = {};
        session.told = office_.books.founding();
        session.edition = report.edition;
        session.unconfirmed.clear();
        session.draft = {};
        session.terms = {report.terms_version};
    }
    session.terms_counted = std::max(session.terms_counted, report.terms_version);
    ++session.reports;
    session.asks_late = report.asks_late != 0;
    session.heard_at = now;
    if (!report.usage.empty()) session.traded_at = now;
    confirm(now, session, report.applied);
    if (report.lease_request != Instant{}) renew(now, session, report.lease_request);
}

void Sessions::confirm(Instant now, Session& session, std::uint64_t applied) {
    auto& unconfirmed = session.unconfirmed;
    for (; !unconfirmed.empty() && unconfirmed.front().sequence < applied;
         unconfirmed.pop_front()) {
        const Session::Sent& sent = unconfirmed.front();
        // Only such an update is confirmed at once, and so measures the round trip.
        if (sent.is_awaited) round_trip_ += (now - sent.at - round_trip_) / 64;
        session.confirmed_version = std::max(session.confirmed_version, sent.version);
    }
}

// A gateway that we hear, but that doesn't hear us, would otherwise hold up recalls for ever.
void Sessions::renew(Instant now, Session& session, Instant request) {
    session.owes_answer = true;
    if (is_deaf(now, session)) return;
    session.lease_until = now + office_.settings.lease_term + office_.settings.lease_margin;
    session.awaited_until = session.lease_until + reconnection_time();
    session.renewed_request = request;
    office_.require_entry();
}

void Sessions::send(Instant now, Session& session, BudgetUpdate& update) {
    update.shard = office_.shard;
    update.incarnation = session.incarnation;
    update.session = session.number;
    update.sequence = session.updates++;
    update.journal_index = office_.appended();
    update.reports = session.reports;
    // A successor counts on this. See silences.h.
    update.lease_renewed = office_.books.is_silent(session.incarnation)
                               ? Instant{}
                               : std::exchange(session.renewed_request, Instant{});
    if (update.lease_renewed != Instant{}) {
        office_.trace(make_trace(TraceKind::lease_renewed, office_.shard, session.incarnation,
                                 nanos(update.lease_renewed)));
    }
    office_.send(session.gateway, update);
    session.unconfirmed.push_back(
        {update.sequence, version_, update.confirm != 0, update.journal_index, now});
    if (update.confirm != 0) session.awaited_updates = session.updates;
    session.sent_at = now;
    session.owes_answer = session.owes_everything = false;
}

Duration Sessions::held_for(Instant now, const Session& session) {
    const std::uint64_t first = session.updates - session.unconfirmed.size();
    const std::uint64_t next = std::max(session.updates_left, first);
    return next < session.updates ? now - session.unconfirmed[next - first].at : Duration{};
}

// A slow journal must not make every gateway look deaf.
void Sessions::note_departures(Instant now, Session& session) const {
    const std::uint64_t first = session.updates - session.unconfirmed.size();
    std::uint64_t& next = session.updates_left;
    for (next = std::max(next, first); next < session.updates; ++next) {
        Session::Sent& sent = session.unconfirmed[next - first];
        if (!office_.is_saved(sent.rests_on)) return;
        sent.left_at = now;
    }
}

void Sessions::on_tick(Instant now) {
    confirmed_ = confirmed_by_connected_ = confirmed_by_all_ = version_;
    for (Session& session : sessions_) {
        const std::uint64_t applied = session.updates - session.unconfirmed.size();
        if (session.open && !session.owes_everything && applied >= session.awaited_updates) {
            session.confirmed_version = version_;
        }
        if (session.incarnation != Incarnation{}) {
            confirmed_by_all_ = std::min(confirmed_by_all_, session.confirmed_version);
        }
        if (now >= session.lease_until) {
            session.open = false;
            continue;
        }
        note_departures(now, session);
        confirmed_ = std::min(confirmed_, session.confirmed_version);
        if (now - session.heard_at > silence_max_ || is_deaf(now, session)) continue;
        confirmed_by_connected_ = std::min(confirmed_by_connected_, session.confirmed_version);
    }
    has_confirmed_any_ = has_confirmed_any_ || confirmed_ != 0;
}

void Sessions::end(Seat seat) {
    sessions_[seat].open = false;
    sessions_[seat].lease_until = {};
}

}  // namespace headroom::ledger
