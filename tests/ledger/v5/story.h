// Version 2's story, and then an event with each of the notes that version 5 packed into one field.
// Release 0.5 wrote these records to entry.bin, and the books that follow to checkpoint.bin.
#pragma once

#include "../v2/story.h"

namespace headroom::ledger::story {

// The fills are in an instrument that no import has brought, so the books keep them whole.
inline std::vector<DropEvent> noted_events() {
    const auto event = [](DropKind kind, std::uint64_t id = 0) {
        return DropEvent{.token = {Incarnation{7}, 30 + id, Money{5}},
                         .price = price_near(9),
                         .id = id,
                         .instrument = InstrumentId{5},
                         .quantity = 3,
                         .kind = kind,
                         .side = Side::sell,
                         .short_sale = ShortSale::exempt};
    };
    std::vector events{event(DropKind::fill, 3),    event(DropKind::fill, 4),
                       event(DropKind::fill, 5),    event(DropKind::released),
                       event(DropKind::released),   event(DropKind::busted),
                       event(DropKind::superseded), event(DropKind::unsaved)};
    events[0].set_filled_before(0);
    events[0].set_generation(0);
    events[0].mark_surplus();
    events[1].set_filled_before(50'000'000'000);
    events[1].set_generation(200);
    events[1].leave_to_operator();
    events[1].set_role(FillRole::rebooking);
    events[3].cause = CancelCause::deficit, events[3].asker = 60'000;
    events[5].asker = 2;
    events[6].asker = 3;
    events[7].replaces = (1ULL << 45) + 1;
    return events;
}

template <class Visitor>
void tell_v5(Visitor&& visit) {
    tell_v2(visit);
    const std::vector<DropEvent> events = noted_events();
    visit(records::Dropped{0, events, 1, 78});
    visit(records::VenueNamed{0, 78, {{9, events[1], {"order", "1", "2", "3"}}, {10, events[7]}}});
}

}  // namespace headroom::ledger::story
