#include "frontend/server.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "frontend/scripted_backend.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::frontend {
namespace {

// It echoes one byte a turn.
struct Echo final : Service {
    struct Slow final : Session {
        explicit Slow(Echo& echo) : echo(echo) {}
        ~Slow() override { echo.has_ended = true; }
        bool on_input(Instant /*now*/, Bytes& in) override {
            if (in.empty()) return false;
            output.push_back(in.front());
            in = in.subspan(1);
            ++echo.taken;
            return true;
        }
        void on_tick(Instant /*now*/) override {}
        [[nodiscard]] bool logged_in() const override { return true; }

        Echo& echo;
    };
    std::unique_ptr<Session> accept(Instant /*now*/) override {
        return std::make_unique<Slow>(*this);
    }

    std::size_t taken = 0;
    bool has_ended = false;
};

TEST(Server, ServesWhatAClientSentBeforeItClosed) {
    ScriptedBackend backend{101};
    Switchboard switchboard{backend, 1};
    Echo echo;
    Server server(switchboard);
    runtime::Address address;
    address.port = server.listen(address, echo).value();
    const Buffer requests(100);
    {
        const Descriptor client = runtime::begin_dial(runtime::resolve(address).value());
        pollfd wait{client.get(), POLLOUT, 0};
        ASSERT_EQ(::poll(&wait, 1, 20'000), 1);
        ASSERT_EQ(::write(client.get(), requests.data(), requests.size()), requests.size());
    }
    for (const Instant end = runtime::now() + 20s; !echo.has_ended && runtime::now() < end;) {
        server.turn(1ms);
    }
    EXPECT_TRUE(echo.has_ended);
    EXPECT_EQ(echo.taken, requests.size());
}

}  // namespace
}  // namespace headroom::frontend
