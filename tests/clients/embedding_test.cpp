// A gateway in a process that forks, lacks its standard error, has no prices, or stops.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <fstream>

#include "clients/live_cluster.h"
#include "headroom/gateway.h"
#include "operate/changes.h"
#include "venue/control.h"

namespace headroom::frontend {
namespace {

constexpr AccountId account{0};
constexpr InstrumentId instrument{4};

class Embedding : public testing::Test, public ClientListener {
protected:
    GatewayOptions options() const { return {cluster.nodes->file().path, 2}; }
    Token rest(Handling handling = {}) {
        client.emplace(
            ClientOptions{
                {cluster.options.gateways[0]}, cluster.options.name, cluster.options.secret},
            *this);
        EXPECT_TRUE(client->wait_until_connected(30s));
        EXPECT_TRUE(eventually([&] {
            if (client->unsettled() == 0 && saved == Token{}) {
                std::ignore = client->submit({.account = account,
                                              .instrument = instrument,
                                              .quantity = 1,
                                              .handling = handling},
                                             500ms);
            }
            client->poll(5ms);
            return saved != Token{} && resting() == 1;
        }));
        return saved;
    }
    std::uint64_t resting() {
        std::uint64_t orders = 0;
        for (const NodeId exchange : cluster.nodes->file().nodes(Role::exchange)) {
            const auto view = cluster.nodes->client().ask<venue::ExchangeView>(
                std::vector{exchange}, venue::ExchangeControl{.id = ++queries}, 10s,
                [&](const venue::ExchangeView& each) { return each.id == queries; });
            orders += view.value().message.open_orders;
        }
        return orders;
    }
    void on_acknowledged(const Order& /*order*/, const Answer& answer) override {
        saved = answer.token;
    }

    LiveCluster cluster;
    std::optional<Client> client;
    Token saved;
    std::uint64_t queries = 0;
};

TEST_F(Embedding, AForkedChildIsRefusedAndNoFileTakesThePlaceOfAClosedStream) {
    ::close(STDIN_FILENO);
    Gateway gateway(options());
    EXPECT_EQ(std::filesystem::read_symlink("/proc/self/fd/0"), "/dev/null");
    ASSERT_TRUE(gateway.wait_until_ready(30s));

    const Order order{.id = {gateway.open_connection().value(), 1},
                      .account = account,
                      .instrument = instrument,
                      .quantity = 1};
    const pid_t child = ::fork();
    if (child == 0) {
        const bool is_refused = gateway.check(order).reason == Reason::gateway_down &&
                                !gateway.cancel({}) && !gateway.ready();
        ::_exit(is_refused ? 0 : 1);
    }
    int status = -1;
    ASSERT_EQ(::waitpid(child, &status, 0), child);
    EXPECT_EQ(status, 0);
    EXPECT_NE(gateway.check(order).reason, Reason::gateway_down);
}

TEST_F(Embedding, AGatewayThatStartsWithoutPricesTakesCancels) {
    const Token token = rest();
    must(cluster.nodes->stop("feed:0"));
    must(cluster.nodes->stop("gateway:0"));
    cluster.start_gateway(0);
    ASSERT_TRUE(eventually([&] { return client->poll(5ms), client->cancel(token, account); }));
    EXPECT_TRUE(eventually([&] { return client->poll(5ms), resting() == 0; }));
}

// It is done by the time that the process has ended, as the exchanges may be stopped next.
TEST_F(Embedding, AGatewayThatStopsCancelsWhatWasToGoWithItsConnections) {
    rest({.cancel_on_disconnect = true});
    must(cluster.nodes->stop("gateway:0"));
    EXPECT_EQ(resting(), 0U);
}

TEST_F(Embedding, AFormerNameIsNotFoundByARunningGatewayNorByOneThatStarts) {
    const std::string former = cluster::sample_reference().instrument(InstrumentId{0}).symbol;
    std::optional<Gateway> gateway(options());
    ASSERT_EQ(gateway->find_instrument(former), InstrumentId{0});
    operate::Session session = must(operate::Session::open(cluster.nodes->file()));
    const operate::Request rename{
        "rename",
        {{"symbol", former}, {"new_symbol", "RENAMED"}, {"who", "tester"}, {"why", "test"}}};
    ASSERT_EQ(must(perform_change(session, rename, 30s)).receipt.state, CommandState::in_force);
    EXPECT_TRUE(eventually([&] { return !gateway->find_instrument(former); }));

    gateway.emplace(options());
    EXPECT_EQ(gateway->find_instrument(former), std::nullopt);
    EXPECT_EQ(gateway->find_instrument("RENAMED"), InstrumentId{0});
}

}  // namespace
}  // namespace headroom::frontend
