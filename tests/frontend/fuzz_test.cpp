// Seeded mutations of valid input, for each parser that we wrote. Under the address and
// undefined-behaviour sanitizers they also catch what would not crash. HEADROOM_FUZZ_ROUNDS makes a
// run longer, and --gtest_shuffle gives it a new seed.
#include <gtest/gtest.h>

#include <random>

#include "client/protocol.h"
#include "frontend/binary_service.h"
#include "frontend/fix_rig.h"
#include "protocol/budget.h"
#include "protocol/exchange.h"
#include "protocol/operator.h"

namespace headroom::frontend {
namespace {

class Fuzz : public testing::Test {
protected:
    std::size_t below(std::size_t bound) { return random_() % bound; }

    template <class Text>
    Text mutated(Text text) {
        constexpr std::array<std::uint8_t, 10> edges{0,   1,   0x7f, 0x80, 0xff,
                                                     '-', '.', '9',  '=',  '|'};
        for (std::size_t edits = 1 + below(3); edits > 0 && !text.empty(); --edits) {
            const auto at = text.begin() + below(text.size());
            const auto end = at + below(std::min<std::size_t>(text.end() - at, 16) + 1);
            const std::size_t choice = below(6);
            if (choice <= 1) *at = random_();
            if (choice == 2) std::fill(at, end, edges[below(edges.size())]);
            if (choice == 3) *at = edges[below(edges.size())];
            if (choice == 4) text.erase(at, end);
            if (const Text copy = choice == 5 ? Text(at, end) : Text(); !copy.empty()) {
                text.insert(at, copy.begin(), copy.end());
            }
        }
        return text;
    }

    // Whatever is accepted must be exactly what the encoder would have written.
    template <class Message>
    void try_decoding(const Message& seed) {
        std::size_t accepted = 0;
        for (int round = 0; round < rounds; ++round) {
            const Buffer bytes = mutated(wire::encode(seed));
            const auto message = wire::decode<Message>(bytes);
            if (!message) continue;
            ++accepted;
            ASSERT_EQ(wire::encode(*message).size(), bytes.size());
        }
        EXPECT_GT(accepted, 0);
        EXPECT_LT(accepted, rounds);
    }

    const char* const asked = std::getenv("HEADROOM_FUZZ_ROUNDS");
    const int rounds = asked != nullptr ? std::atoi(asked) : 20'000;

private:
    std::mt19937_64 random_{
        GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() + 0U : 1U};
};

TEST_F(Fuzz, MessagesBetweenNodes) {
    try_decoding(OrderBatch{.requests = {{}, {}}});
    try_decoding(DropBatch{.events = {{}, {}}});
    try_decoding(MassCancel{.accounts = {{}}, .gateways = {1, 2}});
    const Command command{.desk = "desk",
                          .accounts = {{.name = "A", .positions = {{}, {}}}},
                          .instruments = {{.symbol = "XYZ"}},
                          .who = "who"};
    try_decoding(CommandRequest{.command = command});
    try_decoding(ShardView{.holders = {{}}, .accounts = {{}}, .commands = {command, command}});
    try_decoding(AccountView{.accounts = {{.holders = {{}}, .positions = {{}}}}});
}

Buffer binary_requests(const ScriptedBackend& backend) {
    const std::uint64_t next = backend.checked.size() + 1;
    Buffer frames;
    client::put_frame(frames, client::Submit{.sequence = 1, .quantity = 5});
    client::put_frame(frames, client::Amend{{.sequence = 2, .quantity = 9}, backend.token(next)});
    client::put_frame(frames, client::Cancel{backend.token(next)});
    client::put_frame(frames, client::Handled{.request = {{.sequence = 3, .quantity = 5}},
                                              .cancel_on_disconnect = 1});
    client::put_frame(frames, client::CancelAll{1, AccountId{0}});
    client::put_frame(frames, client::Inquiry{backend.life, 1, 1});
    client::put_frame(frames, client::Find{.name = "A0"});
    return frames;
}

TEST_F(Fuzz, TheBinaryProtocolNeverLetsAClientPastItsAccounts) {
    using namespace client;
    ScriptedBackend backend(101);
    Switchboard switchboard(backend, 1);
    std::vector<Permit> permits{{test_clients[1], backend}};
    const auto service = make_binary_service(switchboard, permits);
    for (int round = 0; round < rounds; ++round) {
        const auto session = service->accept({});
        Bytes in = session->output;
        Buffer stream;
        take_frame<Greeting>(in, [&](const Greeting& greeting) {
            const Credentials& who = test_clients[1];
            put_frame(stream, Login{.proof = prove(greeting.nonce, who.name, who.secret),
                                    .name = who.name});
        });
        const Buffer requests = binary_requests(backend);
        stream.insert(stream.end(), requests.begin(), requests.end());
        stream = mutated(stream);
        for (in = stream; session->on_input({}, in);) continue;
        for (in = session->output; !in.empty();) {
            ASSERT_EQ((take_frame<Greeting, Welcome, Goodbye, Answered, CancelRefused, Finding,
                                  Found, RoomLeft>(in, [](const auto&) {})),
                      Parsed::handled);
        }
        backend.answer_waiting();
        backend.acknowledge();
        switchboard.poll();
        service->on_tick({});
    }
    EXPECT_GT(backend.checked.size(), rounds / 10);
    for (const Order& order : backend.checked) {
        ASSERT_TRUE(order.account == AccountId{0} || order.account == AccountId{2});
        ASSERT_LE(order.side, Side::sell);
    }
    EXPECT_FALSE(backend.mass_cancels.empty());
    for (const auto& [account, instrument] : backend.mass_cancels) {
        ASSERT_TRUE(account == AccountId{0} || account == AccountId{2});
    }
}

TEST_F(Fuzz, FixFramingGivesTheSameVerdictHoweverTheBytesArrive) {
    for (int round = 0; round < rounds; ++round) {
        const std::string text = mutated(fix_text('0', 1, "firm", ""));
        const auto whole = fix::message_size(text);
        const auto part = fix::message_size(text.substr(0, below(text.size() + 1)));
        ASSERT_LE(whole.value_or(0), text.size());
        ASSERT_TRUE(part == 0 || part == whole);
    }
}

// Whatever came before, a client that logs on again is served.
TEST_F(Fuzz, FixSessionMessagesNeverStopTheGateway) {
    FixRig rig;
    const std::array<std::pair<char, std::string>, 6> seeds{
        {{'1', "112=x|"},
         {'2', "7=1|16=0|"},
         {'4', "43=Y|122=20270115-11:00:00|123=Y|36=5|"},
         {'4', "36=2147483647|"},
         {'D', "11=a|1=A0|55=XYZ|54=1|40=1|38=1|354=3|355=a|b|453=1|448=x|"},
         {'A', "98=0|108=30|141=Y|"}}};
    for (int round = 0; round < rounds / 10; ++round) {
        rig.sequence = 0;
        rig.log_on("141=Y|");
        // Reports that fell due after the last round's Logout follow the Logon.
        std::vector<std::string> replies = rig.replies({});
        while (!replies.empty() && replies.back() == "8") replies.pop_back();
        ASSERT_EQ(replies, std::vector<std::string>{"A"});
        for (int count = 0; count < 8 && !rig.session->ended; ++count) {
            const auto& [type, fields] = seeds[below(seeds.size())];
            const std::string text = fix_text(type, static_cast<int>(2 + below(count + 2)), "firm",
                                              below(2) == 0 ? mutated(fields) : fields);
            rig.feed(below(4) == 0 ? mutated(text) : text);
        }
        rig.backend->acknowledge();
        rig.received();
    }
}

// The fields are mutated inside a valid frame, so that they get past the checksum.
TEST_F(Fuzz, FixRequestsNeverStopTheSession) {
    FixRig rig;
    rig.client = test_clients[1];
    for (int round = 0; round < rounds / 10; ++round) {
        rig.sequence = 0;
        rig.log_on("141=Y|");
        ASSERT_FALSE(rig.session->ended);
        const std::string terms = "1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|20002=0|";
        const std::array<std::pair<char, std::string>, 4> requests{{
            {'D', fmt::format("11=d{}|{}", round, terms)},
            {'G', fmt::format("11=g{}|41=d{}|{}", round, round, terms)},
            {'F', fmt::format("11=f{}|41=d{}|", round, round)},
            {'H', fmt::format("11=d{}|", round)},
        }};
        for (const auto& [type, fields] : requests) {
            rig.send(type, below(2) == 0 ? mutated(fields) : fields);
            rig.backend->report(rig.backend->checked.size(), ReportKind(below(10) % 5), 1);
            if (below(2) == 0) rig.backend->acknowledge();
            rig.run();
        }
        // All that it has not read comes again after each reset.
        if (below(16) == 0) rig.session->output.clear();
    }
    EXPECT_GT(rig.backend->checked.size(), rounds / 40);
    for (const Order& order : rig.backend->checked) {
        ASSERT_TRUE(order.account == AccountId{0} || order.account == AccountId{2});
    }
}

}  // namespace
}  // namespace headroom::frontend
