#include "gateway/exchange_watch.h"

#include <fmt/core.h>

#include "base/prefetch.h"

namespace headroom::gateway {
namespace {

constexpr int pings_per_order_age = 10;

// Keeps the newest entry from before `time`, and all after it.
template <class Entry>
void forget_before(std::deque<Entry>& entries, Instant time, Instant Entry::*start) {
    while (entries.size() > 1 && entries[1].*start < time) entries.pop_front();
}

}  // namespace

ExchangeWatch::ExchangeWatch(Host& host, const Settings& settings, std::uint64_t* seen_as)
    : host_(host),
      lease_term_(settings.lease_term),
      age_max_(order_age_max(settings)),
      drift_max_(2 * seconds_in(settings.lease_margin) / seconds_in(settings.lease_term)),
      seen_as_(seen_as),
      exchanges_(settings.topology.exchanges),
      leases_(settings.topology.shards) {}

void ExchangeWatch::ping(Instant now) {
    if (now < ping_due_) return;
    ping_due_ = now + age_max_ / pings_per_order_age;
    for (std::uint32_t index = 0; index < exchanges_.size(); ++index) {
        if (names_.turns != 0) tell_names(index);
        host_.send({Role::exchange, index}, ExchangePing{now});
    }
}

void ExchangeWatch::on_extent(Extent extent) {
    if (NamesInUse::changes_in(extent) <= names_.changes) return;
    names_ = {std::max(names_.turns, extent.turns), NamesInUse::changes_in(extent)};
    for (std::uint32_t index = 0; index < exchanges_.size(); ++index) tell_names(index);
}

void ExchangeWatch::tell_names(std::uint32_t index) {
    if (names_.changes != 0 && exchanges_[index].is_adapter)
        host_.send({Role::exchange, index}, names_);
}

void ExchangeWatch::prefetch() const {
    for (const Exchange& exchange : exchanges_) {
        if (!exchange.readings.empty()) prefetch_to_read(&exchange.readings.back());
    }
    for (const std::deque<Lease>& leases : leases_) {
        if (!leases.empty()) prefetch_start(leases.back().leads);
    }
}

void ExchangeWatch::on_pong(Instant now, NodeId from, const ExchangePong& pong) {
    if (from.role != Role::exchange || from.index >= exchanges_.size()) return;
    if (pong.ping.sent > now) return;  // It was for this machine's last boot.
    Exchange& exchange = exchanges_[from.index];
    if (!std::exchange(exchange.is_adapter, pong.sees_own_connections != 0)) tell_names(from.index);
    if (seen_as_ != nullptr && *seen_as_ == 0) *seen_as_ = pong.sees_own_connections;
    if (seen_as_ != nullptr && (*seen_as_ == 0 || pong.sees_own_connections != *seen_as_)) {
        exchange.answers_until = {};
        if (std::exchange(exchange.warned, true)) return;
        return host_.log(
            Severity::alert,
            fmt::format("exchange:{} is no adapter for own_exchange_connection, so no ledger would "
                        "see the fills; its instruments are refused with no_adapter",
                        from.index));
    }
    // It counts from the ping, so an answer that sat in a queue proves nothing.
    exchange.answers_until = std::max(exchange.answers_until, pong.ping.sent + age_max_);
    Duration lead = pong.clock - now;
    if (exchange.readings.empty()) {
        exchange.first_heard = now;
    } else {
        // A slow answer reads low. One that is lower still comes from a machine that has rebooted.
        const Duration known = lead_at(exchange.readings.back(), now);
        if (known - lead <= now - pong.ping.sent) lead = std::max(lead, known);
    }
    exchange.readings.push_back({now, lead});
    forget_before(exchange.readings, now - lease_term_, &Reading::at);
}

void ExchangeWatch::on_behind(Instant now, NodeId from, FillsBehind behind) {
    if (from.role != Role::exchange || from.index >= exchanges_.size()) return;
    exchanges_[from.index].shards_behind = behind.shards;
    exchanges_[from.index].behind_until = now + fills_behind_holds_for;
}

std::uint32_t ExchangeWatch::fills_behind(Instant now, std::uint32_t shard) const {
    std::uint32_t bits = 0;
    for (std::uint32_t index = 0; index < exchanges_.size(); ++index) {
        const Exchange& exchange = exchanges_[index];
        if (now < exchange.behind_until) bits |= (exchange.shards_behind >> shard & 1) << index;
    }
    return bits;
}

Duration ExchangeWatch::lead_at(Reading reading, Instant time) const {
    return reading.lead - std::chrono::ceil<Duration>((time - reading.at) * drift_max_);
}

std::optional<Duration> ExchangeWatch::lead_at(const Exchange& exchange, Instant time) const {
    const auto later = std::ranges::lower_bound(exchange.readings, time, {}, &Reading::at);
    if (later == exchange.readings.begin()) return std::nullopt;
    return lead_at(*std::prev(later), time);
}

void ExchangeWatch::on_lease(Instant now, std::uint32_t shard, Instant asked) {
    Lease& lease = leases_[shard].emplace_back(Lease{now, asked + lease_term_});
    for (const Exchange& exchange : exchanges_) lease.leads.push_back(lead_at(exchange, asked));
    forget_before(leases_[shard], now - lease_term_, &Lease::since);
}

std::uint32_t ExchangeWatch::silent(Instant now) const {
    std::uint32_t bits = 0;
    for (std::uint32_t index = 0; index < exchanges_.size(); ++index) {
        bits |= std::uint32_t{now >= exchanges_[index].answers_until} << index;
    }
    return bits;
}

std::uint32_t ExchangeWatch::unreachable(Instant now) const {
    std::uint32_t bits = 0;
    for (std::uint32_t index = 0; index < exchanges_.size(); ++index) {
        const Exchange& exchange = exchanges_[index];
        // Orders under such a lease would only be rejected, so they wait for the next renewal.
        const auto is_out_of_step = [&](const std::deque<Lease>& leases) {
            // A first lease may still be on its way that was requested before the first reading.
            if (leases.empty()) return now - exchange.first_heard < age_max_ / 2;
            if (now >= leases.back().until) return false;
            const std::optional<Duration>& lead = leases.back().leads[index];
            return !lead || std::chrono::abs(exchange.readings.back().lead - *lead) > age_max_ / 2;
        };
        const bool usable =
            now < exchange.answers_until && std::ranges::none_of(leases_, is_out_of_step);
        bits |= std::uint32_t{!usable} << index;
    }
    return bits;
}

std::uint32_t ExchangeWatch::expiry(std::uint32_t shard, std::uint32_t exchange, Instant decided,
                                    Duration life) const {
    const std::deque<Lease>& leases = leases_[shard];
    for (auto lease = leases.rbegin(); lease != leases.rend(); ++lease) {
        if (lease->since > decided) continue;
        const std::optional<Duration>& lead = lease->leads[exchange];
        return lead ? expiry_at(std::min(decided + life, lease->until) + *lead) : withdrawn;
    }
    return withdrawn;
}

}  // namespace headroom::gateway
