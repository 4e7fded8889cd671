// Ends the waits that a Revision begins, and tells an operator's tool what it needs to make one.
#pragma once

#include "ledger/budgets.h"
#include "ledger/night_watch.h"

namespace headroom::ledger {

class Revisions {
public:
    Revisions(Office& office, const Sessions& sessions, Budgets& budgets,
              const prices::Client& market)
        : office_(office),
          sessions_(sessions),
          budgets_(budgets),
          market_(market),
          watch_(office, market, budgets.marks().doubts) {}

    void on_tick(Instant now);
    void add_to(Instant now, ShardView& view, bool exchanges_heard) const;

private:
    bool is_confirmed(Instant now);
    bool old_fills_are_booked();
    bool end_waits(Instant now, bool for_first_prices);
    [[nodiscard]] bool is_at_rest() const;
    [[nodiscard]] std::vector<InstrumentId> in_doubt() const;
    [[nodiscard]] std::vector<UnderlyingPrice> before_jumps(Instant now) const;

    Office& office_;
    const Sessions& sessions_;
    Budgets& budgets_;
    const prices::Client& market_;
    NightWatch watch_;
    Instant scale_at_;
    std::uint32_t edition_ = 0;
    std::uint64_t version_ = 0;  // Gateways that have confirmed it have that edition.
    std::optional<std::vector<ReportedFills>>
        old_fills_;  // On their way when the last one confirmed.
};

}  // namespace headroom::ledger
