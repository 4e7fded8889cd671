#include "cluster/child.h"
#include "cluster/probes.h"
#include "cluster/rig.h"
#include "config/files.h"
#include "protocol/exchange.h"
#include "runtime/socket.h"
#include "venue/control.h"
#include "venue/script.h"

#include <fstream>

namespace headroom::cluster {
namespace {

struct Local : ClusterTest {
    Local() { create({.etcd_members = 0}); }
};

TEST_F(Local, PausesKillsAndRestartsANode) {
    const NodeId relay{Role::prices, 1};
    // The starting thread ends at once, which must not take the child with it.
    std::thread([&] { start({"prices:3"}); }).join();
    ASSERT_TRUE(answers(relay));
    must(cluster_->pause("prices:1"));
    EXPECT_FALSE(answers(relay, 200ms));
    must(cluster_->resume("prices:1"));
    EXPECT_TRUE(answers(relay));
    must(cluster_->kill("prices:1"));
    EXPECT_EQ(cluster_->pid("prices:1"), 0);
    start({"prices:1"});
    EXPECT_TRUE(answers(relay));
    must(cluster_->check_children());
}

TEST_F(Local, ANodesTableOfDescriptorsNeedNotGrowWhileItServes) {
    start({"prices:1"});
    ASSERT_TRUE(answers({Role::prices, 1}));
    std::ifstream status(fmt::format("/proc/{}/status", cluster_->pid("prices:1")));
    int size = 0;
    for (std::string word; size == 0 && status >> word;) {
        if (word == "FDSize:") status >> size;
    }
    EXPECT_GE(size, 1024);
}

TEST_F(Local, RollsBackAndWipesADisk) {
    const config::Path note = cluster_->file().disk_folder("risk:0") / "note";
    must(config::replace_file(note, "older", config::Readers::owner));
    start({"risk:0"});
    must(cluster_->snapshot("risk:0"));
    EXPECT_TRUE(answers({Role::risk, 0}));
    must(config::replace_file(note, "newer", config::Readers::owner));
    must(cluster_->rollback("risk:0"));
    EXPECT_EQ(cluster_->pid("risk:0"), 0);
    EXPECT_EQ(must(config::read_file(note)), "older");
    must(cluster_->wipe("risk:0"));
    EXPECT_FALSE(exists(note));
}

TEST_F(Local, QuotesTheLogOfANodeThatFails) {
    must(config::replace_file(cluster_->file().disk_folder("exchange:0") / "books", "?",
                              config::Readers::owner));
    start({"exchange:0"});
    EXPECT_THAT(error_of(cluster_->wait_opened(60s)), HasSubstr("books: is damaged"));
}

// A long list of listings keeps the FIX port shut after the gateway's node is ready.
TEST_F(Local, GatewaysAreReadyOnlyOnceTheyTakeClients) {
    must(config::replace_file(folder_ / "listings.csv", "symbol\n" + std::string(8 << 20, '\n'),
                              config::Readers::owner));
    must(cluster_->start_all({"gateway"}));
    must(cluster_->wait_opened(120s));
    must(cluster_->start_all());
    must(cluster_->wait_gateways_ready(120s));
    for (const NodeId gateway : cluster_->file().nodes(Role::gateway)) {
        EXPECT_TRUE(runtime::is_listening(cluster_->file().binary_address(gateway.index)));
        EXPECT_TRUE(runtime::is_listening(cluster_->file().fix_address(gateway.index)));
    }
}

TEST_F(Local, RefusesUnknownNames) {
    EXPECT_THAT(error_of(cluster_->kill("keeper")), HasSubstr("not a node's name"));
    EXPECT_THAT(error_of(cluster_->kill("etcd:0")), HasSubstr("no etcd nodes"));
}

TEST_F(Local, AKilledExchangeKeepsItsOrdersAndFills) {
    const NodeId exchange{Role::exchange, 0};
    const auto view = [&] {
        const auto reply =
            cluster_->client().ask<venue::ExchangeView>({exchange}, venue::ExchangeControl{}, 30s);
        return reply ? reply->message : venue::ExchangeView{};
    };
    const OrderRequest resting{.serial = 1, .price = price_near(100), .quantity = 5};
    OrderRequest filling = resting;
    filling.serial = 2;
    filling.venue_data = venue::fill_after(0, 5);
    start({"exchange:0"});
    ASSERT_TRUE(cluster_->client().ask<ReportBatch>(
        {exchange}, OrderBatch{.login = make_incarnation(0, 3, 0), .requests = {resting, filling}},
        30s));
    ASSERT_TRUE(eventually([&] { return view().fills == 1; }));

    for (const auto end : {&LocalCluster::kill, &LocalCluster::stop, &LocalCluster::kill}) {
        must(std::invoke(end, *cluster_, "exchange:0"));
        start({"exchange:0"});
        const venue::ExchangeView after = view();
        EXPECT_EQ(after.open_orders, 1U);
        EXPECT_EQ(after.fills, 1U);
        EXPECT_EQ(after.drop_backlog, 1U);
    }
}

TEST_F(ClusterTest, ACutLeaderIsReplacedWhileEtcdIsDown) {
    create({});
    must(cluster_->start_all({"etcd"}));
    must(cluster_->wait_opened(120s));
    must(cluster_->wait_gateways_ready(120s));
    const std::string first = must(cluster_->resolve("ledger:leader"));
    const std::uint64_t epoch = must(cluster_->view({0}, 30s)).epoch;
    must(cluster_->cut(first));
    EXPECT_TRUE(eventually([&] {
        const auto reply = ask_shard(cluster_->client(), cluster_->file(), {0}, 1s);
        return reply && reply->message.epoch > epoch && node_name(reply->from) != first;
    }));
    must(cluster_->heal(first));
    must(cluster_->wait_gateways_ready(120s));
}

TEST(Child, DiesWithTheThreadThatStartedIt) {
    Child child;
    std::thread([&] { child = must(Child::start({.command = {"sleep", "600"}})); }).join();
    EXPECT_TRUE(eventually([&] { return child.ending() == "died of signal 9"; }));
}

}  // namespace
}  // namespace headroom::cluster
