// An exchange's part in finding a deficit, and in ending it.
#include "venue/orders.h"

namespace headroom::venue {

std::vector<RestingOrder> Orders::resting_of(Instant now, AccountId account) const {
    std::vector<RestingOrder> orders;
    if (raw(account) >= book_.accounts()) return orders;
    for (Slot slot = book_.newest(account); slot != no_slot && orders.size() < orders_answered_max;
         slot = book_.older(slot)) {
        const OpenOrder& order = book_[slot];
        if (order.open_quantity() <= 0) continue;
        orders.push_back({.token = {logins_[order.login].id, order.serial, order.unit_charge},
                          .price = order.price,
                          .age = now - std::max(book_.arrived(slot), now - age_max),
                          .instrument = order.instrument,
                          .quantity = order.open_quantity(),
                          .side = order.side,
                          .is_stop = handling_of(slot).is_stop(),
                          .is_market = order.is_market,
                          .reduce_only = order.reduce_only});
    }
    return orders;
}

void Orders::cancel_for_deficit(Instant now, const Token& token) {
    const Login* owner = logins_.find(token.incarnation);
    const Slot slot = owner != nullptr ? owner->find(token.serial) : no_slot;
    if (slot != no_slot) cancel_because(now, slot, CancelCause::deficit);
}

}  // namespace headroom::venue
