#include "ledger/allocation/closings.h"

#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {

Quantity closable_of(const AccountBook& book, const ClosingKey& key) {
    return std::max<Quantity>(0, -signed_quantity(key.side, book.position_in(key.instrument)));
}

}  // namespace

Closings::Closings(Office& office, Sessions& sessions) : office_(office), sessions_(sessions) {
    for (std::size_t place = 0; place < office.books.size(); ++place) {
        on_position_changed(office.books.account_at(place));
    }
}

// Rights that are unspent will come back, and so will those of fills that are not reported yet.
Quantity Closings::order_max(const AccountBook& book, const ClosingKey& key) const {
    Quantity left = closable_of(book, key);
    for (const ClosingStake& stake : book.closings) {
        if (stake.key != key) continue;
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat) {
            left -= stake.held();
        } else if (book.stake_of(*seat).counted_twice == Money{}) {
            left -= sessions_.all()[*seat].resting_in(key);
        }
    }
    return std::max<Quantity>(0, left);
}

void Closings::on_usage(Seat seat, const ClosingUsage& usage) {
    const ClosingKey& key = usage.key;
    const AccountBook& book = office_.books.account(key.account);
    Session& session = sessions_.all()[seat];
    session.closings_resting[key] = usage.resting;
    if (usage.resting == 0) session.closings_resting.erase(key);
    ClosingStake own;
    Quantity left = closable_of(book, key);
    for (const ClosingStake& stake : book.closings) {
        if (stake.key != key) continue;
        left -= stake.held();
        if (stake.incarnation == session.incarnation) own = stake;
    }
    const Quantity returned = std::max<Quantity>(0, usage.returned - own.returned);
    // A gateway gives a quantity back when it fills, and the position must show that fill first.
    const bool answers = usage.wanted > 0 && book.in_transit == 0 &&
                         office_.books.halt_of(key.account) == Halt::none;
    const Quantity offered = std::max<Quantity>(0, std::min(usage.wanted, left + returned));
    const Quantity granted = answers && offered >= usage.wanted_min ? offered : 0;
    if (granted != 0 || returned != 0) {
        office_.commit(records::ClosingMoved{key, session.incarnation, granted, returned});
    }
    if (!answers) return;
    session.closings.push_back(
        {key, own.granted + granted, granted < usage.wanted ? order_max(book, key) : any_quantity});
}

void Closings::on_position_changed(AccountId id) {
    if (!office_.books.account(id).closings.empty()) due_[id] = {};
}

// The holders are told too, so that they spend no more of what they have.
bool Closings::add_excesses(AccountId id, TrimReduceOnly& trim) {
    const AccountBook& book = office_.books.account(id);
    std::map<ClosingKey, Quantity> held;
    for (const ClosingStake& stake : book.closings) {
        if (stake.held() > 0) held[stake.key] += stake.held();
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

// It is said again until the rights are back, as an order may still be on its way to the exchange.
void Closings::trim(Instant now) {
    TrimReduceOnly trim;
    for (auto next = due_.begin(); next != due_.end();) {
        auto& [id, due] = *next;
        const bool is_due = now >= due;
        if (is_due) due = now + tuning::trim_again_after;
        next = !is_due || add_excesses(id, trim) ? std::next(next) : due_.erase(next);
    }
    if (!trim.limits.empty()) office_.send_to_exchanges(trim);
}

}  // namespace headroom::ledger
