#include "ledger/allocation/closings.h"

#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {

Quantity closable_of(const AccountBook& book, const ClosingKey& key) {
    return std::max<Quantity>(0, -signed_quantity(key.side, book.position_in(key.instrument)));
}

ClosingStake stake_of(const Books& books, const ClosingKey& key, Incarnation incarnation) {
    return books.account(key.account).stake_of(key, incarnation);
}

}  // namespace

Closings::Closings(Office& office, Sessions& sessions) : office_(office), sessions_(sessions) {
    for (std::size_t place = 0; place < office.books.size(); ++place) {
        on_position_changed(office.books.account_at(place));
    }
}

void Closings::on_rules_changed() {
    for (const OwnControls& each : office_.books.standing().own_controls) {
        const AccountId id{each.target};
        if (each.scope != Scope::account || !office_.books.owns(id)) continue;
        if (each.controls.position_max == 0) {
            limits_.erase(id);
            continue;
        }
        const Limit fresh{.counted_from = sessions_.next_version()};
        limits_.try_emplace(id, fresh).first->second.position_max = each.controls.position_max;
    }
}

template <class Use>
Quantity Closings::left_of(const ClosingKey& key, const Use& use) const {
    const AccountBook& book = office_.books.account(key.account);
    const bool closes = key.right == Right::close;
    Quantity left = closes ? closable_of(book, key)
                           : limits_.at(key.account).position_max - book.adopted_in(key) -
                                 signed_quantity(key.side, book.position_in(key.instrument));
    for (const ClosingStake& stake : book.closings_beside(key)) {
        if (closes ? stake.key == key : stake.incarnation != Incarnation{}) left -= use(stake);
    }
    // A dead gateway's orders are listed before they are adopted, and may be older than the limit.
    for (const Lot& lot : book.resting) {
        if (closes || lot.seat == adopted_seat) break;
        if (lot.instrument != key.instrument || lot.side != key.side || lot.is_protective != 0)
            continue;
        Quantity beyond_rights = book.resting_in(lot.seat, lot.instrument, lot.side);
        for (const ClosingStake& stake : book.closings_beside(key)) {
            if (stake.incarnation == office_.books.holders()[lot.seat].incarnation)
                beyond_rights -= use(stake);
        }
        left -= std::max<Quantity>(beyond_rights, 0);
    }
    return left;
}

std::uint32_t Closings::exchange_of(const ClosingKey& key) const {
    return headroom::exchange_of(office_.settings.topology, key.instrument,
                                 office_.books.reference().contract(key.instrument));
}

// A gateway gives a quantity back when it fills, and the position must show that fill first.
bool Closings::awaits_fills(const ClosingKey& key) const {
    const AccountBook& book = office_.books.account(key.account);
    if (book.in_transit == 0) return false;
    if (!office_.books.reference().is_listed(key.instrument)) return true;
    return std::ranges::any_of(book.fills, [&](const FillTotals& each) {
        const Money ahead = each.reported - each.booked;
        return each.exchange == exchange_of(key) &&
               (ahead > Money{} || (ahead != Money{} && each.risen_in_transit > Money{}));
    });
}

// Each gateway has reported its open orders, or the key's exchange has listed them.
bool Closings::is_counted(const Limit& limit, const ClosingKey& key) const {
    if (limit.counted_from == 0) return true;
    if (!office_.books.reference().is_listed(key.instrument)) return false;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Holder& holder = office_.books.holders()[seat];
        if (holder.stage != Stage::vacant && (holder.logins_closed >> exchange_of(key) & 1) == 0 &&
            sessions_.all()[seat].confirmed_version < limit.counted_from) {
            return false;
        }
    }
    return true;
}

Quantity Closings::left_to_trade(ClosingKey key) const {
    if (!limits_.contains(key.account)) return any_quantity;
    key.right = Right::trade;
    return left_of(key, std::mem_fn(&ClosingStake::held));
}

Quantity Closings::left_to_grant(const ClosingKey& key) const {
    if (key.right == Right::trade) return left_to_trade(key);
    return std::min(left_to_trade(key), left_of(key, std::mem_fn(&ClosingStake::held)));
}

// Rights that are unspent will come back, and so will those of fills that are not reported yet.
Quantity Closings::order_max(const ClosingKey& key) const {
    const AccountBook& book = office_.books.account(key.account);
    const auto resting = [&](const ClosingStake& stake) {
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat) return stake.held();
        const bool is_exact = book.stake_of(*seat).counted_twice == Money{};
        return is_exact ? sessions_.all()[*seat].resting_in(stake.key) : 0;
    };
    return std::max<Quantity>(0, left_of(key, resting));
}

void Closings::grant(Session& session, Quantity quantity, ClosingGrant grant) {
    if (quantity != 0) {
        office_.commit(records::ClosingMoved{grant.key, session.incarnation, quantity, 0});
        if (grant.key.right == Right::close) teller_.on_granted(grant.key);
    }
    grant.granted = stake_of(office_.books, grant.key, session.incarnation).granted;
    session.closings.push_back(grant);
}

// True if all that is wanted is granted.
bool Closings::answer(Session& session, const ClosingUsage& usage) {
    const Quantity offered = std::clamp<Quantity>(left_to_grant(usage.key), 0, usage.wanted);
    const Quantity granted = offered >= usage.wanted_min ? offered : 0;
    const bool is_whole = granted == usage.wanted;
    grant(session, granted,
          {.key = usage.key, .order_max = is_whole ? any_quantity : order_max(usage.key)});
    return is_whole;
}

// All stocks together are at most half of what is left.
void Closings::stock(Session& session, const ClosingUsage& usage, Quantity asked) {
    const Quantity held = stake_of(office_.books, usage.key, session.incarnation).held();
    const Quantity unspent = std::max<Quantity>(0, held - usage.resting - asked);
    const Quantity share =
        (left_to_trade(usage.key) + unspent) / (Quantity{2} * office_.settings.topology.gateways);
    if (2 * unspent >= share) return;
    grant(session, share - unspent, {.key = usage.key, .errand = Errand::stock});
}

// True if any gateway has some.
bool Closings::take_back_stocks(const ClosingKey& key, ClosingGrant word) {
    bool found = false;
    for (const ClosingStake& stake : office_.books.account(key.account).closings_beside(key)) {
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat || stake.key.right != Right::trade) continue;
        Session& session = sessions_.all()[*seat];
        if (stake.held() <= session.resting_in(stake.key)) continue;
        found = true;
        word.key = stake.key;
        if (session.open) grant(session, 0, word);
    }
    return found;
}

// An amend may turn one right into the other, so all is booked before anything is granted.
void Closings::on_report(Instant now, Seat seat, std::span<const ClosingUsage> report) {
    Session& session = sessions_.all()[seat];
    for (const ClosingUsage& usage : report) {
        if (office_.books.owns(usage.key.account)) book(session, usage);
    }
    for (const ClosingUsage& usage : report) {
        if (office_.books.owns(usage.key.account)) serve(now, session, usage);
    }
}

void Closings::book(Session& session, const ClosingUsage& usage) {
    const ClosingKey& key = usage.key;
    session.closings_resting[key] = usage.resting;
    if (usage.resting == 0) session.closings_resting.erase(key);
    if (key.right == Right::cover) return;
    const Quantity returned =
        usage.returned - stake_of(office_.books, key, session.incarnation).returned;
    if (returned != 0) office_.commit(records::ClosingMoved{key, session.incarnation, 0, returned});
    if (returned < 0) on_position_changed(key.account);
}

void Closings::serve(Instant now, Session& session, const ClosingUsage& usage) {
    const ClosingKey& key = usage.key;
    if (key.right == Right::cover || awaits_fills(key) ||
        office_.books.halt_of(key.account) != Halt::none) {
        return;
    }
    const auto found = limits_.find(key.account);
    if (found == limits_.end()) {
        if (usage.wanted > 0 && key.right == Right::close) answer(session, usage);
        return;
    }
    Limit& limit = found->second;
    if (!is_counted(limit, key)) return;
    if (usage.wanted > 0 && !answer(session, usage)) {
        if (usage.wanted_min > order_max(key)) return;
        limit.short_until = now + tuning::no_stocks_for;
        take_back_stocks(key, {.errand = Errand::recall});
    } else if (key.right == Right::trade && (usage.wanted > 0 || usage.spends != 0) &&
               now >= limit.short_until) {
        stock(session, usage, usage.wanted);
    }
}

void Closings::on_position_changed(AccountId id) {
    if (office_.books.account(id).closings.empty()) return;
    due_[id] = {};
    teller_.on_position_changed(id);
}

// The holders are told too, so that they spend no more of what they have.
bool Closings::add_excesses(AccountId id, TrimReduceOnly& trim) {
    const AccountBook& book = office_.books.account(id);
    std::map<ClosingKey, Quantity> held;
    for (const ClosingStake& stake : book.closings) {
        if (stake.key.right == Right::close && stake.held() > 0) held[stake.key] += stake.held();
    }
    std::erase_if(held,
                  [&](const auto& each) { return each.second <= closable_of(book, each.first); });
    for (const auto& [key, quantity] : held) trim.limits.push_back({key, closable_of(book, key)});
    for (const ClosingStake& stake : book.closings) {
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat || stake.held() == 0 || !held.contains(stake.key)) continue;
        Session& session = sessions_.all()[*seat];
        if (!session.open) continue;
        session.closings.push_back(
            {.key = stake.key, .granted = stake.granted, .keep = closable_of(book, stake.key)});
    }
    return !held.empty();
}

// Fills that no gateway approved may have taken what the stocks rest on. Open orders stay.
bool Closings::stop_beyond_limit(AccountId id) {
    if (!limits_.contains(id)) return false;
    bool found = false;
    std::optional<ClosingKey> last;
    for (const ClosingStake& stake : office_.books.account(id).closings) {
        if (stake.key.right != Right::trade || std::exchange(last, stake.key) == stake.key)
            continue;
        if (left_to_trade(stake.key) < 0 && take_back_stocks(stake.key, {.keep = 0})) found = true;
    }
    return found;
}

// It is said again until the rights are back, as an order may still be on its way to the exchange.
void Closings::trim(Instant now) {
    for (auto& [id, limit] : limits_) {
        if (limit.counted_from <= sessions_.confirmed_by_all()) limit.counted_from = 0;
    }
    teller_.tell(now);
    TrimReduceOnly trim;
    for (auto next = due_.begin(); next != due_.end();) {
        auto& [id, due] = *next;
        const bool is_due = now >= due;
        if (is_due) due = now + tuning::trim_again_after;
        const bool has_stocks = is_due && stop_beyond_limit(id);
        next = !is_due || add_excesses(id, trim) || has_stocks ? std::next(next) : due_.erase(next);
    }
    if (!trim.limits.empty()) office_.send_to_exchanges(trim);
}

}  // namespace headroom::ledger
