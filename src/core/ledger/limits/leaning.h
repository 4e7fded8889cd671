// Open orders that rest on a loan of slack, and what another loan would make of their claims.
//
// Only what is above the claims may be lent. But a cut turns such orders into debts, which are
// claims and call for another cut, until nothing is lent. And debts keep out the loan that would
// end them. So the level is sought at which the loan and the claims that it leaves both fit.
#pragma once

#include "ledger/allocation/allocation.h"
#include "ledger/books/books.h"
#include "model/losses.h"
#include "model/model.h"

namespace headroom::ledger {

class Leaning {
public:
    // Gateways must have reported under `lent`. One whose use the probes don't explain is left out.
    Leaning(AccountId id, const Books& books, const Allocation& allocation, const Slack& lent,
            const model::Model& model);

    // The least level from `least` up that `used` fits under, once what is above it is lent. Empty
    // if that use is the same at `least`, and at the level of today's claims, as it is now.
    [[nodiscard]] std::optional<double> level_for(const model::Losses& room, double least,
                                                  double claimed, double used) const;

private:
    using ByProbe = std::array<double, probe_count>;

    struct Leaner {
        ByProbe open{};  // Beyond its earmark.
        double weight = 0;
        double used = 0;
        double beside = 0;  // The part of that which no loan changes.

        [[nodiscard]] double over(const ByProbe& lent) const;
    };

    [[nodiscard]] double growth_at(const model::Losses& room, double most, double level) const;

    const model::Model& model_;
    std::vector<Leaner> leaners_;
};

}  // namespace headroom::ledger
