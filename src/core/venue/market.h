// The life of each order at the simulated exchange, which its script decides.
#pragma once

#include <map>

#include "venue/orders.h"
#include "venue/script.h"
#include "venue/timer_wheel.h"

namespace headroom::venue {

class Market final : public Orders {
public:
    using LatestPrice = Handlings::LatestPrice;

    Market(const Settings& settings, std::size_t accounts, Logins& logins, Clearing& clearing,
           ExchangeObserver& observer, LatestPrice latest_price);

    // Starts the scripts of the stops that the latest prices have reached.
    void trigger_stops(Instant now);
    // Plays the steps of scripts that are due.
    void advance(Instant now);
    [[nodiscard]] Instant next_due(Instant latest) const { return timers_.next_due(latest); }

    void set_overtrading(const Overtrading& overtrading) { overtrading_ = overtrading; }
    [[nodiscard]] std::uint64_t loose_ends() const override { return extra_fills_.size(); }

private:
    // Timers are never removed. One counts only if its slot's order is due at the same instant.
    struct Timer {
        Instant due;
        Slot slot = no_slot;
    };

    [[nodiscard]] bool can_take(const Login& login, const OrderRequest& request,
                                const Handling& handling) const override;
    void start(Instant now, Slot slot, const OrderRequest& request,
               const Handling& handling) override;
    void amend(Instant now, Slot slot, const OrderRequest& request, const Handling& handling,
               bool fits) override;
    void cancel(Instant now, Slot slot) override;
    void cancel_for(Instant now, Slot slot, Login& asker, const Token& token) override;
    void close_for_the_day(Instant now, Slot slot) override;
    void on_restored(Slot slot) override;

    [[nodiscard]] bool outruns_its_collar(Slot slot, const OrderRequest& request,
                                          const Handling& handling) const;
    void start_script(Instant now, Slot slot, Script script);
    void play_step(Instant now, Slot slot);
    void play_spread_step(Instant now, Slot last);
    void fill(Instant now, OpenOrder& order, std::int32_t quantity, bool awaits_next = false);
    void maybe_fill_again(Instant now, const OpenOrder& order, double chance, std::int32_t most);
    void end(Instant now, const OpenOrder& order, EventKind kind);

    LatestPrice latest_price_;
    TimerWheel<Timer> timers_;
    std::vector<Timer> due_;
    std::vector<Slot> ended_;
    Overtrading overtrading_;
    std::multimap<Instant, OpenOrder> extra_fills_;  // Each fills its whole quantity.
};

}  // namespace headroom::venue
