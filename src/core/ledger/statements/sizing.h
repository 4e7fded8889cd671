// How much of an account's room is handed out, and how much of the rest is stated as its allowance.
//
// This is policy. A poor choice refuses orders, for want of budget or for want of allowance.
// journal/swing.md and journal/quiet-accounts.md have the measurements.
#pragma once

#include "ledger/allocation/flow.h"
#include "prices/digest.h"
#include "protocol/settings.h"
#include "protocol/terms.h"

namespace headroom::ledger {

// What gateways usually have to bear by themselves, as the shard's word is old when they get it.
class Lag {
public:
    explicit Lag(const Settings& settings) : blind_max_(settings.blind_max) {}

    void on_tick(Instant now, Duration round_trip, const prices::Swings& swings);

    // From zero for a prompt word, to one for a word that is always overdue.
    [[nodiscard]] double lateness() const { return lateness_; }
    [[nodiscard]] double swing() const { return lateness_ * swing_; }

private:
    Duration blind_max_;
    AgingPlaces places_;
    Instant due_;
    double lateness_ = 0;
    double swing_ = 0;
};

// A shard of many accounts can't afford to review or restate them all at every look.
enum class Pace : std::uint8_t { one_of_few, busy, slow };
[[nodiscard]] Pace pace_of(const Flow& flow, bool is_one_of_many);

struct Use {
    double used = 0;
    double spare = 0;
    double beside = 0;  // Slope that takes no money, and is not on the sheet.
    double slide = 0;   // The most that prices have lately cost it at once.
    Terms told;
    std::uint32_t gateways = 0;
    bool loans_are_quick = false;
    Pace pace = Pace::one_of_few;
};

// What an account's orders may take before the leader can hand out more.
[[nodiscard]] double working_amount(const Flow& flow);

struct Handout {
    double amount = 0;   // Of the spare.
    double most = 0;     // Even for an order that has been refused.
    double cushion = 0;  // The part of the rest that lets a recall finish before a stop.
};
[[nodiscard]] Handout hand_out(const Use& use, const Flow& flow, const Lag& lag);

// With less unleased, its allowance would have to be cut.
[[nodiscard]] double room_to_keep(Terms terms, Pace pace);

// What terms must allow for.
struct Amounts {
    double left = 0;  // Beyond all that is to be handed out.
    double gross = 0;
    double vega = 0;
    double unlisted = 0;
    double listed_lately = 0;  // By sheets, in about a lease's term.
    double large_order = 0;
    Pace pace = Pace::one_of_few;
    Duration age{};  // Of the terms.
};
// Each change costs every gateway, so an amount is eased only once it is far off and has rested.
[[nodiscard]] Terms restated(Terms told, const Amounts& amounts, const Lag& lag);

}  // namespace headroom::ledger
