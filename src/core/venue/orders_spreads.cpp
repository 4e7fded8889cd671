// The legs of a spread come as orders, one after the other. They rest unstarted until the last has
// come, and whatever ends one of them meanwhile ends them all.
#include "venue/orders.h"

namespace headroom::venue {

bool Orders::is_leg(const OpenOrder& order) const {
    if (order.is_handled == 0) return false;
    const Slot slot = logins_[order.login].find(order.serial);
    return slot != no_slot && handling_of(slot).is_leg();
}

ByLeg<Slot> Orders::legs_of(const Login& login, std::uint64_t serial, const Handling& leg) const {
    ByLeg<Slot> slots;
    for (std::size_t index = 0; index < std::min(leg_count(leg), legs_max); ++index) {
        const Slot slot = login.find(serial_of_leg(serial, leg, index));
        if (slot != no_slot && handling_of(slot) == as_leg(leg, index, leg_count(leg)))
            slots.push_back(slot);
    }
    return slots;
}

ByLeg<Slot> Orders::legs_with(Slot slot) const {
    const Handling handling = handling_of(slot);
    if (!handling.is_leg()) return {slot};
    return legs_of(logins_[book_[slot].login], book_[slot].serial, handling);
}

// The venue has not had them.
void Orders::end_legs(Instant now, const ByLeg<Slot>& legs, EventKind kind) {
    for (const Slot slot : legs) {
        release(now, book_[slot], kind);
        remove(slot);
    }
}

// For each leg that comes into the book, in their order.
void Orders::note_leg(Slot slot) {
    const Handling leg = handling_of(slot);
    if (leg.legs_before == 0) first_legs_.insert(slot);
    if (leg.legs_after == 0) first_legs_.erase(legs_with(slot).front());
}

// By then the rest would have expired.
void Orders::end_broken_spreads(Instant now) {
    for (auto next = first_legs_.begin(); next != first_legs_.end();) {
        const Slot slot = *next++;
        if (now - book_.arrived(slot) > lease_term_)
            end_legs(now, legs_with(slot), EventKind::rejected);
    }
}

}  // namespace headroom::venue
