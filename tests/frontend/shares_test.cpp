// What the clients of a gateway draw on together, no one of them can use up.
#include <gmock/gmock.h>

#include "frontend/binary_service.h"
#include "frontend/conversation.h"
#include "frontend/scripted_backend.h"

namespace headroom::frontend {
namespace {

class Sharing : public testing::Test {
protected:
    // Null if the login is refused.
    std::unique_ptr<Session> log_in(std::size_t who) {
        using namespace client;
        auto session = service->accept({});
        Bytes in = session->output;
        Buffer login;
        take_frame<Greeting>(in, [&](const Greeting& greeting) {
            const Credentials& client = test_clients[who];
            put_frame(login, Login{.proof = prove(greeting.nonce, client.name, client.secret),
                                   .name = client.name});
        });
        session->on_input({}, in = login);
        return session->ended ? nullptr : std::move(session);
    }
    std::vector<std::unique_ptr<Session>> take_all(std::size_t who) {
        std::vector<std::unique_ptr<Session>> sessions;
        while (auto session = log_in(who)) sessions.push_back(std::move(session));
        return sessions;
    }

    ScriptedBackend backend{101};
    Switchboard switchboard{backend, test_clients.size()};
    std::vector<Permit> permits{{test_clients[0], backend}, {test_clients[1], backend}};
    std::unique_ptr<Service> service = make_binary_service(switchboard, permits);
};

TEST_F(Sharing, AClientThatTakesAllItCanLeavesConnectionsForAnother) {
    const auto greedy = take_all(0);
    EXPECT_EQ(greedy.size(), 6);
    EXPECT_EQ(take_all(1).size(), 2);
}

TEST_F(Sharing, AGatewaysOnlyClientMayHaveThemAll) {
    Switchboard own(backend, 1);
    Listener trader;
    std::size_t joined = 0;
    while (own.join(trader, permits[0])) ++joined;
    EXPECT_EQ(joined, backend.connections_max());
}

TEST_F(Sharing, IdleConversationsMakeWayForAnyProtocolAndTheBiggestHolderLosesFirst) {
    log_in(1);
    const Connection resumable = *backend.open.begin();
    for (int count = 0; count < 100; ++count) ASSERT_TRUE(log_in(0));
    Listener fix_session;
    EXPECT_TRUE(switchboard.join(fix_session, permits[0]));
    EXPECT_TRUE(backend.open.contains(resumable));
}

TEST_F(Sharing, AFloodOfMadeUpTokensHoldsUpNoOtherCancel) {
    Conversation conversation(switchboard, permits[1]);
    ASSERT_TRUE(conversation.join());
    conversation.submit({.id = {conversation.connection(), 1}, .quantity = 1}, {});
    const auto cancel_foreign = [&](Permit& permit, std::uint64_t serial) {
        return switchboard.cancel_foreign(permit, {Incarnation{7}, serial}, AccountId{0},
                                          std::nullopt);
    };
    std::uint64_t serial = 0;
    while (cancel_foreign(permits[0], ++serial) == Reason::none) continue;
    EXPECT_EQ(cancel_foreign(permits[1], serial), Reason::none);
    EXPECT_EQ(switchboard.cancel(permits[1], backend.token(1)), Reason::none);
    switchboard.poll();
    EXPECT_EQ(backend.cancelled.front(), backend.token(1));
}

}  // namespace
}  // namespace headroom::frontend
