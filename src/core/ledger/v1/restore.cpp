// Reads a version 1 checkpoint into today's books.
#include "ledger/books.h"
#include "ledger/v1/layout.h"
#include "records/v1/upgrade.h"

namespace headroom::ledger {
namespace {

using records::v1::upgrade;

static_assert(raw(Halt::stop_and_cancel) == 2 && raw(Stage::sealed) == 3);

template <class Amount>
Spent<Amount> spent_of(const v1::Spent& old) {
    return {.resting = Amount{old.resting},
            .fresh = Amount{old.fresh},
            .snapshot = Amount{old.snapshot}};
}

Stake upgrade(const v1::Stake& old) {
    return {.granted = {old.granted},
            .returned = {old.returned},
            .held = upgrade(old.held),
            .spent = spent_of<Money>(old.spent)};
}

ClosingStake upgrade(const v1::ClosingStake& old) {
    return {.key = upgrade(old.key),
            .incarnation = Incarnation{old.incarnation},
            .granted = old.granted,
            .returned = old.returned,
            .absorbed = old.absorbed,
            .spent = spent_of<Quantity>(old.spent)};
}

Lot upgrade(const v1::Lot& old) {
    return {.instrument = InstrumentId{old.instrument},
            .side = Side{old.side},
            .quantity = old.quantity,
            .cost = old.cost,
            .charged = old.charged};
}

template <class Old>
auto upgrade_each(const std::vector<Old>& old) {
    std::vector<decltype(upgrade(old.front()))> list;
    list.reserve(old.size());
    for (const Old& each : old) list.push_back(upgrade(each));
    return list;
}

AccountBook upgrade(const v1::AccountBook& old) {
    return {.limit = upgrade(old.limit),
            .leased = upgrade(old.leased),
            .own = spent_of<Money>(old.own),
            .unabsorbed = upgrade(old.unabsorbed),
            .unabsorbed_in_snapshot = upgrade(old.unabsorbed_in_snapshot),
            .stakes = upgrade_each(old.stakes),
            .closings = upgrade_each(old.closings),
            .opened = old.opened,
            .halt = Halt{old.halt},
            .cash = upgrade(old.cash),
            .cap = upgrade(old.cap),
            .transfers_since_snapshot = upgrade(old.transfers_since_snapshot),
            .transfers_since_run = upgrade(old.transfers_since_run),
            .positions = upgrade(old.positions),
            .resting_lots = upgrade_each(old.resting_lots),
            .fresh_lots = upgrade_each(old.fresh_lots),
            .snapshot_lots = upgrade_each(old.snapshot_lots),
            .run_started = old.run_started,
            .run_completed = old.run_completed,
            .snapshot_cash = upgrade(old.snapshot_cash),
            .run_cash = upgrade(old.run_cash),
            .run_wall_ns = old.run_wall_ns,
            .run_cpu = std::chrono::nanoseconds{old.run_cpu_ns},
            .outcome = upgrade(old.outcome)};
}

Holder upgrade(const v1::Holder& old) {
    return {.incarnation = Incarnation{old.incarnation},
            .saved_serial = old.saved_serial,
            .logins_closed = old.logins_closed,
            .stage = Stage{old.stage}};
}

DropCursor upgrade(const v1::DropCursor& old) {
    return {.position = old.position,
            .fills_through = old.fills_through,
            .fills_ahead = old.fills_ahead};
}

}  // namespace

bool Books::restore_v1(Bytes bytes) {
    v1::Checkpoint old;
    if (!wire::take(bytes, old)) return false;
    for (v1::CashBeyond beyond; !bytes.empty();) {
        if (!wire::take(bytes, beyond)) return false;
        cash_beyond_[AccountId{beyond.first}] = beyond.second;
    }
    State state{.fills = old.fills, .runs = old.runs};
    for (const auto& each : old.accounts) state.accounts.push_back(upgrade(each));
    for (const auto& each : old.holders) state.holders.push_back(upgrade(each));
    for (const auto& each : old.reclaimed) state.reclaimed.push_back(Incarnation{each});
    for (const auto& each : old.cursors) state.cursors.push_back(upgrade(each));
    for (const auto& each : old.commands) {
        const Command command = upgrade(each);
        state.commands.add(command);
        apply_standing(command);
    }
    state_ = std::move(state);
    std::erase_if(unopened_, [&](const auto& each) {
        return !owns(each.first) || account(each.first).opened != 0;
    });
    return true;
}

}  // namespace headroom::ledger
