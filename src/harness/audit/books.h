// Compares the system's final books with the audit's own.
#pragma once

#include "audit/replay.h"

namespace headroom::audit {

class FinalBooks {
public:
    FinalBooks(const Evidence& evidence, const history::Books& books);

    // Finds leaked_budget, positions that differ, and exposure that nobody holds budget for.
    void check(AccountId account, const Story& story, const Replayed& replayed,
               Findings& findings) const;

private:
    void check_positions(const AccountDetail& detail, const Story& story, Findings& findings) const;
    void check_charges(const AccountDetail& detail, const Replayed& replayed,
                       Findings& findings) const;
    void check_exposure(const AccountDetail& detail, const Replayed& replayed,
                        Findings& findings) const;
    [[nodiscard]] Money free_of(const HolderRow& holder, AccountId account) const;

    const Evidence& evidence_;
    const history::Books& books_;
    std::vector<const AccountDetail*> details_;  // By account.
    // The most that each live incarnation said that it had free, by account.
    std::map<Incarnation, std::vector<Money>> free_;
};

}  // namespace headroom::audit
