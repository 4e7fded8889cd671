// The open spreads of gateways that have ended.
//
// The books keep those gateways' orders as sums by instrument and side, which count each leg alone.
// So a leader asks the exchanges which of them are spreads. It keeps the answer only while those
// sums stand, and a new leader asks again.
#pragma once

#include "ledger/limits/inquests.h"
#include "ledger/limits/spread_losses.h"

namespace headroom::ledger {

class AdoptedSpreads {
public:
    // Those that are known to be in the account's adopted lots just now.
    [[nodiscard]] std::span<const SpreadLegs> of(AccountId id, const AccountBook& book) const;
    // Asks if they are not known.
    void watch(Instant now, AccountId id, const AccountBook& book, Inquests& inquests);
    void on_evidence(Instant now, AccountId id, const Books& books,
                     const Inquests::Evidence& evidence);

private:
    struct Known {
        std::size_t print = 0;  // Of the sums.
        Instant since;
        Instant ask_at;
        std::vector<SpreadLegs> spreads;
    };

    std::map<AccountId, Known> known_;
};

}  // namespace headroom::ledger
