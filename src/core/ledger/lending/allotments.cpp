#include "ledger/lending/allotments.h"

namespace headroom::ledger {
namespace {

// A gateway voids its loans before it starts a session, and its first report has its debts.
bool has_spoken(const Session& session) {
    return session.incarnation == Incarnation{} || session.number != 0;
}

}  // namespace

Allotments::Allotments(Office& office, const Sessions& sessions, Lender* lender)
    : office_(office),
      sessions_(sessions),
      till_(lender != nullptr && office.settings.loan_wait > Duration{}
                ? &lender->till_of(office.shard)
                : nullptr),
      spins_(till_ != nullptr && lender->spins) {
    if (till_ == nullptr) return;
    till_->set_places(office.books.places());
    till_->open(office.epoch);
}

Allotments::~Allotments() {
    if (till_ != nullptr) till_->close();
}

bool Allotments::are_quick(Instant now) const {
    std::ptrdiff_t quick_less_slow = 0;
    for (const Session& session : sessions_.all()) {
        if (sessions_.is_responsive(now, session)) quick_less_slow += session.asks_late ? -1 : 1;
    }
    return spins_ && quick_less_slow >= 0;
}

Allotments::Unsaved& Allotments::unsaved_of(AccountId id) {
    unsaved_.resize(office_.books.size());
    return unsaved_[office_.books.place_of(id)];
}

void Allotments::allot(AccountId id, Allocation& allocation, Money amount, const Fit& fit) {
    stakes_.allot(id, amount, fit);
    allocation.allotted += amount;
    unsaved_of(id).due += amount;
    deposits_.push_back({.account = id, .amount = amount});
}

void Allotments::relend(AccountId id, Allocation& allocation, Money amount) {
    if (till_ == nullptr || amount <= Money{}) return;
    stakes_.reallot(id, amount);
    allocation.allotted += amount;
    till_->put(id, amount);
}

Money Allotments::take_back(AccountId id, Allocation& allocation, Money most) {
    if (allocation.allotted == Money{} || most <= Money{}) return {};
    Unsaved& unsaved = unsaved_of(id);
    Money taken = std::min(most, unsaved.due);
    unsaved.due -= taken;
    unsaved.withdrawn += taken;
    if (taken < most) taken += till_->take(id, most - taken);
    if (taken != Money{}) stakes_.unallot(id, taken);
    allocation.allotted -= taken;
    return taken;
}

Money Allotments::top_up(AccountId id, Allocation& allocation, Seat seat, Money want) {
    if (allocation.allotted == Money{}) return {};
    const Money amount = till_->take_for(sessions_.all()[seat].incarnation, id, want);
    allocation.allotted -= amount;
    if (amount != Money{}) stakes_.unallot(id, amount, seat);
    return amount;
}

std::optional<Loan> Allotments::next_loan() {
    Loan loan;
    return till_ != nullptr && till_->next_loan(loan) ? std::optional(loan) : std::nullopt;
}

std::optional<Seat> Allotments::book(const Loan& loan, Allocation& allocation) {
    allocation.allotted -= loan.amount;
    const std::optional<Seat> seat = office_.books.seat_of(loan.incarnation);
    stakes_.unallot(loan.account, loan.amount, seat);
    return seat;
}

std::ptrdiff_t Allotments::unheard_borrowers() const {
    return std::ranges::count_if(sessions_.all(), [&](const Session& each) {
        return !has_spoken(each) && !office_.books.is_barred(each.incarnation);
    });
}

bool Allotments::may_have_relent(Seat seat) const {
    const Session& session = sessions_.all()[seat];
    return !has_spoken(session) &&
           unheard_borrowers() > (office_.books.is_barred(session.incarnation) ? 0 : 1);
}

Money Allotments::hold_returns(Seat seat, const Usage& usage, std::span<const FillUsage> fills) {
    const AccountBook& book = office_.books.account(usage.account);
    Money amount = usage.returned - book.stake_of(seat).returned;
    for (const FillUsage& each : fills)
        amount -= each.filled - book.fills_reported(seat, each.exchange);
    amount = std::min(amount, book.stake_of(seat).budget());
    if (amount > Money{}) stakes_.reallot(usage.account, amount);
    return std::max(amount, Money{});
}

void Allotments::hold_budgets(Instant now, Seat seat) {
    const Books& books = office_.books;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        const Money amount = books.account(id).stake_of(seat).budget();
        if (amount > Money{}) stakes_.reallot(id, amount);
        office_.append_if_large(now);
    }
}

bool Allotments::hear_borrowers() {
    if (knows_all_loans_) return false;
    knows_all_loans_ = unheard_borrowers() == 0;
    return knows_all_loans_;
}

bool Allotments::hear_heirs() {
    if (all_have_spoken_) return false;
    all_have_spoken_ = std::ranges::all_of(sessions_.all(), has_spoken);
    return all_have_spoken_;
}

void Allotments::settle_inheritance(AccountId id, const Allocation& allocation) {
    const Money amount = office_.books.account(id).allotted - allocation.allotted;
    if (!knows_all_loans_ || amount == Money{}) return;
    stakes_.unallot(id, amount);
}

void Allotments::on_appended() {
    for (; appended_ < deposits_.size(); ++appended_) {
        deposits_[appended_].index = office_.appended();
    }
}

void Allotments::on_saved() {
    for (; appended_ > 0 && office_.is_saved(deposits_.front().index); --appended_) {
        const auto [index, account, amount] = deposits_.front();
        deposits_.pop_front();
        Unsaved& unsaved = unsaved_of(account);
        const Money withdrawn = std::min(unsaved.withdrawn, amount);
        unsaved.withdrawn -= withdrawn;
        unsaved.due -= amount - withdrawn;
        till_->put(account, amount - withdrawn);
    }
}

}  // namespace headroom::ledger
