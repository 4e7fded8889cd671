#include "config/free_ports.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <fstream>
#include <thread>

namespace headroom::config {
namespace {

TEST(Ports, APickedRangeLiesBelowTheEphemeralOnes) {
    bool has_own_network = false;
    std::jthread([&] {
        has_own_network =
            unshare(CLONE_NEWNET) == 0 &&
            (std::ofstream("/proc/sys/net/ipv4/ip_local_port_range") << "8192 60000").flush();
        for (int left = 20; has_own_network && left > 0; --left) {
            ClusterFile file;
            file.host = "0.0.0.0";  // Loopback is down here.
            const auto claim = pick_ports(file);
            ASSERT_TRUE(claim) << claim.error();
            EXPECT_LE(file.base_port + 1024, 8192);
        }
    }).join();
    if (!has_own_network) GTEST_SKIP() << "this user can't make a network namespace";
}

}  // namespace
}  // namespace headroom::config
