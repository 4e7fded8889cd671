#include "bench/fixture.h"
#include "cluster/cpus.h"

namespace headroom::bench {
namespace {

using testing::HasSubstr;

TEST_F(Bench, KeepsEveryPromiseThroughAShortChaos) {
    const auto report = bench(fmt::format("chaos {} --seconds 8 --logs logs", small));
    if (HasFailure()) {
        shell("grep -hE ' (warning|alert): ' logs/*.log | sort");
        ADD_FAILURE() << "The nodes logged:\n" << text_of("output");
    }
    EXPECT_GT(report.at("approved"), 4000);
    EXPECT_TRUE(report.at("failover_ms_max").is_number());
}

// With fewer than eight cores the bench sets none aside, and so the ledgers see them all.
TEST_F(Bench, KeepsEveryPromiseWithAThreadForEachShard) {
    std::vector<int> cpus = cluster::allowed_cpus();
    if (cpus.size() < 4) GTEST_SKIP() << "a ledger takes no threads on so few cores";
    const std::vector<int> all = cpus;
    cpus.resize(std::min<std::size_t>(cpus.size(), 7));
    ASSERT_TRUE(cluster::run_on(cpus));
    const auto report =
        bench(fmt::format("chaos {} --seconds 8 --shards 3 --ledgers 3 --sockets", small));
    cluster::run_on(all);
    EXPECT_TRUE(report.at("turns").contains("fronts"));
    EXPECT_GT(report.at("approved"), 4000);
    EXPECT_TRUE(report.at("failover_ms_max").is_number());
}

TEST_F(Bench, LeavesNothingBehindWhenItIsKilled) {
    // The pipe stays open until the janitor has finished.
    shell(
        fmt::format("(headroom bench peak {} --seconds 30 & bench=$!; "
                    "while kill -0 $bench && ! ls scratch/*/cluster.toml; do sleep 0.1; done; "
                    "sleep 1; kill -9 $bench) | cat",
                    small));
    EXPECT_THAT(text_of("output"), HasSubstr("Starting"));
    for (const auto& process : fs::directory_iterator("/proc")) {
        EXPECT_THAT(text_of(process.path() / "cmdline"), testing::Not(HasSubstr(folder_.string())));
    }
}

TEST_F(Bench, PlaysInSeparatePartsThroughAGatewaysRestart) {
    write("cluster.toml",
          "[cluster]\nhistory_folder = 'history/centre'\nring_folder = "
          "'rings'\n[topology]\ngateways = 2\nconsoles = 0\n");
    write("script", R"sh(
        W="peak --accounts 100 --rate 2000 --tick-rate 2000 --seconds 4"
        headroom generate $W reference --gateways 2 || exit
        trap 'kill $players; headroom down' EXIT
        headroom up --except gateway,exchange,feed || exit
        T=$(($(date +%s) + 4)); W="$W --cluster cluster.toml --start-at $T"
        note() { echo $(($(date +%s%6N) - T * 1000000)),$1,gateway:1 >>faults.csv; }
        echo time_us,action,node >faults.csv
        play() { headroom play $1 $W --history history/$1 & players="$players $!"; }
        for node in feed:0 exchange:0 exchange:1 gateway:0 gateway:1; do play $node; done
        sleep 5; note kill; kill -9 $!; players=${players% *}; sleep 1; play gateway:1; note start
        headroom settle $W --history history/driver --faults faults.csv || exit
        headroom audit history --report report.json
    )sh");
    ASSERT_EQ(shell("sh script"), 0) << text_of("output");
    const auto report = nlohmann::json::parse(text_of("report.json"));
    EXPECT_NEAR(report.at("orders"), 8000, 500);
    EXPECT_GT(report.at("approved"), 2000);
    EXPECT_GT(report.at("reasons").at("gateway_down"), 0);
}

}  // namespace
}  // namespace headroom::bench
