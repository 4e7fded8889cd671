// How the books take in operators' commands, which the leader has already checked.
#include "base/invariant.h"
#include "ledger/books/books.h"
#include "protocol/past.h"

namespace headroom::ledger {
namespace {

Halt halt_in(const Command& command) {
    if (command.kind == CommandKind::revive) return Halt::none;
    return command.flag != 0 ? Halt::stop_and_cancel : Halt::stop;
}

// Operators set these for a symbol, so they stay with it when it passes to a later month.
void hand_on_rules(Standing& standing, InstrumentId from, InstrumentId to) {
    std::ranges::replace(standing.restricted, from, to);
    std::ranges::replace(standing.closable, from, to);
}

// Those of its new instruments whose symbols others have now, with those others.
std::map<std::string, InstrumentId> symbols_taken_over(const Revision& revision,
                                                       const Reference& reference) {
    std::map<std::string, InstrumentId> holders;
    for (const Instrument& each : revision.instruments) {
        if (const auto id = reference.find_instrument(each.symbol)) holders[each.symbol] = *id;
    }
    return holders;
}

// As when a close was a mistake. Earlier releases began that date's limits again.
bool reopens_date(const Command& command, const Standing& standing, const Reference& reference) {
    if (command.kind != CommandKind::open_day || command.revision.empty()) return false;
    const Revision& revision = command.revision.front();
    return revision.era >= Revision::Era::v5 && standing.turnover.day_is_dated == 0 &&
           revision.date != Date::unknown && revision.date == reference.date();
}

// The day's losses count on from a close until the next day, or until equities are restated.
bool ends_losses(const Command& command) {
    return command.kind == CommandKind::open_day ||
           std::ranges::any_of(command.revision, &Revision::needs_closed_day);
}

}  // namespace

void Books::apply(const Command& command) {
    state_.commands.add(command);
    const bool reopens = reopens_date(command, standing_, reference_);
    if (standing_.day_closed && !reopens && ends_losses(command)) terms_.day_starts.clear();
    const AccountId id = account_in(command);
    if (command.kind == CommandKind::transfer) {
        AccountBook& book = edit(id);
        add_cash(id, command.amount.micros);
        book.transfers_since_snapshot += command.amount;
        book.transfers_since_run += command.amount;
        terms_.move_day_start(id, command.amount.micros);
        if (standing_.day_closed) standing_.nights[id].transfers += command.amount;
        traces_.push_back(make_trace(TraceKind::transfer_saved, id, command.amount.micros));
    } else if (command.kind == CommandKind::cap_limit) {
        change_terms([&] {
            terms_.set_cap(id, std::exchange(edit(id).cap, command.amount), command.amount,
                           command.until);
        });
    } else if (is_halt(command) && names_one_account(command)) {
        edit(id).halt = halt_in(command);
        if (command.kind == CommandKind::revive) {
            drop_held(id, [&](const DropEvent& event) { return needs_operator(event); });
        }
    }
    for (const Revision& revision : command.revision) {
        bool is_dated = standing_.turnover.day_is_dated != 0;
        const auto holders = symbols_taken_over(revision, reference_);
        note_doubtful_renames(revision);
        if (revision.is_correction() && command.flag == books_a_trade) count_correction(revision);
        // Any other change of the books moves the day's start with it.
        const bool is_outcome = command.flag == books_an_outcome && revision.starts_day == 0;
        decltype(terms_.day_starts) kept_starts;
        if (is_outcome) kept_starts.swap(terms_.day_starts);
        revision.is_correction() ? apply_correction(revision) : apply_revision(revision);
        if (is_outcome) kept_starts.swap(terms_.day_starts);
        const bool is_load = command.kind == CommandKind::revise && revision.starts_day != 0;
        is_dated = is_dated || revision.days != 0;
        standing_.cutoffs.on_revision(revision, reference_, is_load, is_dated, command.wall_ns);
        for (const auto& [symbol, former] : holders) {
            const auto next = reference_.find_instrument(symbol);
            if (next && reference_.is_listed(former) && reference_.contract(former).retired != 0) {
                hand_on_rules(standing_, former, *next);
                change_terms([&, from = former] { terms_.hand_on(from, *next); });
            }
        }
        if (!revision.is_correction()) terms_.upload = {};
        if (!revision.restated.empty()) terms_.book.on_desks_changed();
    }
    const std::uint32_t day = standing_.day;
    apply_standing(command);
    restrict_old_symbols();
    if (!names_one_account(command))
        standing_.recent.note(state_.commands.for_all.back(), reference_);
    const bool is_new_day = standing_.day != day;
    if (is_new_day && !reopens) credit_.traded.clear();
    if (is_new_day) standing_.trades_by_hand = {};
    if (is_new_day || !command.revision.empty() || command.kind == CommandKind::add_accounts ||
        command.kind == CommandKind::set_credit) {
        const bool follows_names =
            !command.revision.empty() && command.revision.front().era >= Revision::Era::v5;
        const bool has_new_names = follows_names && credit_.follow_names(reference_);
        credit_.regrow(reference_, is_new_day || has_new_names);
    }
}

// Call it before the position changes. Nobody has marked a sale, so all below zero is short.
void Books::count_correction(const Revision& trade) {
    for (const auto& [id, cash, positions] : trade.adjustments) {
        if (!owns(id) || positions.size() != 1) continue;
        const auto [instrument, padding, lots] = positions.front();
        DayUse use{std::max(cash, Money{} - cash)};
        if (reference_.contract(instrument).kind == InstrumentKind::stock) {
            const Quantity held = std::max<Quantity>(account(id).position_in(instrument), 0);
            use.sold_short = std::max<Quantity>(-lots - held, 0);
        }
        count_for_the_day(id, instrument,
                          standing_.trades_by_hand.add(
                              {reference_.full_id_at(id), instrument, lots < 0 ? -1 : 1, use}));
    }
}

void Books::note_doubtful_renames(const Revision& revision) {
    for (const InstrumentId id : revision.renamed_unasked) {
        if (reference_.is_listed(id))
            standing_.doubtful_renames.emplace_back(reference_.symbol(id), id);
    }
}

// A symbol that is listed again may never have changed.
void Books::restrict_old_symbols() {
    std::erase_if(standing_.doubtful_renames, [&](const auto& each) {
        if (std::ranges::count(standing_.restricted, each.second) == 0) return true;
        const auto holder = reference_.find_instrument(each.first);
        if (holder && *holder != each.second) set_restriction(*holder, raw(Restriction::all));
        return holder.has_value();
    });
}

void Books::set_restriction(InstrumentId id, std::uint8_t restriction) {
    std::erase(standing_.restricted, id);
    if (restriction != 0) standing_.restricted.push_back(id);
    if (restriction == 0) apply(records::PriceArrived{id});
    std::erase(standing_.closable, id);
    if (restriction == raw(Restriction::opening)) standing_.closable.push_back(id);
}

void Books::apply_standing(const Command& command) {
    switch (command.kind) {
        case CommandKind::kill:
        case CommandKind::revive:
            set_halt(command.scope, command.target, command.desk, halt_in(command));
            if (command.kind == CommandKind::revive && command.scope == Scope::trader)
                standing_.traders.unlatch(command.desk);
            break;
        case CommandKind::limit_executions:
            standing_.traders.set_limit(command.desk, command.target);
            break;
        case CommandKind::locate:
            standing_.locates.take(command.body, [&](AccountId id) { return owns(id); });
            break;
        case CommandKind::restrict:
            set_restriction(InstrumentId{command.target}, command.flag);
            break;
        case CommandKind::set_own_controls:
        case CommandKind::set_terms:
        case CommandKind::set_account_terms:
            change_terms([&] { terms_.take(terms_in(command).value_or(TermsChange{}), places_); });
            break;
        case CommandKind::set_credit:
            credit_.rows =
                wire::decode<std::vector<CreditRow>>(command.body).value_or(credit_.rows);
            break;
        case CommandKind::set_controls:
            standing_.controls = command.controls;
            standing_.controls_set = true;
            break;
        case CommandKind::add_accounts:
            for (const Account& account : command.accounts) {
                const auto id = reference_.add(without_positions(account));
                INVARIANT(id.has_value());
                if (places_.has(*id)) unopened_[*id] = account.positions;
            }
            make_room_for_accounts();
            break;
        case CommandKind::add_instruments:
            for (const Instrument& instrument : command.instruments) {
                const auto id = reference_.add(instrument);
                INVARIANT(id.has_value());
                if (command.flag != 0 && awaits_first_price(instrument.contract))
                    apply(records::PriceDoubted{AwaitedPrice::first_of(*id)});
            }
            break;
        case CommandKind::close_day:
            if (std::exchange(standing_.day_closed, true)) break;
            standing_.locates = {};
            // Closes that were noted while the day was open are not this night's.
            standing_.has_closes = false;
            forget_closing_figures();
            apply(records::TermsLapsed{Until::close});
            break;
        case CommandKind::open_day:
            if (standing_.day_closed) standing_.traders.on_new_day();
            if (std::exchange(standing_.day_closed, false)) ++standing_.day;
            standing_.turnover.day_is_dated = 0;
            standing_.has_closes = false;
            standing_.nights.clear();
            standing_.cutoffs.on_day_opened(reference_.date(), command.wall_ns);
            forget_splits_that_trade();
            break;
        case CommandKind::retire_exchange:
            retire(command.target);
            break;
        case CommandKind::add_venue:
            add_venue(command.target, command.desk);
            break;
        case CommandKind::revise:
        case CommandKind::transfer:
        case CommandKind::cap_limit:
        case CommandKind::note:
        case CommandKind::confirm_prices:
            break;
    }
}

// An account's book has its cap and its backing, as every valuation needs those.
void Books::change_terms(const std::function<void()>& change) {
    const TermsBook before = terms_.book;
    change();
    for (const TermsRow& row : terms_.book.changes_from(before)) {
        trace_terms(shard_, terms_.book, row, traces_);
        if (row.key.scope != Scope::account ||
            (row.values.named() & (term::bit(Term::cap) | term::bit(Term::margin))) == 0)
            continue;
        const AccountId id{row.key.owner};
        AccountBook& book = edit(id);
        const Money cap = terms_.settle_cap(id).value_or(book.cap);
        const Money added =
            (client_terms_of(id).is_dvp() ? dvp_backing : Money{}) - book.backing.amount;
        book.backing.amount += added;
        if (added != Money{})
            traces_.push_back(make_trace(TraceKind::transfer_saved, id, added.micros));
        if (std::exchange(book.cap, cap) != cap || added != Money{}) rebacked_.push_back(id);
    }
}

void Books::apply(const records::TermsLapsed& record) {
    change_terms([&] { terms_.lapse(record.until); });
}

void Books::apply(const records::DaysStarted& record) {
    for (const auto& [id, equity] : record.equities) terms_.day_starts[id] = equity;
}

static TermsRow row_by_loss(AccountId id, std::int64_t trading) {
    TermsRow row{{.scope = Scope::account, .layer = Layer::by_loss, .until = Until::close}};
    row.key.owner = raw(id);
    row.values[Term::trading] = trading;
    return row;
}

void Books::apply(const records::LossesReached& record) {
    change_terms([&] {
        for (const AccountId id : record.accounts)
            terms_.book.change(row_by_loss(id, term::close_only));
    });
}

void Books::apply(const records::LossLifted& record) {
    watches_.take({record.account, records::Watch::doubted_loss});
    change_terms([&] { terms_.book.change(row_by_loss(record.account, term::unset)); });
}

// An account's own is in its book.
void Books::set_halt(Scope scope, std::uint32_t target, const std::string& desk, Halt halt) {
    if (scope == Scope::desk) standing_.desks[desk] = halt;
    if (scope == Scope::gateway) standing_.gateways[target] = halt;
    if (scope == Scope::venue)
        standing_.venues.set_halt(target, halt != Halt::none, halt == Halt::stop_and_cancel);
    if (scope == Scope::firm) standing_.firm = halt;
    if (scope == Scope::login && halt == Halt::none) standing_.killed_logins.erase(desk);
    if (scope == Scope::login && halt != Halt::none) standing_.killed_logins.insert(desk);
    if (scope == Scope::trader)
        standing_.traders.set_kill(desk, halt != Halt::none, halt == Halt::stop_and_cancel);
}

void Books::apply(const records::HaltKept& record) {
    const auto& [scope, cancels, target, desk] = record.halt;
    const Halt halt = cancels != 0 ? Halt::stop_and_cancel : Halt::stop;
    if (scope == Scope::account) edit(without_generation(AccountId{target})).halt = halt;
    set_halt(scope, target, desk, halt);
}

void Books::note_night_fill(AccountId id, InstrumentId instrument, Quantity lots) {
    if (!standing_.day_closed) return;
    std::vector<Position>& fills = standing_.nights[id].fills;
    auto place = std::ranges::lower_bound(fills, instrument, {}, &Position::instrument);
    if (place == fills.end() || place->instrument != instrument) {
        place = fills.insert(place, {instrument});
    }
    place->quantity += lots;
}

Halt Books::halt_named_by(const Command& command) const {
    const auto among = [](const auto& halts, const auto& key) {
        const auto found = halts.find(key);
        return found == halts.end() ? Halt::none : found->second;
    };
    if (command.scope == Scope::account) return account(account_in(command)).halt;
    if (command.scope == Scope::desk) return among(standing_.desks, command.desk);
    if (command.scope == Scope::gateway) return among(standing_.gateways, command.target);
    if (command.scope == Scope::venue) {
        const auto has = [&](std::uint32_t bits) {
            return bits >> command.target % exchanges_max & 1;
        };
        return static_cast<Halt>(has(standing_.venues.killed) + has(standing_.venues.cancelling));
    }
    if (command.scope == Scope::trader) {
        const TraderRow row = standing_.traders.row_of(command.desk);
        return static_cast<Halt>(row.killed + row.cancels);
    }
    if (command.scope == Scope::login)
        return standing_.killed_logins.contains(command.desk) ? Halt::stop : Halt::none;
    return standing_.firm;
}

Halt Books::halt_of(AccountId id) const {
    return standing_.day_closed ? Halt::stop_and_cancel : own_halt_of(id);
}

Halt Books::own_halt_of(AccountId id) const {
    if (account(id).closed != 0) return Halt::stop_and_cancel;
    const Halt halt = std::max(account(id).halt, standing_.firm);
    if (standing_.desks.empty()) return halt;
    const auto desk = standing_.desks.find(std::string(reference_.desk_of(id)));
    return desk == standing_.desks.end() ? halt : std::max(halt, desk->second);
}

}  // namespace headroom::ledger
