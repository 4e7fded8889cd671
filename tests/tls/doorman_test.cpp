#include "frontend/doorman.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "runtime/clock.h"
#include "support/results.h"

namespace headroom::frontend {
namespace {

using runtime::TlsContext;
using testing::ElementsAre;
using testing::HasSubstr;

class AtTheDoor : public testing::Test, private Service {
protected:
    client::Socket call(Duration patience = 600s) {
        std::array<int, 2> pair{-1, -1};
        socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data());
        doorman.admit({client::Socket(Descriptor(pair[0])), *this, runtime::now() + patience});
        return client::Socket(Descriptor(pair[1]));
    }
    void shake_hands(const runtime::TlsKey& key, std::size_t outcomes) {
        client::Socket socket = call();
        socket.stream().start_tls(TlsContext::keyed_client(key));
        EXPECT_TRUE(support::eventually([&] {
            Buffer nothing;
            std::ignore = socket.send(nothing) && socket.receive();
            return has(outcomes);
        }));
    }
    bool has(std::size_t outcomes) {
        doorman.on_ready(0);
        return complaints.size() >= outcomes;
    }

    std::vector<std::string> complaints;
    Doorman doorman{TlsContext::keyed_server({7}), 2,
                    [this](Doorman::Visitor& visitor) { complaints.push_back(visitor.complaint); }};

private:
    std::unique_ptr<Session> accept(Instant /*now*/) override { return nullptr; }
};

TEST_F(AtTheDoor, OnlyTheRightKeyGetsInAndAHangUpIsNoNews) {
    call();
    shake_hands({8}, 1);
    shake_hands({7}, 2);
    EXPECT_THAT(complaints, ElementsAre(HasSubstr("handshake failed"), ""));
}

TEST_F(AtTheDoor, ASilentCallerIsTurnedAwayAtItsDeadline) {
    client::Socket silent = call(1ms);
    ASSERT_TRUE(support::eventually([&] { return has(1); }));
    EXPECT_THAT(complaints, ElementsAre(HasSubstr("did not set up TLS")));
    EXPECT_FALSE(silent.receive());
}

TEST_F(AtTheDoor, TheOldestCallerMakesRoom) {
    client::Socket oldest = call();
    client::Socket next = call();
    shake_hands({7}, 2);
    EXPECT_THAT(complaints, ElementsAre(HasSubstr("too many"), ""));
    EXPECT_FALSE(oldest.receive());
    EXPECT_TRUE(next.receive());
}

}  // namespace
}  // namespace headroom::frontend
