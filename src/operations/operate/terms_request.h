// The requests that change one row of client terms: controls of one's own, set-terms, close-only.
#pragma once

#include "operate/request.h"
#include "protocol/client_terms.h"

namespace headroom::operate {

[[nodiscard]] bool is_about_terms(const Request& request);
// Until::changed if the field is absent.
Until read_until(Fields& fields, const Command& command);
// Completes a command that has its notes.
void read_terms(const std::string& action, Fields& fields, Session& session, Command& command,
                Duration timeout);
// `rows` are those that differ from it only in their ends, in the order of a book.
[[nodiscard]] bool may_loosen(const TermsRow& change, const std::vector<TermsRow>& rows);
// Whether such a command may let any order pass that was blocked.
Result<bool> may_loosen_terms(Session& session, const Command& command, Duration timeout);
// Whether it is above a cap that would hold before it ends. False if the account's is not timed.
Result<bool> may_loosen_timed_cap(Session& session, const Command& cap, Duration timeout);
// What keeps the account from opening positions. Empty if nothing, or if its shard does not say.
std::string closing_terms_of(Session& session, AccountId id);

}  // namespace headroom::operate
