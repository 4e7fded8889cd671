// Records of every kind, with no field left at zero that need not be. Release 4b40c14 wrote them to
// entry.bin, and the books that follow from them to checkpoint.bin. Its run also had a grid of
// values and closable quantities, which nothing uses now.
#pragma once

#include "ledger/books/books.h"

namespace headroom::ledger::story {

inline Books new_books() {
    Reference reference;
    (void)reference.add(
        Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}});
    (void)reference.add(Account{.name = "A", .desk = "D"});
    return {Settings{.topology = {.exchanges = 2, .shards = 1}}, 0, reference};
}

template <class Visitor>
void tell(Visitor&& visit) {
    using namespace records;
    constexpr AccountId a{0};
    constexpr InstrumentId call{1};
    constexpr Incarnation live{7};
    constexpr Incarnation dead{8};
    const auto event = [](DropKind kind, Incarnation life, std::uint64_t id, std::int64_t charge) {
        return DropEvent{.token = {life, 3, Money{charge}},
                         .price = price_near(2.5),
                         .id = id,
                         .instrument = call,
                         .quantity = 4,
                         .connection = 6,
                         .kind = kind,
                         .side = Side::sell,
                         .replaces = 2};
    };
    visit(Command{.id = 1,
                  .kind = CommandKind::add_instruments,
                  .target = 1,
                  .instruments = {{.symbol = "ACME C90",
                                   .sector = "tools",
                                   .contract = {.kind = InstrumentKind::call,
                                                .multiplier = 100,
                                                .scan_range = 0.2,
                                                .strike = 90,
                                                .expiry_days = 30,
                                                .volatility = 0.3}}}});
    visit(Command{.id = 2,
                  .kind = CommandKind::add_accounts,
                  .target = 1,
                  .accounts = {{.name = "B",
                                .desk = "E",
                                .kind = AccountKind::house,
                                .cancel_on_deficit = false,
                                .equity = Money{77},
                                .positions = {{.instrument = call, .quantity = -2}}}}});
    visit(Command{.id = 3,
                  .kind = CommandKind::kill,
                  .scope = Scope::desk,
                  .flag = 1,
                  .desk = "E",
                  .who = "desk",
                  .why = "a test",
                  .wall_ns = 99});
    visit(Command{.id = 4,
                  .kind = CommandKind::set_controls,
                  .controls = {.quantity_max = 11,
                               .value_max = Money{12},
                               .price_collar = 0.5,
                               .duplicates_max = 13,
                               .orders_per_s_max = 14}});
    visit(Command{.id = 5, .kind = CommandKind::restrict, .flag = 1, .target = 1});
    visit(AccountOpened{a, Money{5000}, {{.instrument = call, .quantity = 20}}});
    visit(RunStarted{a});
    visit(RunCompleted{.account = a,
                       .run = 1,
                       .cpu = 5ms,
                       .snapshot_wall_ns = 42,
                       .limit = Money{1000},
                       .outcome = {.equity = Money{3000}, .limit = Money{1000}, .slack_unknown = 1},
                       .prices = {{.price = price_near(101)}}});
    visit(Command{.id = 6, .kind = CommandKind::cap_limit, .amount = Money{9000}});
    visit(Command{.id = 7, .kind = CommandKind::transfer, .amount = Money{-100}});
    visit(LimitChanged{.account = a, .limit = Money{900}});
    visit(Joined{live});
    visit(Joined{dead});
    visit(Granted{a, 0, Money{600}});
    visit(Granted{a, 1, Money{200}});
    visit(Reported{a, 0, Money{50}});
    visit(ClosingMoved{{a, call, Side::sell}, live, 9, 1});
    visit(Dropped{1, {event(DropKind::fill, live, 1, 10), event(DropKind::fill, live, 3, 0)}, 0});
    visit(RunStarted{a});
    visit(GivenUp{dead});
    visit(Sealed{dead, 17});
    visit(Dropped{0,
                  {event(DropKind::fill, dead, 1, 5), event(DropKind::resting, dead, 0, 6),
                   event(DropKind::login_closed, dead, 0, 0)},
                  0});
    visit(Dropped{1, {event(DropKind::login_closed, dead, 0, 0)}, 0});
}

}  // namespace headroom::ledger::story
