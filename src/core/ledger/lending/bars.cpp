#include "ledger/lending/bars.h"

namespace headroom::ledger {

void Bars::tell_lender(Instant now, const BlindSpots& spots) {
    if (till_ == nullptr) return;
    const Settings& settings = office_.settings;
    away_.clear();
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Session& session = sessions_.all()[seat];
        // A gateway reports at once on a move, and otherwise at least to renew its lease.
        const Duration silence = now - session.heard_at;
        const bool is_away = silence > settings.lease_renewal * 3 / 2 ||
                             (silence > settings.blind_max && spots.is_blind(now, seat));
        // One that has not spoken may have an earlier leader's loans, unless that one barred it.
        if (session.number != 0 ? is_away : office_.books.is_barred(session.incarnation))
            away_.push_back(session.incarnation);
    }
    const bool is_saved =
        away_ == office_.books.barred().gateways() && noted_by_ && office_.is_saved(*noted_by_);
    std::vector<Incarnation> barred = away_;
    for (const Incarnation each : barred_) {
        if (!is_saved && std::ranges::count(away_, each) == 0) barred.push_back(each);
    }
    if (barred != barred_) till_->bar(barred_ = barred);
}

// A leader that began at a checkpoint may lack a list that its successor has, so each notes its own
// before any gateway has an update from it, and can borrow.
void Bars::note() {
    if (till_ == nullptr) return;
    if (!noted_by_ || away_ != office_.books.barred().gateways()) {
        office_.commit(records::LoansBarred{away_});
        noted_by_ = office_.appended() + 1;
    }
    note_holdings();
}

// It takes a pass over the pools, and a storm bars many for a moment. So it is one in each round.
void Bars::note_holdings() {
    const Barred& barred = office_.books.barred();
    const std::vector<Session>& sessions = sessions_.all();
    std::optional<Seat> oldest;
    for (Seat seat = 0; !away_.empty() && seat < sessions.size(); ++seat) {
        const Session& each = sessions[seat];
        if (each.number != 0 && barred.has(each.incarnation) &&
            barred.holdings_of(each.incarnation) == nullptr &&
            (!oldest || each.heard_at < sessions[*oldest].heard_at)) {
            oldest = seat;
        }
    }
    if (oldest) escrow_.note_holdings(*oldest);
}

// Before a session, the last leader may have made a note that these books lack.
void Bars::on_usage(Seat seat, bool is_first) {
    const Incarnation gateway = sessions_.all()[seat].incarnation;
    if (is_first || office_.books.is_barred(gateway))
        office_.commit(records::HoldingsNoted{gateway, records::HoldingsNoted::Kind::withdrawn});
}

}  // namespace headroom::ledger
