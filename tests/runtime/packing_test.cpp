#include "runtime/packing.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <numeric>
#include <random>

#include "runtime/connection.h"

namespace headroom::runtime {
namespace {

struct IdleOwner final : Connection::Owner {
    void on_state(Connection& /*connection*/) override {}
    void on_stir(Connection& /*connection*/) override {}
    [[nodiscard]] std::size_t ration(const Connection& /*connection*/) const override { return 0; }
    ByteQueue& packing_space() override { return space; }
    void on_frame(Connection&, Instant, const FrameHeader&, Frame) override {}

    ByteQueue space;
};

void add_sequences(Bytes frames, std::vector<std::uint64_t>& sequences) {
    for (FrameHeader header; wire::take(frames, header); frames = frames.subspan(header.size)) {
        ASSERT_LE(header.size, frames.size());
        if (header.type != Packed::type) {
            sequences.push_back(header.sequence);
            continue;
        }
        ByteQueue space;
        add_sequences(unpack(frames.first(header.size), space).value_or(Bytes{}), sequences);
    }
}

// The socket fills in the midst of a frame, and later runs are packed behind the rest of that.
TEST(Packing, ABacklogKeepsEveryFrameInOrderAndShrinks) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    const Descriptor far_end(ends[1]);
    const NodeId self{Role::ledger, 0};
    IdleOwner owner;
    Poller poller;
    const Identity identity{self, 1, std::make_shared<Keyring>(issue_key({7}, self))};
    Connection connection(owner, poller, identity, Descriptor(ends[0]), std::nullopt);

    std::mt19937 dice(1);
    std::vector<std::uint64_t> sent(3000);
    std::iota(sent.begin(), sent.end(), 1);
    std::size_t plain_bytes = 0;
    for (const std::uint64_t sequence : sent) {
        Buffer body(dice() % 3000);
        if (dice() % 4 == 0) std::ranges::generate(body, std::ref(dice));
        plain_bytes += body.size();
        connection.queue({1, body}, sequence, 0);
        if (dice() % 2 == 0) continue;
        connection.pack_unsent();
        connection.flush();
    }
    ASSERT_FALSE(connection.output().empty());

    ByteQueue received;
    for (bool is_last = false; !is_last; connection.on_ready(EPOLLOUT)) {
        is_last = connection.output().empty();
        for (ssize_t count = 0; (count = recv(ends[1], received.space(4096).data(), 4096, 0)) > 0;)
            received.commit(count);
    }
    std::vector<std::uint64_t> sequences;
    add_sequences(received.bytes(), sequences);
    EXPECT_EQ(sequences, sent);
    EXPECT_LT(received.size(), plain_bytes / 2);
}

}  // namespace
}  // namespace headroom::runtime
