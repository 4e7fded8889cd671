// Accounts and stocks that a statement may know by other names than the books do.
//
// One that is taken for new has none of its rules, and an account's money is then there twice. One
// that is wrongly taken for renamed gives its orders to another company. So a name changes only if
// the files say so, or an operator confirms it.
#pragma once

#include "csv/reference_files.h"
#include "operate/plan.h"

namespace headroom::operate {

// Without what a spreadsheet or another system may change: case, punctuation and leading zeros.
std::string gist_of(std::string_view name);

// Gives the accounts that the files rename our names for them. Returns the files', by our ids.
Result<std::map<AccountId, std::string>> take_former_accounts(const Firm& firm,
                                                              csv::Statement& statement);

// Objects to each new account that may be one which the files leave out.
void check_new_accounts(Plan& plan, const Firm& firm, const csv::Statement& statement);

}  // namespace headroom::operate
