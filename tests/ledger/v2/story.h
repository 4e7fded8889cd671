// Version 1's story, and then all that version 2 added to the books. Release a579be9 wrote these
// records to entry.bin, and the books that follow from them to checkpoint.bin.
#pragma once

#include "../v1/story.h"

namespace headroom::ledger::story {

inline constexpr AccountId first{0};
inline constexpr InstrumentId acme{0};
inline constexpr InstrumentId acme_call{1};

template <class Visitor>
void tell_of_trading(Visitor&& visit) {
    using namespace records;
    constexpr Incarnation live{7};
    visit(Allotted{.account = first, .amount = Money{70}});
    visit(FillsReported{first, 0, 0, Money{25}});
    visit(FillsReported{first, 0, 1, Money{65}});
    visit(Reported{first, 0, Money{90}, Money{15}});
    visit(SlackLent{first, {.step = 2}});
    visit(MarksNoted{{{0, 95, 105}}, {live}});
    visit(RunCompleted{.account = first,
                       .run = 2,
                       .limit = Money{800},
                       .outcome = {.equity = Money{2000},
                                   .limit = Money{800},
                                   .slack = std::vector<float>(scenarios_max, 3)},
                       .prices = {{.price = price_near(102)}}});
    // No import has brought its instrument.
    const DropEvent held{.price = price_near(9),
                         .id = 2,
                         .instrument = InstrumentId{5},
                         .quantity = 3,
                         .kind = DropKind::fill};
    visit(Dropped{0, {held}, 1, 77});
    visit(Joined{Incarnation{9}});
    visit(GivenUp{Incarnation{9}});
}

template <class Visitor>
void tell_of_the_night(Visitor&& visit) {
    visit(Command{.id = 8, .kind = CommandKind::restrict, .flag = 2, .target = 1});
    visit(Command{.id = 9,
                  .kind = CommandKind::set_own_controls,
                  .scope = Scope::desk,
                  .desk = "D",
                  .controls = {.quantity_max = 21}});
    visit(Command{.id = 10, .kind = CommandKind::kill, .scope = Scope::gateway, .target = 4});
    for (const std::uint64_t id : {11, 12}) {
        visit(Command{.id = id, .kind = CommandKind::transfer, .amount = cash_max});
    }
    visit(Command{.id = 13, .kind = CommandKind::close_day});
    const Contract halved{.scan_range = 0.15, .opening_price = price_near(51)};
    const Revision revision{
        .extent = {.instruments = 2, .accounts = 2},
        .starts_day = 1,
        .days = 1,
        .date = Date{20'000},
        .contracts = {{.instrument = acme, .contract = halved}},
        .accounts = {{.name = "C", .desk = "F", .equity = Money{88}}},
        .splits = {{.instrument = acme_call, .after = 2, .price = price_near(6)}},
        .adjustments = {{first, Money{33}, {{.instrument = acme, .quantity = 40}}}},
        .awaited = {{acme, 1, price_near(75)}},
        .closed = {AccountId{1}}};
    visit(Command{.id = 14, .kind = CommandKind::revise, .desk = "a load", .revision = {revision}});
}

template <class Visitor>
void tell_v2(Visitor&& visit) {
    tell(visit);
    tell_of_trading(visit);
    tell_of_the_night(visit);
}

}  // namespace headroom::ledger::story
