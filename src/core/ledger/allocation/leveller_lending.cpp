// How much of an account's room stays with the lender.
//
// Budget on a gateway saves an ask, which is seldom late. Budget with the lender saves a refusal,
// wherever the order comes. So the lender is served first. journal/lending.md has the measurements.
#include "ledger/allocation/leveller.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

// The gateway reports what it has used of the loan, as it does of any grant.
void Leveller::on_loan(Instant now, const Loan& loan, Allocation& allocation) {
    const std::optional<Seat> seat = allotments_.book(loan, allocation);
    if (!seat || *seat >= allocation.seats.size() || !allocation.seats[*seat].reported) return;
    if (to_double(loan.amount) >= burst_orders * allocation.flow.mean) {
        allocation.bursts_until = now + burst_memory;
    }
    allocation.free += loan.amount.micros;
    allocation.seats[*seat].free += loan.amount;
    sessions_.all()[*seat].repayments.push_back({.account = loan.account, .amount = loan.amount});
    mark_changed(*seat, loan.account, allocation);
}

// Call it after fill_shares().
double Leveller::lenders_share(Instant now, const Allocation& allocation, double spare) const {
    if (!loans_are_quick_) return 0;
    double wanted = 0;
    for (const Share& share : shares_) wanted += share.wanted <= spare ? share.wanted : 0;
    const double rest = std::max(0.0, spare - 1.01 * wanted);
    const double mean = allocation.flow.mean;
    const double part =
        mean <= 0 || now < allocation.bursts_until ? lender_burst_part : lender_part;
    return std::min(rest, std::max(part * rest, lender_orders * mean));
}

// `claimed` is as in the Fit, with what has been granted and taken back since.
void Leveller::restock(Instant now, AccountId id, const Fit& fit, Allocation& allocation,
                       double claimed) {
    if (!allotments_.has_lender()) return;
    const double allotted = to_double(allocation.allotted);
    const double unleased = std::max(0.0, fit.capacity - fit.ceiling);
    const bool is_bursting = loans_are_quick_ && now < allocation.bursts_until;
    const double ceiling = fit.ceiling + (is_bursting ? lender_extra_part * unleased : 0);
    const double target =
        fit.is_open ? std::max(0.0, std::min(ceiling, fit.capacity) - claimed + allotted) : 0;
    if (allotted > (1 + allotment_band) * target) {
        allotments_.take_back(id, allocation, money_above(allotted - target));
    } else if (target > (1 + allotment_band) * allotted) {
        const Money added = money_below((target - allotted) * (1 - float_error));
        if (added > Money{}) allotments_.allot(id, allocation, added);
    }
}

}  // namespace headroom::ledger
