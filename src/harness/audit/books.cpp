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
Money FinalBooks::free_of(const HolderRow& holder, AccountId account) const {
    const auto live = free_.find(holder.incarnation);
    if (live == free_.end()) return {};
    return std::max({Money{}, holder.free, live->second[raw(account)]});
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
    if (evidence_.setup.counts_by_scenario) {
        check_exposure(*detail, replayed, findings);
    } else {
        check_charges(*detail, replayed, findings);
    }
}

// A run may complete while the books are being read, so each test takes the end that is safe.
void FinalBooks::check_charges(const AccountDetail& detail, const Replayed& replayed,
                               Findings& findings) const {
    const std::string& name = evidence_.name_of(detail.row.account);
    const Money held = detail.row.held;
    Money live;
    for (const HolderRow& holder : detail.holders) live += free_of(holder, detail.row.account);
    if (held > live + replayed.charges_at_books) {
        findings.add(Violation::leaked_budget, books_.asked_ns,
                     "{}: the books hold {:.6f}, for live budgets of {:.6f} and charges of {:.6f}",
                     name, to_double(held), to_double(live), to_double(replayed.charges_at_books));
    } else if (held < std::min(replayed.charges_at_books, replayed.charges_at_end)) {
        findings.add(Violation::lost_approval, books_.asked_ns,
                     "{}: the books hold {:.6f}, for charges of {:.6f}", name, to_double(held),
                     to_double(replayed.charges_at_end));
    }
}

// All orders have ended and all fills are the ledger's own, so every gateway's budget must be free.
// Each part is judged alone, or a leak in one could hide a loss in another.
void FinalBooks::check_exposure(const AccountDetail& detail, const Replayed& replayed,
                                Findings& findings) const {
    const std::string& name = evidence_.name_of(detail.row.account);
    Money own = detail.row.held;
    for (const HolderRow& holder : detail.holders) {
        if (holder.incarnation == Incarnation{}) continue;
        own -= holder.held;
        if (holder.held <= free_of(holder, detail.row.account)) continue;
        findings.add(Violation::leaked_budget, books_.asked_ns,
                     "{}: gateway {} holds {:.6f}, but has {:.6f} free", name,
                     gateway_of(holder.incarnation), to_double(holder.held),
                     to_double(free_of(holder, detail.row.account)));
        return;
    }
    const Span exposure = replayed.exposure;
    if (to_double(own) >= exposure.least && to_double(own) <= exposure.most) return;
    findings.add(
        to_double(own) > exposure.most ? Violation::leaked_budget : Violation::lost_approval,
        books_.asked_ns, "{}: the ledger holds {:.6f}, for exposure of {:.6f} to {:.6f}", name,
        to_double(own), exposure.least, exposure.most);
}

}  // namespace headroom::audit
