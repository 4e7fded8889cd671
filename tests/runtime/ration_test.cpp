// A keeper that has fallen behind its gateways must still answer the ledgers promptly.
#include <gtest/gtest.h>

#include <list>

#include "runtime/clock.h"
#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

constexpr std::uint32_t gateways = 24;
constexpr std::size_t note_bytes = 8 << 10;
constexpr std::uint64_t notes_each = 256;

// It is driven turn by turn.
struct Keeper final : Node {
    explicit Keeper(const LoopOptions& options) : loop(support::must(Loop::open(options))) {}

    void turn() {
        const std::uint64_t before = notes;
        loop->turn(*this, now() + 1ms);
        notes_in_a_turn_max = std::max(notes_in_a_turn_max, notes - before);
    }
    void on_message(Instant /*now*/, NodeId from, Frame frame) override {
        loop->dispatch<Note>(frame,
                             [&](const Note& note) { EXPECT_EQ(note.number, next[from]++); });
        ++notes;
    }
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }

    std::unique_ptr<Loop> loop;
    std::map<NodeId, std::uint64_t> next;
    std::uint64_t notes = 0;
    std::uint64_t notes_in_a_turn_max = 0;
};

class Ration : public testing::TestWithParam<bool> {};

TEST_P(Ration, ABacklogIsTakenInShortTurnsAndNothingIsLost) {
    const Port port;
    const auto options = [&](NodeId self) {
        LoopOptions made{self, {{right_id, port.address()}}, Secret{7}};
        made.dial_nearby = GetParam();
        return made;
    };
    Keeper keeper(options(right_id));
    const auto turn_until = [&](const auto& done) {
        for (const Instant deadline = now() + 60s; !done() && now() < deadline;) keeper.turn();
        return done();
    };
    std::list<Peer> senders;
    for (std::uint32_t index = 0; index < gateways; ++index) {
        senders.emplace_back(options({Role::gateway, index})).send(right_id, {0});
        ASSERT_TRUE(turn_until([&] { return keeper.notes == index + 1; }));
    }
    for (Peer& sender : senders) {
        for (std::uint64_t number = 1; number < notes_each; ++number) {
            sender.send(right_id, {number, 0, Buffer(note_bytes)});
        }
    }

    std::this_thread::sleep_for(200ms);  // The backlog builds up.
    EXPECT_TRUE(turn_until([&] { return keeper.notes == gateways * notes_each; }));
    EXPECT_LT(keeper.notes_in_a_turn_max * note_bytes, 2U << 20);
}

INSTANTIATE_TEST_SUITE_P(, Ration, testing::Bool(),
                         [](const auto& info) { return info.param ? "Pipes" : "Sockets"; });

}  // namespace
}  // namespace headroom::runtime
