#include "frontend/permit.h"

#include <algorithm>

namespace headroom::frontend {

Permit::Permit(Credentials credentials, Backend& backend)
    : credentials_(std::move(credentials)), backend_(&backend), unmatched_(credentials_.accounts) {
    all_ = std::find(unmatched_.begin(), unmatched_.end(), "*") != unmatched_.end();
}

std::optional<AccountId> Permit::find_account(std::string_view name) {
    const auto account = backend_->find_account(name);
    return account && allows(*account) ? account : std::nullopt;
}

bool Permit::match(AccountId account) {
    const std::string_view desk = backend_->desk_of(account);
    const auto& desks = credentials_.desks;
    if (!desk.empty() && std::find(desks.begin(), desks.end(), desk) != desks.end()) allow(account);
    std::erase_if(unmatched_, [&](const std::string& name) {
        const auto listed = backend_->find_account(name);
        if (listed) allow(*listed);
        return listed.has_value();
    });
    return raw(account) < allowed_.size() && allowed_[raw(account)];
}

void Permit::allow(AccountId account) {
    if (raw(account) >= allowed_.size()) allowed_.resize(raw(account) + 1);
    allowed_[raw(account)] = true;
}

}  // namespace headroom::frontend
