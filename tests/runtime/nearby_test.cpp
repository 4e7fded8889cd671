// Links between nodes on one machine. These drive a Network by hand, since a Loop wakes every few
// milliseconds anyway, and so would hide a lost wake-up.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>

#include "runtime/network.h"
#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

using support::must;

constexpr Duration for_ever = 60s;

struct Side final : Network::Receiver {
    Side(NodeId self, const Port& port, bool dials_nearby = true)
        : network(*this, poller, {self, 0, std::make_shared<Keyring>(issue_key({}, self))},
                  {.dial_nearby = dials_nearby, .queue_bytes_max = frame_bytes_max}) {
        must(network.listen(port.address()));
    }

    bool receive(Instant /*received*/, NodeId /*from*/, Frame /*frame*/) override {
        ++frames;
        return true;
    }
    void warn(std::string_view text) override { ADD_FAILURE() << text; }
    void on_secret(NodeId /*peer*/, const Secret* /*secret*/) override {}

    void send(NodeId to, std::size_t bytes = 1) {
        network.send(to, {Note::type, Buffer(bytes)});
        network.flush(now());
    }
    void turn() {
        network.poll({});
        network.flush(now());
    }
    // False if nothing woke it.
    bool sleep_until_it_has(int wanted, Wakers wakers = Wakers::all) {
        const Instant deadline = now() + for_ever;
        while (frames < wanted && now() < deadline) network.poll(deadline - now(), wakers);
        return now() < deadline;
    }

    Poller poller;
    Network network;
    int frames = 0;
};

int pipes_mapped() {
    std::ifstream maps("/proc/self/maps");
    int count = 0;
    for (std::string line; std::getline(maps, line);) {
        count += line.find("headroom-pipe") != std::string::npos;
    }
    return count;
}

// Runs `action` while this process can open no more descriptors.
void without_descriptors(const std::function<void()>& action) {
    rlimit limit{};
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
    const rlimit none{0, limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
    action();
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
}

struct Nearby : testing::Test, Rig {
    // Up to the point where the dialler would offer a pipe.
    Nearby() {
        left->network.set_address(right_id, right_port.address());
        left->send(right_id);
        left->turn();
        right.turn();
        right.turn();
    }

    // Finishes the handshake, and passes one frame each way.
    void link() {
        ASSERT_TRUE(support::eventually([&] {
            left->turn();
            right.turn();
            return right.frames == 1;
        }));
        right.send(left_id);
        ASSERT_TRUE(left->sleep_until_it_has(1));
        EXPECT_TRUE(left->network.take_hangups().empty() && right.network.take_hangups().empty());
    }

    std::unique_ptr<Side> left = std::make_unique<Side>(left_id, left_port);
    Side right{right_id, right_port};
};

TEST_F(Nearby, APipeOutlivesItsWriterUntilItHasBeenRead) {
    link();
    EXPECT_EQ(pipes_mapped(), 2);
    left->send(right_id);
    left.reset();
    right.turn();
    EXPECT_EQ(right.frames, 2);
    EXPECT_EQ(right.network.take_hangups().size(), 1U);
    EXPECT_EQ(pipes_mapped(), 0);
}

TEST_F(Nearby, UsesTheSocketIfTheDiallerCannotMakeAPipe) {
    without_descriptors([&] { left->turn(); });
    link();
    EXPECT_EQ(pipes_mapped(), 0);
}

TEST_F(Nearby, UsesTheSocketIfTheAcceptorCannotTakeThePipe) {
    left->turn();
    ASSERT_EQ(pipes_mapped(), 1);
    without_descriptors([&] { right.turn(); });
    link();
    EXPECT_EQ(pipes_mapped(), 0);
}

TEST_F(Nearby, APipeThatHasLongBeenSilentServesBothWaysAgain) {
    link();
    left->network.flush(now() + 1s);
    right.network.flush(now() + 1s);
    left->send(right_id, 3 * SharedPipe::capacity);
    EXPECT_TRUE(support::eventually([&] {
        left->turn();
        right.turn();
        return right.frames == 2;
    }));
}

// Some frames are larger than the pipe, so that their writer must be woken too.
TEST_F(Nearby, NeitherSideSleepsThroughWork) {
    link();
    constexpr int last = 20'000;
    const std::jthread answering([&] {
        for (int number = 2; number <= last; ++number) {
            ASSERT_TRUE(right.sleep_until_it_has(number));
            right.send(left_id);
        }
    });
    for (int number = 2; number <= last; ++number) {
        left->send(right_id, number % 500 == 0 ? 3 * SharedPipe::capacity : number % 4000);
        ASSERT_TRUE(left->sleep_until_it_has(number));
    }
}

// A relay with one peer, by pipe or by TCP.
struct Resting : testing::TestWithParam<bool>, Rig {
    void link_to(NodeId id) {
        peer = std::make_unique<Side>(id, left_port, GetParam());
        peer->network.set_address(relay_id, right_port.address());
        peer->send(relay_id);
        ASSERT_TRUE(support::eventually([&] {
            peer->turn();
            relay.network.poll({});
            return relay.frames == 1;
        }));
    }

    static constexpr NodeId relay_id{Role::prices, 0};
    Side relay{relay_id, right_port, GetParam()};
    std::unique_ptr<Side> peer;
};

TEST_P(Resting, AGatewaysFrameWaitsForTheEndOfTheRest) {
    link_to({Role::gateway, 0});
    const Instant end = now() + 30ms;
    peer->send(relay_id);
    relay.network.poll(30ms, Wakers::urgent);
    EXPECT_GE(now(), end);
    EXPECT_EQ(relay.frames, 2);
}

TEST_P(Resting, TheFeedEndsIt) {
    link_to({Role::feed, 0});
    const std::jthread feeding([&] {
        std::this_thread::sleep_for(10ms);  // Most often the relay is asleep by then.
        peer->send(relay_id);
    });
    EXPECT_TRUE(relay.sleep_until_it_has(2, Wakers::urgent));
}

INSTANTIATE_TEST_SUITE_P(, Resting, testing::Bool(),
                         [](const auto& info) { return info.param ? "Pipes" : "Sockets"; });

}  // namespace
}  // namespace headroom::runtime
