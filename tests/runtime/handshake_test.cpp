#include <gmock/gmock.h>
#include <poll.h>

#include "runtime/client.h"
#include "runtime/connection.h"
#include "runtime/packing.h"
#include "runtime/ping.h"
#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

using support::error_of;
using support::must;
using testing::HasSubstr;
using testing::Not;

Identity identity_of(NodeId node, const Secret& secret = {7}, std::optional<Secret> former = {}) {
    return {node, 1, std::make_shared<Keyring>(issue_key(secret, node, 0, former))};
}

struct Pair {
    Identity dialler = identity_of(left_id);
    Identity acceptor = identity_of(right_id);
    ByteQueue forth, back;

    Result<> shake(NodeId wanted = right_id) {
        Handshake first(dialler, wanted, forth), second(acceptor, std::nullopt, back);
        return second.advance(forth, back)
            .and_then([&] { return first.advance(back, forth); })
            .and_then([&] { return second.advance(forth, back); })
            .and_then(
                [&] { return first.done() && second.done() ? Result<>{} : failure("stuck"); });
    }
};

TEST(Handshake, SucceedsWithTheSameSecret) { must(Pair{}.shake()); }

TEST(Handshake, RefusesAnotherSecret) {
    Pair pair;
    pair.acceptor = identity_of(right_id, {8});
    EXPECT_THAT(error_of(pair.shake()), HasSubstr("does not hold this cluster's secret"));
}

TEST(Handshake, AKeyServesOnlyItsOwnNode) {
    Pair pair{.dialler = identity_of({Role::gateway, 0})};
    pair.dialler.node = left_id;
    EXPECT_EQ(error_of(pair.shake()), "ledger:0 has the key of gateway:0");
}

TEST(Handshake, ACertificateIsNoUseWithoutItsKey) {
    Pair pair;
    pair.dialler.keys = std::make_shared<Keyring>(NodeKey{pair.dialler.keys->certificate(), {1}});
    EXPECT_FALSE(pair.shake());
}

TEST(Handshake, ADiallerBelievesThatItIsRevokedOnlyOnItsAuthoritysSignature) {
    const auto believes = [](const Revocation& revocation) {
        Pair pair;
        pair.acceptor.keys =
            std::make_shared<Keyring>(issue_key({7}, right_id), std::vector{revocation});
        Handshake first(pair.dialler, right_id, pair.forth);
        EXPECT_FALSE(Handshake(pair.acceptor, {}, pair.back).advance(pair.forth, pair.back));
        EXPECT_THAT(error_of(first.advance(pair.back, pair.forth)),
                    HasSubstr("our key is revoked"));
        return pair.dialler.keys->is_own_revoked();
    };
    EXPECT_TRUE(believes(revoke_key({7}, left_id, 0)));
    Revocation edited = revoke_key({7}, {Role::gateway, 0}, 0);
    edited.holder = left_id;
    EXPECT_FALSE(believes(edited));
}

TEST(Handshake, ANewSecretAndTheFormerOneAcceptEachOther) {
    must(Pair{.dialler = identity_of(left_id, {8}, Secret{7})}.shake());
    must(Pair{.acceptor = identity_of(right_id, {8}, Secret{7})}.shake());
    EXPECT_FALSE((Pair{.dialler = identity_of(left_id, {9}, Secret{8})}.shake()));
}

TEST(Handshake, ASuccessorNeedsTheEndorsementOfOurOwnSecret) {
    const KeyCertificate own = issue_key({7}, right_id).certificate;
    KeyCertificate other = issue_key({8}, left_id, 0, Secret{7}).certificate;
    ASSERT_TRUE(is_trusted(other, own));
    other.holder.index = 1;
    EXPECT_FALSE(is_trusted(other, own));
    other = issue_key({8}, left_id, 0, Secret{9}).certificate;
    other.former_authority = own.authority;
    EXPECT_FALSE(is_trusted(other, own));
}

TEST(Handshake, AgreesOnTheNewestVersionThatBothSpeak) {
    const auto agreed = [](Versions one, Versions other) -> std::string {
        Pair pair;
        pair.dialler.versions = one;
        pair.acceptor.versions = other;
        Handshake first(pair.dialler, right_id, pair.forth), second(pair.acceptor, {}, pair.back);
        if (auto step = second.advance(pair.forth, pair.back); !step) return step.error();
        must(first.advance(pair.back, pair.forth));
        return fmt::format("{} and {}", first.version(), second.version());
    };
    EXPECT_EQ(agreed({5, 6}, {5, 5}), "5 and 5");
    EXPECT_EQ(agreed({5, 7}, {6, 9}), "7 and 7");
    EXPECT_THAT(agreed({6, 7}, {5, 5}),
                HasSubstr("speaks version 6 to 7 of the protocol, and we speak 5"));
}

TEST(Handshake, NodesWhoseRangesOverlapUnderstandEachOther) {
    for (const auto& [one, other] : {std::pair{0U, 1U}, {1U, 0U}, {1U, 1U}, {1U, 2U}}) {
        const Rig rig;
        LoopOptions of_left = rig.options(left_id), of_right = rig.options(right_id);
        of_left.next_protocol = one;
        of_right.next_protocol = other;
        Peer left(of_left), right(of_right);
        left.send(right_id, {1});  // It is queued before the version is known.
        ASSERT_TRUE(right.wait_for(1));
        left.send(right_id, {2});
        ASSERT_TRUE(right.wait_for(2));
        EXPECT_THAT(right.numbers(), testing::ElementsAre(1, 2));
    }
}

TEST(Handshake, BothSidesNameTheTermsThatDiffer) {
    Pair pair;
    pair.dialler.terms = {{"lease", "2s"}, {"room", "9"}, {"shards", "3"}};
    pair.acceptor.terms = {{"lease", "1s"}, {"room", "8"}, {"shards", "3"}};
    Handshake first(pair.dialler, right_id, pair.forth), second(pair.acceptor, {}, pair.back);
    must(second.advance(pair.forth, pair.back));
    const Bytes told = pair.back.bytes();
    EXPECT_THAT(std::string(told.begin(), told.end()), Not(HasSubstr("lease")));
    EXPECT_EQ(
        error_of(first.advance(pair.back, pair.forth)),
        "keeper:0 is set up otherwise: lease is 1s there and 2s here; room is 8 there and 9 here");
    EXPECT_EQ(
        error_of(second.advance(pair.forth, pair.back)),
        "ledger:0 is set up otherwise: lease is 2s there and 1s here; room is 9 there and 8 here");
    EXPECT_FALSE(first.done() || second.done());
}

TEST(Handshake, ATermThatOnlyOneSideReliesOnMayBeAnything) {
    Pair pair;
    pair.dialler.terms = {{"shards", "3"}};
    pair.acceptor.terms = {{"lease", "1s"}, {"shards", "3"}};
    must(pair.shake());
}

TEST(Handshake, RefusesTheWrongNode) {
    EXPECT_THAT(error_of(Pair{}.shake({Role::keeper, 1})), HasSubstr("looking for keeper:1"));
}

TEST(Handshake, RefusesAnotherVersion) {
    Pair pair;
    pair.forth.append(bytes_of(Hello{.version = 1, .from = left_id, .to = right_id}));
    EXPECT_THAT(error_of(Handshake(pair.acceptor, {}, pair.back).advance(pair.forth, pair.back)),
                HasSubstr("ledger:0 speaks version 1 of the protocol"));
    EXPECT_EQ(pair.back.size(), sizeof(Hello)) << "so that the old node can name the cause too";
}

TEST(Handshake, AProofHoldsForOneConnectionAndOneSide) {
    Pair pair;
    Handshake first(pair.dialler, right_id, pair.forth), second(pair.acceptor, {}, pair.back);
    ByteQueue repeated;
    repeated.append(pair.forth.bytes());
    must(second.advance(pair.forth, pair.back));
    ByteQueue reflected, ignored;
    reflected.append(pair.back.bytes().subspan(sizeof(Hello) + sizeof(KeyCertificate)));
    EXPECT_FALSE(second.advance(reflected, ignored));

    must(first.advance(pair.back, pair.forth));
    repeated.append(pair.forth.bytes());
    EXPECT_FALSE(Handshake(pair.acceptor, {}, ignored).advance(repeated, ignored));
}

TEST(Handshake, NamesTheFirstVersionWhenItHangsUpWithoutAWord) {
    const Rig rig;
    const Descriptor listener = must(listen_on(rig.right_port.address()));
    Client client = must(Client::open(rig.options({Role::tool})));
    EXPECT_TRUE(support::eventually([&] {
        client.ask<Pong>({right_id}, Ping{}, 20ms);
        if (const Descriptor call = accept_from(listener.get())) {
            std::pair<Hello, KeyCertificate> hello;
            recv(call.get(), &hello, sizeof hello, 0);
        }
        return client.loop().refusal(right_id).find("speaks version 1") != std::string::npos;
    }));
}

// A connection to the right-hand node that the test drives byte by byte.
class Wire {
public:
    explicit Wire(const Port& port) : socket_(begin_dial(must(resolve(port.address())))) {}

    void put(Bytes bytes) {
        ASSERT_TRUE(wait(POLLOUT));
        ASSERT_EQ(send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
    }
    void put(const Note& note, std::uint64_t sequence) {
        ByteQueue frame;
        append_frame(frame, {Note::type, wire::encode(note)}, sequence);
        put(frame.bytes());
    }
    // `spoil` may change the packed frame's body.
    void put_packed(
        Bytes frames, const std::function<void(Buffer&)>& spoil = [](Buffer&) {}) {
        ByteQueue scratch, whole;
        const Bytes packed = pack(frames, scratch).value_or(Frame{}).body;
        ASSERT_FALSE(packed.empty());
        Buffer body(packed.begin(), packed.end());
        spoil(body);
        append_frame(whole, {Packed::type, body}, 0);
        put(whole.bytes());
    }
    void greet() {
        const Identity self = identity_of({Role::gateway, 3});
        ByteQueue input, output;
        Handshake handshake(self, right_id, output);
        put(output.bytes());
        output = {};
        while (!handshake.done()) {
            ASSERT_TRUE(wait(POLLIN));
            const ssize_t count = recv(socket_.get(), input.space(128).data(), 128, 0);
            ASSERT_GT(count, 0);
            input.commit(count);
            must(handshake.advance(input, output));
        }
        put(output.bytes());
    }
    bool gets_closed() {
        char byte = 0;
        return wait(POLLIN) && recv(socket_.get(), &byte, 1, 0) <= 0;
    }

private:
    bool wait(short events) {
        pollfd ready{socket_.get(), events, 0};
        return poll(&ready, 1, 30'000) > 0;
    }

    Descriptor socket_;
};

// Whatever happens to the wire, the left-hand node's connection must lose nothing.
struct BadInput : testing::Test, Rig {
    void SetUp() override {
        left.send(right_id, {100});
        ASSERT_TRUE(right.wait_for(1));
    }
    void TearDown() override {
        left.send(right_id, {101});
        EXPECT_TRUE(support::eventually([&] { return right.numbers().back() == 101; }));
    }

    Peer left{options(left_id)};
    Peer right{options(right_id)};
    Wire wire{right_port};
};

TEST_F(BadInput, AnotherProtocol) {
    wire.put(Buffer{'G', 'E', 'T', ' '});
    EXPECT_TRUE(wire.gets_closed());
}

TEST_F(BadInput, AHandshakeThatNeverEnds) {
    wire.put(Buffer{'H', 'E'});
    EXPECT_TRUE(wire.gets_closed());
}

TEST_F(BadInput, AnOversizedFrame) {
    wire.greet();
    wire.put(bytes_of(FrameHeader{frame_bytes_max + 1, Note::type, 0, 1}));
    EXPECT_TRUE(wire.gets_closed());
}

TEST_F(BadInput, AMalformedMessage) {
    wire.greet();
    wire.put(bytes_of(FrameHeader{0, Note::type, 0, 1}));
    EXPECT_TRUE(wire.gets_closed());
}

ByteQueue frames_of(std::initializer_list<std::uint64_t> numbers, MessageType type = Note::type) {
    ByteQueue frames;
    for (const std::uint64_t number : numbers)
        append_frame(frames, {type, wire::encode(Note{number, 0, Buffer(1000)})}, number);
    return frames;
}

TEST_F(BadInput, PackedFramesKeepTheirPlaceAndOvertakenOnesAreDropped) {
    wire.greet();
    wire.put({2}, 2);
    wire.put_packed(frames_of({1, 3, 4}).bytes());
    wire.put({5}, 5);
    ASSERT_TRUE(right.wait_for(5));
    EXPECT_THAT(right.numbers(), testing::ElementsAre(100, 2, 3, 4, 5));
}

TEST_F(BadInput, PackedFramesThatAreCutShortOrNestedOrOfAnotherSize) {
    const ByteQueue frames = frames_of({1});
    const std::vector<std::function<void(Wire&)>> faults{
        [&](Wire& it) { it.put_packed(frames.bytes().first(frames.size() - 1)); },
        [&](Wire& it) { it.put_packed(frames_of({1}, Packed::type).bytes()); },
        [&](Wire& it) { it.put_packed(frames.bytes(), [](Buffer& body) { body.pop_back(); }); },
        [&](Wire& it) { it.put_packed(frames.bytes(), [](Buffer& body) { ++body[0]; }); },
        [&](Wire& it) { it.put_packed(frames.bytes(), [](Buffer& body) { body[3] = 0xff; }); }};
    for (const auto& fault : faults) {
        Wire other(right_port);
        other.greet();
        fault(other);
        EXPECT_TRUE(other.gets_closed());
    }
    EXPECT_THAT(right.numbers(), testing::ElementsAre(100));
}

TEST_F(BadInput, AFrameThatWasOvertakenIsDropped) {
    Wire newer(right_port);
    wire.greet();
    newer.greet();
    newer.put({2}, 2);
    ASSERT_TRUE(right.wait_for(2));
    wire.put({1}, 1);
    wire.put({3}, 3);
    ASSERT_TRUE(right.wait_for(3));
    EXPECT_THAT(right.numbers(), testing::ElementsAre(100, 2, 3));
}

}  // namespace
}  // namespace headroom::runtime
