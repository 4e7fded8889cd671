// The file of limits above the account, what it changes, and what the limits have in use.
#pragma once

#include "operate/session.h"
#include "protocol/credit.h"

namespace headroom::operate {

// An error names the line.
Result<std::vector<CreditRow>> read_credit_file(const config::Path& file,
                                                const Reference& reference);

// One line for each row that differs. A file may have been cut short, so the rows that it lacks
// come last, and begin with CHECK.
std::vector<std::string> credit_differences(const std::vector<CreditRow>& before,
                                            const std::vector<CreditRow>& after);
// Every account keeps the limits that it has, and none of those is higher.
bool only_tightens(const std::vector<CreditRow>& before, const std::vector<CreditRow>& after);
// Makes it a set_credit.
void set_rows(Command& command, const std::vector<CreditRow>& rows);

Result<CreditView> look_at_credit(Session& session, Duration timeout);

// One limit of one row.
struct CreditLine {
    const CreditRow* row = nullptr;
    CreditKind kind = CreditKind::margin;
    Money limit;
    Money booked;
    Money open;
    Money held;

    [[nodiscard]] Money used() const { return booked + open; }
    [[nodiscard]] double used_part() const {
        if (used() <= Money{}) return 0;
        return limit > Money{} ? to_double(used()) / to_double(limit) : HUGE_VAL;
    }
};
// The fullest first.
std::vector<CreditLine> lines_of(const CreditView& view);
// Of those, the ones that bind the account.
std::vector<CreditLine> lines_over(const CreditView& credit, const Reference& reference,
                                   AccountId account);
// Such as "the margin limit of group FUNDS".
std::string limit_name(const CreditLine& line);
std::string describe(const CreditView& view);

}  // namespace headroom::operate
