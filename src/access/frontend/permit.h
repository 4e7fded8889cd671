#pragma once

#include "base/units.h"
#include "frontend/backend.h"
#include "frontend/clients.h"

namespace headroom::frontend {

// Which accounts one client may trade. Accounts are added, renamed and moved while trading, so
// names are matched on an account's first use, and a yes is remembered only until the next such
// change.
class Permit {
public:
    Permit(Credentials credentials, Backend& backend);

    [[nodiscard]] const Credentials& credentials() const { return credentials_; }
    [[nodiscard]] bool allows(AccountId account) {
        if (all_) return true;
        if (backend_->names_version() != names_version_) forget_matches();
        return has(allowed_, account) || has(on_its_desks_, account) || match(account);
    }
    // An account that the client may not trade looks like one that does not exist.
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name);
    // For a lookup::Question. Of any other account, it may still hear of the orders that it sent.
    [[nodiscard]] std::string sender_for(AccountId account) {
        return allows(account) ? "" : credentials_.name;
    }

    // The clients file has changed. A new secret ends the connections that proved the old one.
    void restate(const Credentials& credentials);
    void revoke();
    // A connection notes this when it logs in, and may last while that holds.
    [[nodiscard]] std::uint32_t issue() const { return issue_; }
    [[nodiscard]] bool holds(std::uint32_t issue) const {
        return issue == issue_ && !is_revoked_ && !backend_->is_killed(credentials_.name);
    }

private:
    // By place, one more than the generation of the member that has it, or zero.
    using Set = std::vector<std::uint8_t>;

    static bool has(const Set& set, AccountId account) {
        const std::uint32_t place = raw(without_generation(account));
        return place < set.size() && set[place] == generation_of(account) + 1;
    }
    static void add(Set& set, AccountId account);
    void forget_matches();
    bool match(AccountId account);

    Credentials credentials_;
    Backend* backend_;
    bool all_ = false;
    std::uint64_t names_version_ = 0;
    Set allowed_;  // By name.
    Set on_its_desks_;
    bool has_matched_names_ = false;
    bool is_revoked_ = false;
    std::uint32_t issue_ = 0;
};

}  // namespace headroom::frontend
