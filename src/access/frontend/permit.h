#pragma once

#include "base/units.h"
#include "frontend/backend.h"
#include "frontend/clients.h"

namespace headroom::frontend {

// Which accounts one client may trade. Accounts can be added while trading, so names are matched
// on an account's first use, and only a yes is remembered.
class Permit {
public:
    Permit(Credentials credentials, Backend& backend);

    [[nodiscard]] const Credentials& credentials() const { return credentials_; }
    [[nodiscard]] bool allows(AccountId account) {
        return all_ || (raw(account) < allowed_.size() && allowed_[raw(account)]) || match(account);
    }
    // An account that the client may not trade looks like one that does not exist.
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name);

private:
    bool match(AccountId account);
    void allow(AccountId account);

    Credentials credentials_;
    Backend* backend_;
    bool all_ = false;
    std::vector<std::string> unmatched_;  // Listed accounts that did not exist when last tried.
    std::vector<bool> allowed_;
};

}  // namespace headroom::frontend
