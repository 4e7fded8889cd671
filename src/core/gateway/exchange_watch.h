// Whether each exchange answers, and until when, by its own clock, it may take an order.
//
// Once an order is in a socket the gateway can't call it back, and a gateway whose clock stood
// still while a hypervisor paused it can't tell that its lease is over. So the exchange decides:
// each order names its expiry on the exchange's clock. That is worked out from a reading of that
// clock which came before the request for the lease, so time that the gateway has missed since then
// only makes the order expire sooner.
#pragma once

#include <deque>

#include "protocol/exchange.h"
#include "protocol/fills_behind.h"
#include "protocol/names_in_use.h"
#include "protocol/settings.h"

namespace headroom::gateway {

class ExchangeWatch {
public:
    // Given `seen_as`, an exchange node counts only if it sees the caller's own connections, and in
    // the same way as the first that did. That is kept there.
    ExchangeWatch(Host& host, const Settings& settings, std::uint64_t* seen_as);

    void on_pong(Instant now, NodeId from, const ExchangePong& pong);
    void on_behind(Instant now, NodeId from, FillsBehind behind);
    // Call it before the lease goes on the Board. `asked` is when it was requested.
    void on_lease(Instant now, std::uint32_t shard, Instant asked);
    void on_extent(Extent extent);
    void ping(Instant now);
    // What each turn reads of it is scattered, and cold by then.
    void prefetch() const;

    // A bit for each exchange that has not answered for half a lease term.
    [[nodiscard]] std::uint32_t silent(Instant now) const;
    // A bit for each exchange that is silent, or whose clock has run away from some lease.
    [[nodiscard]] std::uint32_t unreachable(Instant now) const;
    // A bit for each exchange whose fills that shard can't keep up with.
    [[nodiscard]] std::uint32_t fills_behind(Instant now, std::uint32_t shard) const;
    // For OrderRequest::expires: the end of the lease that was in force when the order was
    // `decided`, or the end of its `life` if that comes first.
    [[nodiscard]] std::uint32_t expiry(std::uint32_t shard, std::uint32_t exchange, Instant decided,
                                       Duration life) const;

private:
    // From `at` on, the exchange's clock is at least `lead` ahead of ours, but for drift.
    struct Reading {
        Instant at;
        Duration lead{};
    };
    struct Exchange {
        std::deque<Reading> readings;
        Instant first_heard;
        Instant answers_until;
        Instant behind_until;
        std::uint32_t shards_behind = 0;
        bool warned = false;
        bool is_adapter = false;
    };
    struct Lease {
        Instant since;
        Instant until;
        std::vector<std::optional<Duration>> leads;  // By exchange, when it was requested.
    };

    void tell_names(std::uint32_t index);
    [[nodiscard]] std::optional<Duration> lead_at(const Exchange& exchange, Instant time) const;
    [[nodiscard]] Duration lead_at(Reading reading, Instant time) const;

    Host& host_;
    const Duration lease_term_;
    const Duration age_max_;
    const double drift_max_;
    std::uint64_t* const seen_as_;
    std::vector<Exchange> exchanges_;
    std::vector<std::deque<Lease>> leases_;  // By shard, oldest first.
    Instant ping_due_;
    NamesInUse names_;
};

}  // namespace headroom::gateway
