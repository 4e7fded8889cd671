// Runs through real sockets, standalone gateways and adapters.
#include <numeric>

#include "bench/fixture.h"
#include "bench/layout.h"
#include "cluster/sample.h"
#include "fix_codec/tags.h"
#include "outside/fix_session.h"
#include "runtime/socket.h"

namespace headroom::bench {
namespace {

// How many each gateway and each adapter get. No two parts may share one.
std::pair<std::size_t, std::size_t> cores_of_32(std::uint32_t gateways, std::uint32_t adapters) {
    std::vector<int> cpus(32);
    std::iota(cpus.begin(), cpus.end(), 0);
    config::ClusterFile file;
    file.settings.topology.gateways = gateways;
    file.settings.topology.exchanges = adapters;
    CoreWishes wishes = with_needs({}, file);
    CorePlan plan = plan_cores(cpus, std::vector<std::uint64_t>(gateways), wishes);
    const WaysPlan ways = plan_ways({outside::Protocol::fix, true}, file, wishes, plan);
    place_on_cores(file, wishes, plan);
    std::vector<std::vector<int>> parts{ways.client_cpu,     ways.venue_cpu,
                                        plan.service_cpus,   file.cpus["lender"],
                                        file.cpus["leader"], file.cpus["keeper"]};
    for (const auto& [name, placement] : file.placements) parts.push_back(placement.cpus);
    std::vector<int> given;
    for (const auto& part : parts) given.insert(given.end(), part.begin(), part.end());
    std::ranges::sort(given);
    EXPECT_EQ(given, cpus);
    return {file.cpus_of("gateway:0").size(), file.cpus_of("exchange:0").size()};
}

TEST(WaysCores, SpareOnesGoToAdaptersAndThenToGateways) {
    EXPECT_THAT(cores_of_32(1, 1), testing::Pair(3, 2));
    EXPECT_THAT(cores_of_32(4, 4), testing::Pair(2, 2));
    EXPECT_THAT(cores_of_32(6, 4), testing::Pair(2, 1));
}

// It tells of one trade for each note, which is both its ExecID and its lots.
struct TradeTeller final : outside::FixSession::Owner {
    void on_message(const fix::Incoming& /*message*/) override {}
    char write(std::uint32_t note, fix::Body& body) override {
        if (is_flagged) body.add(fix::tag::poss_resend, 'Y');
        body.add(fix::tag::cl_ord_id, std::string_view("0-1"));
        body.add(fix::tag::exec_type, 'F');
        body.add(fix::tag::exec_id, std::to_string(note));
        body.add(fix::tag::last_qty, std::to_string(note));
        return '8';
    }

    bool is_flagged = false;
    outside::FixSession session{"HEADROOM0", "ann", *this};
};

TEST(FixCaller, DropsOnlyARepeatOfATradeThatIsFlagged) {
    const Descriptor listener = support::must(runtime::listen_on({"127.0.0.1", 0}));
    const Reference reference = cluster::sample_reference();
    const std::array<workload::ScheduledOrder, 1> orders{};
    const auto caller = outside::make_fix_caller(
        {.orders = orders,
         .reference = reference,
         .address = {"127.0.0.1", ntohs(runtime::bound_address(listener.get()).sin_port)},
         .login = {.name = "ann", .secret = "secret"}});
    TradeTeller gateway;
    const auto comes_to = [&](const std::function<bool()>& condition) {
        return support::eventually([&] {
            caller->turn(1);
            if (Descriptor called = runtime::accept_from(listener.get()))
                gateway.session.accept(client::Socket(std::move(called)));
            gateway.session.receive();
            gateway.session.flush();
            return condition();
        });
    };
    ASSERT_TRUE(comes_to([&] { return caller->is_up(); }));
    for (const auto& [trade, is_flagged] :
         {std::pair{1, false}, {1, true}, {10, false}, {10, false}, {100, true}}) {
        gateway.is_flagged = is_flagged;
        gateway.session.send(trade);
    }
    ASSERT_TRUE(comes_to([&] { return caller->lots_filled() >= 100; }));
    EXPECT_EQ(caller->lots_filled(), 121);
}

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
    if (report.at("ways").at("venue") != "fix") return;
    EXPECT_GT(report.at("relay").at("check_ns").at("p50"), 0);
}
INSTANTIATE_TEST_SUITE_P(Ways, BenchVia,
                         testing::Values("--via binary --tls", "--via fix --venue fix --tls"));

// Nothing can be saved for a tenth of a second, so only the venue remembers its orders.
TEST_F(Bench, LosingAGatewayAndItsAdapterAheadOfTheirSavesDoublesNoOrderAndHidesNoFill) {
    write("faults.csv",
          "time_us,action,node\n"
          "1900000,kill,keeper:0\n1900000,kill,keeper:1\n"
          "2000000,wipe,exchange:0\n2000000,wipe,gateway:0\n"
          "2050000,start,keeper:0\n2050000,start,keeper:1\n"
          "4000000,start,gateway:0\n4000000,start,exchange:0\n");
    const auto report = bench(
        "peak --via fix --venue fix --failover --gateways 2 --exchanges 1 --shards 1 "
        "--accounts 200 --rate 3000 --tick-rate 2000 --seconds 6 --faults faults.csv");
    EXPECT_GT(report.at("fills"), 0);
}

}  // namespace
}  // namespace headroom::bench
