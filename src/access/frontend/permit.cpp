#include "frontend/permit.h"

#include <algorithm>

namespace headroom::frontend {

Permit::Permit(Credentials credentials, Backend& backend)
    : credentials_(std::move(credentials)), backend_(&backend) {
    all_ = std::ranges::count(credentials_.accounts, "*") != 0;
}

std::optional<AccountId> Permit::find_account(std::string_view name) {
    const auto account = backend_->find_account(name);
    return account && allows(*account) ? account : std::nullopt;
}

void Permit::forget_matches() {
    names_version_ = backend_->names_version();
    allowed_.clear();
    on_its_desks_.clear();
    has_matched_names_ = false;
}

void Permit::restate(const Credentials& credentials) {
    const std::uint32_t issue = issue_ + (credentials.secret != credentials_.secret ? 1 : 0);
    *this = Permit(credentials, *backend_);
    issue_ = issue;
}

void Permit::revoke() {
    if (!std::exchange(is_revoked_, true)) ++issue_;
}

bool Permit::match(AccountId account) {
    const std::string_view desk = backend_->desk_of(account);
    const auto& desks = credentials_.desks;
    if (!desk.empty() && std::find(desks.begin(), desks.end(), desk) != desks.end()) {
        add(on_its_desks_, account);
        return true;
    }
    if (std::exchange(has_matched_names_, true)) return false;
    for (const std::string& name : credentials_.accounts) {
        if (const auto listed = backend_->find_account(name)) add(allowed_, *listed);
    }
    return has(allowed_, account);
}

void Permit::add(Set& set, AccountId account) {
    const std::uint32_t place = raw(without_generation(account));
    if (place >= set.size()) set.resize(place + 1);
    set[place] = generation_of(account) + 1;
}

}  // namespace headroom::frontend
