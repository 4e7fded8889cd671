// How the books take in a Revision. Whatever account it touches waits for a new run.
#include "base/invariant.h"
#include "ledger/books/books.h"
#include "ledger/books/order_growth.h"
#include "ledger/books/settling.h"

namespace headroom::ledger {
namespace {

// Repeated splits must not overflow a position. What is beyond this is paid out.
constexpr long double lots_max = 1e18L;

WideMicros worth(long double units, double price) {
    return static_cast<WideMicros>(std::round(std::clamp(units * price * 1e6L, -1e36L, 1e36L)));
}

Quantity whole_part(long double lots) {
    return static_cast<Quantity>(std::clamp(lots * (1 + 1e-18L), -lots_max, lots_max));
}

bool has_split(const Revision& revision, InstrumentId id) {
    const auto& all = revision.settlements;
    const auto found = std::ranges::lower_bound(all, id, {}, &UnderlyingPrice::underlying);
    return found != all.end() && found->underlying == id && found->padding == Revision::has_split;
}

// As clearing houses do: an option on a stock must be in the money by a cent, and one that is on a
// future or pays cash by any amount. A split has made the cent smaller.
bool is_exercised(const Contract& option, double gain, const Revision& revision) {
    const bool by_any =
        (option.on_future != 0 || option.pays_cash || has_split(revision, option.underlying)) &&
        !revision.is_v2();
    return gain >= (by_any ? 1e-6 : 0.01) - 1e-9;
}

std::optional<Price> settlement_of(const Revision& revision, const Contract& contract) {
    if (contract.retired == 0 || awaits_settlement(contract)) return std::nullopt;
    return price_among(revision.settlements, contract.underlying);
}

// Ascending.
std::vector<InstrumentId> underlyings_of(const std::vector<AwaitedPrice>& awaited) {
    std::vector<InstrumentId> ids;
    std::ranges::transform(awaited, std::back_inserter(ids), &AwaitedPrice::underlying);
    std::ranges::sort(ids);
    return ids;
}

bool awaits_opening_run(const AccountBook& book) {
    return book.overnight != 0 && book.run_started < book.first_valid_run;
}

template <class Among>
bool holds_any_on(const AccountBook& book, const Reference& reference, const Among& is_among) {
    return std::ranges::any_of(book.holdings, [&](const Holding& each) {
        return each.quantity != 0 && is_among(reference.contract(each.instrument).underlying);
    });
}

}  // namespace

void Books::outdate(AccountId id, bool overnight) {
    AccountBook& book = edit(id);
    book.first_valid_run = book.run_started + 1;
    book.overnight = overnight ? 1 : 0;
}

void Books::adjust(AccountId id, InstrumentId instrument, Quantity lots, WideMicros cash) {
    AccountBook& book = edit(id);
    if (lots != 0) book.holding(instrument).quantity += lots;
    add_cash(id, cash);
    book.proceeds_since_snapshot += to_double(cash);
    book.proceeds_since_run += to_double(cash);
    terms_.move_day_start(id, cash, instrument, lots);
    outdate(id, standing_.day_closed || awaits_opening_run(book));
}

void Books::split(AccountId id, const Split& split) {
    const Quantity before = account(id).position_in(split.instrument);
    if (before == 0) return;
    const long double exact = static_cast<long double>(before) * split.after / split.before;
    const Quantity after = whole_part(exact);
    const double multiplier = reference_.contract(split.instrument).multiplier;
    adjust(id, split.instrument, after - before,
           worth((exact - after) * multiplier, to_double(split.price)));
}

// Options come first, as they may deliver an underlying that is itself retired.
void Books::settle(AccountId id, const Revision& revision,
                   const std::function<std::optional<Price>(InstrumentId)>& price_for) {
    for (const bool options : {true, false}) {
        for (const auto& [instrument, padding, lots] : account(id).positions()) {
            Contract contract = in_delivered_units(reference_.contract(instrument));
            contract.pays_cash |= reference_.contract(contract.underlying).pays_cash;
            const std::optional<Price> found = price_for(instrument);
            if (contract.is_option() != options || !found) continue;
            const double price = to_double(*found);
            const long double units = static_cast<long double>(lots) * contract.multiplier;
            adjust(id, instrument, -lots, options ? 0 : worth(units, price));
            const int way = contract.kind == InstrumentKind::call ? 1 : -1;
            if (!options || !is_exercised(contract, way * (price - contract.strike), revision)) {
                continue;
            }
            const double lot_size = reference_.contract(contract.underlying).multiplier;
            const Quantity delivered = contract.pays_cash ? 0 : whole_part(way * units / lot_size);
            const long double undelivered = way * units - 1.0L * delivered * lot_size;
            adjust(id, contract.underlying, delivered,
                   worth(undelivered, price) - worth(way * units, contract.strike));
        }
    }
}

void Books::settle_all(const Revision& revision) {
    std::vector<bool> is_retired(reference_.extent().instruments);
    for (std::uint32_t index = 0; index < is_retired.size(); ++index) {
        if (reference_.contracts()[index].retired != 0) is_retired[index] = true;
    }
    std::vector<bool> is_final(is_retired.size());
    for (const auto& [id, price] : final_prices_) {
        // What an option delivers may have ended too.
        const InstrumentId underlying = reference_.contract(id).underlying;
        is_final[index_of(id)] = (underlying == id || !is_retired[index_of(underlying)]) &&
                                 !has_split(revision, underlying);
    }
    const auto has_ended = [&](const Holding& each) -> bool {
        return is_retired[index_of(each.instrument)];
    };
    // The leader settles the rest once the day is open, if the final prices give the same.
    const bool opens_day = revision.era >= Revision::Era::v5 &&
                           state_.commands.for_all.back().kind == CommandKind::open_day;
    const auto can_wait = [&](const Holding& each) {
        return !has_ended(each) || is_final[index_of(each.instrument)];
    };
    std::size_t settled = 0;
    for (std::size_t place = 0; place < size(); ++place) {
        const auto& holdings = state_.accounts[place].holdings;
        if (std::ranges::none_of(holdings, has_ended)) continue;
        if (opens_day && settled >= settled_per_turn_max && std::ranges::all_of(holdings, can_wait))
            continue;
        settled += holdings.size();
        settle(account_at(place), revision,
               [&](InstrumentId id) { return settlement_of(revision, reference_.contract(id)); });
    }
}

// The book keeps its stakes and its runs' numbers, whose totals gateways and workers go on from.
void Books::reassign(const Reassignment& reassignment) {
    const AccountId id = reassignment.place();
    change_terms([&] { terms_.forget(id); });
    if (!owns(id)) return;
    drop_held(id, [&](const DropEvent& event) {
        return event.kind == DropKind::fill && event.generation() < reassignment.generation();
    });
    AccountBook& book = edit(id);
    book.closed = 0;
    book.halt = Halt::none;
    book.cap = money_max;
    for (const Position& each : book.positions()) adjust(id, each.instrument, -each.quantity, 0);
    for (const Position& each : reassignment.account.positions) {
        adjust(id, each.instrument, each.quantity, 0);
    }
    cash_beyond_.erase(id);
    standing_.nights.erase(id);
    credit_.add_trade(place_of(id), Money{} - credit_.traded_by(place_of(id)));
    adjust(id, {}, 0, WideMicros{reassignment.cash.micros} - book.cash.micros);
    outdate(id, true);  // It gets an opening run, like any new account.
}

// The sender leaves out what is held. But a fill or a correction may have come since it looked, and
// a shard can't refuse, nor keep a position that would become one in the place's next holder.
void Books::forget_departed(const Revision& revision, const std::map<InstrumentId, Price>& finals) {
    const auto last_price_of = [&](InstrumentId id) {
        const Contract& contract = reference_.contract(id);
        if (revision.is_v2()) return contract.opening_price;
        const auto found = finals.find(id);
        return found != finals.end() ? found->second : close_of(contract.underlying);
    };
    const auto has_departed = [&](InstrumentId id) { return reference_.has_departed(id); };
    for (std::size_t place = 0; place < size(); ++place) {
        const AccountId id = account_at(place);
        if (std::ranges::none_of(account(id).holdings, has_departed, &Holding::instrument))
            continue;
        outdate(id, true);
        settle(id, revision, [&](InstrumentId held) {
            return has_departed(held) ? std::optional(last_price_of(held)) : std::nullopt;
        });
    }
    std::erase_if(standing_.restricted, has_departed);
    std::erase_if(standing_.closable, has_departed);
    std::erase_if(standing_.turnover.awaited,
                  [&](const AwaitedPrice& each) { return has_departed(each.underlying); });
    change_terms([&] { terms_.forget(has_departed); });
}

// A price that a load or a split states is later than the close.
void Books::await(const Revision& revision) {
    std::map<InstrumentId, Price> closes;
    for (const auto& [id, padding, price] : standing_.closes) {
        if (reference_.is_listed(id)) closes[id] = price;
    }
    std::set<InstrumentId> doubted;
    for (const InstrumentId id : noted_figures_.doubted_closes) {
        if (closes.contains(id)) doubted.insert(id);
    }
    std::set<InstrumentId> stated;
    const auto restate = [&](InstrumentId id) {
        if (!noted_figures_.before_closes.empty()) stated.insert(id);
        const Contract& contract = reference_.contract(id);
        if (!contract.is_option()) {
            closes[id] = contract.opening_price;
            noted_figures_.at_close.erase(id);
        }
        noted_figures_.followed.erase(id);
        doubted.erase(id);
    };
    apply(records::PricesArrived{underlyings_of(revision.awaited)});
    for (const AwaitedPrice& each : revision.awaited) {
        apply(records::PriceDoubted{each});
        if (each.is_first()) continue;
        restate(each.underlying);
        just_split_.insert(each.underlying);
    }
    if (revision.starts_day != 0) {
        for (const Revised& each : revision.contracts) restate(each.instrument);
    }
    for (const auto& [id, padding, price] : revision.settlements) {
        // Options expire before a dividend, which the books have by now.
        const Contract& stock = reference_.contract(id);
        const bool is_superseded = revision.era >= Revision::Era::v5 && stock.retired == 0 &&
                                   stock.kind == InstrumentKind::stock &&
                                   stock.superseded_price() != Price{} &&
                                   !noted_figures_.outlived.contains(id);
        closes[id] = is_superseded ? stock.opening_price : price;
        doubted.erase(id);
    }
    std::erase_if(noted_figures_.before_closes,
                  [&](const UnderlyingPrice& each) { return stated.contains(each.underlying); });
    noted_figures_.doubted_closes.assign(doubted.begin(), doubted.end());
    standing_.closes.clear();
    for (const auto& [id, price] : closes) standing_.closes.push_back({id, 0, price});
}

void Books::forget_splits_that_trade() {
    if (standing_.day_closed) return;
    std::erase_if(just_split_, [&](InstrumentId id) { return !is_awaited(id); });
}

bool Books::is_just_split(InstrumentId id) const {
    return !just_split_.empty() && reference_.is_listed(id) &&
           just_split_.contains(reference_.contract(id).underlying);
}

// An option that expired before a split would deliver old shares, so it is left to an operator.
void Books::note_final_prices(const Revision& revision, const Reference& before) {
    const std::vector<InstrumentId> awaited = underlyings_of(revision.awaited);
    std::erase_if(final_prices_, [&](const auto& each) {
        if (!reference_.is_listed(each.first)) return true;
        const Contract& contract = reference_.contract(each.first);
        return contract.retired == 0 || std::ranges::binary_search(awaited, contract.underlying);
    });
    if (revision.settlements.empty()) return;
    // The load that ended it tonight may not have shown that.
    const auto is_before_dividend = [&](InstrumentId id, Price close) {
        if (revision.era < Revision::Era::v5 || standing_.turnover.day_is_dated == 0) return false;
        const Contract& option = reference_.contract(id);
        const Contract& stock = reference_.contract(option.underlying);
        return option.retired == 1 && final_prices_.contains(id) &&
               stock.kind == InstrumentKind::stock && stock.superseded_price() != Price{} &&
               close > stock.opening_price;
    };
    for (std::uint32_t index = 0, end = reference_.extent().instruments; index < end; ++index) {
        if (reference_.contracts()[index].retired == 0) continue;
        const InstrumentId id = reference_.id_at(index);
        const bool had_ended = before.is_listed(id) && before.contract(id).retired != 0;
        if (!reference_.is_listed(id)) continue;
        const auto price = settlement_of(revision, reference_.contract(id));
        if (price && (!had_ended || is_before_dividend(id, *price))) final_prices_[id] = *price;
    }
}

bool Books::is_past_settling(InstrumentId id) const {
    if (!reference_.is_listed(id)) return reference_.has_departed(id);
    return reference_.contract(id).retired != 0 && !final_prices_.contains(id);
}

records::LeftoversSettled Books::leftovers_of(AccountId id) const {
    records::LeftoversSettled record{id};
    for (const Holding& each : account(id).holdings) {
        if (each.quantity == 0 || reference_.contract(each.instrument).retired == 0) continue;
        const auto found = final_prices_.find(each.instrument);
        if (found != final_prices_.end()) record.prices.push_back({found->first, 0, found->second});
    }
    return record;
}

void Books::note_growth(const Revision& revision, const Reference& before) {
    if (!revision.changes_terms()) return;
    const std::vector<InstrumentId> revised = reference_.changed_since(before.edition());
    double growth = revision.is_v2() ? HUGE_VAL : 0;
    // Options that have changed only with their family all grow alike, and are side by side.
    std::array<std::pair<std::uint32_t, std::uint32_t>, 2> last_families{{{~0U, 0}, {~0U, 0}}};
    for (const InstrumentId id : revised) {
        if (!before.is_listed(id)) continue;
        const Contract from = before.contract(id);
        const Contract to = reference_.contract(id);
        const std::pair families{before.contracts().family_at(index_of(id)),
                                 reference_.contracts().family_at(index_of(id))};
        if (from.strike == to.strike && from.volatility == to.volatility &&
            std::exchange(last_families[raw(to.kind) % 2], families) == families)
            continue;
        growth = std::max(growth, order_growth(from, to, revision.needs_closed_day()));
    }
    unconfirmed_growth_ = (1 + unconfirmed_growth_) * (1 + growth) - 1;
}

// Until a leader has noted them, which those of earlier releases didn't.
void Books::forget_closing_figures() {
    noted_figures_.at_close.clear();
    for (const InstrumentId id : reference_.underlyings()) {
        noted_figures_.at_close[id] = unknown_at_close;
    }
}

// A load's volatility is the close's. Any other is later.
void Books::keep_closing_volatilities(const Revision& revision, const Reference& before) {
    for (const auto& [id, padding, contract] : revision.contracts) {
        if (!before.is_listed(id) || before.contract(id).volatility == contract.volatility)
            continue;
        if (revision.starts_day != 0) {
            noted_figures_.at_close.erase(id);
        } else if (!revision.is_v2()) {
            noted_figures_.at_close.try_emplace(id, price_near(before.contract(id).volatility));
        }
    }
}

void Books::forget_old_figures(const Revision& revision) {
    const auto forget = [this](InstrumentId id) {
        std::vector<float>& beliefs = noted_figures_.beliefs;
        if (index_of(id) < beliefs.size()) beliefs[index_of(id)] = NAN;
        noted_figures_.interims.erase(id);
        noted_figures_.followed.erase(id);
    };
    for (const Departed& each : revision.departures) forget(each.id);
    for (const AwaitedPrice& each : revision.awaited) forget(each.underlying);
    // A price that a load states is later than the belief.
    for (const Revised& each : revision.contracts) {
        const std::optional<float> belief = noted_figures_.belief_in(each.instrument);
        if (revision.starts_day != 0 && belief && !each.contract.is_option() &&
            !is_near(price_near(*belief), each.contract.opening_price)) {
            forget(each.instrument);
        }
    }
    std::erase_if(noted_figures_.outlived, [&](const auto& each) {
        return !reference_.is_listed(each.first) ||
               reference_.contract(each.first).superseded_price() != each.second;
    });
}

void Books::apply_adjustments(const Revision& revision) {
    for (const auto& [id, cash, positions] : revision.adjustments) {
        if (!owns(id)) continue;
        adjust(id, {}, 0, cash.micros);
        for (const Position& each : positions) {
            adjust(id, each.instrument, each.quantity, 0);
            if (revision.starts_day == 0 && !revision.is_v2())
                note_night_fill(id, each.instrument, each.quantity);
        }
    }
}

void Books::close_and_reopen(const Revision& revision) {
    for (const AccountId id : revision.closed) {
        if (owns(id)) edit(id).closed = 1;
    }
    for (const AccountId id : revision.reopened) {
        if (owns(id)) edit(id).closed = 0;
    }
}

void Books::apply_correction(const Revision& revision) {
    apply_adjustments(revision);
    close_and_reopen(revision);
    standing_.corrections.add(revision.corrected(), state_.commands.span.count);
}

void Books::apply_revision(const Revision& revision) {
    auto revised = revise(reference_, revision);
    INVARIANT(revised.has_value());
    const auto finals =
        revision.departures.empty() ? std::map<InstrumentId, Price>{} : final_prices_;
    const Reference before = std::exchange(reference_, std::move(*revised));
    note_final_prices(revision, before);
    note_growth(revision, before);
    keep_closing_volatilities(revision, before);
    forget_old_figures(revision);
    std::vector<bool> has_changed(reference_.extent().instruments);
    for (const InstrumentId id : reference_.changed_since(revision.edition))
        has_changed[index_of(id)] = true;
    const auto is_revised = [&](const auto& each) -> bool {
        return has_changed[index_of(each.instrument)];
    };
    const std::size_t known = size();
    for (std::size_t place = 0; place < known; ++place) {
        const AccountId id = account_at(place);
        if (std::ranges::any_of(account(id).holdings, is_revised) ||
            std::ranges::any_of(account(id).resting, is_revised)) {
            outdate(id, standing_.day_closed);
        }
        for (const Split& each : revision.splits) split(id, each);
    }
    if (!revision.splits.empty() || revision.era >= Revision::Era::v5) {
        for (const InstrumentId id : revision.split_underlyings(reference_))
            standing_.locates.forget(id);
    }
    for (const Reassignment& each : revision.reassignments) reassign(each);
    apply_adjustments(revision);
    if (!revision.settlements.empty()) settle_all(revision);
    if (!revision.departures.empty()) forget_departed(revision, finals);
    close_and_reopen(revision);
    std::uint32_t next = revision.extent.accounts;
    for (const Account& added : revision.accounts) {
        if (const AccountId id{next++}; places_.has(id)) unopened_[id] = added.positions;
    }
    make_room_for_accounts();

    if (revision.needs_closed_day() || !revision.awaited.empty()) await(revision);
    Turnover& turnover = standing_.turnover;
    if (revision.changes_terms()) turnover.unconfirmed = 1;
    if (revision.starts_day != 0) turnover.day_is_dated = 1;
}

void Books::apply(const records::EditionConfirmed& record) {
    INVARIANT(record.edition == reference_.edition());
    standing_.turnover.unconfirmed = 0;
    unconfirmed_growth_ = 0;
}

void Books::apply(const records::PriceArrived& record) {
    if (is_awaited(record.underlying)) apply(records::PricesArrived{{record.underlying}});
}

void Books::apply(const records::PricesArrived& record) {
    std::set<InstrumentId> arrived;
    for (const InstrumentId id : record.underlyings) {
        if (is_awaited(id)) arrived.insert(id);
    }
    if (arrived.empty()) return;
    const auto has_arrived = [&](InstrumentId id) { return arrived.contains(id); };
    std::erase_if(standing_.turnover.awaited,
                  [&](const AwaitedPrice& each) { return has_arrived(each.underlying); });
    forget_splits_that_trade();
    for (std::size_t place = 0; place < size(); ++place) {
        const AccountId id = account_at(place);
        if (holds_any_on(account(id), reference_, has_arrived)) outdate(id, true);
    }
}

void Books::apply(const records::PriceDoubted& record) {
    const InstrumentId id = record.return_to.underlying;
    apply(records::PriceArrived{id});
    std::vector<AwaitedPrice>& all = standing_.turnover.awaited;
    all.insert(std::ranges::lower_bound(all, id, {}, &AwaitedPrice::underlying), record.return_to);
}

void Books::apply(const records::ClosesNoted& record) {
    standing_.closes = record.closes;
    standing_.has_closes = true;
}

void Books::apply(const records::BeliefsNoted& record) {
    std::vector<float>& beliefs = noted_figures_.beliefs;
    for (const auto [id, figure] : record.figures) {
        if (index_of(id) >= beliefs.size()) beliefs.resize(index_of(id) + 1, NAN);
        beliefs[index_of(id)] = figure;
    }
}

void Books::apply(const records::InterimsNoted& record) {
    for (const auto [id, figure] : record.figures) {
        noted_figures_.interims[id] = figure;
        if (std::isnan(figure)) noted_figures_.interims.erase(id);
    }
}

void Books::apply(const records::SuspicionNoted& record) {
    noted_figures_.suspects.insert(record.account);
    if (record.stands == 0) noted_figures_.suspects.erase(record.account);
}

void Books::apply(const records::ClosingFiguresNoted& record) {
    std::map<InstrumentId, Price>& all = noted_figures_.at_close;
    if (record.is_first != 0) all.clear();
    for (const auto& [id, padding, figure] : record.figures)
        all.emplace_hint(all.end(), id, figure);
}

void Books::apply(const records::GuessesNoted& record) {
    for (const records::Guess& each : record.guesses) {
        noted_figures_.guesses[each.underlying] = each;
        if (each.move == 0) noted_figures_.guesses.erase(each.underlying);
    }
}

void Books::apply(const records::StocksFollowed& record) {
    for (const auto& [id, padding, price] : record.prices) noted_figures_.followed[id] = price;
    for (const auto& [id, padding, price] : record.outlived) noted_figures_.outlived[id] = price;
}

void Books::apply(const records::LeftoversSettled& record) {
    settle(record.account, {}, [&](InstrumentId id) { return price_among(record.prices, id); });
}

Price Books::close_of(InstrumentId id) const {
    return price_among(standing_.closes, id).value_or(reference_.contract(id).opening_price);
}

bool Books::is_awaited(InstrumentId underlying) const {
    return std::ranges::binary_search(standing_.turnover.awaited, underlying, {},
                                      &AwaitedPrice::underlying);
}

bool Books::awaits_price(AccountId id) const {
    return std::ranges::any_of(account(id).holdings, [&](const Holding& each) {
        const Contract& contract = reference_.contract(each.instrument);
        const bool is_leftover = contract.retired != 0 && !standing_.day_closed &&
                                 awaits_opening_run(account(id)) &&
                                 final_prices_.contains(each.instrument);
        return each.quantity != 0 &&
               (is_leftover || awaits_settlement(contract) || is_awaited(contract.underlying));
    });
}

bool Books::would_count_a_dividend_twice(AccountId id, std::span<const Price> prices) const {
    return holds_any_on(account(id), reference_, [&](InstrumentId each) {
        const Contract& stock = reference_.contract(each);
        if (stock.superseded_price() == Price{} || stock.retired != 0) return false;
        const Price price = prices[index_of(each)];
        // A feed that has given the stated price has heard of the load.
        return price != stock.opening_price && !leaves_superseded(stock, price) &&
               !noted_figures_.has_come_to(each, stock.opening_price) &&
               !noted_figures_.outlived.contains(each);
    });
}

std::vector<InstrumentId> Books::restricted() const {
    std::vector<InstrumentId> all = standing_.restricted;
    std::ranges::copy(underlyings_of(standing_.turnover.awaited), std::back_inserter(all));
    return all;
}

// Nothing may trade on a price from before a split, not even to close.
std::vector<InstrumentId> Books::closable() const {
    std::vector<InstrumentId> all = standing_.closable;
    std::erase_if(all,
                  [&](InstrumentId id) { return is_awaited(reference_.contract(id).underlying); });
    return all;
}

}  // namespace headroom::ledger
