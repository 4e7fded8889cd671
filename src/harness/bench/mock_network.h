// Makes one machine behave like many on a slow and uneven network.
//
// Each node runs in a network namespace of its own, whose only way out is a TUN device. Threads of
// this process carry the packets between those, so TCP, its acknowledgements and TLS are all real.
// Nothing reaches the machine's own network.
#pragma once

#include <memory>
#include <thread>

#include "bench/hosts.h"
#include "bench/tunnel.h"
#include "config/cluster_file.h"

namespace headroom::bench {

struct MockOptions {
    bool is_used = false;
    double jitter_ms = 0;      // Up to this much is added to a round trip.
    double packets_per_s = 0;  // That a machine can send and receive together. Zero is no limit.
    double stalls_per_s = 0;   // Of each machine. See stalls.h.
};

class MockNetwork {
public:
    // Where the caller is, with no limit on its packets.
    static constexpr std::string_view own_address = "198.18.0.1";

    // Moves the calling process, which must have no other thread, out of the machine's network for
    // good. An ordinary user becomes root in a new user namespace.
    static Result<> leave_real_network();
    // Gives each process of the file a machine. The file's `link_delay` becomes the network's.
    static Result<std::unique_ptr<MockNetwork>> lay(config::ClusterFile& file,
                                                    const MockOptions& options);
    ~MockNetwork();

    // What goes before a node's command line, so that it runs on its machine.
    [[nodiscard]] std::vector<std::string> way_into(const std::string& node) const;
    [[nodiscard]] Tunnel& tunnel_of(const std::string& node);
    [[nodiscard]] Duration delay() const { return delay_; }

    void restart_counts();
    // The CPU time that carrying has taken since then.
    [[nodiscard]] Duration cpu_used() const { return cpu_in_all() - cpu_before_; }
    // By role, for its mean machine and its busiest, in each of those seconds.
    [[nodiscard]] Json traffic_over(double seconds) const;

private:
    struct Station;
    class Carrier;

    MockNetwork(Duration delay, const MockOptions& options);
    [[nodiscard]] Station& station_of(const std::string& node) const;
    [[nodiscard]] Duration cpu_in_all() const;

    Duration delay_;
    Duration jitter_;
    std::vector<std::unique_ptr<Station>> stations_;  // By address, from `own_address`.
    Duration cpu_before_{};
    std::vector<clockid_t> carriers_clocks_;
    std::vector<std::jthread> carriers_;
};

}  // namespace headroom::bench
