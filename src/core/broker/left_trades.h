// The trades that a shared drop copy has brought, and that are left to another adapter. Until that
// one has been seen at work since, it may never book them. If it is retired first, they are held
// here.
#pragma once

#include "broker/attribution.h"
#include "broker/trades.h"

namespace headroom::broker {

class LeftTrades {
public:
    // An adapter that passes orders has read its drop copy up to less than this long ago.
    static constexpr Duration lag_max = 2s;

    LeftTrades(Trades& trades, const Attribution& attribution, const Reference& reference)
        : trades_(trades), attribution_(attribution), reference_(reference) {}

    // `trade` has its instrument, and its account or any_account.
    void add(Instant now, Trade trade);
    // That adapter has passed orders at this time or later.
    void on_at_work(std::uint32_t exchange, Instant time);
    // Gives a report to be held for each one whose instrument has come to this adapter.
    std::vector<adapter::Event> take_inherited();
    void on_restored(Instant now);

private:
    struct Left {
        Instant at;
        Trades::Number number = 0;
    };

    void note(Instant now, Trades::Number number);

    Trades& trades_;
    const Attribution& attribution_;
    const Reference& reference_;
    std::map<std::optional<std::uint32_t>, std::deque<Left>> by_exchange_;
};

}  // namespace headroom::broker
