// The part of an account's slack that its gateways may use, and what they may still hold of earlier
// loans.
//
// A smaller loan is a lower limit in some scenario, so it takes two steps: the old one counts until
// gateways have confirmed the new, and said what debts it leaves them. One that is cut off confirms
// nothing, so from then on only its own weight's part of the old loans counts, until it is
// reclaimed.
#pragma once

#include "ledger/leases/sessions.h"
#include "model/losses.h"

namespace headroom::ledger {

class SlackLoan {
public:
    // How much money gateways may hold beside the loan.
    struct Capacity {
        double all = 0;         // In every scenario,
        double where_lent = 0;  // and in those where something is lent or earmarked.
    };

    // A new leader knows only what the books say.
    explicit SlackLoan(const Slack& booked) : lent_(booked), recent_(booked) {}

    [[nodiscard]] const Slack& lent() const { return lent_; }
    [[nodiscard]] bool is_confirmed() const { return first_version_ == 0; }
    // A gateway that has not confirmed this version may hold as much as the books say.
    [[nodiscard]] std::uint64_t settled_version() const { return settled_version_; }

    // The least that is kept back in any scenario. Those with less slack get none.
    [[nodiscard]] static double margin_for(const model::Losses& room, double level, double kept);

    // Lends what is above `level` in each scenario, less the part `kept`. Until the last loan is
    // confirmed, it lends no more than that one anywhere. False if nothing changes.
    bool lend(const model::Losses& room, double level, double kept, const Slack& booked,
              double lagging, std::uint64_t version);

    // True if earlier loans have ceased to count.
    bool confirm(std::uint64_t version);

    // What the books should say, if all gateways have confirmed settled_version() or not.
    [[nodiscard]] Slack to_book(const Slack& booked, bool all_settled) const;

    // `lagging` is the weight of gateways that have not. Only `now` takes the last loan for known.
    struct Capacities {
        Capacity now;
        Capacity sure;
    };
    [[nodiscard]] Capacities capacities(const model::Losses& room, const Slack& booked,
                                        double lagging, const model::Losses& earmarked = {}) const;

private:
    std::uint64_t first_version_ = 0;
    std::uint64_t last_version_ = 0;
    std::uint64_t settled_version_ = 0;
    Slack lent_;
    Slack recent_;  // The most that a connected gateway may hold.
    Slack first_;   // The oldest unconfirmed loan. Later ones are no larger.
};

}  // namespace headroom::ledger
