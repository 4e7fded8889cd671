#include "ledger/escrow/escrow.h"

#include "base/invariant.h"

namespace headroom::ledger {
namespace {

// Each change of a ceiling is a record, and that of its slope may be new terms for every gateway.
// So one stands until it is off by this part of its largest amount.
constexpr double ceiling_band = 0.1;
// One that is to hold all of the room gets this part on top.
constexpr double ceiling_lead = 0.04;
constexpr double slope_lead = 1.25;
constexpr double idle_slope_part = 0.5;

// At least `least`, and otherwise as much of `wanted` as its steps allow.
Slack ceiling_between(const model::Losses& least, const model::Losses& wanted) {
    const double most =
        model::most_of([&](std::size_t s) { return least[s] > wanted[s] ? least[s] : wanted[s]; });
    if (!(most > 0)) return {};
    Slack ceiling{.step = float_above(std::max(most, 1e-6) / Slack::steps_max * (1 + float_error))};
    const double per_step = 1.0 / ceiling.step;
    model::for_scenarios([per_step, &least, &wanted, &ceiling](std::size_t s) {
        const double needed = least[s] > 0 ? least[s] * per_step + 1 : 0;
        const double steps = wanted[s] * per_step + 1e-3;
        ceiling.steps[s] = static_cast<int>(needed > steps ? needed : steps);
    });
    return ceiling;
}

records::HoldingsNoted::Held held_by(Seat seat, AccountId id, const Pool& pool) {
    const auto at_least = [](double amount) { return amount > 0 ? float_above(amount) : 0; };
    return {id, at_least(pool.most_of(seat)), at_least(pool.slope_of(seat))};
}

// The lender counts in floats.
float lendable(double amount) { return static_cast<float>(amount * (1 - 0x1p-22)); }

}  // namespace

Escrow::Escrow(Office& office, const Sessions& sessions, Till* till)
    : office_(office), sessions_(sessions), till_(till) {
    const Books& books = office.books;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        const Slack& money = books.account(id).ceiling;
        const double earmarked = books.ceilings().earmarked(id);
        const double slope = books.ceilings().slope(id, money) + earmarked;
        if (money.empty() && slope == 0) continue;
        Entry& entry = open(id);
        const auto amount = [&](std::size_t s) { return money[s] + earmarked; };
        entry.pool.inherit(model::rounded(model::Rounding::up, amount, slope));
        entry.slope_max = entry.pool.slope();
    }
}

Escrow::Entry& Escrow::open(AccountId id) {
    entries_.resize(office_.books.size());
    std::unique_ptr<Entry>& entry = entries_[office_.books.place_of(id)];
    if (!entry) entry = std::make_unique<Entry>();
    return *entry;
}

Escrow::Borrower& Escrow::borrower(Seat seat) {
    if (seat >= borrowers_.size()) borrowers_.resize(seat + 1);
    return borrowers_[seat];
}

void Escrow::note_change(AccountId id, Entry& entry) {
    if (!std::exchange(entry.has_changed, true)) changed.push_back(id);
}

// That of a reclaimed gateway just ends, as does one that came too late for its order.
void Escrow::book_loans() {
    if (till_ == nullptr) return;
    till_->take_scenario_loans([&](const ScenarioLoan& loan) {
        ++till_->drawer_of(loan.account).loans_booked;
        Entry& entry = open(loan.account);
        const std::optional<Seat> seat = office_.books.seat_of(loan.incarnation);
        note_change(loan.account, entry);
        if (seat) borrowed.emplace_back(*seat, loan.account);
        if (!seat || loan.number <= borrower(*seat).settled) return;
        entry.pool.on_loan(*seat, loan.number, loan.amounts);
        borrower(*seat).loans.emplace_back(loan.number, loan.account);
    });
}

// The pool has every loan out of the drawer while `change` runs.
template <class Change>
void Escrow::change_drawer(AccountId id, Change change) {
    if (till_ == nullptr) return;
    for (Drawer& drawer = till_->drawer_of(id);; book_loans()) {
        const std::lock_guard lock(drawer.mutex);
        if (drawer.loans == drawer.loans_booked) return change(drawer);
    }
}

// The drawer shrinks first, or a loan could slip in between the pool and the record.
void Escrow::write_ceiling(AccountId id, Entry& entry, const model::Losses& wanted, double slope) {
    const Pool& pool = entry.pool;
    const Slack lower = ceiling_between(pool.held(), wanted);
    records::CeilingSet record{id, float_above(std::max(slope, pool.slope())), lower};
    change_drawer(id, [&](Drawer& drawer) {
        record.money = ceiling_between(pool.held(), wanted);
        record.slope = float_above(std::max(slope, pool.slope()));
        drawer.keep_within(
            [&](std::size_t s) { return lendable(record.money[s] - pool.held()[s]); },
            lendable(record.slope - pool.slope()));
    });
    if (slope <= 0 && pool.empty()) record.slope = 0;
    office_.commit(record);
    entry.slope_max = record.slope;
    entry.rests_on = office_.appended() + 1;
}

// A gateway may turn its money into amounts by scenario. The ceiling must have those before the
// books give the money back. True if the slope has grown.
bool Escrow::keep_under_ceiling(AccountId id, Entry& entry) {
    const Pool& pool = entry.pool;
    const Slack& ceiling = office_.books.account(id).ceiling;
    const auto left = [&ceiling, &held = pool.held()](std::size_t s) {
        return ceiling[s] - held[s];
    };
    change_drawer(id, [&](Drawer& drawer) {
        drawer.keep_within([&](std::size_t s) { return lendable(left(s)); },
                           lendable(entry.slope_max - pool.slope()));
    });
    const bool is_steeper = pool.slope() > entry.slope_max;
    if (!is_steeper && model::most_of([&](std::size_t s) { return -left(s); }) <= 0) return false;
    model::Losses wanted;
    model::for_scenarios([&](std::size_t s) { wanted[s] = ceiling[s]; });
    write_ceiling(id, entry, wanted, is_steeper ? slope_lead * pool.slope() : entry.slope_max);
    return is_steeper;
}

bool Escrow::on_usage(Seat seat, const ScenarioUsage& usage, Money returned, bool is_first) {
    Entry& entry = open(usage.account);
    if (is_first && sessions_.all()[seat].number == 0 && entry.pool.holder(seat) == nullptr)
        entry.pool.on_heard(usage.held, to_double(returned));
    entry.pool.on_report(seat, usage, is_first);
    entry.kept = -HUGE_VAL;
    entry.has_changed = true;
    changed.push_back(usage.account);
    return keep_under_ceiling(usage.account, entry);
}

void Escrow::on_nothing_held(Seat seat, AccountId id) {
    Entry* entry = find(id);
    if (entry != nullptr && entry->pool.end_holding(seat)) note_change(id, *entry);
}

void Escrow::on_settled(Seat seat, std::uint64_t settled, AccountId id) {
    Entry* entry = find(id);
    if (entry != nullptr && entry->pool.end_loans(seat, settled)) note_change(id, *entry);
}

void Escrow::on_settled(Seat seat, std::uint64_t settled) {
    auto& [known, loans] = borrower(seat);
    known = std::max(known, settled);
    for (; !loans.empty() && loans.front().first <= settled; loans.pop_front())
        on_settled(seat, settled, loans.front().second);
}

// Until that is saved, a successor would count the seat's resting orders under the ceiling.
void Escrow::on_reclaimed(Seat seat) {
    for (const auto& entry : entries_) {
        if (entry) entry->rests_on = office_.appended() + 1;
    }
    on_settled(seat, UINT64_MAX);
    borrower(seat) = {};
    for (std::size_t place = 0; place < entries_.size(); ++place)
        on_nothing_held(seat, office_.books.account_at(place));
}

void Escrow::end_inheritance() {
    for (std::size_t place = 0; place < entries_.size(); ++place) {
        if (!entries_[place]) continue;
        entries_[place]->pool.end_inheritance();
        note_change(office_.books.account_at(place), *entries_[place]);
    }
}

void Escrow::note_holdings(Seat seat) {
    records::HoldingsNoted record{sessions_.all()[seat].incarnation};
    for (std::size_t place = 0; place < entries_.size(); ++place) {
        if (!entries_[place]) continue;
        const auto held = held_by(seat, office_.books.account_at(place), entries_[place]->pool);
        if (held.most > 0 || held.slope > 0) record.held.push_back(held);
    }
    office_.commit(record);
}

bool Escrow::bound_inheritance() {
    if (is_bounded_) return false;
    std::vector<const Barred::Holdings*> notes;
    for (const Session& each : sessions_.all()) {
        if (each.incarnation == Incarnation{} || each.number != 0) continue;
        notes.push_back(office_.books.barred().holdings_of(each.incarnation));
        if (notes.back() == nullptr) return false;
    }
    is_bounded_ = true;
    for (std::size_t place = 0; !notes.empty() && place < entries_.size(); ++place) {
        if (!entries_[place]) continue;
        const AccountId id = office_.books.account_at(place);
        double most = 0;
        double slope = 0;
        for (const Barred::Holdings* note : notes) {
            const auto held = note->find(id);
            if (held == note->end()) continue;
            most += held->second.most;
            slope += held->second.slope;
        }
        entries_[place]->pool.bound_inheritance(most, slope);
        note_change(id, *entries_[place]);
    }
    return !notes.empty();
}

bool Escrow::take_change(AccountId id) {
    Entry* entry = find(id);
    return entry != nullptr && std::exchange(entry->has_changed, false);
}

void Escrow::on_new_room(AccountId id) {
    if (Entry* entry = find(id)) entry->kept = -HUGE_VAL;
}

void Escrow::on_new_limit(AccountId id) {
    if (Entry* entry = find(id)) entry->rests_on = office_.appended() + 1;
}

void Escrow::tighten(AccountId id, const model::Losses& room, double kept) {
    Entry* entry = find(id);
    if (entry == nullptr || kept <= entry->kept) return;
    entry->kept = kept;
    change_drawer(id, [&, &held = entry->pool.held()](Drawer& drawer) {
        drawer.keep_within([&, kept](std::size_t s) { return lendable(room[s] - kept - held[s]); });
    });
}

void Escrow::set_ceiling(AccountId id, const model::Losses& room, const CeilingWish& wish) {
    if (wish.part == 0 && find(id) == nullptr) return;
    Entry& entry = open(id);
    const model::Losses& held = entry.pool.held();
    const Slack& ceiling = office_.books.account(id).ceiling;
    model::Losses wanted;
    model::for_scenarios([wish, &room, &held, &wanted](std::size_t s) {
        const double above = wish.part * (room[s] - wish.level);
        wanted[s] = above > held[s] ? above : held[s];
    });
    const double most = model::most_of([&](std::size_t s) { return wanted[s]; });
    const double lacking = model::most_of([&](std::size_t s) { return wanted[s] - ceiling[s]; });
    const double excess = model::most_of([&](std::size_t s) { return ceiling[s] - wanted[s]; });
    const double idle = std::min(model::most_of([&](std::size_t s) { return wanted[s] - held[s]; }),
                                 wish.idle_slope_max + idle_slope_part * entry.pool.slope());
    const double slope = entry.pool.slope() + wish.slope + idle;
    const bool is_whole = wish.part >= 1;
    const bool slope_stands = slope <= entry.slope_max && entry.slope_max <= 2 * slope;
    if (lacking > (is_whole ? 0 : ceiling_band * most) || excess > ceiling_band * most ||
        !slope_stands) {
        const double lead = is_whole ? ceiling_lead * most : 0;
        model::for_scenarios([lead, &wanted](std::size_t s) { wanted[s] += lead; });
        write_ceiling(id, entry, wanted, slope_stands ? entry.slope_max : slope_lead * slope);
    }
    if (wish.part == 0 && entry.slope_max == 0 && ceiling.empty() && entry.pool.is_unused())
        entries_[office_.books.place_of(id)].reset();
}

// What the drawer has is good under the limit and the ceiling that are saved.
void Escrow::offer(AccountId id, const model::Losses& room, const Bound& bound) {
    Entry* entry = find(id);
    if (entry == nullptr || till_ == nullptr) return;
    const Pool& pool = entry->pool;
    const bool is_saved = office_.is_saved(entry->rests_on);
    const auto spare = [kept = bound.kept, &room, &held = pool.held(),
                        &ceiling = office_.books.account(id).ceiling](std::size_t s) {
        const double by_room = room[s] - kept;
        const double by_ceiling = ceiling[s];
        return lendable((by_room < by_ceiling ? by_room : by_ceiling) - held[s]);
    };
    change_drawer(id, [&](Drawer& drawer) {
        const float slope = lendable(std::min(entry->slope_max, bound.slope) - pool.slope());
        is_saved ? drawer.fill(spare, slope) : drawer.keep_within(spare, slope);
    });
    entry->kept = bound.kept;
    entry->is_held_back = bound.kept != HUGE_VAL && (!is_saved || bound.slope < entry->slope_max);
}

// A stock is good in a stop too. So a scenario must have room if it gains any, or is new in it.
bool Escrow::grant_stock(AccountId id, Seat seat, const ByScenario& stock,
                         const model::Losses& room, const Bound& bound) {
    static const Pool::Holder nobody;
    Entry& entry = open(id);
    Pool& pool = entry.pool;
    const Pool::Holder& holder = pool.holder(seat) != nullptr ? *pool.holder(seat) : nobody;
    if (holder.awaits_answer()) return false;
    bool fits = false;
    const auto grant = [&] {
        const double over = model::most_of([&, kept = bound.kept](std::size_t s) {
            const double added = stock[s] - holder.held[s];
            const bool is_new = added > 0 || (stock.steps[s] != 0 && holder.is_stocked[s] == 0);
            return is_new ? pool.held()[s] + std::max(added, 0.0) + kept - room[s] : 0;
        });
        const double steeper = stock.slope - holder.held.slope;
        fits = over <= 0 && (steeper <= 0 || pool.slope() + steeper <= bound.slope);
        if (fits) pool.set_stock(seat, stock);
    };
    if (till_ == nullptr) grant();
    change_drawer(id, [&](Drawer& drawer) {
        const model::Losses before = pool.held();
        const double slope_before = pool.slope();
        grant();
        drawer.keep_within(
            [&](std::size_t s) { return lendable(drawer.spare[s] + before[s] - pool.held()[s]); },
            lendable(drawer.slope + slope_before - pool.slope()));
    });
    if (!fits) return false;
    entry.has_changed = true;
    keep_under_ceiling(id, entry);
    if (const Incarnation gateway = sessions_.all()[seat].incarnation;
        office_.books.is_barred(gateway)) {
        office_.commit(records::HoldingsNoted{
            gateway, records::HoldingsNoted::Kind::more, {held_by(seat, id, pool)}});
    }
    return true;
}

const ByScenario* Escrow::take_stock(AccountId id, Seat seat) {
    Entry* entry = find(id);
    return entry != nullptr ? entry->pool.take_stock(seat) : nullptr;
}

}  // namespace headroom::ledger
