#include "ledger/holders/audience.h"

namespace headroom::ledger {

void Audience::narrow(Cards* cards) {
    is_everyone_ = false;
    cards_ = cards;
    const Books& books = office_.books;
    for (const std::uint32_t place : states_.places()) {
        const AccountId id = books.account_at(place);
        for (const auto& [seat, stake] : books.account(id).stakes) {
            if (stake.claim() != Money{}) listener(seat).held.insert(id);
        }
        for (const ClosingStake& stake : books.account(id).closings) {
            const std::optional<Seat> seat = books.seat_of(stake.incarnation);
            if (seat && stake.is_out()) listener(*seat).held.insert(id);
        }
        for (const auto& [seat, seated] : states_[place].allocation.seats)
            listener(seat).held.insert(id);
        const Terms told = states_[place].safety.told;
        if (cards == nullptr || told == Terms{}) continue;
        easings_.push_back({office_.appended() + 1, {id, 0, told}});
        ++easings_of_[id];
    }
}

std::vector<AccountId> Audience::begin_session(Seat seat) {
    Listener& each = listener(seat);
    each = {.has_begun = true, .held = std::move(each.held)};
    std::vector<AccountId> held(each.held.begin(), each.held.end());
    std::ranges::sort(held);
    for (std::size_t place = 0; is_everyone_ && place < states_.size(); ++place)
        held.push_back(office_.books.account_at(place));
    return held;
}

SeatState* Audience::seat_of(Seat seat, AccountId id) {
    const std::size_t place = office_.books.place_of(id);
    return states_.has(place) ? states_.edit(place).allocation.seats.find(seat) : nullptr;
}

void Audience::add(Seat seat, AccountId id, Allocation& allocation) {
    SeatState& seated = allocation.seats[seat];
    if (seated.telling == Telling::to_dismiss) seated.telling = Telling::told;
    if (seated.telling == Telling::told) return;
    seated.telling = Telling::to_greet;
    if (!is_everyone_) listener(seat).held.insert(id);
    if (!seated.changed) sessions_.all()[seat].changed_budgets.push_back(id);
    seated.changed = true;
}

bool Audience::greets(Seat seat, AccountId id, Allocation& allocation) {
    const Telling before = std::exchange(allocation.seats[seat].telling, Telling::told);
    if (before == Telling::told || before == Telling::to_dismiss) return false;
    if (sessions_.all()[seat].owes_everything || !whole_sheets_.contains(id))
        listener(seat).sheets_owed.push_back(id);
    return true;
}

std::ptrdiff_t Audience::owed_sheets() const {
    return std::ranges::count_if(listeners_,
                                 [](const auto& each) { return !each.sheets_owed.empty(); });
}

// They would make a new leader's first updates several times larger, so they follow those.
void Audience::add_first_sheets(Seat seat, Buffer& sheets, std::ptrdiff_t rows_left) {
    for (auto& owed = listener(seat).sheets_owed; !owed.empty() && rows_left > 0;
         owed.pop_front()) {
        const SeatState* seated = seat_of(seat, owed.front());
        const Listing& listing = states_[office_.books.place_of(owed.front())].safety.listing;
        if (seated == nullptr || seated->telling == Telling::dismissed || !listing.is_sent)
            continue;
        wire::put(sheets, listing.sheet);
        rows_left -= std::ssize(listing.sheet.rows) + 1;
    }
}

void Audience::dismiss(Seat seat, AccountId id, Allocation& allocation) {
    allocation.seats[seat].telling = Telling::to_dismiss;
    listener(seat).to_dismiss.push_back(id);
}

void Audience::take_dismissals(Seat seat, std::vector<AccountId>& dismissed) {
    Listener& each = listener(seat);
    const std::uint64_t updates = sessions_.all()[seat].updates + 1;
    dismissed.clear();
    for (const AccountId id : each.to_dismiss) {
        SeatState* seated = seat_of(seat, id);
        if (seated == nullptr || seated->telling != Telling::to_dismiss) continue;
        seated->telling = Telling::dismissed;
        seated->dismissed_by = static_cast<std::uint32_t>(updates);
        dismissed.push_back(id);
        each.departures.push_back({updates, id});
    }
    each.to_dismiss.clear();
}

std::optional<AccountId> Audience::take_departed(Seat seat) {
    const Session& session = sessions_.all()[seat];
    const std::uint64_t applied = session.updates - session.unconfirmed.size();
    Listener& each = listener(seat);
    while (session.open && !each.departures.empty() && each.departures.front().updates <= applied) {
        const auto [updates, id] = each.departures.front();
        each.departures.pop_front();
        const SeatState* seated = seat_of(seat, id);
        if (seated == nullptr || seated->telling != Telling::dismissed ||
            seated->dismissed_by != static_cast<std::uint32_t>(updates) || seated->changed) {
            continue;
        }
        each.held.erase(id);
        return id;
    }
    return std::nullopt;
}

// A bound never blocks, as the proof of a block may not be saved yet.
void Audience::warn_lender(std::span<const AccountTerms> changed) {
    for (auto [id, padding, bound] : cards_ != nullptr ? changed : changed.first(0)) {
        const std::size_t place = office_.books.place_of(id);
        if (!states_.has(place)) continue;
        if (verdict_of(bound.stop) == Verdict::block) bound.stop = Reason::recalled;
        cards_->set_terms(place, stricter_of(bound, cards_->terms(place)));
    }
}

void Audience::on_saved() {
    for (; !easings_.empty() && office_.is_saved(easings_.front().rests_on); easings_.pop_front()) {
        const auto& [id, padding, terms] = easings_.front().terms;
        if (--easings_of_[id] != 0) continue;
        easings_of_.erase(id);
        cards_->set_terms(office_.books.place_of(id), terms);
    }
}

void Audience::for_holders(AccountId id, auto visit) {
    if (!states_.has(office_.books.place_of(id))) return;
    Allocation& allocation = states_.edit(office_.books.place_of(id)).allocation;
    for (const auto& [seat, seated] : allocation.seats) {
        if (seated.telling != Telling::told) add(seat, id, allocation);
        visit(listener(seat).news, seated.telling == Telling::told);
    }
}

// One that is yet to be greeted may have older terms from the lender, so it gets the bounds too.
void Audience::share_out(std::vector<AccountTerms>& terms, std::vector<AccountTerms>& bounds,
                         std::vector<Sheet>& sheets) {
    const auto clear = [](News& news) {
        news.terms.clear();
        news.bounds.clear();
        news.sheets.clear();
    };
    clear(common_);
    whole_sheets_.clear();
    common_.terms.swap(terms);
    common_.bounds.swap(bounds);
    for (Listener& each : listeners_) clear(each.news);
    for (const Sheet& sheet : sheets) {
        wire::put(common_.sheets, sheet);
        if (is_everyone_ && !sheet.is_change()) whole_sheets_.insert(sheet.account);
        if (is_everyone_) continue;
        for_holders(sheet.account, [&](News& news, bool is_told) {
            if (is_told) wire::put_bytes(news.sheets, common_.sheets.data(), common_.sheets.size());
        });
        common_.sheets.clear();
    }
    sheets.clear();
    if (is_everyone_) return;
    for (const AccountTerms& each : common_.terms) {
        for_holders(each.account, [&](News& news, bool is_told) {
            if (is_told) news.terms.push_back(each);
        });
        if (cards_ == nullptr || !states_.has(office_.books.place_of(each.account))) continue;
        easings_.push_back({office_.appended(), each});
        ++easings_of_[each.account];
    }
    for (const AccountTerms& each : common_.bounds)
        for_holders(each.account,
                    [&](News& news, bool /*is_told*/) { news.bounds.push_back(each); });
}

}  // namespace headroom::ledger
