#include "ledger/commands.h"

#include <set>

#include "ledger/command_size.h"
#include "ledger/doubted.h"
#include "ledger/prices/closing_figures.h"
#include "ledger/terms/checks.h"
#include "ledger/terms/short_sales.h"
#include "ledger/traders.h"
#include "ledger/tuning.h"
#include "protocol/confirmation.h"
#include "protocol/past.h"
#include "protocol/trader_cancel.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t note_bytes_max = 1024;
// The first update of a session carries them all, and must fit in a message.
constexpr std::size_t added_bytes_max = 36 << 20;
// The leader answers nobody while it makes a run's snapshot or checks its outcome.
constexpr std::size_t imported_positions_max = 50'000;
constexpr Quantity imported_quantity_max = 1'000'000'000'000;
constexpr Duration cancel_interval_at_first = 200ms;
constexpr Duration cancel_interval = 2s;
constexpr std::size_t idle_ids_max = 1024;

bool are_alike(const Controls& one, const Controls& other) {
    return wire::encode(one) == wire::encode(other);
}

Restriction restriction_of(const Standing& standing, InstrumentId id) {
    if (std::ranges::count(standing.closable, id) != 0) return Restriction::opening;
    return std::ranges::count(standing.restricted, id) != 0 ? Restriction::all : Restriction::none;
}

Result<> check_controls(const Command& command) {
    const Controls& controls = command.controls;
    if (controls.position_max != 0)
        return failure(
            "a position limit is for an account, a desk, a product or a kind; for all accounts, "
            "use set-terms");
    if (controls.quantity_max < 0 || controls.value_max < Money{} ||
        !(controls.price_collar >= 0)) {
        return failure("a control can't be negative");
    }
    return {};
}

// One that a load has emptied keeps its rules until they are lifted. A new rule would bind nobody,
// so it is refused, unless shard 0 has taken it already.
Result<> check_desk(const Books& books, const Command& command, bool is_copy) {
    const std::string& desk = command.desk;
    if (books.reference().has_desk(desk)) return {};
    if (std::ranges::count(books.terms().book.desks(), desk) == 0 &&
        std::ranges::none_of(books.standing().desks,
                             [&](const auto& each) { return each.first == desk; })) {
        return failure("there is no desk '{}'", desk);
    }
    if (is_copy || command.kind == CommandKind::revive) return {};
    return failure("there is no desk '{}' any more; its old rules can only be lifted", desk);
}

// Only shard 0 refuses. Another that is elsewhere by then keeps its doubt.
Result<> check_confirmation(const Office& office, const Marks& marks, const Command& command) {
    const std::optional<Price> price = confirmed_price(command);
    const Reference& reference = office.books.reference();
    const InstrumentId id{command.target};
    if (!price || office.shard != 0 || !reference.is_listed(id) ||
        index_of(id) >= marks.ticks().size())
        return {};
    if (reference.contract(id).is_option())
        return failure("a price can be confirmed only for a stock or a future");
    if (marks.doubts.is_about(index_of(id), static_cast<float>(to_double(*price)))) return {};
    return failure("{} is at {}, and not at {}", reference.symbol(id),
                   marks.doubts.last(index_of(id)), to_double(*price));
}

Result<> check_transfer(const AccountBook& book, Money amount) {
    if (amount > money_max || amount < Money{} - money_max) {
        return failure("a transfer may be at most {}", to_double(money_max));
    }
    const auto size = [](Money money) { return std::abs(money.micros); };
    // Fills may have taken the balance further, and it must be possible to bring it back.
    if (size(book.cash + amount) >= std::max(money_max.micros, size(book.cash))) {
        return failure("the balance would be beyond {}", to_double(money_max));
    }
    if (std::max(size(book.transfers_since_run + amount),
                 size(book.transfers_since_snapshot + amount)) > 2 * money_max.micros) {
        return failure("transfers would come to more than {} before the account's next risk run",
                       2 * to_double(money_max));
    }
    return {};
}

bool has_control_character(std::string_view text) {
    return std::any_of(text.begin(), text.end(),
                       [](unsigned char c) { return c < ' ' || c == 127; });
}

Result<> check_import(const Account& account) {
    if (account.positions.size() > imported_positions_max) {
        return failure("an imported account may hold at most {} positions, and '{}' has {}",
                       imported_positions_max, account.name, account.positions.size());
    }
    std::set<InstrumentId> held;
    for (const Position& position : account.positions) {
        if (!held.insert(position.instrument).second || position.quantity > imported_quantity_max ||
            position.quantity < -imported_quantity_max) {
            return failure("a position of '{}' is repeated, or beyond {}", account.name,
                           imported_quantity_max);
        }
    }
    if (account.kind > AccountKind::house) return failure("the kind of account is unknown");
    return {};
}

Result<> check_import(const Instrument& instrument) {
    const Contract& contract = instrument.contract;
    if (!contract.is_option() && contract.opening_price == market_price) {
        return failure("'{}' has no price", instrument.symbol);
    }
    return {};
}

template <class Item>
Result<> try_adding(Reference& trial, const std::vector<Item>& items) {
    for (const Item& item : items) {
        if (const auto id = trial.add(item); !id) return tl::unexpected(id.error());
        if (auto valid = check_import(item); !valid) return valid;
    }
    return {};
}

bool is_correction(const Command& command) {
    return command.kind == CommandKind::revise && !command.revision.empty() &&
           command.revision.front().is_correction();
}

// For a correction or a retirement, before it is carried out.
std::vector<AccountId> books_changed_by(const Books& books, const Command& command) {
    std::vector<AccountId> all;
    if (is_correction(command)) all = command.revision.front().corrected();
    std::erase_if(all, [&](AccountId id) { return !books.owns(id); });
    if (command.kind != CommandKind::retire_exchange) return all;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        if (!books.account(id).resting.empty()) all.push_back(id);
    }
    return all;
}

Result<> check_new_venue(const Office& office, const Command& command) {
    const Books& books = office.books;
    const Venues& venues = books.standing().venues;
    const std::string& name = command.desk;
    const auto is_plain = [](unsigned char each) {
        return each > ' ' && each < 127 && each != ':';
    };
    if (name.empty() || name.size() > venue_name_bytes_max ||
        !std::ranges::all_of(name, is_plain)) {
        return failure("a venue's name has 1 to {} ASCII characters, and no space or colon",
                       venue_name_bytes_max);
    }
    if (command.target >= std::max(books.exchanges(), office.settings.topology.exchanges))
        return failure("there is no exchange:{}", command.target);
    if (command.target > books.exchanges())
        return failure("add exchange:{} first", books.exchanges());
    if (books.is_retired(command.target)) return failure("exchange:{} is retired", command.target);
    if (const auto holder = venues.find(name); holder && holder != command.target)
        return failure("{} is exchange:{} already", name, *holder);
    if ((venues.named >> command.target & 1) != 0 && venues.names[command.target] != name)
        return failure("exchange:{} is {} already", command.target, venues.names[command.target]);
    return {};
}

Result<> check_retirement(const Office& office, std::uint32_t exchange) {
    if (exchange >= office.routes.size()) return failure("there is no exchange:{}", exchange);
    const std::uint32_t after = office.books.standing().retired_exchanges | 1U << exchange;
    if (std::cmp_equal(std::popcount(after), office.routes.size())) {
        return failure("exchange:{} is the last", exchange);
    }
    if (office.shard == 0 && (office.exchanges_heard >> exchange & 1) != 0) {
        return failure("exchange:{} is still running; have its orders cancelled, and stop it first",
                       exchange);
    }
    return {};
}

Result<> check_credit(const Command& command) {
    const auto rows = wire::decode<std::vector<CreditRow>>(command.body);
    if (!rows) return failure("the credit limits can't be read");
    const std::optional<CreditFault> fault = fault_in(*rows);
    return fault ? failure("row {}: {}", fault->row + 1, fault->what) : Result<>{};
}

// What commands of every kind must pass.
Result<> check_head(const Books& books, std::uint32_t shard, const Command& command) {
    const bool may_name_instrument = command.kind == CommandKind::set_own_controls ||
                                     command.kind == CommandKind::confirm_prices;
    const bool halts_venue = is_halt(command) && command.scope == Scope::venue;
    const bool is_copy = shard != 0 && !is_stopgap(command);
    if ((command.scope == Scope::trader || command.scope == Scope::login) &&
        (is_halt(command) || command.kind == CommandKind::limit_executions)) {
        if (auto valid = check_trader(books, command, is_copy); !valid) return valid;
    } else if (command.kind == CommandKind::limit_executions ||
               command.kind > CommandKind::add_venue ||
               (command.scope > (may_name_instrument ? Scope::instrument : Scope::firm) &&
                !halts_venue)) {
        return failure("the command is unknown");
    }
    if (command.who.empty() || command.why.empty()) {
        return failure("a command must say who and why");
    }
    if (command.who.size() + command.why.size() > note_bytes_max) {
        return failure("who and why may hold at most {} bytes", note_bytes_max);
    }
    if (has_control_character(command.who + command.why +
                              (command.kind == CommandKind::note ? command.desk : ""))) {
        return failure("who and why must each be one line of text");
    }
    const bool revises =
        command.kind == CommandKind::revise || command.kind == CommandKind::open_day;
    if (command.desk.size() > note_bytes_max || command.revision.size() > (revises ? 1 : 0) ||
        (!command.accounts.empty() && command.kind != CommandKind::add_accounts) ||
        (!command.instruments.empty() && command.kind != CommandKind::add_instruments)) {
        return failure("the command carries more than its kind may");
    }
    if (names_one_account(command) && !(books.owns(account_in(command)) &&
                                        books.reference().is_current(AccountId{command.target}))) {
        return failure("shard {} has no account {}", shard, command.target);
    }
    if (command.scope == Scope::desk && is_halt(command)) {
        if (auto valid = check_desk(books, command, is_copy); !valid) return valid;
    }
    if (is_halt(command) && command.scope == Scope::gateway && command.target >= gateways_max) {
        return failure("there is no gateway {}", command.target);
    }
    if (is_halt(command) && command.scope == Scope::venue && command.target >= books.exchanges())
        return failure("there is no exchange:{}", command.target);
    return {};
}

}  // namespace

Result<> check_kill(const Books& books, std::uint32_t shard, const Command& command) {
    if (command.kind != CommandKind::kill) return failure("it is no kill");
    if (books.commands().find(command.id) && !books.commands().has(command))
        return failure("the id {:016x} belongs to another command", command.id);
    return check_head(books, shard, command);
}

Commands::Commands(Office& office, const Sessions& sessions, Budgets& budgets, TermsWatch& terms,
                   const CountTeller& counts)
    : office_(office),
      sessions_(sessions),
      budgets_(budgets),
      terms_(terms),
      counts_(counts),
      first_version_(sessions.next_version()),
      cancel_version_(sessions.next_version()) {}

Result<> Commands::check_additions(const Command& command, Reference& trial) const {
    const Extent founding = office_.books.founding();
    const bool accounts = command.kind == CommandKind::add_accounts;
    const std::size_t next = accounts ? trial.accounts().size() : trial.extent().listings();
    if (command.target != next) {
        return failure("another import came first: the next free id is {}, not {}", next,
                       command.target);
    }
    for (const Instrument& instrument : command.instruments) {
        if (auto fits = check_exchange(instrument, office_.books.exchanges()); !fits) return fits;
    }
    auto valid =
        accounts ? try_adding(trial, command.accounts) : try_adding(trial, command.instruments);
    const std::size_t added = accounts ? trial.extent().accounts - founding.accounts
                                       : trial.extent().instruments - founding.instruments;
    if (added > office_.settings.additions_max) {
        return failure("at most {} may be added while trading (additions_max)",
                       office_.settings.additions_max);
    }
    // Expiries add bytes too, and must not stand in the way of a change that lists nothing.
    const bool adds = !command.accounts.empty() || !command.instruments.empty();
    if (valid && adds && wire::encode(trial.since(founding)).size() > added_bytes_max) {
        return failure("all imports together may hold at most {} bytes, apart from positions",
                       added_bytes_max);
    }
    return valid;
}

// No shard refuses what shard 0 has taken.
Result<> Commands::check_revision(const Revision& revision) const {
    const Books& books = office_.books;
    if (revision.is_correction()) return check_correction(books.reference(), revision);
    if (office_.shard == 0 && revision.needs_closed_day() && !books.standing().day_closed) {
        return failure("the day is open; close it first");
    }
    for (const Reassignment& each : revision.reassignments) {
        if (auto valid = check_import(each.account); !valid) return valid;
    }
    // The other shards follow shard 0. Any revision since may have reopened a former holder.
    if (office_.shard == 0 && !revision.reassignments.empty() &&
        std::ranges::count(books.commands().kept_from(revision.commands_seen), CommandKind::revise,
                           &Command::kind) != 0) {
        return failure("another change of the books came first; give the command again");
    }
    const Extent& next = revision.extent;
    Reference trial = books.reference();
    return revise(trial, revision)
        .and_then([&](const Reference&) {
            for (const auto& [id, symbol, sector] : revision.labels) {
                std::ignore = trial.relabel(id, symbol, sector);
            }
            return check_additions({.kind = CommandKind::add_instruments,
                                    .target = trial.extent().listings(),
                                    .instruments = revision.instruments},
                                   trial);
        })
        .and_then([&] {
            return check_additions({.kind = CommandKind::add_accounts,
                                    .target = next.accounts,
                                    .accounts = revision.accounts},
                                   trial);
        });
}

Result<> Commands::check_one(Instant now, const Command& command) const {
    const Books& books = office_.books;
    if (auto valid = check_head(books, office_.shard, command); !valid) return valid;
    switch (command.kind) {
        case CommandKind::transfer:
            return check_transfer(books.account(account_in(command)), command.amount).and_then([&] {
                const bool is_guarded = command.flag != 0 && command.amount < Money{};
                return is_guarded ? check_withdrawal(now, office_, budgets_, account_in(command),
                                                     Money{} - command.amount)
                                  : Result<>{};
            });
        case CommandKind::cap_limit:
            if (command.amount < Money{} || command.amount > money_max) {
                return failure("a cap must be from 0 to {}", to_double(money_max));
            }
            if (command.until <= Until{office_.host.wall_ns()})
                return failure("that time has passed");
            return {};
        case CommandKind::confirm_prices:
            if (command.scope == Scope::firm) return {};
            if (command.scope != Scope::instrument) return failure("the command is unknown");
            if (auto valid = check_confirmation(office_, budgets_.marks(), command); !valid)
                return valid;
            [[fallthrough]];
        case CommandKind::restrict:
            if (!books.reference().is_listed(InstrumentId{command.target})) {
                return failure("there is no instrument {}", command.target);
            }
            return {};
        case CommandKind::set_controls:
            return check_controls(command);
        case CommandKind::revise:
            if (command.revision.empty()) return failure("the command changes nothing");
            return check_revision(command.revision.front());
        case CommandKind::open_day:
            if (auto whole = check_load_is_whole(books.standing().recent);
                !whole && office_.shard == 0)
                return whole;
            return command.revision.empty() ? Result<>{} : check_revision(command.revision.front());
        case CommandKind::set_own_controls:
        case CommandKind::set_terms:
        case CommandKind::set_account_terms:
            return check_terms(office_, command);
        case CommandKind::set_credit:
            return check_credit(command);
        case CommandKind::locate:
            return check_locates(books, command, /*is_copy=*/office_.shard != 0);
        case CommandKind::retire_exchange:
            return check_retirement(office_, command.target);
        case CommandKind::add_venue:
            return check_new_venue(office_, command);
        default:
            return {};
    }
}

Result<> Commands::check(Instant now, const CommandRequest& request) const {
    const Command& command = request.command;
    const CommandLog& log = office_.books.commands();
    // Shard 0 can't know the ids of what other shards have taken for their own accounts.
    const bool is_copy = office_.shard != 0 && !names_one_account(command);
    if (!is_copy && log.find(command.id)) {
        return failure("the id {:016x} belongs to another command", command.id);
    }
    if (request.unused_until < log.span.ids_from) {
        return failure("the id {:016x} is older than the last {} commands, and is not taken again",
                       command.id, command_ids_max);
    }
    if (is_overtaken(request)) return failure("another change came first; give the command again");
    if (wire::encode(request).size() > command_bytes_max) {
        return failure("one command may hold at most {} bytes", command_bytes_max);
    }
    if (auto valid = check_one(now, command); !valid) return valid;
    if (!is_import(command) && request.before.empty()) return {};

    Reference trial = office_.books.reference();
    for (const Command& first : request.before) {
        if (request.before.size() > 1 || first.kind != CommandKind::add_instruments ||
            command.kind != CommandKind::add_accounts || first.id == command.id ||
            log.find(first.id)) {
            return failure("only new instruments may come with a command, and only with accounts");
        }
        auto valid = check_one(now, first).and_then([&] { return check_additions(first, trial); });
        if (!valid) return valid;
    }
    return check_additions(command, trial);
}

bool Commands::is_overtaken(const CommandRequest& request) const {
    const Reference& reference = office_.books.reference();
    const auto is_outdated = [&](const Revision& each) {
        return each.extent != reference.extent() || each.edition != reference.edition() ||
               (office_.shard == 0 &&
                each.commands_seen < office_.books.standing().corrections.commands);
    };
    const bool is_renamed = !request.account.empty() &&
                            reference.find_account(request.account) != account_in(request.command);
    return is_renamed || std::ranges::any_of(request.command.revision, is_outdated) ||
           office_.books.commands().has_rival(request.command, request.commands_seen);
}

// Call it before the command is carried out.
bool Commands::changes_nothing(const Command& command) const {
    const Books& books = office_.books;
    const Standing& standing = books.standing();
    switch (command.kind) {
        case CommandKind::kill:
            return books.halt_named_by(command) >=
                   (command.flag != 0 ? Halt::stop_and_cancel : Halt::stop);
        case CommandKind::limit_executions:
            return standing.traders.row_of(command.desk).executions_max == command.target;
        case CommandKind::revive:
            if (command.scope == Scope::trader) {
                const TraderRow row = standing.traders.row_of(command.desk);
                if (row.latched != 0 || row.executions != 0) return false;
            }
            return books.halt_named_by(command) == Halt::none &&
                   !(names_one_account(command) &&
                     books.held_counts().contains(account_in(command)));
        case CommandKind::transfer:
            return command.amount == Money{};
        case CommandKind::cap_limit:
            return command.amount == books.account(account_in(command)).cap;
        case CommandKind::restrict: {
            // Lifting one also ends a wait for its price, and a doubt of it.
            const InstrumentId id{command.target};
            return command.flag == raw(restriction_of(standing, id)) &&
                   (command.flag != 0 ||
                    !(books.is_awaited(id) || is_doubted(budgets_, books, id)));
        }
        case CommandKind::set_controls:
            return standing.controls_set && are_alike(command.controls, standing.controls);
        case CommandKind::set_credit:
            return command.body == wire::encode(books.credit().rows);
        case CommandKind::close_day:
            return standing.day_closed;
        case CommandKind::open_day:
            return !standing.day_closed && command.revision.empty();
        default:
            return false;
    }
}

// Only a revive ends a kill's cancels, and only one that is known to be later ends a stopgap.
bool Commands::keeps_halt(const Command& command, Halt before) const {
    if (command.kind == CommandKind::kill)
        return before == Halt::stop_and_cancel && command.flag == 0;
    return before != Halt::none && office_.books.commands().has_stopgap_outlasting(command);
}

bool Commands::is_in_force(const Command& command) const {
    if (command.kind == CommandKind::set_account_terms) {
        return terms_.are_in_force(account_in(command)) &&
               budgets_.state(account_in(command)).safety.step == Step::in_force;
    }
    if (sets_terms(command) && !terms_.are_in_force({})) return false;
    if (command.kind == CommandKind::limit_executions && command.target != 0 && !counts_.is_heard())
        return false;
    if (command.kind == CommandKind::transfer || command.kind == CommandKind::cap_limit) {
        return budgets_.state(account_in(command)).safety.step == Step::in_force;
    }
    auto found = versions_.find(command.id);
    if (found == versions_.end() && is_stopgap(command)) found = versions_.find(~command.id);
    return (found == versions_.end() ? first_version_ : found->second) <=
           sessions_.confirmed_version();
}

// Its account took along only the ids of commands whose heads were kept.
bool Commands::is_old(const Command& command) const {
    return std::ranges::count(office_.books.commands().for_one, command.id, &Command::id) == 0;
}

// A deposit or a fill may have come since the sender looked, and its own output may be lost.
void Commands::alert_dropped(const Reassignment& reassignment) const {
    const Books& books = office_.books;
    const AccountId id = reassignment.place();
    if (!books.owns(id)) return;
    const AccountBook& book = books.account(id);
    const std::size_t positions = book.positions().size();
    const bool has_held = books.held_counts().contains(id);
    if (book.cash == Money{} && positions == 0 && !has_held) return;
    office_.host.log(
        Severity::alert,
        fmt::format("account {} leaves the books with {:.2f} of cash and {} positions{}",
                    reassignment.former_name, to_double(book.cash), positions,
                    has_held ? ", and with held fills" : ""));
}

void Commands::settle_leftovers() {
    const Books& books = office_.books;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const auto record = books.leftovers_of(books.account_at(place));
        if (!record.prices.empty()) office_.commit(record);
    }
}

void Commands::carry_out(Instant now, Command command) {
    std::erase_if(versions_,
                  [&](const auto& each) { return each.second <= sessions_.confirmed_version(); });
    versions_[command.id] = sessions_.next_version();
    command.saved_from = office_.appended() + 1;
    const bool closes_day =
        command.kind == CommandKind::close_day && !office_.books.standing().day_closed;
    if (closes_day) {
        Date today = office_.books.reference().date();
        if (today == Date::unknown) today = Date{} + command.wall_ns * 1ns / std::chrono::days(1);
        closed_through_ = next_weekday(today) + -1;
        if (!budgets_.marks().are_fresh(now)) note_last_prices(office_, budgets_.marks());
    }
    for (const Revision& revision : command.revision) {
        // What an expired option delivers must be there to be split.
        if (!revision.splits.empty()) settle_leftovers();
        for (const Reassignment& each : revision.reassignments) alert_dropped(each);
        if (command.flag == books_an_outcome) terms_.on_outcome(revision);
    }
    const Halt before = is_halt(command) ? office_.books.halt_named_by(command) : Halt::none;
    office_.commit(command);
    if (closes_day) note_closing_figures(now, office_, budgets_.marks());
    if (keeps_halt(command, before)) {
        office_.commit(records::HaltKept{
            {command.scope, before == Halt::stop_and_cancel, command.target, command.desk}});
    }
    if (command.kind == CommandKind::restrict && command.flag == raw(Restriction::none)) {
        budgets_.believe(InstrumentId{command.target}, command.wall_ns);
    }
    if (command.kind == CommandKind::transfer && command.amount < Money{} && command.flag == 0)
        budgets_.on_withdrawal(account_in(command));
    if (command.kind == CommandKind::confirm_prices) {
        budgets_.believe(command.scope == Scope::firm ? std::nullopt
                                                      : std::optional(InstrumentId{command.target}),
                         command.wall_ns, confirmed_price(command));
    }
    if ((command.kind == CommandKind::kill && command.flag != 0) ||
        command.kind == CommandKind::close_day || command.kind == CommandKind::revise) {
        cancel_version_ = sessions_.next_version();
        cancel_due_ = now;
    }
}

static bool may_change_rooms(const Command& command) {
    using enum CommandKind;
    if (sets_terms(command)) return false;
    if (command.scope == Scope::trader || command.scope == Scope::login) return false;
    if (is_halt(command)) return command.scope != Scope::gateway && command.scope != Scope::venue;
    const auto harmless = {restrict, set_controls,   locate,     add_accounts, add_instruments,
                           note,     confirm_prices, set_credit, add_venue};
    return !command.revision.empty() || std::ranges::count(harmless, command.kind) == 0;
}

void Commands::on_request(Instant now, NodeId from, const CommandRequest& request) {
    const Command& command = request.command;
    CommandReply reply{.shard = office_.shard, .id = command.id};
    if (names_one_account(command)) reply.moved = office_.books.whereabouts(account_in(command));
    if (const auto* earlier = office_.books.rejections().find(request.attempt)) {
        reply.error = earlier->error;
        reply.is_overtaken = earlier->is_overtaken;
        return office_.send(from, reply);
    }
    if (!office_.books.has_taken(command)) {
        // The tool asks again, and by then gateways have given back the cash that it takes.
        if (command.kind == CommandKind::transfer && command.flag != 0 &&
            command.amount < Money{} && command.amount >= Money{} - money_max &&
            check_head(office_.books, office_.shard, command) &&
            budgets_.closings().recall_for_withdrawal(now, account_in(command),
                                                      Money{} - command.amount))
            return;
        if (const Result<> valid = check(now, request); !valid) {
            reply.error = valid.error();
            reply.is_overtaken = is_overtaken(request);
            if (request.attempt != 0)
                office_.commit(
                    records::AttemptRejected{request.attempt, reply.error, reply.is_overtaken});
            return office_.send(from, reply);
        }
        if (request.is_trial != 0) {
            reply.state = CommandState::saved;
            return office_.send(from, reply);
        }
        const bool may_be_idle = sets_terms(command) || changes_nothing(command);
        const std::uint64_t terms_before = office_.books.terms().book.version();
        const std::vector<AccountId> changed = books_changed_by(office_.books, command);
        // Nothing is appended in between, so these share one journal entry.
        for (const Command& first : request.before) carry_out(now, first);
        carry_out(now, command);
        office_.append_if_large(now);
        terms_.on_changed(now);
        if (may_be_idle && office_.books.terms().book.version() == terms_before)
            idle_ids_.push_back(command.id);
        if (idle_ids_.size() > idle_ids_max) idle_ids_.pop_front();
        if (names_one_account(command)) {
            budgets_.on_account_changed(now, account_in(command));
        } else if (request.before.empty() && is_correction(command)) {
            if (changed.empty()) budgets_.on_standing_changed(now, /*has_rooms=*/false);
        } else {
            budgets_.on_standing_changed(now, !request.before.empty() || may_change_rooms(command));
        }
        for (const AccountId id : changed) budgets_.on_account_changed(now, id);
    }
    reply.changed_nothing = std::ranges::count(idle_ids_, command.id) != 0;
    const bool awaits_feed =
        (command.kind == CommandKind::revise || command.kind == CommandKind::open_day) &&
        own_feeds.lag(now, office_.books.reference().edition());
    const bool binds = reply.moved.empty() ? is_in_force(command) && !awaits_feed : is_old(command);
    reply.state = binds ? CommandState::in_force : CommandState::saved;
    office_.send(from, reply);
}

// Orders approved before the halt was in force may still be on their way, and an exchange may be
// out of reach for any length of time. So this repeats for as long as such a halt stands.
void Commands::on_tick(Instant now) {
    if (cancel_version_ != 0) {
        hurry_until_ = now + office_.settings.lease_term;
        if (cancel_version_ <= sessions_.confirmed_version()) {
            cancel_version_ = 0;
            cancel_due_ = now;
        }
    }
    if (now >= cancel_due_ && uncancelled_ == 0) {
        uncancelled_ = office_.books.size() + 1;
        cancel_due_ = Instant::max();
    }
    if (uncancelled_ > 0) cancel_some(now);
}

// The last step of a pass is for the gateways and traders.
void Commands::cancel_some(Instant now) {
    const Books& books = office_.books;
    // A load moves the date on while the day is closed, so today itself is not known to be over.
    const auto last_day_over = static_cast<std::uint32_t>(
        std::max({1, closed_through_ - Date{}, books.reference().date() - Date{} - 1}));
    MassCancel cancel;
    TraderCancel of_traders;
    std::uint32_t venues = 0;
    for (std::size_t left = tuning::cancels_per_call; left > 0 && uncancelled_ > 1; --left) {
        const AccountId id = books.account_at(--uncancelled_ - 1);
        if (books.halt_of(id) == Halt::stop_and_cancel) {
            const bool day_closes = books.own_halt_of(id) != Halt::stop_and_cancel;
            cancel.accounts.push_back({id, day_closes ? last_day_over : 0, money_max});
        }
    }
    if (uncancelled_ == 1) {
        uncancelled_ = 0;
        venues = books.standing().venues.cancelling;
        of_traders.traders = books.standing().traders.cancelling();
        for (const auto& [gateway, halt] : books.standing().gateways) {
            if (halt == Halt::stop_and_cancel) cancel.gateways.push_back(gateway);
        }
    }
    const bool has_any = !cancel.accounts.empty() || !cancel.gateways.empty();
    if (!has_any && of_traders.traders.empty() && venues == 0) return;
    const Duration interval = now < hurry_until_ ? cancel_interval_at_first : cancel_interval;
    cancel_due_ = std::min(cancel_due_, now + interval);
    if (has_any) office_.send_to_exchanges(cancel);
    if (!of_traders.traders.empty()) office_.send_to_exchanges(of_traders);
    for (; venues != 0; venues &= venues - 1)
        office_.send_to_exchange(std::countr_zero(venues),
                                 MassCancel{{}, {MassCancel::any_gateway}});
}

}  // namespace headroom::ledger
