#include "bench/fixture.h"

namespace headroom::bench {
namespace {

using testing::HasSubstr;

TEST_F(Bench, PlaysANamedWorkloadAndKeepsAHistoryThatAuditsAgain) {
    const auto report = bench(fmt::format("peak {} --seconds 2 --history kept", small));
    EXPECT_NEAR(report.at("orders"), 8000, 500);
    EXPECT_GT(report.at("approved"), 4000);
    EXPECT_GT(report.at("fills"), 100);
    EXPECT_TRUE(report.at("floor_late_ppm").is_number());
    EXPECT_EQ(report.at("settings").at("round_trip_min_us"), 10);
    EXPECT_EQ(report.at("settings").at("links"), "shared memory");
    EXPECT_TRUE(report.at("failover_ms_max").is_null());
    const auto& cores = report.at("cores_used");
    for (const char* role : {"agents", "checks", "leaders", "keepers", "relays", "exchanges"}) {
        EXPECT_GT(cores.at(role), 0) << role;
        EXPECT_LT(cores.at(role), 3.1) << role;
    }
    EXPECT_EQ(report.at("risk_cores"), cores.at("risk").get<double>());
    const auto& leaders = report.at("turns").at("leaders");
    EXPECT_GT(leaders.at("waits_us").at("turn").at("max"), 0);
    EXPECT_GT(leaders.at("jobs").at("look").at("per_s"), 0);
    EXPECT_GT(leaders.at("sent").at("103 to gateway").at("bytes_per_s"), 0);
    EXPECT_GT(report.at("turns").at("agents").at("received").at("103").at("per_s"), 0);
    EXPECT_EQ(shell("headroom audit kept"), 0) << text_of("output");
}

TEST_F(Bench, MakesNoPipeWhenToldToUseSockets) {
    const std::string script = fmt::format(R"sh(
        headroom bench peak {} --seconds 3 --sockets --report report.json >said & bench=$!
        while kill -0 $bench && ! grep -q Playing said; do sleep 0.1; done
        for node in $(cat /proc/$bench/task/*/children); do cat /proc/$node/maps; done >maps
        wait $bench)sh",
                                           small);
    ASSERT_EQ(shell(script), 0) << text_of("output");
    EXPECT_THAT(text_of("maps"), HasSubstr("rings/gateway-2"));
    EXPECT_THAT(text_of("maps"), testing::Not(HasSubstr("headroom-pipe")));
    const auto report = nlohmann::json::parse(text_of("report.json"));
    EXPECT_EQ(report.at("settings").at("links"), "sockets");
    EXPECT_GT(report.at("approved"), 4000);
}

TEST_F(Bench, ReplaysAFolderWithBadOrdersRetriesAndADeadGateway) {
    write_tiny_firm();
    write_orders(
        "100000,0,ann,ACME,buy,5,100,1000,5,1\n"
        "200000,2,nobody,ACME,buy,5,100,1000,0,\n"
        "300000,0,ann,ACME,buy,0,100,1000,0,\n"
        "400000,0,ann,ACME,buy,500,,1000,0,\n"
        "2000000,1,ann,ACME,buy,1,100,1000,0,\n");
    write("day/faults.csv", "time_us,action,node\n0,kill,gateway:1\n2500000,start,gateway:3\n");
    const auto report = bench("day --gateways 2 --config tiny.toml");
    EXPECT_EQ(report.at("orders"), 6);
    EXPECT_EQ(report.at("fills"), 1);
    EXPECT_EQ(report.at("reasons").at("unknown_account"), 1);
    EXPECT_EQ(report.at("reasons").at("invalid_order"), 1);
    EXPECT_EQ(report.at("reasons").at("gateway_down"), 1);
}

TEST_F(Bench, ReplaysAnAmendInPlaceOfItsOrder) {
    write_tiny_firm();
    write("day/orders.csv",
          "time_us,gateway,account,symbol,side,quantity,price,life_us,fill_quantity,handle,amend\n"
          "100000,0,ann,ACME,buy,1,100,2000000,1,7,\n"
          "200000,0,ann,ACME,buy,2,100,2000000,2,7,1\n"
          "3000000,0,ann,ACME,buy,1,100,1000,0,,\n");
    const auto report = bench("day --config tiny.toml");
    EXPECT_EQ(report.at("approved"), 3);
    EXPECT_EQ(report.at("fills"), 1);
}

TEST_F(Bench, WritesTheAmendsOfFullToItsFolder) {
    ASSERT_EQ(shell(fmt::format("headroom generate full day {} --seconds 1", small)), 0);
    EXPECT_THAT(text_of("day/orders.csv"), HasSubstr("fill_quantity,handle,amend\n"));
    EXPECT_THAT(text_of("day/orders.csv"), HasSubstr(",1,1\n"));
}

TEST_F(Bench, RefusesABadFolderBeforeStartingAnything) {
    write_tiny_firm();
    write_orders("5,0,ann,ACME,buy,5,100,1000,0,\n6,0,ann,ACME,hold,5,100,1000,0,\n");
    EXPECT_EQ(shell("headroom bench day --report report.json"), 1);
    EXPECT_THAT(text_of("output"), HasSubstr("orders.csv, line 3"));
    EXPECT_FALSE(fs::exists(folder_ / "report.json"));
}

}  // namespace
}  // namespace headroom::bench
