// When a packet gets through one machine's way to the network, which takes one at a time, whether
// it comes or goes. A cloud's tunnels and an overlay's proxies behave so.
#pragma once

#include <atomic>

#include "base/units.h"

namespace headroom::bench {

// Any thread may use it.
class Tunnel {
public:
    // A packet takes as long again for each so many of its bytes.
    static constexpr double bytes_per_packet = 4096;

    // Zero is no limit.
    explicit Tunnel(double packets_per_s)
        : packet_ns_(packets_per_s == 0 ? 0 : 1e9 / packets_per_s) {}

    // When a packet that reaches it at `now` is through.
    Instant pass(Instant now, std::size_t bytes) {
        const double packets = 1 + static_cast<double>(bytes) / bytes_per_packet;
        return occupy(now, Duration(static_cast<std::int64_t>(packet_ns_ * packets)));
    }
    // Nothing more passes for that long.
    void stall(Instant now, Duration length) { occupy(now, length); }
    [[nodiscard]] Instant free_at() const { return free_at_.load(); }

private:
    Instant occupy(Instant now, Duration length) {
        Instant free_at = free_at_.load();
        while (!free_at_.compare_exchange_weak(free_at, std::max(free_at, now) + length)) continue;
        return std::max(free_at, now) + length;
    }

    double packet_ns_;
    std::atomic<Instant> free_at_{};
};

}  // namespace headroom::bench
