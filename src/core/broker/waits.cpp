#include "broker/waits.h"

namespace headroom::broker {
namespace {

constexpr Duration wait_min = 1s;
constexpr Duration wait_max = 32s;

}  // namespace

void Waits::begin(Instant now, std::uint64_t ticket, bool in_any_order) {
    if (!in_any_order) return set(ticket, now + wait_min, wait_min);
    end(ticket);
    waits_[ticket] = {now + wait_min, wait_min, &queue_.emplace_back(now + wait_min, ticket)};
}

void Waits::make_due(std::uint64_t ticket) { set(ticket, {}, wait_min / 2); }

void Waits::set(std::uint64_t ticket, Instant until, Duration length) {
    end(ticket);
    waits_[ticket] = {until, length};
    others_.emplace(until, ticket);
}

bool Waits::end(std::uint64_t ticket) {
    const Wait* wait = waits_.find(ticket);
    if (wait == nullptr) return false;
    if (wait->queued != nullptr) {
        wait->queued->second = 0;
        while (!queue_.empty() && queue_.front().second == 0) queue_.pop_front();
    } else {
        others_.erase({wait->until, ticket});
    }
    waits_.erase(ticket);
    return true;
}

std::uint64_t Waits::take_due(Instant now) {
    Due first{Instant::max(), 0};
    if (!queue_.empty()) first = queue_.front();
    if (!others_.empty()) first = std::min(first, *others_.begin());
    if (first.second == 0 || first.first > now) return 0;
    const Duration length = std::min(2 * length_of(first.second), wait_max);
    set(first.second, now + length, length);
    return first.second;
}

Duration Waits::length_of(std::uint64_t ticket) const {
    const Wait* wait = waits_.find(ticket);
    return wait != nullptr ? wait->length : Duration{};
}

std::vector<std::uint64_t> Waits::all() const {
    std::vector<std::uint64_t> tickets;
    tickets.reserve(others_.size());
    for (const auto& [until, ticket] : others_) tickets.push_back(ticket);
    for (const auto& [until, ticket] : queue_) {
        if (ticket != 0) tickets.push_back(ticket);
    }
    return tickets;
}

}  // namespace headroom::broker
