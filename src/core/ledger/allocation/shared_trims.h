// Keeps reduce-only orders within one position while they rest at several venues.
//
// One exchange is just told how much may rest. Two that were told the same would keep twice that.
// The books can't share it out, as they know only rights, and an order's own fill makes those seem
// too many for a moment. So the venues are asked for the orders, and the oldest that fit stay.
#pragma once

#include <map>

#include "ledger/office.h"
#include "protocol/deficit.h"

namespace headroom::ledger {

inline Quantity closable_of(const AccountBook& book, const ClosingKey& key) {
    return std::max<Quantity>(0, -signed_quantity(key.side, book.position_in(key.instrument)));
}

class SharedTrims {
public:
    explicit SharedTrims(Office& office) : office_(office) {}

    // What the account can close, wherever its rights are beyond that. Repeat it until none are.
    void set(Instant now, AccountId id, std::vector<Closable> limits);
    void on_answer(const OrdersAnswer& answer);

private:
    struct Placed {
        RestingOrder order;
        std::uint32_t exchange = 0;
    };
    struct Round {
        std::uint64_t id = 0;
        Instant asked_at;
        std::vector<Closable>
            limits;                 // Every fill that they have is off the orders in the answers.
        std::uint32_t awaited = 0;  // One bit for each venue.
        std::vector<Placed> orders;
    };

    void finish(Round round);
    [[nodiscard]] Quantity lots_at_silent_venues(const Round& round, const ClosingKey& key) const;

    Office& office_;
    std::map<AccountId, Round> rounds_;
};

}  // namespace headroom::ledger
