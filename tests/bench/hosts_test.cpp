#include <set>

#include "bench/fixture.h"
#include "bench/spread.h"

namespace headroom::bench {
namespace {

using testing::HasSubstr;

// Addresses of loopback stand for machines. They come from this process's number, so that two
// runs of the test don't meet.
std::string on_hosts(int count) {
    std::string names;
    for (int host = 1; host <= count; ++host) {
        names += fmt::format(",127.{}.{}.{}", 1 + getpid() / 256 % 250, getpid() % 256, host);
    }
    return fmt::format("--hosts {} --secret key --waiting sleep", names.substr(1));
}

constexpr std::string_view make_key = "umask 077; printf %064d 1 >key; printf %064d 2 >other";

TEST_F(Bench, OneCommandOnEachMachineMakesOneRunWithItsFaults) {
    write("faults.csv",
          "time_us,action,node\n500000,kill,ledger:leader\n1500000,start,ledger:leader\n");
    const std::string flags = fmt::format(
        "peak {} --seconds 2 --faults faults.csv --centre-hosts 2 {}", small, on_hosts(4));
    ASSERT_EQ(shell(fmt::format("{}; for me in 1 2 3; do (headroom bench {} --me $me; echo $? "
                                ">rc$me) >said$me 2>&1 & done",
                                make_key, flags)),
              0);
    const auto report = bench(flags + " --me 0 --history kept");
    ASSERT_EQ(shell("until [ -s rc1 -a -s rc2 -a -s rc3 ]; do sleep 0.1; done; cat rc? said?"), 0);
    EXPECT_THAT(text_of("output"), testing::StartsWith("0\n0\n0\n"));

    EXPECT_NEAR(report.at("orders"), 8000, 500);
    EXPECT_GT(report.at("approved"), 4000);
    EXPECT_GT(report.at("failover_ms_max"), 0);
    EXPECT_EQ(report.at("machines").at(2).at("nodes"), nlohmann::json({"gateway:0", "gateway:2"}));
    EXPECT_LT(report.at("machines").at(2).at("clock_lead_ns").at(0), 0);
    EXPECT_GT(report.at("machines").at(2).at("clock_lead_ns").at(1), 0);
    EXPECT_GT(report.at("cores_used").at("agents"), 0);
    EXPECT_GT(report.at("links").at("ledger_round_trip_us").at("p50"), 0);
    EXPECT_GE(report.at("links").at("floor_trip_us"),
              report.at("links").at("idle_round_trip_us").at("p50"));
    EXPECT_EQ(shell("headroom audit kept --export-csv csv && cat csv/faults.csv | wc -l"), 0);
    EXPECT_THAT(text_of("output"), testing::EndsWith("\n3\n"));
}

TEST_F(Bench, MachinesThatDisagreeSaySoBeforeAnythingStarts) {
    EXPECT_EQ(shell(fmt::format(R"sh({0}
        headroom bench peak {1} {2} --me 0 >first 2>&1 &
        mkdir wrong; cp other wrong/key; (cd wrong; TMPDIR=. headroom bench peak {1} {2} --me 1)
        headroom bench peak {1} {2} --me 1 --seed 2
        wait $!)sh",
                                make_key, small, on_hosts(2))),
              1);
    EXPECT_THAT(text_of("output"), HasSubstr("has another --secret"));
    EXPECT_THAT(text_of("output"), HasSubstr("was given other flags"));
    EXPECT_THAT(text_of("first"), HasSubstr("was given other flags"));
}

TEST(Spread, GatewaysHaveMachinesOfTheirOwnAndCopiesAreApart) {
    HostOptions options{.secret = "key"};
    std::vector<Machine> machines;
    machines.reserve(70);
    for (int host = 0; host < 70; ++host) {
        machines.push_back({options.names.emplace_back(fmt::format("m{}", host)), 4});
    }
    config::ClusterFile file;
    Topology& topology = file.settings.topology;
    topology.gateways = 60;
    topology.shards = 4;
    topology.ledgers = 12;
    topology.keepers = 3;
    file.feeds = 2;
    place_on_hosts(file, options, machines, 0);
    const auto hosts_of = [&](const std::vector<NodeId>& nodes) {
        std::set<std::string> hosts;
        for (const NodeId node : nodes) hosts.insert(file.host_of(node_name(node)));
        return hosts.size();
    };
    EXPECT_EQ(hosts_of(file.nodes(Role::gateway)), 60);
    EXPECT_EQ(hosts_of(file.nodes(Role::feed)), 2);
    EXPECT_EQ(file.host_of("gateway:0"), "m10");
    EXPECT_EQ(hosts_of(file.nodes(Role::keeper)), 3);
    std::vector<NodeId> leaders;
    for (std::uint32_t shard = 0; shard < 4; ++shard) {
        EXPECT_EQ(hosts_of(file.replicas(shard)), 3);
        leaders.push_back(file.replicas(shard).front());
    }
    EXPECT_EQ(hosts_of(leaders), 4);
    EXPECT_TRUE(is_here(file, "feed:0"));

    options.centre = 5;
    file.placements.clear();
    place_on_hosts(file, options, machines, 0);
    EXPECT_EQ(hosts_of(leaders), 4);
    EXPECT_FALSE(is_here(file, "prices:0") || is_here(file, "prices:1"));
}

TEST(Spread, RiskWorkersShareMachinesOnlyWithStandbysIfThereAreEnough) {
    HostOptions options{.secret = "key"};
    std::vector<Machine> machines;
    machines.reserve(78);
    for (int host = 0; host < 78; ++host)
        machines.push_back({options.names.emplace_back(fmt::format("m{}", host)), 4});
    config::ClusterFile file;
    file.settings.topology = {.gateways = 60, .ledgers = 12, .exchanges = 4, .shards = 4};
    file.feeds = 2;
    file.consoles = file.settings.archivers = 0;
    place_on_hosts(file, options, machines, 0);
    const std::set<std::string> crowded{file.host_of("risk:0"), file.host_of("risk:1")};
    for (const Role role : {Role::feed, Role::prices, Role::keeper, Role::exchange}) {
        for (const NodeId node : file.nodes(role))
            EXPECT_FALSE(crowded.contains(file.host_of(node_name(node)))) << node_name(node);
    }
}

}  // namespace
}  // namespace headroom::bench
