#include "ledger/allocation/closings.h"

#include "ledger/terms/short_sales.h"
#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {

// That takes a few milliseconds. Orders that are left unanswered ask again.
constexpr std::size_t instruments_valued_per_turn = 4 * tuning::holdings_valued_per_call;

ClosingStake stake_of(const Books& books, const ClosingKey& key, Incarnation incarnation) {
    return books.account(key.account).stake_of(key, incarnation);
}

bool is_priced(const ClosingKey& key) { return key.right == Right::trade && key.side == Side::buy; }

}  // namespace

Closings::Closings(Office& office, Sessions& sessions, const Marks& marks)
    : office_(office), sessions_(sessions), marks_(marks) {
    for (std::size_t place = 0; place < office.books.size(); ++place) {
        on_position_changed(office.books.account_at(place));
    }
}

bool Closings::has_time() const { return instruments_valued_ < instruments_valued_per_turn; }

ClientTerms Closings::terms_of(const ClosingKey& key) const {
    const bool is_listed = office_.books.reference().is_listed(key.instrument);
    return office_.books.client_terms_of(key.account, is_listed ? key.instrument : any_instrument);
}

template <class Use>
ClientTerms::Bound Closings::left_of(const ClosingKey& key, const Use& use) const {
    const ClientTerms terms = terms_of(key);
    ClientTerms::Bound left = terms.bound(key.side);
    if (left.lots != term::unlimited)
        left.lots = left_within(left.lots, key.with(Right::trade), use);
    const auto lower_to = [&](Quantity lots, Reason reason) {
        if (lots < left.lots) left = {lots, reason};
    };
    if (terms.holds_to_marks(key.side) && office_.books.reference().is_listed(key.instrument)) {
        lower_to(left_to_sell(office_.books, key, use),
                 key.right == Right::sell_short ? Reason::no_locate : Reason::not_long);
    }
    if (key.right == Right::close) lower_to(left_within(0, key, use), Reason::would_open);
    return left;
}

template <class Use>
Quantity Closings::left_within(Quantity bound, const ClosingKey& key, const Use& use) const {
    const AccountBook& book = office_.books.account(key.account);
    const bool closes = key.right == Right::close;
    Quantity left = closes ? closable_of(book, key)
                           : bound - book.adopted_in(key) -
                                 signed_quantity(key.side, book.position_in(key.instrument));
    for (const ClosingStake& stake : book.closings_beside(key)) {
        if (!counts_orders(stake.key.right)) continue;
        if (closes ? stake.key == key : stake.incarnation != Incarnation{}) left -= use(stake);
    }
    // A dead gateway's orders are listed before they are adopted, and may be older than the limit.
    for (const Lot& lot : book.resting) {
        if (closes || lot.seat == adopted_seat) break;
        if (lot.instrument != key.instrument || lot.side != key.side || lot.is_protective != 0)
            continue;
        Quantity beyond_rights = book.resting_in(lot.seat, lot.instrument, lot.side);
        for (const ClosingStake& stake : book.closings_beside(key)) {
            if (counts_orders(stake.key.right) &&
                stake.incarnation == office_.books.holders()[lot.seat].incarnation)
                beyond_rights -= use(stake);
        }
        left -= std::max<Quantity>(beyond_rights, 0);
    }
    return left;
}

// A gateway gives a quantity back when it fills, and the position must show that fill first.
bool Closings::awaits_fills(const ClosingKey& key) const {
    const AccountBook& book = office_.books.account(key.account);
    if (book.in_transit == 0) return false;
    if (!office_.books.reference().is_listed(key.instrument)) return true;
    const std::uint32_t exchanges = office_.books.exchanges_for(key.instrument);
    return std::ranges::any_of(book.fills, [&](const FillTotals& each) {
        const Money ahead = each.reported - each.booked;
        return (exchanges >> each.exchange & 1) != 0 &&
               (ahead > Money{} || (ahead != Money{} && each.risen_in_transit > Money{}));
    });
}

// Each gateway has reported its open orders, or the exchanges with these bits have listed them.
bool Closings::is_counted(AccountId id, std::uint32_t exchanges) const {
    const std::uint64_t version = office_.books.terms().book.version_of(id);
    if (version <= counted_by_all_) return true;
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        const Holder& holder = office_.books.holders()[seat];
        const bool is_listed = exchanges != 0 && (exchanges & ~holder.logins_closed) == 0;
        if (holder.stage != Stage::vacant && !is_listed &&
            sessions_.all()[seat].terms_counted < version) {
            return false;
        }
    }
    return true;
}

Quantity Closings::left_to_grant(const ClosingKey& key) const {
    return left_of(key, std::mem_fn(&ClosingStake::held)).lots;
}

// Rights that are unspent will come back, and so will those of fills that are not reported yet.
Quantity Closings::resting_of(const ClosingStake& stake) const {
    const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
    if (!seat) return stake.held();
    const AccountBook& book = office_.books.account(stake.key.account);
    const bool is_exact = book.stake_of(*seat).counted_twice == Money{};
    return is_exact ? sessions_.all()[*seat].resting_in(stake.key) : 0;
}

ClientTerms::Bound Closings::order_max(const ClosingKey& key) const {
    const auto resting = std::bind_front(&Closings::resting_of, this);
    ClientTerms::Bound most = left_of(key, resting);
    // A position limit never makes a reduce-only order open a position.
    if (key.right == Right::close && most.reason == Reason::position_limit)
        most.lots = left_within(0, key, resting);
    return {std::max<Quantity>(0, most.lots), most.reason};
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
    const auto [most, reason] = is_whole ? ClientTerms::Bound{} : order_max(usage.key);
    grant(session, granted, {.key = usage.key, .order_max = most, .reason = reason});
    return is_whole;
}

BuyingPower Closings::resting_power(AccountId id) const {
    BuyingPower power(office_.books, marks_, id, PowerBound::most);
    const AccountBook& book = office_.books.account(id);
    for (const auto& [key, incarnation, granted, returned] : book.closings) {
        const std::optional<Seat> seat = office_.books.seat_of(incarnation);
        if (!seat || !counts_orders(key.right) || book.stake_of(*seat).counted_twice != Money{})
            continue;
        const Session& session = sessions_.all()[*seat];
        const auto cost = session.costs.find(key);
        power.add(key.instrument, key.side, session.resting_in(key),
                  cost != session.costs.end() ? std::optional(cost->second.resting) : std::nullopt);
    }
    return power;
}

bool Closings::knows_all_of(AccountId id) const {
    return office_.books.account(id).in_transit == 0 && is_counted(id, 0);
}

void Closings::add_granted(std::span<const ClosingStake> stakes, GrantedPower& granted) const {
    for (const ClosingStake& stake : stakes) {
        const ClosingKey& key = stake.key;
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat || !counts_orders(key.right) || stake.held() <= 0) continue;
        const std::optional<double> cost = is_priced(key) ? cost_of(stake, *seat) : std::nullopt;
        if (is_priced(key) && !cost) {
            granted.unpriced.insert(key.instrument);
        } else {
            granted.power.add(key.instrument, key.side, stake.held(), cost);
        }
    }
}

std::optional<double> Closings::cost_of(const ClosingStake& stake, Seat seat) const {
    const Session& session = sessions_.all()[seat];
    const auto known = session.costs.find(stake.key);
    const auto unspent =
        static_cast<double>(std::max<Quantity>(0, stake.held() - session.resting_in(stake.key)));
    if (known == session.costs.end() || (unspent > 0 && !known->second.bid)) return std::nullopt;
    return known->second.resting +
           unspent * std::max(0.0, to_double(Price{known->second.bid.value_or(Bid{}).price}));
}

Quantity Closings::left_to_close(const ClosingKey& key) const {
    return left_within(0, key.with(Right::trade), std::mem_fn(&ClosingStake::held));
}

Closings::GrantedPower Closings::granted_power(AccountId id) const {
    GrantedPower granted{{office_.books, marks_, id, PowerBound::least}};
    add_granted(office_.books.account(id).closings, granted);
    return granted;
}

void Closings::count_again(const ClosingKey& key, GrantedPower& granted) const {
    granted.power.forget(key.instrument);
    granted.unpriced.erase(key.instrument);
    const AccountBook& book = office_.books.account(key.account);
    for (const Side side : {Side::buy, Side::sell})
        add_granted(book.closings_beside({key.account, key.instrument, side}), granted);
}

std::optional<double> Closings::excess_of(AccountId id) const {
    if (!knows_all_of(id)) return std::nullopt;
    const auto [power, unpriced] = granted_power(id);
    return unpriced.empty() ? std::optional(power.excess()) : std::nullopt;
}

// Lots that are unspent become good for the new price too, so they count at the higher of the two.
// Those for cost add to no position, so no bound holds them. They are free if all bids only close.
bool Closings::answer_by_power(Instant now, Session& session, const ClosingUsage& usage,
                               Powers& powers) {
    const ClosingKey& key = usage.key;
    const Books& books = office_.books;
    const Quantity by_bound = left_to_grant(key);
    const Quantity added_min = usage.wanted_min - usage.for_cost_min;
    if (std::max<Quantity>(by_bound, 0) < added_min) {
        return answer(session, usage) || usage.wanted_min > order_max(key).lots;
    }

    if (!powers.has_prices)
        powers.has_prices = marks_.are_fresh(now) && !books.awaits_price(key.account);
    const bool has_prices = *powers.has_prices;
    Session::Cost unpriced;
    std::optional<Bid>& bid = (is_priced(key) ? session.costs[key] : unpriced).bid;
    const std::optional<Bid> before = bid;
    const bool has_unspent = stake_of(books, key, session.incarnation).held() > usage.resting;
    if (!has_unspent || bid) bid = usage.bid.with(has_unspent ? bid.value_or(Bid{}) : Bid{});
    const auto price_of = [&](Bid each) {
        if (is_priced(key)) return to_double(Price{each.price});
        return lot_worth(key.instrument, books.reference(), marks_).most /
               books.reference().contract(key.instrument).multiplier;
    };
    // Cash that is out was lent whatever the prices, and nothing may make it depend on them.
    const bool has_cash = has_cash_out(key.account);
    if (has_cash) {
        if (has_unspent) powers.idle_cash.reset();  // Those lots may have become dearer.
    } else if (powers.granted) {
        count_again(key, *powers.granted);
    } else if (has_prices && knows_all_of(key.account)) {
        instruments_valued_ +=
            powers.granted.emplace(granted_power(key.account)).power.instruments();
    }
    BuyingPower* power =
        powers.granted && powers.granted->unpriced.empty() ? &powers.granted->power : nullptr;
    // Without it, only lots that close.
    const Quantity closing = left_to_close(key);
    const double price = price_of(bid.value_or(Bid{}));
    const Quantity by_power = power != nullptr ? power->lots_left(key.instrument, key.side, price)
                              : has_cash && is_priced(key) ? lots_for_idle_cash(key, price, powers)
                                                           : closing;
    const Quantity for_any = std::min(by_power, by_bound);
    const Quantity added = std::max<Quantity>(0, std::min(for_any, usage.wanted - usage.for_cost));
    const Quantity lots =
        std::min(added + usage.for_cost, added <= closing ? any_quantity : by_power);
    if (lots >= std::max<Quantity>(usage.wanted_min, 1) && added >= added_min &&
        (bid || !is_priced(key))) {
        if (powers.idle_cash && is_priced(key))
            *powers.idle_cash -= static_cast<double>(lots) * price *
                                 books.reference().contract(key.instrument).multiplier;
        // A stock beside a short sale would no longer only close.
        if (key.side == Side::sell && lots > closing)
            take_back_stocks(key, {.errand = Errand::recall});
        grant(session, lots,
              {.key = key,
               .errand = Errand::cover,
               .bid = bid.value_or(Bid{}),
               .for_cost = lots > for_any ? lots - added : 0});
        return true;
    }
    bid = before;
    if (!has_prices || books.account(key.account).in_transit != 0) return true;
    if (!powers.resting)
        instruments_valued_ += powers.resting.emplace(resting_power(key.account)).instruments();
    const Quantity most = powers.resting->lots_left(key.instrument, key.side, price_of(usage.bid));
    const Quantity free_max =
        left_within(0, key.with(Right::trade), std::bind_front(&Closings::resting_of, this));
    grant(session, 0,
          {.key = key,
           .order_max = most,
           .bid = usage.bid,
           .free_max = free_max,
           .reason = Reason::buying_power});
    return usage.wanted_min > most;
}

// All stocks together are at most half of what is left.
void Closings::stock(Session& session, const ClosingUsage& usage, Quantity left) {
    const Quantity held = stake_of(office_.books, usage.key, session.incarnation).held();
    const Quantity unspent = std::max<Quantity>(0, held - usage.resting - usage.wanted);
    const Quantity share = (std::min(left, order_quantity_max) + unspent) /
                           (Quantity{2} * office_.settings.topology.gateways);
    if (2 * unspent >= share) return;
    grant(session, share - unspent, {.key = usage.key, .errand = Errand::stock});
}

// True if any gateway has some.
bool Closings::take_back_stocks(const ClosingKey& key, ClosingGrant word) {
    bool found = false;
    for (const ClosingStake& stake : office_.books.account(key.account).closings_beside(key)) {
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (!seat || !is_to_trade(stake.key.right)) continue;
        Session& session = sessions_.all()[*seat];
        if (stake.held() <= session.resting_in(stake.key)) continue;
        found = true;
        word.key = stake.key;
        if (session.open) grant(session, 0, word);
    }
    return found;
}

std::optional<Excess> Closings::excess_in(const ClosingKey& key) const {
    const auto [left, reason] = left_of(key, std::mem_fn(&ClosingStake::held));
    if (left >= 0) return Excess{key};
    if (left != left_of(key, std::bind_front(&Closings::resting_of, this)).lots)
        return std::nullopt;
    return Excess{key, -left, reason};
}

// The gateway asks again if it hears nothing.
void Closings::tell_excess(Session& session, const ClosingKey& key) {
    const std::optional<Excess> excess = excess_in(key);
    excess ? grant(session, 0, excess->as_grant()) : void(take_back_stocks(key, {.keep = 0}));
}

// An amend may turn one right into the other, so all is booked before anything is granted.
void Closings::on_report(Instant now, Seat seat, std::span<const ClosingUsage> report) {
    Session& session = sessions_.all()[seat];
    for (const ClosingUsage& usage : report) {
        if (office_.books.owns(usage.key.account)) book(session, usage);
    }
    std::map<AccountId, Powers> powers;
    for (const ClosingUsage& usage : report) {
        const AccountId id = usage.key.account;
        if (office_.books.owns(id)) serve(now, session, usage, powers[id]);
    }
    for (const auto& [id, power] : powers) {
        if (power.wants_cash) stock_cash(now, session, id);
    }
}

void Closings::book(Session& session, const ClosingUsage& usage) {
    const ClosingKey& key = usage.key;
    session.closings_resting[key] = usage.resting;
    if (usage.resting == 0) session.closings_resting.erase(key);
    if (is_priced(key)) session.costs[key].resting = usage.cost;
    if (key.right == Right::cover) return;
    const Quantity returned =
        usage.returned - stake_of(office_.books, key, session.incarnation).returned;
    if (returned != 0) office_.commit(records::ClosingMoved{key, session.incarnation, 0, returned});
    if (returned < 0 && !(is_priced(key) && terms_of(key).counts_only_cost(key.side)))
        on_position_changed(key.account);
}

void Closings::serve(Instant now, Session& session, const ClosingUsage& usage, Powers& powers) {
    const ClosingKey& key = usage.key;
    if (key.right == Right::cash) {
        powers.wants_cash = powers.wants_cash || usage.spends != 0;
        return;
    }
    // Most reports are only of orders that cash has paid for, or that have ended.
    if (usage.wanted <= 0 && usage.spends == 0) return;
    if (key.right == Right::cover || awaits_fills(key) ||
        office_.books.halt_of(key.account) != Halt::none) {
        return;
    }
    const ClientTerms terms = terms_of(key);
    if (!terms.counts_lots(key.side)) {
        if (usage.wanted > 0 && key.right == Right::close) answer(session, usage);
        return;
    }
    if (!office_.books.reference().is_listed(key.instrument)) return;
    const std::uint32_t exchanges = office_.books.exchanges_for(key.instrument);
    if (!is_counted(key.account, exchanges)) return;
    // A later fill can make up the sum of charges for one that is missing, and so hide it.
    for (std::uint32_t left = terms.holds_to_marks(key.side) ? exchanges : 0; left != 0;
         left &= left - 1) {
        if (!office_.books.cursor(std::countr_zero(left)).fills_ahead.empty()) return;
    }
    if ((usage.spends & asks_for_excess) != 0) tell_excess(session, key);
    // A reduce-only order may take the lots that another was to close, which then opens.
    const bool has_power = terms.has_buying_power();
    if (has_power && usage.wanted > 0) {
        if (!powers.granted && !powers.resting && !powers.idle_cash && !has_time()) return;
        const bool is_settled = answer_by_power(now, session, usage, powers);
        if (powers.granted) count_again(key, *powers.granted);
        if (!is_settled) return recall_for(now, key);
    } else if (usage.wanted > 0 && !answer(session, usage)) {
        if (usage.wanted_min <= order_max(key).lots) recall_for(now, key);
        return;
    }
    if (!is_to_trade(key.right) || (usage.wanted <= 0 && (usage.spends & ~asks_for_excess) == 0) ||
        now < short_until_[key.account])
        return;
    if (!has_power) {
        stock(session, usage, left_to_grant(key));
    } else if (key.side == Side::sell && left_to_close(key) > 0) {
        stock(session, usage, std::min(left_to_grant(key), left_to_close(key)));
        if (powers.granted) count_again(key, *powers.granted);
    } else if (terms.counts_only_cost(key.side) && usage.wanted > 0) {
        powers.wants_cash = true;
    }
}

void Closings::recall_for(Instant now, const ClosingKey& key) {
    Instant& until = short_until_[key.account];
    until = std::max(until, now + tuning::no_stocks_for);
    take_back_stocks(key, {.errand = Errand::recall});
    if (key.side == Side::buy || left_to_close(key) < left_to_grant(key))
        take_back_cash(key.account);
}

void Closings::on_position_changed(AccountId id) {
    if (office_.books.account(id).closings.empty()) return;
    due_[id] = {};
    teller_.on_position_changed(id);
}

// The holders are told too, so that they spend no more of what they have.
bool Closings::add_excesses(Instant now, AccountId id, TrimReduceOnly& trim) {
    const AccountBook& book = office_.books.account(id);
    std::map<ClosingKey, Quantity> held;
    for (const ClosingStake& stake : book.closings) {
        if (stake.key.right == Right::close && stake.held() > 0) held[stake.key] += stake.held();
    }
    std::erase_if(held,
                  [&](const auto& each) { return each.second <= closable_of(book, each.first); });
    std::vector<Closable> shared;
    for (const auto& [key, quantity] : held) {
        const bool has_venues = office_.books.reference().is_listed(key.instrument) &&
                                !std::has_single_bit(office_.books.exchanges_for(key.instrument));
        (has_venues ? shared : trim.limits).push_back({key, closable_of(book, key)});
    }
    shared_trims_.set(now, id, std::move(shared));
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

// Fills that no gateway approved may have taken what the stocks rest on. Open orders stay, but
// their gateways hear of any excess.
bool Closings::stop_beyond_limit(AccountId id) {
    if (!office_.books.terms().book.has_any(term::of_lots)) return false;
    bool found = has_lent(id, {});
    if (found) take_back_cash(id);
    std::optional<Excess> excess;
    std::optional<ClosingKey> last;
    for (const ClosingStake& stake : office_.books.account(id).closings) {
        if (!is_to_trade(stake.key.right) || stake.held() <= 0) continue;
        if (std::exchange(last, stake.key) != stake.key) {
            excess = excess_in(stake.key);
            if (!excess) take_back_stocks(stake.key, {.keep = 0});
            found = found || !excess;
            if (stake.key.side == Side::sell && left_to_close(stake.key) < 0 &&
                terms_of(stake.key).has_buying_power())
                take_back_stocks(stake.key, {.errand = Errand::recall});
        }
        const std::optional<Seat> seat = office_.books.seat_of(stake.incarnation);
        if (excess && excess->lots != 0 && seat && sessions_.all()[*seat].open)
            grant(sessions_.all()[*seat], 0, excess->as_grant());
    }
    return found;
}

// It is said again until the rights are back, as an order may still be on its way to the exchange.
void Closings::trim(Instant now) {
    instruments_valued_ = 0;
    if (const std::uint64_t version = office_.books.terms().book.version();
        counted_by_all_ < version) {
        counted_by_all_ = version;
        for (const Session& session : sessions_.all()) {
            if (session.incarnation != Incarnation{})
                counted_by_all_ = std::min(counted_by_all_, session.terms_counted);
        }
    }
    teller_.tell(now);
    TrimReduceOnly trim;
    for (auto next = due_.begin(); next != due_.end();) {
        auto& [id, due] = *next;
        const bool is_due = now >= due;
        if (is_due) due = now + tuning::trim_again_after;
        const bool has_stocks = is_due && stop_beyond_limit(id);
        next = !is_due || add_excesses(now, id, trim) || has_stocks ? std::next(next)
                                                                    : due_.erase(next);
    }
    if (!trim.limits.empty()) office_.send_to_exchanges(trim);
}

}  // namespace headroom::ledger
