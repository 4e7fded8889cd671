#include "audit/books.h"

namespace headroom::audit {

FinalBooks::FinalBooks(const Evidence& evidence, const history::Books& books)
    : evidence_(evidence), books_(books), details_(evidence.setup.accounts.size()) {
    for (const AccountDetail& detail : books.accounts) {
        if (raw(detail.row.account) < details_.size()) details_[raw(detail.row.account)] = &detail;
    }
    for (const GatewayView& view : books.gateways) {
        auto& free = free_[view.incarnation];
        free.resize(details_.size());
        for (const GatewayAccountRow& row : view.accounts) {
            if (raw(row.account) >= free.size()) continue;
            free[raw(row.account)] = std::max(free[raw(row.account)], row.free);
        }
    }
}

// Free budget may move between the two queries, so either side's word for it will do. A charge that
// a gateway failed to release is free on neither side.
Money FinalBooks::live_budget(const AccountDetail& detail) const {
    Money sum;
    for (const HolderRow& holder : detail.holders) {
        const auto live = free_.find(holder.incarnation);
        if (live == free_.end()) continue;
        sum += std::max({Money{}, holder.free, live->second[raw(detail.row.account)]});
    }
    return sum;
}

void FinalBooks::check_positions(const AccountDetail& detail, const Story& story,
                                 Findings& findings) const {
    auto missing = story.final_positions;
    for (const Position& position : detail.positions) {
        missing[position.instrument] -= position.quantity;
    }
    for (const auto& [instrument, quantity] : missing) {
        if (quantity == 0) continue;
        findings.add(Violation::fill_count, books_.asked_ns,
                     "{}: the position in instrument {} is off the exchanges' by {}",
                     evidence_.name_of(detail.row.account), raw(instrument), -quantity);
    }
}

void FinalBooks::check(AccountId account, const Story& story, const Replayed& replayed,
                       Findings& findings) const {
    const std::string& name = evidence_.name_of(account);
    const AccountDetail* detail = details_[raw(account)];
    if (detail == nullptr) {
        findings.add(Violation::leaked_budget, books_.asked_ns, "{} is not in the books", name);
        return;
    }
    check_positions(*detail, story, findings);
    // A run may complete while the books are being read, so each test takes the end that is safe.
    const Money held = detail->row.held;
    const Money live = live_budget(*detail);
    if (held > live + replayed.exposure_at_books) {
        findings.add(Violation::leaked_budget, books_.asked_ns,
                     "{}: the books hold {:.6f}, for live budgets of {:.6f} and exposure of {:.6f}",
                     name, to_double(held), to_double(live), to_double(replayed.exposure_at_books));
    } else if (held < std::min(replayed.exposure_at_books, replayed.exposure_at_end)) {
        findings.add(Violation::lost_approval, books_.asked_ns,
                     "{}: the books hold {:.6f}, for exposure of {:.6f}", name, to_double(held),
                     to_double(replayed.exposure_at_end));
    }
}

}  // namespace headroom::audit
