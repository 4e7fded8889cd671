// Runs through real sockets, standalone gateways and adapters.
#include "bench/fixture.h"

namespace headroom::bench {
namespace {

class BenchVia : public Bench, public testing::WithParamInterface<const char*> {};

TEST_P(BenchVia, PlaysBadOrdersRetriesAnAmendAndADeadGateway) {
    write_tiny_firm();
    write("day/orders.csv",
          "time_us,gateway,account,symbol,side,quantity,price,life_us,fill_quantity,retries,handle,"
          "amend\n"
          "100000,0,ann,ACME,buy,3,100,1000,3,1,,\n"
          "100000,0,ann,ACME,buy,1,100,60000000,0,,7,\n"
          "200000,0,nobody,ACME,buy,5,100,1000,0,,,\n"
          "300000,0,ann,ACME,buy,0,100,1000,0,,,\n"
          "1500000,0,ann,ACME,buy,2,100,1000,2,,7,1\n"
          "2000000,1,ann,ACME,buy,1,100,1000,0,,,\n");
    write("day/faults.csv", "time_us,action,node\n0,kill,gateway:1\n3000000,start,gateway:1\n");
    const auto report = bench(fmt::format("day --config tiny.toml {}", GetParam()));
    EXPECT_EQ(report.at("orders"), 7);
    EXPECT_EQ(report.at("approved"), 4);
    EXPECT_EQ(report.at("fills"), 2);
    for (const char* reason : {"unknown_account", "invalid_order", "gateway_down"})
        EXPECT_EQ(report.at("reasons").at(reason), 1) << reason;
    EXPECT_EQ(report.at("not_at_venue"), 0);
    EXPECT_GT(report.at("to_venue_ns").at("p50"), 0);
    EXPECT_GT(report.at("echo").at("check_ns").at("p50"), 0);
}
INSTANTIATE_TEST_SUITE_P(Ways, BenchVia,
                         testing::Values("--via binary --tls", "--via fix --venue fix --tls"));

}  // namespace
}  // namespace headroom::bench
