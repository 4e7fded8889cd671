#include "bench/fixture.h"
#include "bench/tunnel.h"

namespace headroom::bench {
namespace {

TEST(Tunnel, PassesOnePacketAtATimeAndLargeOnesTakeLonger) {
    Tunnel tunnel(1000);
    const Instant start{1s};
    EXPECT_EQ(tunnel.pass(start, 0), start + 1ms);
    EXPECT_EQ(tunnel.pass(start, 8192), start + 4ms);
    EXPECT_EQ(tunnel.pass(start + 1s, 0), start + 1001ms);
    tunnel.stall(start + 2s, 30ms);
    EXPECT_EQ(tunnel.pass(start + 2010ms, 0), start + 2031ms);
    EXPECT_EQ(Tunnel(0).pass(start, 60'000), start);
}

class MockMachines : public Bench {
protected:
    void SetUp() override {
        Bench::SetUp();
        if (shell("test -r /dev/net/tun -a -w /dev/net/tun && (unshare -n true || unshare -rn "
                  "true)") != 0)
            GTEST_SKIP() << "this user can't make a network namespace with a TUN device";
    }
};

TEST_F(MockMachines, DelayPacketsAndARestartedNodeFindsItsMachine) {
    write("faults.csv",
          "time_us,action,node\n500000,kill,ledger:leader\n1500000,start,ledger:leader\n");
    const auto report = bench(fmt::format(
        "peak {} --seconds 2 --faults faults.csv --mock-machines --round-trip-ms 3", small));
    EXPECT_GT(report.at("approved"), 0);
    EXPECT_GT(report.at("failover_ms_max"), 0);
    const auto& links = report.at("links");
    EXPECT_GE(links.at("ledger_round_trip_us").at("min"), 3000);
    EXPECT_EQ(links.at("floor_trip_us"), 3000);
    EXPECT_GT(links.at("per_s_by_role").at("gateway").at("packets_in").at("mean"), 0);
}

// Written in every turn, an exchange's six links take about 3,000 packets a second.
TEST_F(MockMachines, LinksWithQueuesAreWrittenLessOften) {
    const auto report = bench(
        "peak --gateways 3 --accounts 200 --rate 12000 --tick-rate 100 --seconds 2 "
        "--mock-machines --round-trip-ms 2 --jitter-ms 16");
    const auto& exchange = report.at("links").at("per_s_by_role").at("exchange");
    EXPECT_LT(exchange.at("packets_out").at("max"), 2300);
    EXPECT_GT(report.at("fills"), 0);
}

TEST_F(MockMachines, AStallMakesOrdersLateAndIsNoOutage) {
    const auto report =
        bench(fmt::format("peak {} --seconds 2 --mock-machines --stall-rate 3", small));
    EXPECT_GT(report.at("answer_ns").at("max"), 30e6);
    EXPECT_FALSE(report.at("reasons").contains("gateway_down"));
}

}  // namespace
}  // namespace headroom::bench
