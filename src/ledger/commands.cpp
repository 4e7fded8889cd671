#include "ledger/commands.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t note_bytes_max = 1024;
constexpr Duration cancel_interval = 200ms;

Result<> check_controls(const Controls& controls) {
    if (controls.quantity_max < 0 || controls.value_max < Money{} ||
        !(controls.price_collar >= 0)) {
        return failure("a control can't be negative");
    }
    return {};
}

}  // namespace

Commands::Commands(Office& office, const Sessions& sessions, Budgets& budgets)
    : office_(office),
      sessions_(sessions),
      budgets_(budgets),
      cancel_version_(sessions.next_version()) {
    for (const Command& command : office.books.commands())
        versions_[command.id] = sessions.next_version();
}

Result<> Commands::check_additions(const Command& command) const {
    const Books& books = office_.books;
    const Rules& rules = books.standing().rules;
    const bool accounts = command.kind == CommandKind::add_accounts;
    const std::size_t next =
        accounts ? books.reference().accounts().size() : books.reference().instruments().size();
    if (command.target != next)
        return failure("the next free id is {}, not {}", next, command.target);
    const std::size_t added = accounts
                                  ? rules.added_accounts.size() + command.accounts.size()
                                  : rules.added_instruments.size() + command.instruments.size();
    if (added > office_.settings.additions_max) {
        return failure("at most {} may be added while trading (additions_max)",
                       office_.settings.additions_max);
    }
    if (wire::encode(command).size() > journal::entry_bytes_max / 2) {
        return failure("one command may hold at most {} bytes", journal::entry_bytes_max / 2);
    }
    Reference trial = books.reference();
    for (const Account& account : accounts ? command.accounts : std::vector<Account>{}) {
        if (const auto id = trial.add(account); !id) return tl::unexpected(id.error());
    }
    for (const Instrument& instrument :
         accounts ? std::vector<Instrument>{} : command.instruments) {
        if (const auto id = trial.add(instrument); !id) return tl::unexpected(id.error());
    }
    return {};
}

Result<> Commands::check(const Command& command) const {
    const Books& books = office_.books;
    if (command.kind > CommandKind::open_day || command.scope > Scope::firm)
        return failure("the command is unknown");
    if (command.who.empty() || command.why.empty())
        return failure("a command must say who and why");
    if (command.who.size() + command.why.size() > note_bytes_max) {
        return failure("who and why may hold at most {} bytes", note_bytes_max);
    }
    if (names_one_account(command) && !books.owns(AccountId{command.target})) {
        return failure("shard {} has no account {}", office_.shard, command.target);
    }
    switch (command.kind) {
        case CommandKind::kill:
        case CommandKind::revive: {
            const auto& accounts = books.reference().accounts();
            const auto is_on_desk = [&](const Account& account) {
                return account.desk == command.desk;
            };
            if (command.scope == Scope::desk &&
                std::none_of(accounts.begin(), accounts.end(), is_on_desk)) {
                return failure("there is no desk '{}'", command.desk);
            }
            if (command.scope == Scope::gateway && command.target >= gateways_max) {
                return failure("there is no gateway {}", command.target);
            }
            return {};
        }
        case CommandKind::transfer:
            if (std::abs(to_double(command.amount) +
                         to_double(books.account(AccountId{command.target}).cash)) >=
                to_double(money_max)) {
                return failure("the balance would be beyond {}", to_double(money_max));
            }
            return {};
        case CommandKind::cap_limit:
            if (command.amount < Money{} || command.amount > money_max)
                return failure("a cap must be from 0 to {}", to_double(money_max));
            return {};
        case CommandKind::restrict:
            if (command.target >= books.reference().instruments().size())
                return failure("there is no instrument {}", command.target);
            return {};
        case CommandKind::set_controls:
            return check_controls(command.controls);
        case CommandKind::add_accounts:
        case CommandKind::add_instruments:
            return check_additions(command);
        default:
            return {};
    }
}

bool Commands::is_in_force(const Command& command) const {
    if (command.kind == CommandKind::transfer || command.kind == CommandKind::cap_limit) {
        const AccountId id{command.target};
        return office_.books.owns(id) && !budgets_.state(id).pending_ceiling;
    }
    return versions_.at(command.id) <= sessions_.confirmed_version();
}

void Commands::on_request(Instant now, NodeId from, const Command& command) {
    CommandReply reply{.shard = office_.shard, .id = command.id};
    if (!versions_.contains(command.id)) {
        if (const Result<> valid = check(command); !valid) {
            reply.error = valid.error();
            return office_.send(from, reply);
        }
        office_.commit(command);
        versions_[command.id] = sessions_.next_version();
        if (command.flag != 0 || command.kind == CommandKind::close_day) {
            cancel_version_ = sessions_.next_version();
            cancelled_at_ = {};
        }
        budgets_.on_standing_changed(now);
        if (names_one_account(command)) budgets_.touch(AccountId{command.target});
    }
    reply.state = is_in_force(command) ? CommandState::in_force : CommandState::saved;
    office_.send(from, reply);
}

// Orders approved before the halt was in force may still be on their way, so this goes on for a
// lease term after it.
void Commands::on_tick(Instant now) {
    if (cancel_version_ > sessions_.confirmed_version())
        cancel_until_ = now + office_.settings.lease_term;
    if (now >= cancel_until_ || now - cancelled_at_ < cancel_interval) return;
    cancelled_at_ = now;
    const Books& books = office_.books;
    MassCancel cancel;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        if (books.halt_of(id) == Halt::stop_and_cancel)
            cancel.accounts.push_back({.account = id, .charge = money_max});
    }
    for (const auto& [gateway, halt] : books.standing().gateways) {
        if (halt == Halt::stop_and_cancel) cancel.gateways.push_back(gateway);
    }
    if (!cancel.accounts.empty() || !cancel.gateways.empty()) office_.send_to_exchanges(cancel);
}

}  // namespace headroom::ledger
