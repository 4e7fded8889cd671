// Commands and questions from operators. Send them to every replica of a shard: only its leader
// answers. Repeat a request until it is answered.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <utility>
#include <vector>

#include "protocol/blocker.h"
#include "protocol/cutoffs.h"
#include "protocol/locates.h"
#include "protocol/node.h"
#include "protocol/placement.h"
#include "protocol/price_cause.h"
#include "protocol/recent.h"
#include "protocol/revision.h"
#include "protocol/rules.h"

namespace headroom {

// Those marked "one" go to the account's shard. The others go to every shard.
enum class CommandKind : std::uint8_t {
    kill,          // scope, target (or desk); `flag` also cancels open orders. One, for an account.
    revive,        // scope, target (or desk). One, for an account.
    transfer,      // One. target: account. amount: a deposit, or a withdrawal if negative.
                   // flag: refuse a withdrawal beyond the room.
    cap_limit,     // One. target: account. amount: the cap, or money_max for none.
                   // flag: it has an `until`.
    restrict,      // target: instrument. flag: a Restriction.
    set_controls,  // controls.
    add_accounts,  // accounts. target: the id of the first, which must be the next free one.
    add_instruments,   // instruments. target: Extent::listings(). desk: the first symbol.
                       // flag: the stocks and futures wait for their first prices.
    close_day,         // Stops trading, and cancels all but good-till-cancelled orders.
    open_day,          // It may have a revision, which comes first.
    revise,            // revision. desk: what it does, in words.
    set_own_controls,  // scope, target (or desk), controls. Only earlier releases give it.
    note,              // It changes nothing. desk: what happened, in words.
    confirm_prices,    // scope: firm, or instrument with its target. Ends their doubt.
    retire_exchange,   // target: an exchange that is gone for good, with no order open.
    limit_executions,  // scope: trader. desk: its name. target: the most, or zero for no limit.
    locate,      // scope: firm. body: LocateRows, each with the day's total. desk: them, in words.
    set_credit,  // body: all the CreditRows. desk: what it does, in words.
    set_terms,   // body: a TermsChange. desk: what it does, in words.
    set_account_terms,  // One. The same. target: account.
    add_venue,          // scope: firm. target: an exchange. desk: its name. See protocol/venues.h.
};

enum class Restriction : std::uint8_t { none, all, opening };

// When a limit goes back by itself: in nanoseconds since 1970, or one of these.
enum class Until : std::int64_t { close = INT64_MAX - 1, changed = INT64_MAX };

struct Command {
    std::uint64_t id = 0;  // Random. A repeat takes effect once.
    CommandKind kind = CommandKind::kill;
    Scope scope = Scope::account;
    std::uint8_t flag = 0;
    std::uint32_t target = 0;
    std::string desk;
    // Controls, a revision and an open_day have a digest here of what the operator gave, as their
    // heads may not show it. For a kill or a revive, see is_stopgap().
    Money amount;
    Controls controls;
    std::vector<Account> accounts;
    std::vector<Instrument> instruments;
    std::string who;
    std::string why;
    std::int64_t wall_ns = 0;
    // Set by the shard: its journal has the command in this entry or a later one.
    std::uint64_t saved_from = 0;
    // Only in a head: its place in the shard's history, and how many items it imported.
    std::uint64_t number = 0;
    std::uint64_t imported = 0;
    std::vector<Revision> revision;  // At most one. In a head it counts as an imported item.

    // Only kinds after retire_exchange, and a cap_limit with a flag, have these two.
    Until until = Until::changed;
    Buffer body;  // Its kind says what it encodes. In a head it counts as an imported item.

    [[nodiscard]] std::size_t fields_stored() const {
        const bool is_timed_cap = kind == CommandKind::cap_limit && flag != 0;
        return kind > CommandKind::retire_exchange || is_timed_cap ? SIZE_MAX : 17;
    }
};

inline bool is_import(const Command& command) {
    return command.kind == CommandKind::add_accounts ||
           command.kind == CommandKind::add_instruments;
}

// A head lacks something that a shard needs to carry the command out.
inline bool has_body(const Command& head) { return is_import(head) || head.imported != 0; }

// The command without what it imports, which may be megabytes.
inline Command head_of(Command command, std::uint64_t number) {
    command.number = number;
    command.imported = std::exchange(command.accounts, {}).size() +
                       std::exchange(command.instruments, {}).size() +
                       std::exchange(command.revision, {}).size() +
                       (std::exchange(command.body, {}).empty() ? 0 : 1);
    return command;
}

// How much of its history a shard keeps outside its journal, by the commands' numbers.
struct CommandSpan {
    std::uint64_t count = 0;
    std::uint64_t all_from = 0;     // It has the head of every command from here on,
    std::uint64_t shared_from = 0;  // of each that goes to every shard from here,
    std::uint64_t ids_from = 0;     // and the ids from here.
};

inline bool is_halt(const Command& command) {
    return command.kind == CommandKind::kill || command.kind == CommandKind::revive;
}

inline bool names_one_account(const Command& command) {
    return command.kind == CommandKind::transfer || command.kind == CommandKind::cap_limit ||
           command.kind == CommandKind::set_account_terms ||
           (is_halt(command) && command.scope == Scope::account);
}

inline bool has_same_subject(const Command& one, const Command& other) {
    return one.scope == other.scope && one.target == other.target && one.desk == other.desk;
}

// A kill that reaches a shard ahead of shard 0's order, under the complement of its id. Until the
// real one has followed, a revive may be the older of the two. So that ends the stopgap only if its
// sender had seen it, and says so with an `amount` above the stopgap's `wall_ns`.
inline bool is_stopgap(const Command& command) {
    return command.kind == CommandKind::kill && command.amount != Money{};
}

inline Command stopgap_for(Command kill) {
    kill.id = ~kill.id;
    kill.amount = Money{1};
    return kill;
}

// The `target` of a command about one account is its full id.
inline AccountId account_in(const Command& command) {
    return without_generation(AccountId{command.target});
}

// The `target`, with an account's place for its id.
inline std::uint32_t owner_in(const Command& command) {
    return command.scope == Scope::account ? raw(account_in(command)) : command.target;
}

struct CommandRequest {
    static constexpr MessageType type = 600;
    std::uint32_t shard = 0;
    Command command;
    // Only with add_accounts: an add_instruments, so that both are saved or neither is.
    std::vector<Command> before;
    // The sender knows that none of the shard's first so many commands had this id. A shard that
    // has forgotten later ids can't tell whether it is a repeat, and refuses it.
    std::uint64_t unused_until = 0;
    // Controls or a cap rest on the state after so many of the shard's commands. They are refused
    // if a later one has set the same.
    std::uint64_t commands_seen = UINT64_MAX;
    std::uint8_t is_trial =
        0;  // It is only checked. Any state but `rejected` means that it passed.
    // The name by which the operator gave its one account. It is refused if that has another now.
    std::string account;
    // All copies of one request share it, so that none follows a rejection. Zero for a shard's
    // copy.
    std::uint64_t attempt = 0;
};

enum class CommandState : std::uint8_t {
    rejected,
    saved,     // Ask again to learn when it is in force.
    in_force,  // Every gateway has applied it or outlived its lease.
};
struct CommandReply {
    static constexpr MessageType type = 601;
    std::uint32_t shard = 0;
    std::uint64_t id = 0;
    CommandState state = CommandState::rejected;
    std::string error;
    std::uint8_t is_overtaken = 0;     // It is rejected as another came first. Work it out again.
    std::uint8_t changed_nothing = 0;  // All that it asks for was so already. It is saved anyway.
    std::vector<Placed> moved;         // Its account's row, if that has left. Ask there instead.
};

// What an account that settles against payment has in place of equity: ten billion.
inline constexpr Money dvp_backing{money_max.micros / 100};

struct AccountRow {
    AccountId account{};
    std::uint8_t deficit = 0;
    std::uint8_t killed = 0;         // 2 if a kill also cancels its orders.
    std::uint8_t shocked = 0;        // Prices are past 2% and the threshold since its run.
    std::uint8_t limit_pending = 0;  // A lower limit waits for recalls.
    Money limit;
    Money capacity;    // What may be leased now: the limit, less what prices have done since.
    Money held;        // All budgets, spent or not, and the ledger's own charges.
    Money exposure;    // The spent part, as gateways last reported it, without their reserves.
    Money unabsorbed;  // The part of that from fills which no completed run has seen.
    Money cash;
    double cover = 0;  // How far prices may go while the shard is silent.
    Duration run_age{};

    Money equity;  // The latest run's, with the transfers since.
    Money margin;  // The latest run's.
    Money cap = money_max;
    Money exposure_min;  // Gateways' uses may be in different scenarios. This much is proved.
    Money unaccounted;   // The rest of what silent gateways hold. They may have spent any of it.
    Money room;          // What is left besides, in the worst scenario, at present prices too.
    double move = 0;     // The largest of any underlying that it holds, since its run.
    std::uint32_t held_fills = 0;
    Reason stop = Reason::none;
    std::uint8_t valued = 0;  // Until its first run, it has no figures.
    std::uint8_t closed = 0;
    std::uint8_t close_only : 1 = 0;
    std::uint8_t is_dvp : 1 = 0;  // Its limit and its room include dvp_backing.
    std::uint8_t padding : 6 = 0;
};

enum class HolderState : std::uint8_t {
    leased,
    expired,         // Held: the shard can't yet tell whether it or the gateway is cut off.
    sealing,         // Held: waiting for keepers.
    closing_logins,  // Held: waiting for exchanges.
    adopted,         // Only its resting orders and unabsorbed fills remain.
};
struct HolderRow {
    Incarnation incarnation{};
    HolderState state = HolderState::leased;
    std::uint8_t padding[7]{};
    Money held;
    Money free;  // As last reported.
};

// A kill switch that is on.
struct HaltRow {
    Scope scope = Scope::account;
    std::uint8_t cancels = 0;
    std::uint32_t target = 0;
    std::string desk;

    friend auto operator<=>(const HaltRow&, const HaltRow&) = default;
};

// An account with a cap, or with fills that wait for an import. It may not be imported itself.
struct AccountNote {
    AccountId account{};
    std::uint32_t held_fills = 0;
    Money cap = money_max;
    Money margin;  // In its latest run.
};

struct ShardQuery {
    static constexpr MessageType type = 602;
    std::uint32_t shard = 0;
    std::uint8_t with_accounts = 0;
    std::uint8_t with_commands = 0;
    std::uint8_t brief = 0;  // Leave out all that takes a pass over the accounts.
    std::uint8_t with_additions = 0;
    std::uint64_t first_command = 0;  // Leave out so many of the oldest.
    Extent known;                     // The additions start here.
    std::uint32_t edition = 0;        // With the last of them come the contracts revised since.
    std::uint8_t with_market = 0;
    std::uint8_t with_recent = 0;
    std::uint8_t with_marks = 0;
    std::uint8_t with_locates = 0;
    std::uint32_t page = 0;  // One pass covers only so many accounts.

    friend bool operator==(const ShardQuery&, const ShardQuery&) = default;
};
inline constexpr Price unknown_at_close = market_price;

struct ShardView {
    static constexpr MessageType type = 603;
    std::uint32_t shard = 0;
    std::uint64_t epoch = 0;
    std::uint8_t opened = 0;  // The opening runs are done.
    std::uint8_t day_closed = 0;
    std::uint32_t day = 0;
    std::uint64_t fills = 0;
    std::uint64_t runs = 0;
    std::uint64_t reports = 0;  // Messages from gateways that asked for or returned budget.
    std::uint32_t risk_workers = 0;
    std::uint32_t runs_failing = 0;  // Accounts whose last run failed.
    std::uint32_t accounts_shocked = 0;
    std::uint32_t accounts_in_deficit = 0;
    Controls controls;
    std::vector<HolderRow> holders;
    std::vector<AccountRow> accounts;
    std::vector<Command> commands;  // The heads that it still keeps, oldest first.
    CommandSpan span;
    Additions additions;  // One page. Ask again until it ends at `extent`.
    Extent extent;
    std::vector<AccountNote> notes;
    std::vector<HaltRow> halts;
    std::vector<InstrumentId> restricted;
    std::vector<InstrumentId> closable;
    Buffer terms_by_hand;  // Unless it is brief: see TermsBook::by_hand().
    std::vector<TraderRow> traders;
    std::vector<LocateRow> locates;
    std::vector<Price> marks;  // The stocks' and futures' prices, in order, even if stale.
    std::vector<UnderlyingPrice> volatilities;  // With those, the options that have had a tick.
    std::uint8_t prices_fresh = 0;
    ShardQuery query;  // What this answers.
    Edition edition;
    std::vector<RestatedAccount> restated;
    std::uint8_t day_is_dated = 0;  // The day is closed, and the next one's date is set.
    std::vector<AwaitedPrice> awaited;
    std::vector<InstrumentId> outlived;        // Stocks that have left their superseded prices.
    std::vector<InstrumentId> doubted_closes;  // They may be bad prints.
    // Only with_market: the day is closed, with no order open and no fill on its way,
    std::uint8_t at_rest = 0;
    std::vector<Price> prices;  // and the underlyings' prices by id, even if they are stale.
    std::vector<UnderlyingPrice> closes;        // See records::ClosesNoted.
    std::uint8_t has_closes = 0;                // They are of the day that is now closed.
    std::vector<UnderlyingPrice> before_jumps;  // The figures that lone jumps have left.
    // What the last close truly had, ascending, where `closes` or an option's contract may not say
    // so. It may be `unknown_at_close`, or for a volatility that was in doubt, zero.
    std::vector<UnderlyingPrice> at_close;
    // The prices that closes have left by a step which is no jump, and has yet to last.
    std::vector<UnderlyingPrice> before_closes;
    Cutoffs cutoffs;                      // Only with_additions.
    std::uint32_t retired_exchanges = 0;  // One bit for each.
    Venues venues;
    std::uint8_t has_next_page = 0;
    Recent recent;                       // Only with_recent.
    std::vector<InstrumentId> in_doubt;  // Only with_marks: they have jumped, and are not believed.
    std::uint32_t shards = 0;            // In its leader's cluster file.
};

// Answered for each of the accounts that belongs to the shard, or for the first if they are large.
struct AccountQuery {
    static constexpr MessageType type = 604;
    std::uint32_t shard = 0;
    std::vector<AccountId> accounts;
    std::string name;    // Of an account on any shard, whose id is wanted.
    std::string symbol;  // Likewise.
};
// What an account has gained and lost since the day was closed.
struct Night {
    std::vector<Position> fills;  // Summed by instrument.
    Money transfers;
};
// The open orders of ended gateways, in one instrument and side.
struct AdoptedRow {
    Price price_min;
    Price price_max;
    Quantity open = 0;
    InstrumentId instrument{};
    Side side = Side::buy;
    std::uint8_t padding[3]{};
};
struct AccountDetail {
    AccountRow row;
    std::vector<HolderRow> holders;
    std::vector<Position> positions;
    std::vector<Price>
        run_prices;  // Of each position's underlying. Zero if the run did not see it.
    std::vector<AdoptedRow> adopted;
    Money adopted_use;  // Their part of `unabsorbed`.
    Night night;
    Buffer terms;  // An AccountTermsView, if it has any terms and no other account was asked for.
    std::uint32_t adapters_stops = 0;  // So many of the row's held fills are only these.
};
struct AccountView {
    static constexpr MessageType type = 605;
    std::uint32_t shard = 0;
    std::vector<AccountDetail> accounts;
    std::vector<AccountId> named;  // The full id for the query's name, if there is such an account.
    std::vector<InstrumentId> symbol_named;  // Likewise.
    std::uint32_t edition = 0;               // Of the names. A shard may lag.
    std::vector<Placed> moved;               // The rows of those that have left the shard.
};

// Sent to a gateway. The counts cover its process's life.
struct GatewayQuery {
    static constexpr MessageType type = 606;
    std::uint8_t with_accounts = 0;
};
struct GatewayAccountRow {
    AccountId account{};
    std::uint32_t padding = 0;
    Money open;
    Money free;
};
struct GatewayView {
    static constexpr MessageType type = 607;
    Incarnation incarnation{};
    std::uint8_t ready = 0;
    std::uint64_t open_orders = 0;
    std::uint64_t unsaved_records = 0;
    std::uint64_t journal_bytes = 0;
    std::uint64_t refill_messages = 0;
    std::array<std::uint64_t, 128> answers{};  // By Reason; the first counts approvals.
    PriceCauseCounts price_moves{};
    // Entry i counts durations that need i bits, in nanoseconds. Checks are sampled.
    std::array<std::uint64_t, 40> check_ns{};
    std::array<std::uint64_t, 40> saved_ns{};
    std::vector<GatewayAccountRow> accounts;
};

// Sent to a gateway, for what it has of one account.
struct ActivityQuery {
    static constexpr MessageType type = 608;
    AccountId account{};
};
struct OpenOrderRow {
    Price price;
    Money held;  // As if it stood alone.
    Quantity open = 0;
    InstrumentId instrument{};
    Side side = Side::buy;
    std::uint8_t closes = 0;
    std::uint8_t leg = 0;  // For a spread's: its number from 1, and how many there are.
    std::uint8_t legs = 0;
};
struct DenialRow {
    Incarnation incarnation{};
    std::uint64_t sequence = 0;
    std::int64_t wall_ns = 0;
    Price price;
    Money charge;
    Money free;  // The gateway's own unspent budget.
    // The most that the account had left where the order loses. money_max unless it lacked room.
    Money room = money_max;
    std::uint32_t connection = 0;
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    Side side = Side::buy;
    Reason reason = Reason::none;
    Blocker blocker;
    std::string limit_of;  // For a credit limit, such as "group FUNDS".
};
struct ActivityView {
    static constexpr MessageType type = 609;
    static constexpr std::size_t orders_max = 100;
    AccountId account{};
    std::uint8_t has_more_orders = 0;
    std::vector<OpenOrderRow> orders;  // Newest first.
    std::vector<DenialRow> denials;
    std::int64_t denials_from_ns = 0;  // It has forgotten any from before this wall time.
};

}  // namespace headroom
