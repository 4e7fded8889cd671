#include "operate/words.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include "client/names.h"
#include "operate/blockers.h"
#include "operate/terms_words.h"
#include "protocol/confirmation.h"

namespace headroom::operate {
namespace {

std::string halt_text(const HaltRow& halt, const std::string& target) {
    const std::string_view cancels = halt.cancels != 0 ? ", cancelling open orders" : "";
    if (halt.scope == Scope::firm) return fmt::format("the firm{}", cancels);
    return fmt::format("{} {}{}", scope_names.at(raw(halt.scope)), target, cancels);
}

}  // namespace

std::string money_text(Money money) {
    const std::int64_t cents = (std::abs(money.micros) + 5'000) / 10'000;
    return fmt::format("{}{}.{:02}", money < Money{} && cents != 0 ? "-" : "",
                       fmt::group_digits(cents / 100), cents % 100);
}

std::string time_text(std::int64_t wall_ns) {
    return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z", fmt::gmtime(wall_ns / 1'000'000'000),
                       wall_ns / 1000 % 1'000'000);
}

std::string id_text(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::string_view report_name(ReportKind kind) {
    constexpr std::array names{"fill",           "cancelled",      "rejected",
                               "amended",        "amend_rejected", "cancel_rejected",
                               "mass_cancelled", "busted",         "corrected"};
    return names.at(raw(kind));
}

std::string account_name(const Reference& reference, AccountId id) {
    if (raw(id) >= reference.accounts().size()) return fmt::format("#{}", raw(id));
    return std::string(reference.account_name(id));
}

std::optional<std::string> account_closed_by(const Command& command) {
    constexpr std::string_view words = "close the account ";
    if (command.kind != CommandKind::revise || !command.desk.starts_with(words)) return {};
    return command.desk.substr(words.size());
}

std::string recorded_name(const Reference& reference, AccountId full) {
    return reference.name_of(full).value_or(fmt::format("#{}", raw(full)));
}

std::string symbol_of(const Reference& reference, InstrumentId id) {
    auto known = reference.particulars_of(id);
    return known ? std::move(known->symbol) : fmt::format("#{}", raw(id));
}

std::string_view state_name(HolderState state) {
    constexpr std::array names{"leased", "expired", "sealing", "closing_logins", "adopted"};
    return names.at(raw(state));
}

std::string_view why_held(HolderState state) {
    constexpr std::array causes{
        "leased to a live gateway",
        "its lease ran out, and the shard can't yet tell which of them is cut off",
        "waiting for two keepers to seal its journal",
        "waiting for every exchange to close its login",
        "resting orders and recent fills that the ledger has taken over"};
    return causes.at(raw(state));
}

std::string_view why_stopped(Reason stop) {
    // clang-format off
    switch (stop) {
        case Reason::budget_elsewhere: return "silent gateways hold its room";
        case Reason::price_move: return "prices have taken its room";
        case Reason::prices_stale: return "its shard's prices are stale";
        case Reason::no_headroom: return "it is full";
        case Reason::deficit: return "it is in deficit";
        case Reason::kill_switch: return "a kill switch is on, or the day is closed";
        default: return "it waits for budget to come back, a run or held fills";
    }
    // clang-format on
}

std::vector<std::string_view> flags_of(const AccountRow& row) {
    const std::array<bool, flag_names.size()> raised{
        row.deficit != 0, row.killed != 0,        is_stopped(row), row.held_fills != 0,
        row.shocked != 0, row.limit_pending != 0, row.valued == 0, row.close_only != 0};
    std::vector<std::string_view> flags;
    for (std::size_t place = 0; place < raised.size(); ++place) {
        if (raised[place]) flags.push_back(flag_names[place]);
    }
    return flags;
}

std::string_view meaning_of(Reason reason) {
    // clang-format off
    switch (reason) {
        case Reason::none: return "It passed every control, and the gateway held budget for its charge.";
        case Reason::unknown_account: return "The gateway knew no such account.";
        case Reason::unknown_instrument: return "The gateway knew no such instrument.";
        case Reason::invalid_order: return "Its quantity, price or replaced order was impossible.";
        case Reason::no_headroom: return "Its charge was more than the account had left.";
        case Reason::deficit: return "The account's exposure was already above its limit.";
        case Reason::kill_switch: return "A kill switch was on, or the day was closed.";
        case Reason::restricted: return "The symbol or its underlying was restricted, had expired or was delisted, or the account's terms barred it.";
        case Reason::order_too_large: return "It was above the greatest quantity or value.";
        case Reason::price_collar: return "Its price was too far through the market.";
        case Reason::duplicate_order: return "It repeated the order before it too many times.";
        case Reason::message_rate: return "The account was sending orders too fast.";
        case Reason::not_permitted: return "The client may not trade this account.";
        case Reason::would_open: return "It may only close, and the position is smaller or is being closed already.";
        case Reason::position_limit: return "With the account's other open orders, it could pass the position limit.";
        case Reason::close_only: return "The account could only close positions, and with its other open orders this would do more.";
        case Reason::long_only: return "The account may not be short, and with its other open orders it could be.";
        case Reason::buying_power: return "With its holdings and other open orders, it was more than the account's margin class allows.";
        case Reason::execution_limit: return "Its trader had reached the limit on executions, and had not been revived.";
        case Reason::not_long: return "It was not marked short, and the holding is smaller or is being sold already.";
        case Reason::no_locate: return "With the account's other short sales of the day, it was beyond the locate.";
        case Reason::off_tick: return "Its limit or stop was no multiple of the contract's tick.";
        case Reason::credit_limit: return "A limit on the margin of its account, group, desk or firm had too little left.";
        case Reason::daily_value_limit: return "A limit on the day's gross value had too little left.";
        case Reason::no_price: return "There was no price to collar a market order with.";
        case Reason::budget_elsewhere: return "The account may have room, but this gateway held too little.";
        case Reason::lease_expired: return "The gateway had no lease from the account's shard.";
        case Reason::prices_stale: return "The gateway's prices were too old.";
        case Reason::price_move: return "Prices had moved further than the account's budget was good for.";
        case Reason::recalled: return "The account's budget was being recalled for a lower limit.";
        case Reason::journal_behind: return "The gateway could not save its records fast enough.";
        case Reason::too_many_orders: return "Too many orders were open or queued for the exchange, or fills were waiting.";
        case Reason::stale_connection: return "Its connection belonged to an earlier life of the gateway.";
        case Reason::id_too_old: return "Its id was older than the answers that the gateway remembers.";
        case Reason::deadline_passed: return "Its record was not safe by the answer's deadline.";
        case Reason::gateway_down: return "The gateway was not running.";
        case Reason::exchange_unreachable: return "The instrument's exchange was not answering.";
        case Reason::no_adapter: return "No adapter was watching the gateway's own connection.";
    }
    // clang-format on
    return "The reason is unknown to this release.";
}

std::string describe(const Controls& controls) {
    return fmt::format(
        "quantity_max {}, value_max {}, price_collar {}, duplicates_max {}, orders_per_s_max {}{}",
        controls.quantity_max, client::decimal_of(controls.value_max.micros), controls.price_collar,
        controls.duplicates_max, controls.orders_per_s_max,
        controls.position_max != 0 ? fmt::format(", position_max {}", controls.position_max) : "");
}

std::string describe(const TraderRow& trader) {
    return fmt::format("{}: {} executions, {}{}", trader.name, trader.executions,
                       trader.executions_max != 0
                           ? fmt::format("of at most {}", trader.executions_max)
                           : "and no limit",
                       trader.latched != 0 ? "; stopped until it is revived" : "");
}

std::string describe(const DenialRow& denial) {
    if (const std::string limit = limit_behind(denial); !limit.empty()) {
        if (denial.reason == Reason::kill_switch) return "stopped by " + limit;
        if (denial.room == money_max) return "beyond " + limit;
        return fmt::format("beyond {}: it needed {}, and at most {} was left", limit,
                           money_text(denial.charge), money_text(denial.room));
    }
    if (!is_for_want_of_budget(denial)) return "margin had no part in it";
    return fmt::format(
        "needed {}; the gateway had {} free{}", money_text(denial.charge), money_text(denial.free),
        denial.room == money_max ? "" : ", and the account at most " + money_text(denial.room));
}

std::string target_of(const HaltRow& halt, const Reference& reference) {
    if (halt.scope == Scope::account) return account_name(reference, AccountId{halt.target});
    if (halt.scope == Scope::venue) return fmt::format("exchange:{}", halt.target);
    return halt.scope == Scope::gateway ? std::to_string(halt.target) : halt.desk;
}

std::string describe(const HaltRow& halt, const Reference& reference) {
    return halt_text(halt, target_of(halt, reference));
}

std::string describe(const Command& command, const Reference& reference) {
    const std::string account = recorded_name(reference, AccountId{command.target});
    const bool is_for_account = command.scope == Scope::account;
    const HaltRow halt{command.scope, command.flag, command.target, command.desk};
    switch (command.kind) {
        case CommandKind::kill:
            return "kill " + halt_text(halt, is_for_account ? account : target_of(halt, reference));
        case CommandKind::revive:
            return "revive " +
                   halt_text(halt, is_for_account ? account : target_of(halt, reference));
        case CommandKind::transfer:
            if (command.amount < Money{})
                return fmt::format("withdraw {} from {}", money_text(Money{} - command.amount),
                                   account);
            return fmt::format("deposit {} to {}", money_text(command.amount), account);
        case CommandKind::cap_limit:
            if (command.amount == money_max)
                return "lift the cap of " + account + until_text(command.until);
            return fmt::format("cap {} at {}{}", account, money_text(command.amount),
                               until_text(command.until));
        case CommandKind::restrict:
            return (command.flag != 0 ? "restrict " : "unrestrict ") +
                   symbol_of(reference, InstrumentId{command.target}) +
                   (command.flag == raw(Restriction::opening) ? ", except for closing" : "");
        case CommandKind::set_own_controls:
            return fmt::format("set for {} {}: {}", scope_names.at(raw(command.scope)),
                               is_for_account ? account
                               : command.scope == Scope::desk
                                   ? command.desk
                                   : symbol_of(reference, InstrumentId{command.target}),
                               describe(command.controls));
        case CommandKind::set_controls:
            return "set " + describe(command.controls);
        case CommandKind::limit_executions:
            if (command.target == 0)
                return "lift the limit on executions of trader " + command.desk;
            return fmt::format("limit trader {} to {} executions", command.desk, command.target);
        case CommandKind::add_accounts:
            return fmt::format("import accounts: {}, from {} on", command.imported, account);
        case CommandKind::add_instruments:
            return fmt::format("import instruments: {}, from {} on", command.imported,
                               command.desk.empty()
                                   ? symbol_of(reference, InstrumentId{command.target})
                                   : command.desk);
        case CommandKind::close_day:
            return "close the day";
        case CommandKind::open_day:
            return "open the next day";
        case CommandKind::confirm_prices:
            if (command.scope == Scope::firm) return "confirm all prices";
            return "confirm the price of " + symbol_of(reference, InstrumentId{command.target}) +
                   (confirmed_price(command) ? fmt::format(" at {}", to_double(command.amount))
                                             : "");
        case CommandKind::add_venue:
            return fmt::format("add exchange:{} as the venue {}", command.target, command.desk);
        case CommandKind::retire_exchange:
            return fmt::format("retire exchange:{}", command.target);
        case CommandKind::revise:
        case CommandKind::locate:
        case CommandKind::set_credit:
        case CommandKind::note:
        case CommandKind::set_terms:
        case CommandKind::set_account_terms:
            return command.desk;
    }
    return "a command unknown to this release";
}

std::string describe(const Receipt& receipt) {
    if (!receipt.warning.empty()) {
        Receipt rest = receipt;
        rest.warning.clear();
        return describe(rest) + "; but " + receipt.warning;
    }
    if (receipt.may_be_mistyped && receipt.state != CommandState::rejected) {
        Receipt rest = receipt;
        rest.may_be_mistyped = false;
        return describe(rest) +
               "; but no gateway has said that it knows that login or trader, so check the name";
    }
    if (!receipt.shards_keeping.empty()) {
        Receipt rest = receipt;
        rest.shards_keeping.clear();
        return fmt::format("{}; ledgers of shard {} keep it on their own disks until it is saved",
                           describe(rest), fmt::join(receipt.shards_keeping, ", "));
    }
    if (!receipt.state && !receipt.shards_stopped.empty()) {
        return fmt::format(
            "in force only on shard {}, as shard 0 gave no answer; repeat it with the id {}",
            fmt::join(receipt.shards_stopped, ", "), id_text(receipt.id));
    }
    if (!receipt.state && !receipt.error.empty()) return receipt.error;
    if (!receipt.state) {
        return fmt::format("no answer, so it may or may not be saved; repeat it with the id {}",
                           id_text(receipt.id));
    }
    if (*receipt.state == CommandState::rejected) return receipt.error;
    if (receipt.changed_nothing && receipt.not_cancelled_at.empty()) {
        return "nothing was changed, as it was so already" +
               (receipt.still_stopped_by.empty()
                    ? ""
                    : "; its orders stay blocked by " + receipt.still_stopped_by);
    }
    if (!receipt.still_stopped_by.empty())
        return "undone everywhere, but its orders stay blocked by " + receipt.still_stopped_by;
    if (receipt.cancels_are_lost) {
        return fmt::format(
            "in force everywhere, but {} can't use its books, and cancels nothing; orders may "
            "still be live, so see `headroom venue cancel-orders`",
            receipt.not_cancelled_at);
    }
    if (!receipt.not_cancelled_at.empty()) {
        return fmt::format(
            "in force everywhere, but {} has not confirmed the cancels; orders may still be live",
            receipt.not_cancelled_at);
    }
    if (*receipt.state == CommandState::in_force)
        return fmt::format("in force everywhere after {:.1f} ms",
                           seconds_in(receipt.elapsed) * 1e3);
    return fmt::format("saved as {}, but not yet in force on shard {}", id_text(receipt.id),
                       fmt::join(receipt.shards_waiting, ", "));
}

std::string describe(const AccountNote& note, const Reference& reference) {
    const std::string name = account_name(reference, note.account);
    std::string text;
    if (note.cap != money_max) {
        text += fmt::format("capped      {} at {}, of which margin takes {}\n", name,
                            money_text(note.cap), money_text(note.margin));
    }
    if (note.held_fills != 0) {
        text += fmt::format(
            "blocked     {}, by held fills, until an import, `headroom venue` or `revive` settles "
            "them: {}\n",
            name, note.held_fills);
    }
    return text;
}

}  // namespace headroom::operate
