#include "broker/order_ids.h"

#include "broker/trades.h"

namespace headroom::broker {

OrderIds::Print OrderIds::print_of(std::string_view name) { return Trades::key_of(name); }

bool OrderIds::add(std::uint64_t ticket, Print name) {
    const SerialMap::Place place = places_.find(ticket);
    if (place == SerialMap::none) return false;
    const std::uint64_t former = std::exchange(tickets_[name], ticket);
    if (former == ticket) return false;
    if (former != 0) {
        auto& names = names_[places_.find(former)];
        names.erase(std::ranges::find(names, name));
        touched_.note(former);
    }
    if (place >= names_.size()) names_.resize(place + 1);
    names_[place].push_back(name);
    touched_.note(ticket);
    return true;
}

std::uint64_t OrderIds::find(std::string_view name) const {
    const std::uint64_t* found = tickets_.find(print_of(name));
    return found == nullptr ? 0 : *found;
}

std::span<const OrderIds::Print> OrderIds::names_of(std::uint64_t ticket) const {
    const SerialMap::Place place = places_.find(ticket);
    if (place >= names_.size()) return {};
    return {names_[place].data(), names_[place].size()};
}

void OrderIds::forget(std::uint64_t ticket) {
    const std::span<const Print> names = names_of(ticket);
    if (names.empty()) return;
    for (const Print name : names) tickets_.erase(name);
    names_[places_.find(ticket)].clear();
    touched_.note(ticket);
}

void OrderIds::forget_all() {
    for (const auto& [name, ticket] : tickets_.sorted()) touched_.note(ticket);
    tickets_ = {};
    names_ = {};
    ended_.clear();
}

void OrderIds::on_ended(Instant now, std::uint64_t ticket) {
    ended_.push_back({now, ticket});
    ++ended_end_;
}

void OrderIds::forget_ended(Instant now, std::size_t kept_max) {
    while (!ended_.empty() && (ended_.size() > kept_max || now - ended_.front().at > day_length)) {
        forget(ended_.front().ticket);
        ended_.pop_front();
    }
}

OrderIds::Saved OrderIds::save() const {
    Saved saved{.ended = {ended_.begin(), ended_.end()}};
    for (const auto& [name, ticket] : tickets_.sorted()) saved.names.emplace_back(ticket, name);
    std::ranges::sort(saved.names);
    return saved;
}

void OrderIds::restore(Instant now, const Saved& saved) {
    forget_all();
    for (const auto& [ticket, name] : saved.names) add(ticket, name);
    for (const auto& [at, ticket] : saved.ended) on_ended(std::min(at, now), ticket);
}

}  // namespace headroom::broker
