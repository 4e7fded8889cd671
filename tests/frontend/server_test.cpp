#include "frontend/server.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include "frontend/scripted_backend.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::frontend {
namespace {

// It echoes one byte a turn.
struct Echo final : Service {
    struct Slow final : Session {
        explicit Slow(Echo& echo) : echo(echo) {
            wants_receipts = true;
            echo.session = this;
        }
        ~Slow() override {
            echo.has_ended = true;
            echo.is_aborted = is_aborted;
            echo.unconfirmed = unconfirmed + output.size();
        }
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
    bool is_aborted = false;
    Session* session = nullptr;
    std::size_t unconfirmed = 0;  // At its end.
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

TEST(Server, WithNoDescriptorToSpareSleepsAndAcceptsOnceItHasOne) {
#ifdef __SANITIZE_ADDRESS__
    GTEST_SKIP() << "the sanitizer needs a pipe to check a virtual call";
#endif
    ScriptedBackend backend{101};
    Switchboard switchboard{backend, 1};
    Echo echo;
    Server server(switchboard);
    runtime::Address address;
    address.port = server.listen(address, echo).value();
    const Descriptor client = runtime::begin_dial(runtime::resolve(address).value());
    pollfd wait{client.get(), POLLOUT, 0};
    ASSERT_EQ(::poll(&wait, 1, 20'000), 1);
    rlimit usual{};
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
    const rlimit none{0, usual.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
    int turns = 0;
    for (const Instant end = runtime::now() + 100ms; runtime::now() < end; ++turns)
        server.turn(20ms);
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
    EXPECT_LT(turns, 50);
    EXPECT_EQ(echo.session, nullptr);
    for (const Instant end = runtime::now() + 20s; echo.session == nullptr && runtime::now() < end;)
        server.turn(1ms);
    EXPECT_NE(echo.session, nullptr);
}

class Receipts : public testing::Test {
protected:
    Receipts() {
        runtime::Address address;
        address.port = server_.listen(address, echo_).value();
        client_ = runtime::begin_dial(runtime::resolve(address).value());
        until([&] { return echo_.session != nullptr; });
    }
    void until(const std::function<bool()>& done) {
        for (const Instant end = runtime::now() + 20s; !done() && runtime::now() < end;) {
            server_.turn(1ms);
        }
        ASSERT_TRUE(done());
    }

    ScriptedBackend backend_{101};
    Switchboard switchboard_{backend_, 1};
    Echo echo_;
    Server server_{switchboard_};
    Descriptor client_;
};

TEST_F(Receipts, WhatIsSentToAClientThatHasClosedStaysUnconfirmed) {
    echo_.session->output.resize(100);
    until([&] { return echo_.session->output.empty() && echo_.session->unconfirmed == 0; });
    client_ = {};
    echo_.session->output.resize(7);
    until([&] { return echo_.has_ended; });
    EXPECT_EQ(echo_.unconfirmed, 7);
}

TEST_F(Receipts, SoDoesWhatTheKernelHasTakenButNotDelivered) {
    constexpr std::size_t bytes = 15 << 20;
    echo_.session->output.resize(bytes);
    echo_.session->ended = echo_.session->lingers = true;
    until([&] { return echo_.has_ended; });
    int arrived = 0;
    ASSERT_EQ(::ioctl(client_.get(), FIONREAD, &arrived), 0);
    EXPECT_GE(echo_.unconfirmed, bytes - arrived);
}

TEST_F(Receipts, AClientThatEndsWithInputUnreadHasAborted) {
    echo_.session->output.resize(100);
    until([&] { return echo_.session->output.empty() && echo_.session->unconfirmed == 0; });
    client_ = {};
    until([&] { return echo_.has_ended; });
    EXPECT_TRUE(echo_.is_aborted);
}

TEST_F(Receipts, OneThatHasReadItAllHasNot) {
    client_ = {};
    until([&] { return echo_.has_ended; });
    EXPECT_FALSE(echo_.is_aborted);
}

}  // namespace
}  // namespace headroom::frontend
