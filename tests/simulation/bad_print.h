// A firm in which a jump of a price is in doubt for ten seconds.
#pragma once

#include "scenario.h"

namespace headroom::sim {

inline constexpr InstrumentId bravo{1};  // 40 a share.
inline constexpr InstrumentId corn{2};

class BadPrint : public Scenario {
protected:
    static constexpr Duration gain_wait = 10s;

    BadPrint() {
        blueprint.settings.gain_wait = gain_wait;
        blueprint.settings.topology.shards = 1;
    }

    void print(InstrumentId id, double figure, Duration then = 3s) {
        cluster().market().set(id, price_near(figure));
        world().run_for(then);
    }
    // It needs about 7,500.
    bool may_spend(AccountId account) {
        return reason(0, order(account, 1000, delta), 20ms) == Reason::none;
    }
    double charge(Order order, double price) {
        order.price = price_near(price);
        const Ticket* ticket = insist(0, order, 100ms);
        return ticket == nullptr ? NAN : to_double(ticket->answer.value_or(Answer{}).charge);
    }
    // An operator says that all moves are real. It leaves time for the runs.
    void confirm(Duration then = 3s) {
        command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
        world().run_for(then);
    }
};

}  // namespace headroom::sim
