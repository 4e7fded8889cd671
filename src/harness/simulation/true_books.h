// An account as the outside world knows it: from the exchanges' events, the tape and the commands.
#pragma once

#include "audit/lots.h"
#include "simulation/cluster.h"

namespace headroom::sim {

using OpenOrders = std::map<Token, audit::Lot>;

// All but the open orders that decides whether an account is in deficit.
struct Footing {
    std::vector<const venue::Event*> fills;
    std::vector<Price> prices;  // By instrument.
    Money transferred;
    Money cap = money_max;
    bool takes_bids_at_their_price = false;  // Or else a passive one at the market's.
};

struct Book {
    std::map<InstrumentId, Quantity> held;
    double cash = 0;
};

class TrueBooks {
public:
    TrueBooks(const Cluster& cluster, AccountId account);

    // Each order that was open at some time of the interval, with the most that was open of it.
    // A spread is under its last leg, and lasts as long as this object.
    [[nodiscard]] OpenOrders open_during(Duration from, Duration to) const;
    [[nodiscard]] std::vector<const venue::Event*> traded_by(Duration time) const;
    // What traded since then with no open order behind it: busts, outside fills and overfills.
    [[nodiscard]] std::vector<audit::Lot> unapproved_since(Duration from) const;
    // In the order in which they were booked.
    [[nodiscard]] std::vector<const venue::Event*> booked_by(Duration time) const;
    // Every state of the tape in the interval, latest first.
    [[nodiscard]] std::vector<std::vector<Price>> prices_during(Duration from, Duration to) const;
    // The least equity that operators may have left it in the interval. No fills and no prices.
    [[nodiscard]] Footing poorest_during(Duration from, Duration to) const;

    [[nodiscard]] Book book(const Footing& footing) const;
    // How far the orders take it beyond its limit. Below zero if they fit.
    [[nodiscard]] double excess(const Footing& footing, const OpenOrders& orders) const;
    // The same, after a night has changed its book and the firm's contracts.
    [[nodiscard]] double excess(const Reference& firm, const Book& book, const Footing& footing,
                                const OpenOrders& orders) const;

private:
    const Cluster& cluster_;
    AccountId account_;
    std::vector<model::Cells> cells_;
    mutable std::map<Token, audit::Spread> spreads_;
};

}  // namespace headroom::sim
