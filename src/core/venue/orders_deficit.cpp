// An exchange's part in finding a deficit, and in ending it.
#include <map>

#include "venue/orders.h"

namespace headroom::venue {
namespace {

// See OrdersAnswer.
class Listed {
public:
    void add(const RestingOrder& order) {
        if (orders.size() < orders_answered_max) return orders.push_back(order);
        if (order.legs_before != 0 || order.legs_after != 0)
            return;  // A sum of legs proves nothing.
        const Terms terms{order.instrument, order.price,     order.side,
                          order.is_stop,    order.is_market, order.reduce_only};
        const auto found = sums_.find(terms);
        if (found != sums_.end() && orders[found->second].quantity <= INT32_MAX - order.quantity) {
            RestingOrder& sum = orders[found->second];
            sum.quantity += order.quantity;
            sum.token.unit_charge = std::min(sum.token.unit_charge, order.token.unit_charge);
        } else if (orders.size() < 2 * orders_answered_max) {
            sums_[terms] = orders.size();
            orders.push_back(order);
        }
    }

    std::vector<RestingOrder> orders;

private:
    using Terms = std::tuple<InstrumentId, Price, Side, std::uint8_t, std::uint8_t, std::uint8_t>;

    std::map<Terms, std::size_t> sums_;
};

}  // namespace

Orders::Resting Orders::resting_of(Instant now, AccountId account, bool only_reduce_only) const {
    if (raw(account) >= book_.accounts()) return {};
    Listed listed;
    std::size_t passed_over = 0;
    for (Slot slot = book_.newest(account); slot != no_slot; slot = book_.older(slot)) {
        const OpenOrder& order = book_[slot];
        ++passed_over;
        if (order.open_quantity() <= 0 || (only_reduce_only && order.reduce_only == 0)) continue;
        const Handling handling = handling_of(slot);
        listed.add({.token = {logins_[order.login].id, order.serial, order.unit_charge},
                    .price = order.price,
                    .age = now - std::max(book_.arrived(slot), now - age_max),
                    .instrument = order.instrument,
                    .quantity = order.open_quantity(),
                    .side = order.side,
                    .is_stop = handling.is_stop(),
                    .is_market = order.is_market,
                    .reduce_only = order.reduce_only,
                    .legs_before = handling.legs_before,
                    .legs_after = handling.legs_after});
    }
    return {std::move(listed.orders), passed_over};
}

void Orders::cancel_for_deficit(Instant now, const Token& token) {
    const Login* owner = logins_.find(token.incarnation);
    const Slot slot = owner != nullptr ? owner->find(token.serial) : no_slot;
    if (slot != no_slot) cancel_because(now, slot, CancelCause::deficit);
}

}  // namespace headroom::venue
