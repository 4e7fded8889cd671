// How the books take in operators' commands, which the leader has already checked.
#include "base/invariant.h"
#include "ledger/books/books.h"

namespace headroom::ledger {
namespace {

Halt halt_in(const Command& command) {
    if (command.kind == CommandKind::revive) return Halt::none;
    return command.flag != 0 ? Halt::stop_and_cancel : Halt::stop;
}

}  // namespace

void Books::apply(const Command& command) {
    state_.commands.add(command);
    const AccountId id = account_in(command);
    if (command.kind == CommandKind::transfer) {
        AccountBook& book = edit(id);
        add_cash(id, command.amount.micros);
        book.transfers_since_snapshot += command.amount;
        book.transfers_since_run += command.amount;
        traces_.push_back(make_trace(TraceKind::transfer_saved, id, command.amount.micros));
    } else if (command.kind == CommandKind::cap_limit) {
        edit(id).cap = command.amount;
    } else if (names_one_account(command)) {
        edit(id).halt = halt_in(command);
        if (command.kind == CommandKind::revive) {
            drop_held(id, [&](const DropEvent& event) { return needs_operator(event); });
        }
    }
    for (const Revision& revision : command.revision) apply_revision(revision);
    apply_standing(command);
}

void Books::apply_standing(const Command& command) {
    switch (command.kind) {
        case CommandKind::kill:
        case CommandKind::revive:
            if (command.scope == Scope::desk) standing_.desks[command.desk] = halt_in(command);
            if (command.scope == Scope::gateway) {
                standing_.gateways[command.target] = halt_in(command);
            }
            if (command.scope == Scope::firm) standing_.firm = halt_in(command);
            break;
        case CommandKind::restrict:
            std::erase(standing_.restricted, InstrumentId{command.target});
            if (command.flag != 0) standing_.restricted.push_back(InstrumentId{command.target});
            if (command.flag == 0) apply(records::PriceArrived{InstrumentId{command.target}});
            std::erase(standing_.closable, InstrumentId{command.target});
            if (command.flag == raw(Restriction::opening)) {
                standing_.closable.push_back(InstrumentId{command.target});
            }
            break;
        case CommandKind::set_own_controls: {
            std::vector<OwnControls>& all = standing_.own_controls;
            const std::size_t place = place_in(all, command);
            if (place == all.size()) all.emplace_back();
            all[place] = {command.scope, owner_in(command), command.desk, command.controls};
            break;
        }
        case CommandKind::set_controls:
            standing_.controls = command.controls;
            standing_.controls_set = true;
            break;
        case CommandKind::add_accounts:
            for (const Account& account : command.accounts) {
                const auto id = reference_.add(without_positions(account));
                INVARIANT(id.has_value());
                if (raw(*id) % shards_ == shard_) unopened_[*id] = account.positions;
            }
            make_room_for_accounts();
            break;
        case CommandKind::add_instruments:
            for (const Instrument& instrument : command.instruments) {
                INVARIANT(reference_.add(instrument).has_value());
            }
            break;
        case CommandKind::close_day:
            standing_.day_closed = true;
            break;
        case CommandKind::open_day:
            if (std::exchange(standing_.day_closed, false)) ++standing_.day;
            standing_.turnover.day_is_dated = 0;
            standing_.has_closes = false;
            forget_splits_that_trade();
            break;
        case CommandKind::revise:
        case CommandKind::transfer:
        case CommandKind::cap_limit:
            break;
    }
}

Halt Books::halt_of(AccountId id) const {
    return standing_.day_closed ? Halt::stop_and_cancel : own_halt_of(id);
}

Halt Books::own_halt_of(AccountId id) const {
    if (account(id).closed != 0) return Halt::stop_and_cancel;
    const Halt halt = std::max(account(id).halt, standing_.firm);
    if (standing_.desks.empty()) return halt;
    const auto desk = standing_.desks.find(reference_.account(id).desk);
    return desk == standing_.desks.end() ? halt : std::max(halt, desk->second);
}

}  // namespace headroom::ledger
