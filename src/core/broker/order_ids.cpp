#include "broker/order_ids.h"

namespace headroom::broker {

bool OrderIds::add(std::uint64_t ticket, const std::string& name) {
    const std::uint64_t former = std::exchange(tickets_[name], ticket);
    if (former == ticket) return false;
    if (former != 0) std::erase(names_.at(former), name);
    names_[ticket].push_back(name);
    return true;
}

std::uint64_t OrderIds::find(const std::string& name) const {
    const auto found = tickets_.find(name);
    return found == tickets_.end() ? 0 : found->second;
}

std::vector<std::string> OrderIds::names_of(std::uint64_t ticket) const {
    const auto found = names_.find(ticket);
    return found == names_.end() ? std::vector<std::string>{} : found->second;
}

void OrderIds::forget(std::uint64_t ticket) {
    const auto names = names_.extract(ticket);
    if (!names) return;
    for (const std::string& name : names.mapped()) tickets_.erase(name);
}

void OrderIds::forget_ended(Instant now, std::size_t kept_max) {
    while (!ended_.empty() &&
           (ended_.size() > kept_max || now - ended_.front().first > day_length)) {
        forget(ended_.front().second);
        ended_.pop_front();
    }
}

OrderIds::Saved OrderIds::save() const {
    return {{names_.begin(), names_.end()}, {ended_.begin(), ended_.end()}};
}

void OrderIds::restore(Instant now, const Saved& saved) {
    *this = {};
    for (const auto& [ticket, names] : saved.names) {
        for (const std::string& name : names) add(ticket, name);
    }
    for (const auto& [at, ticket] : saved.ended) on_ended(std::min(at, now), ticket);
}

}  // namespace headroom::broker
