#include "records/v1/upgrade.h"

namespace headroom::records::v1 {

// Enumerations are carried over by number, so they may only grow at the end.
static_assert(raw(InstrumentKind::put) == 3 && raw(AccountKind::house) == 1);
static_assert(raw(Side::sell) == 1 && raw(DropKind::released) == 4);
static_assert(raw(CommandKind::open_day) == 9 && raw(Scope::firm) == 3);

headroom::Position upgrade(const Position& old) {
    return {.instrument = InstrumentId{old.instrument}, .quantity = old.quantity};
}

static headroom::Instrument upgrade(const Instrument& old) {
    const Contract& contract = old.contract;
    return {.symbol = old.symbol,
            .sector = old.sector,
            .contract = {.underlying = InstrumentId{contract.underlying},
                         .kind = static_cast<InstrumentKind>(contract.kind),
                         .sector = contract.sector,
                         .multiplier = contract.multiplier,
                         .scan_range = contract.scan_range,
                         .opening_price = upgrade(contract.opening_price),
                         .strike = contract.strike,
                         .expiry_days = contract.expiry_days,
                         .volatility = contract.volatility}};
}

static headroom::Account upgrade(const Account& old) {
    return {.name = old.name,
            .desk = old.desk,
            .kind = AccountKind{old.kind},
            .cancel_on_deficit = old.cancel_on_deficit != 0,
            .equity = upgrade(old.equity),
            .positions = upgrade(old.positions)};
}

static headroom::Controls upgrade(const Controls& old) {
    return {.quantity_max = old.quantity_max,
            .value_max = upgrade(old.value_max),
            .price_collar = old.price_collar,
            .duplicates_max = old.duplicates_max,
            .orders_per_s_max = old.orders_per_s_max};
}

// A run with no slack is sound, and stands until the account's next.
model::Outcome upgrade(const Outcome& old) {
    return {.equity = upgrade(old.equity), .limit = upgrade(old.limit), .slack_unknown = 1};
}

RunPrice upgrade(const Sensitivity& old) {
    return {.underlying = InstrumentId{old.underlying}, .price = upgrade(old.price)};
}

headroom::ClosingKey upgrade(const ClosingKey& old) {
    return {.account = AccountId{old.account},
            .instrument = InstrumentId{old.instrument},
            .side = Side{old.side}};
}

static headroom::DropEvent upgrade(const DropEvent& old) {
    return {.token = {.incarnation = Incarnation{old.incarnation},
                      .serial = old.serial,
                      .unit_charge = upgrade(old.unit_charge)},
            .price = upgrade(old.price),
            .id = old.id,
            .account = AccountId{old.account},
            .instrument = InstrumentId{old.instrument},
            .quantity = old.quantity,
            .connection = old.connection,
            .kind = DropKind{old.kind},
            .side = Side{old.side},
            .replaces = old.replaces};
}

static records::AccountOpened upgrade(const AccountOpened& old) {
    return {.account = AccountId{old.account},
            .cash = upgrade(old.cash),
            .positions = upgrade(old.positions)};
}

static records::Joined upgrade(const Joined& old) { return {Incarnation{old.incarnation}}; }

static records::Granted upgrade(const Granted& old) {
    return {.account = AccountId{old.account}, .seat = old.seat, .amount = upgrade(old.amount)};
}

static records::Reported upgrade(const Returned& old) {
    return {.account = AccountId{old.account}, .seat = old.seat, .returned = upgrade(old.amount)};
}

static records::ClosingMoved upgrade(const ClosingMoved& old) {
    return {.key = upgrade(old.key),
            .incarnation = Incarnation{old.incarnation},
            .granted = old.granted,
            .returned = old.returned};
}

static records::Dropped upgrade(const Dropped& old) {
    return {.exchange = old.exchange, .events = upgrade(old.events), .holds_fills = 0};
}

static records::RunStarted upgrade(const RunStarted& old) { return {AccountId{old.account}}; }

static records::RunCompleted upgrade(const RunCompleted& old) {
    return {.account = AccountId{old.account},
            .run = old.run,
            .cpu = std::chrono::nanoseconds{old.cpu_ns},
            .snapshot_wall_ns = old.snapshot_wall_ns,
            .limit = upgrade(old.limit),
            .outcome = upgrade(old.outcome),
            .prices = upgrade(old.outcome.sensitivities)};
}

static records::LimitChanged upgrade(const LimitChanged& old) {
    return {.account = AccountId{old.account}, .limit = upgrade(old.limit)};
}

static records::GivenUp upgrade(const GivenUp& old) { return {Incarnation{old.incarnation}}; }

static records::Sealed upgrade(const Sealed& old) {
    return {.incarnation = Incarnation{old.incarnation}, .saved_serial = old.saved_serial};
}

headroom::Command upgrade(const Command& old) {
    return {.id = old.id,
            .kind = CommandKind{old.kind},
            .scope = Scope{old.scope},
            .flag = old.flag,
            .target = old.target,
            .desk = old.desk,
            .amount = upgrade(old.amount),
            .controls = upgrade(old.controls),
            .accounts = upgrade(old.accounts),
            .instruments = upgrade(old.instruments),
            .who = old.who,
            .why = old.why,
            .wall_ns = old.wall_ns};
}

Result<> upgrade_entry(Bytes old, Buffer& records) {
    return take_records<ShardRecord>(old,
                                     [&](const auto& each) { put_record(records, upgrade(each)); });
}

}  // namespace headroom::records::v1
