#include <gmock/gmock.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <future>
#include <latch>
#include <numeric>

#include "history/history.h"
#include "runtime/client.h"
#include "runtime/faults.h"
#include "runtime/ping.h"
#include "runtime/rig.h"
#include "support/temporary_folder.h"

namespace headroom::runtime {
namespace {

using support::must;
using testing::ElementsAre;

struct LoopTest : testing::Test, Rig {};

// Returns once the loop has had a whole turn, and so has seen any change of its faults.
void settle(Peer& peer) {
    for (int turn = 0; turn < 2; ++turn) {
        std::promise<void> done;
        peer.loop().post([&] { done.set_value(); });
        done.get_future().wait();
    }
}

// What must hold both through shared memory and over TCP.
struct LinkTest : testing::TestWithParam<bool>, Rig {
    [[nodiscard]] LoopOptions linked(NodeId self) const {
        LoopOptions chosen = options(self);
        chosen.dial_nearby = GetParam();
        return chosen;
    }
};

INSTANTIATE_TEST_SUITE_P(, LinkTest, testing::Bool(),
                         [](const auto& nearby) { return nearby.param ? "Pipe" : "Tcp"; });

TEST_P(LinkTest, NoFrameArrivesSoonerThanAHop) {
    constexpr Duration hop = 2ms;
    const auto distant = [&](NodeId self) {
        LoopOptions chosen = linked(self);
        chosen.hop_min = hop;
        return chosen;
    };
    Peer left(distant(left_id)), right(distant(right_id));
    // Enough for the stamp to wrap many times.
    for (std::uint64_t number = 0; number < 50; ++number) {
        const Instant sent = now();
        left.send(right_id, {number, 1});
        ASSERT_TRUE(left.wait_for(number + 1));
        EXPECT_GE(right.arrivals().back().at - sent, hop);
        EXPECT_GE(left.arrivals().back().at - sent, 2 * hop);
    }
}

TEST_P(LinkTest, KeepsOrderWhenBothSidesDialAtOnce) {
    Peer left(linked(left_id)), right(linked(right_id));
    std::vector<std::uint64_t> expected(20'000);
    std::iota(expected.begin(), expected.end(), 0);
    for (const std::uint64_t number : expected) {
        left.send(right_id, {number, 0, Buffer(number % 700)});
        right.send(left_id, {number});
    }
    ASSERT_TRUE(left.wait_for(expected.size()) && right.wait_for(expected.size()));
    EXPECT_EQ(left.numbers(), expected);
    EXPECT_EQ(right.numbers(), expected);
}

TEST_P(LinkTest, CarriesTheLargestFrameAndDropsALargerOne) {
    Peer left(linked(left_id)), right(linked(right_id));
    Buffer filler(frame_bytes_max - wire::encode(Note{}).size());
    std::iota(filler.begin(), filler.end(), 0);
    // Under a sanitizer, copying these holds the loop for longer than a handshake may take.
    left.send(right_id, {0});
    ASSERT_TRUE(right.wait_for(1));
    left.send(right_id, {1, 0, filler});
    left.send(right_id, {2, 0, Buffer(filler.size() + 1)});
    left.send(right_id, {3});
    ASSERT_TRUE(right.wait_for(3));
    EXPECT_THAT(right.numbers(), ElementsAre(0, 1, 3));
    EXPECT_TRUE(right.arrivals().at(1).note.filler == filler);
}

TEST_F(LoopTest, DeliversToItself) {
    Peer left(options(left_id));
    left.send(left_id, {5, 1});
    ASSERT_TRUE(left.wait_for(2));
    EXPECT_THAT(left.numbers(), ElementsAre(5, 5));
}

TEST_F(LoopTest, FindsAPeerThatStartsLateAndThenRestarts) {
    Peer left(options(left_id));
    left.send(right_id, {1});
    settle(left);
    for (int life = 0; life < 3; ++life) {
        Peer right(options(right_id));
        EXPECT_TRUE(left.reach(right));
        right.send(left_id, {9});
        EXPECT_TRUE(left.wait_for(life + 1));
    }
}

TEST_F(LoopTest, FindsAPeerAtItsStandbysAddressThoughAFrozenOneListensAtItsOwn) {
    LoopOptions both = options(left_id), moved = options(right_id);
    const Port other;
    both.standbys[right_id] = moved.addresses[right_id] = other.address();
    const auto frozen = support::must(Loop::open(options(right_id)));
    Peer left(both);
    left.send(right_id, {1});
    settle(left);
    Peer standby(moved);
    EXPECT_TRUE(left.reach(standby));
}

TEST_F(LoopTest, SaysWhenAPeerHangsUp) {
    Peer left(options(left_id));
    {
        Peer right(options(right_id));
        ASSERT_TRUE(left.reach(right));
        EXPECT_EQ(left.hangups(), 0);
    }
    EXPECT_TRUE(support::eventually([&] { return left.hangups() == 1; }));
}

TEST_F(LoopTest, ReplacesAConnectionThatHangs) {
    LoopOptions over_tcp = options(left_id);
    over_tcp.dial_nearby = false;
    Peer left(over_tcp), right(options(right_id));
    ASSERT_TRUE(left.reach(right));
    const bool losing = lose_packets(right_port, [](int socket) {
        int listens = 0;
        socklen_t size = sizeof listens;
        return getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size) == 0 && listens == 0;
    });
    if (!losing) GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
    testing::internal::CaptureStderr();
    left.send(right_id, {1});
    EXPECT_TRUE(left.reach(right));
    EXPECT_THAT(testing::internal::GetCapturedStderr(),
                testing::HasSubstr("warning: closed a connection with keeper:0: it had stalled"));
    EXPECT_THAT(right.numbers(), testing::Not(testing::Contains(1)));
}

TEST_F(LoopTest, WhatIsSentLateInACutArrivesWithoutBeingRepeated) {
    LoopOptions over_tcp = options(left_id);
    over_tcp.dial_nearby = false;
    Peer left(over_tcp), right(options(right_id));
    ASSERT_TRUE(left.reach(right));
    if (!lose_packets(right_port, [](int) { return true; })) {
        GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
    }
    const std::size_t before = own_descriptors().size();
    left.send(right_id, {1});
    ASSERT_TRUE(support::eventually([&] { return own_descriptors().size() > before; }))
        << "it dials";
    left.send(right_id, {2});
    settle(left);
    // The old connection stays cut, as if TCP's next try were far off.
    lose_packets(right_port, [](int socket) {
        int listens = 0;
        socklen_t size = sizeof listens;
        return getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size) == 0 && listens == 0;
    });
    EXPECT_TRUE(support::eventually([&] { return std::ranges::count(right.numbers(), 2) == 1; }));
}

std::vector<int> connected_sockets() {
    std::vector<int> sockets = own_descriptors();
    std::erase_if(sockets, [](int socket) {
        sockaddr_in peer{};
        socklen_t size = sizeof peer;
        return local_port(socket) == 0 ||
               getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0;
    });
    return sockets;
}

TEST_F(LoopTest, GoesOnOverASpareWhenAStalledConnectionFailsInASend) {
    const auto over_tcp = [&](NodeId self) {
        LoopOptions chosen = options(self);
        chosen.dial_nearby = false;
        return chosen;
    };
    std::latch both_dial(2);
    Peer left(over_tcp(left_id)), right(over_tcp(right_id));
    for (const auto& ends : {std::pair{&left, right_id}, std::pair{&right, left_id}}) {
        ends.first->loop().post([&both_dial, ends] {
            ends.first->loop().send(ends.second, Note{});
            both_dial.arrive_and_wait();
        });
    }
    ASSERT_TRUE(left.wait_for(1) && right.wait_for(1));
    // Were the stall noticed before the spare is open, that would replace it at once.
    ASSERT_TRUE(support::eventually([] { return connected_sockets().size() >= 4; }))
        << "both ends of the route and of the spare";
    // The kernel connects them before the loops have had their turns for the handshake.
    for (int turns = 0; turns < 10; ++turns) {
        settle(left);
        settle(right);
    }
    for (const Port* port : {&left_port, &right_port}) {
        if (!lose_packets(*port, [](int) { return true; })) {
            GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
        }
    }
    const std::size_t before = own_descriptors().size();
    left.send(right_id, {1, 0, Buffer(1000)});
    ASSERT_TRUE(support::eventually([&] { return own_descriptors().size() > before; }))
        << "it dials";
    left.loop().post([&] {
        for (const int socket : connected_sockets()) {
            int unsent = 0;
            if (ioctl(socket, TIOCOUTQ, &unsent) == 0 && unsent >= 1000) shutdown(socket, SHUT_WR);
        }
        left.loop().send(right_id, Note{2});
    });
    settle(left);
    for (const Port* port : {&left_port, &right_port})
        lose_packets(*port, [](int) { return false; });
    EXPECT_TRUE(left.reach(right));
}

TEST_F(LoopTest, LearnsAnAddressWhileRunning) {
    LoopOptions alone = options(left_id);
    alone.addresses.erase(right_id);
    Peer left(alone), right(options(right_id));
    left.send(right_id, {1});
    left.loop().set_address(right_id, right_port.address());
    left.send(right_id, {2});
    ASSERT_TRUE(right.wait_for(1));
    EXPECT_THAT(right.numbers(), ElementsAre(2));
}

TEST_F(LoopTest, DropsAPeerThatFallsTooFarBehind) {
    LoopOptions bounded = options(left_id);
    bounded.queue_bytes_max = 1 << 20;
    Peer left(bounded), right(options(right_id));
    ASSERT_TRUE(left.reach(right));
    std::promise<void> release;
    right.loop().post([&] { release.get_future().wait(); });
    const std::size_t before = right.numbers().size();
    constexpr std::size_t count = 1000;
    for (std::size_t i = 0; i < count; ++i) left.send(right_id, {i, 0, Buffer(64 << 10)});
    settle(left);
    release.set_value();
    ASSERT_TRUE(left.reach(right));
    auto numbers = right.numbers();
    numbers.erase(numbers.begin(), numbers.begin() + before);
    std::erase_if(numbers, [](std::uint64_t number) { return number >= count; });
    EXPECT_LT(numbers.size(), count / 2);
    EXPECT_TRUE(std::is_sorted(numbers.begin(), numbers.end()));
}

TEST_F(LoopTest, AToolIsAnsweredOverItsOwnConnection) {
    Peer right(options(right_id));
    Client client = must(Client::open(options({Role::tool})));
    const auto reply = client.ask<Note>({left_id, right_id}, Note{42, 1}, 30s);
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->from, right_id);
    EXPECT_EQ(reply->message.number, 42U);
    EXPECT_EQ(client.ask_each<Pong>({right_id}, Ping{}, 30s).at(right_id).pid, getpid());
    EXPECT_FALSE(client.ask<Pong>({left_id}, Ping{}, 50ms));
}

TEST_F(LoopTest, AToolIgnoresALateAnswerToAnEarlierQuestion) {
    Peer right(options(right_id));
    Client client = must(Client::open(options({Role::tool})));
    ASSERT_TRUE(client.ask<Pong>({right_id}, Ping{}, 30s));
    client.loop().send(right_id, Note{1, 1});
    const auto reply = client.ask<Note>({right_id}, Note{2, 1}, 30s);
    EXPECT_TRUE(reply && reply->message.number == 2);
}

TEST_F(LoopTest, TicksWhenAskedAndAfterAWatchedDescriptor) {
    struct Ticker final : Node {
        void on_message(Instant, NodeId, Frame) override {}
        Instant on_tick(Instant now) override {
            ticks.push_back(now);
            return ticks.size() < 5 ? now + 300us : Instant::max();
        }
        std::vector<Instant> ticks;
    } ticker;
    const auto loop = must(Loop::open(options(left_id)));
    while (ticker.ticks.size() < 5) loop->turn(ticker, Instant::max());
    EXPECT_GE(ticker.ticks.back() - ticker.ticks.front(), 4 * 300us);
    loop->turn(ticker, now() + 1ms);
    EXPECT_EQ(ticker.ticks.size(), 5U);

    const Descriptor event(eventfd(1, EFD_NONBLOCK));
    eventfd_t count = 0;
    loop->watch(event.get(), [&] { eventfd_read(event.get(), &count); });
    loop->turn(ticker, Instant::max());
    EXPECT_EQ(count, 1U);
    EXPECT_EQ(ticker.ticks.size(), 6U);
}

TEST_F(LoopTest, SaysWhenItsPortIsTaken) {
    const Peer left(options(left_id));
    EXPECT_THAT(support::error_of(Loop::open(options(left_id))),
                testing::HasSubstr("can't listen on " + left_port.address().text()));
}

TEST_F(LoopTest, TracesSurviveAKilledProcess) {
    const support::TemporaryFolder folder;
    LoopOptions recording = options(left_id);
    recording.history_folder = folder.path();
    constexpr std::uint32_t count = 5000;
    const auto trace_and_die = [&] {
        const auto loop = must(Loop::open(recording));
        for (std::uint32_t i = 0; i < count; ++i) loop->trace({TraceKind::leading, i});
        raise(SIGKILL);
    };
    EXPECT_EXIT(trace_and_die(), testing::KilledBySignal(SIGKILL), "");
    history::Recorder(folder.path()).write(history::Setup{});
    std::uint64_t found = 0;
    for (const auto& segment : must(history::load(folder.path())).segments) {
        if (segment->header().type == history::RecordType::trace) found += segment->header().count;
    }
    EXPECT_EQ(found, count);
}

struct FaultTest : LoopTest {
    [[nodiscard]] LoopOptions hooked() const {
        LoopOptions with_hooks = options(left_id);
        with_hooks.fault_file = folder / "faults";
        return with_hooks;
    }
    void inject(const Faults& faults) {
        must(FaultFile::open(folder / "faults"))->write(faults);
        settle(left);
    }

    support::TemporaryFolder folder;
    Peer left{hooked()};
    Peer right{options(right_id)};
};

TEST_F(FaultTest, CutsOneWay) {
    inject({.cut_out = true});
    right.send(left_id, {1, 1});
    ASSERT_TRUE(left.wait_for(1));
    inject({.cut_in = true, .peer_count = 1, .peers = {NodeId{Role::risk, Faults::every_index}}});
    right.send(left_id, {2, 1});
    ASSERT_TRUE(right.wait_for(1));
    EXPECT_THAT(right.numbers(), ElementsAre(2));
}

TEST_F(FaultTest, AToolSeesThroughACut) {
    ASSERT_TRUE(right.reach(left));
    inject({.cut_in = true, .cut_out = true});
    right.send(left_id, {1});
    settle(right);
    EXPECT_TRUE(must(Client::open(options({Role::tool}))).ask<Pong>({left_id}, Ping{}, 30s));
    inject({});
    ASSERT_TRUE(right.reach(left));
    EXPECT_THAT(left.numbers(), testing::Not(testing::Contains(1)));
}

TEST_F(FaultTest, DelayedFramesAreNotOvertaken) {
    inject({.link_delay = 80ms, .disk_delay = 3ms});
    EXPECT_EQ(left.loop().disk_delay(), 3ms);
    const Instant sent = now();
    left.send(right_id, {1});
    settle(left);
    inject({});
    left.send(right_id, {2});
    ASSERT_TRUE(right.wait_for(2));
    EXPECT_THAT(right.numbers(), ElementsAre(1, 2));
    EXPECT_GE(right.arrivals().front().at - sent, 80ms);
}

TEST_F(FaultTest, AClockKeepsTheTimeThatItLost) {
    inject({.drift_ppm = -500'000});
    std::this_thread::sleep_for(100ms);
    inject({});
    left.send(left_id, {1});
    ASSERT_TRUE(left.wait_for(1));
    EXPECT_GE(now() - left.arrivals().front().at, 50ms);
}

}  // namespace
}  // namespace headroom::runtime
