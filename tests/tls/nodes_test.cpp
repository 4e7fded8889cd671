// Two loops on an address that is not loopback, with a relay between them that sees every byte.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <poll.h>

#include "runtime/handshake.h"
#include "runtime/rig.h"
#include "support/own_network.h"

namespace headroom::runtime {
namespace {

using support::eventually;
using support::far_host;
using support::must;
using testing::HasSubstr;

const bool has_own_network = support::enter_own_network();

constexpr std::string_view marker = "account A005 buys ACME";

Note marked(std::uint64_t number, std::size_t copies = 1) {
    Note note{number};
    for (std::size_t i = 0; i < copies; ++i) {
        note.filler.insert(note.filler.end(), marker.begin(), marker.end());
    }
    return note;
}

// It carries one call at a time.
class Relay {
public:
    Relay(const Address& own, const Address& target)
        : listener_(must(listen_on(own))),
          target_(must(resolve(target))),
          thread_([this](const std::stop_token& stop) {
              while (!stop.stop_requested()) carry(stop);
          }) {}

    std::string seen() {
        const std::lock_guard lock(mutex_);
        return seen_;
    }

    std::atomic<bool> damages_next = false;
    std::atomic<bool> strikes_out_tls = false;
    std::atomic<bool> is_paused = false;

private:
    void carry(const std::stop_token& stop) {
        pollfd called{listener_.get(), POLLIN, 0};
        if (poll(&called, 1, 10) <= 0) return;
        const Descriptor near = accept_from(listener_.get());
        const Descriptor far = begin_dial(target_);
        std::array<pollfd, 2> ends{{{near.get(), POLLIN, 0}, {far.get(), POLLIN, 0}}};
        for (const pollfd& end : ends) fcntl(end.fd, F_SETFL, 0);
        while (!stop.stop_requested()) {
            if (poll(ends.data(), is_paused ? 0 : ends.size(), 10) <= 0) continue;
            if (ends[0].revents != 0 && !pass(near.get(), far.get())) return;
            if (ends[1].revents != 0 && !pass(far.get(), near.get())) return;
        }
    }

    bool pass(int from, int to) {
        std::string bytes(50'000, '\0');
        bytes.resize(std::max<ssize_t>(recv(from, bytes.data(), bytes.size(), 0), 0));
        if (bytes.empty()) return false;
        if (damages_next.exchange(false)) bytes.back() ^= 1;
        if (strikes_out_tls && bytes.starts_with("HEADROOM")) bytes[offsetof(Hello, wants_tls)] = 0;
        const std::lock_guard lock(mutex_);
        seen_ += bytes;
        return send(to, bytes.data(), bytes.size(), MSG_NOSIGNAL) > 0;
    }

    Descriptor listener_;
    sockaddr_in target_;
    std::mutex mutex_;
    std::string seen_;
    std::jthread thread_;
};

class BetweenNodes : public testing::Test {
protected:
    void SetUp() override {
        if (!has_own_network) GTEST_SKIP() << "this user may not make a network namespace";
    }

    void start(const char* relay_host = far_host, const char* right_host = far_host) {
        right.emplace(LoopOptions{right_id, {{right_id, {right_host, 7001}}}, Secret{7}});
        relay.emplace(Address{relay_host, 7002}, Address{right_host, 7001});
        options = {.self = left_id,
                   .addresses = {{right_id, {relay_host, 7002}}},
                   .secret = Secret{7},
                   .dial_nearby = false};
    }

    // Why the right one does not answer.
    std::string refusal() {
        struct Idle final : Node {
            void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
            Instant on_tick(Instant /*now*/) override { return Instant::max(); }
        } idle;
        const auto loop = must(Loop::open(options));
        eventually([&] {
            loop->send(right_id, marked(1));
            loop->turn(idle, {});
            return !loop->refusal(right_id).empty();
        });
        EXPECT_TRUE(right->numbers().empty());
        return loop->refusal(right_id);
    }

    // Whether a note and its echo could be read on the way.
    bool is_readable() {
        Peer left(options);
        EXPECT_TRUE(left.reach(*right));
        Note note = marked(1);
        note.echo = 1;
        left.send(right_id, note);
        EXPECT_TRUE(left.wait_for(1));
        EXPECT_EQ(right->arrivals().back().note.filler, note.filler);
        return relay->seen().find(marker) != std::string::npos;
    }

    std::optional<Peer> right;
    std::optional<Relay> relay;
    LoopOptions options;
};

TEST_F(BetweenNodes, LoopbackStaysPlain) {
    start("127.0.0.1", "127.0.0.1");
    EXPECT_TRUE(is_readable());
}

TEST_F(BetweenNodes, NothingReadableCrossesAnyOtherAddress) {
    start();
    EXPECT_FALSE(is_readable());
}

TEST_F(BetweenNodes, ItIsEnoughThatTheDiallerSeesAnotherAddress) {
    start(far_host, "127.0.0.1");
    EXPECT_FALSE(is_readable());
}

TEST_F(BetweenNodes, ItIsEnoughThatTheAcceptorSeesAnotherAddress) {
    start("127.0.0.1", far_host);
    EXPECT_FALSE(is_readable());
}

TEST_F(BetweenNodes, AnotherSecretIsNamedAsTheCause) {
    start();
    options.secret = Secret{8};
    EXPECT_THAT(refusal(), HasSubstr("does not hold this cluster's secret"));
}

TEST_F(BetweenNodes, TheRequestForTlsCannotBeStruckOut) {
    start();
    relay->strikes_out_tls = true;
    EXPECT_THAT(refusal(), HasSubstr("does not hold this cluster's secret"));
    EXPECT_EQ(relay->seen().find(marker), std::string::npos);
}

TEST_F(BetweenNodes, AnAlteredMessageIsNotDeliveredAndTheLinkComesBack) {
    start();
    Peer left(options);
    ASSERT_TRUE(left.reach(*right));
    left.send(right_id, {.number = 1, .echo = 1});
    ASSERT_TRUE(left.wait_for(1));
    const auto before = right->numbers();
    relay->damages_next = true;
    left.send(right_id, marked(2));
    ASSERT_TRUE(eventually([&] { return right->hangups() > 0; }));
    EXPECT_EQ(right->numbers(), before);
    EXPECT_TRUE(left.reach(*right));
}

TEST_F(BetweenNodes, ABacklogArrivesWholeAndInOrder) {
    start();
    Peer left(options);
    ASSERT_TRUE(left.reach(*right));
    left.send(right_id, {.number = 0, .echo = 1});
    ASSERT_TRUE(left.wait_for(1));
    const std::size_t before = right->numbers().size();
    const auto note = [](std::size_t i) { return marked(i, i % 50 == 0 ? 200'000 : i); };
    relay->is_paused = true;
    for (std::size_t i = 0; i < 200; ++i) left.send(right_id, note(i));
    std::atomic<bool> is_queued = false;
    left.loop().post([&] { is_queued = true; });
    ASSERT_TRUE(eventually([&] { return is_queued.load(); }));
    relay->is_paused = false;
    ASSERT_TRUE(right->wait_for(before + 200));
    const auto arrivals = right->arrivals();
    for (std::size_t i = 0; i < 200; ++i) {
        ASSERT_TRUE(arrivals[before + i].note.filler == note(i).filler) << i;
    }
}

}  // namespace
}  // namespace headroom::runtime
