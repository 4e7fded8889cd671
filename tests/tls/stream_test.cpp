#include "runtime/stream.h"

#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <fstream>
#include <random>

#include "base/descriptor.h"
#include "config/x509.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::runtime {
namespace {

using support::error_of;
using support::must;
using testing::HasSubstr;

const config::KeyHolder& authority() {
    static const config::KeyHolder holder = config::p256_holder("authority", Secret{1});
    return holder;
}

std::string trusting(const config::KeyHolder& holder) {
    return issue_certificate(holder, holder, {.extensions = {{NID_basic_constraints, "CA:TRUE"}}});
}

TlsCertificate certificate(config::CertificateTerms terms = {}) {
    const config::KeyHolder server = config::p256_holder("server", Secret{2});
    terms.extensions = {{NID_subject_alt_name, "DNS:venue.example,IP:192.0.2.1"}};
    return {issue_certificate(server, authority(), terms), private_key_of(server)};
}

// One end. Like the product's callers, it reads only when its socket is readable.
struct End {
    void step() {
        const ssize_t sent = stream.send(output.bytes());
        if (sent > 0) output.consume(sent);
        pollfd watched{socket.get(), POLLIN, 0};
        if (!reads || poll(&watched, 1, 0) <= 0) return;
        const ssize_t count = stream.receive(input, read_bytes);
        has_ended = count == 0 || (count < 0 && errno != EAGAIN);
    }
    void say(std::string_view text) { output.append(Buffer(text.begin(), text.end())); }
    [[nodiscard]] std::string heard() const { return {input.bytes().begin(), input.bytes().end()}; }

    Descriptor socket;
    Stream stream;
    ByteQueue input;
    ByteQueue output;
    std::size_t read_bytes = 4096;
    bool reads = true;
    bool has_ended = false;
};

class TlsStream : public testing::Test {
protected:
    void join(const TlsContext& dialling, const TlsContext& accepting,
              const std::string& host = "venue.example") {
        std::array<int, 2> pair{};
        ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
        const int small = 4096;
        for (const int each : pair) setsockopt(each, SOL_SOCKET, SO_SNDBUF, &small, sizeof small);
        client = {Descriptor(pair[0]), Stream(pair[0])};
        server = {Descriptor(pair[1]), Stream(pair[1])};
        client.stream.start_tls(dialling, host);
        server.stream.start_tls(accepting);
        client.say("question");
        server.say("answer");
    }
    void join_by_key() { join(TlsContext::keyed_client({7}), TlsContext::keyed_server({7})); }
    void run(int steps = 20) {
        for (int i = 0; i < steps; ++i) {
            client.step();
            server.step();
        }
    }
    void expect_talk() {
        run();
        EXPECT_EQ(server.heard(), "question") << server.stream.problem();
        EXPECT_EQ(client.heard(), "answer") << client.stream.problem();
    }
    std::string refusal() {
        run();
        EXPECT_EQ(server.heard() + client.heard(), "");
        EXPECT_TRUE(client.has_ended && server.has_ended);
        return std::string(client.stream.problem());
    }

    End client;
    End server;
};

TEST_F(TlsStream, ServesOneClientByItsKeyAndAnotherByTheCertificate) {
    const std::array<TlsKey, 2> keys{{{7}, {8}}};
    const TlsContext accepting = must(TlsContext::server(certificate(), keys));
    join(TlsContext::keyed_client({8}), accepting);
    expect_talk();
    for (const char* host : {"venue.example", "192.0.2.1"}) {
        join(must(TlsContext::client(trusting(authority()))), accepting, host);
        expect_talk();
    }
}

TEST_F(TlsStream, RefusesAnotherKeyEvenIfTheServerHasACertificate) {
    join(TlsContext::keyed_client({7}), TlsContext::keyed_server({8}));
    EXPECT_THAT(refusal(), HasSubstr("handshake failure"));
    join(TlsContext::keyed_client({7}), must(TlsContext::server(certificate())));
    EXPECT_EQ(refusal(), "it does not know this name and secret");
}

TEST_F(TlsStream, KnowsWhenTheFirstLinkOfItsOwnChainEnds) {
    TlsCertificate own = certificate({.until_s = 2'000'000'000});
    const TlsContext first = must(TlsContext::server(own));
    EXPECT_EQ(own_certificate_end_s(), 2'000'000'000);
    own.chain += issue_certificate(authority(), authority(), {.until_s = 1'900'000'000});
    const TlsContext second = must(TlsContext::client("", own));
    EXPECT_EQ(own_certificate_end_s(), 1'900'000'000);
}

TEST_F(TlsStream, KnowsTheSoonestEndOfTheCertificatesInUse) {
    std::optional sooner = must(TlsContext::client("", certificate({.until_s = 1'900'000'000})));
    const TlsContext later = must(TlsContext::client("", certificate({.until_s = 2'000'000'000})));
    EXPECT_EQ(own_certificate_end_s(), 1'900'000'000);
    sooner.reset();
    EXPECT_EQ(own_certificate_end_s(), 2'000'000'000);
}

TEST_F(TlsStream, SaysWhatIsWrongWithACertificate) {
    const TlsContext accepting = must(TlsContext::server(certificate()));
    const TlsContext dialling = must(TlsContext::client(trusting(authority())));
    join(dialling, accepting, "other.example");
    EXPECT_EQ(refusal(), "its certificate is not accepted: hostname mismatch");
    join(dialling, accepting, "192.0.2.2");
    EXPECT_THAT(refusal(), HasSubstr("IP address mismatch"));
    join(dialling, must(TlsContext::server(certificate({.until_s = 1000}))));
    EXPECT_THAT(refusal(), HasSubstr("expired"));
    for (const std::string& trusted :
         {trusting(config::p256_holder("other", Secret{3})), std::string()}) {
        join(must(TlsContext::client(trusted)), accepting);
        EXPECT_THAT(refusal(), HasSubstr("issuer"));
        EXPECT_THAT(std::string(server.stream.problem()), HasSubstr("unknown ca"));
    }
}

TEST_F(TlsStream, BlamesTheCertificateIfItsAuthorityHasTheTrustedNameButAnotherKey) {
    join(must(TlsContext::client(trusting(config::p256_holder("authority", Secret{3})))),
         must(TlsContext::server(certificate())));
    EXPECT_THAT(refusal(), HasSubstr("its certificate is not accepted"));
}

// OpenSSL reads its file once, so this takes a process of its own.
TEST_F(TlsStream, ServesAKeyOnAHostThatAllowsOnlyAnotherCipher) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    const auto talk = [&] {
        {
            const support::TemporaryFolder folder;
            const auto file = folder.path() / "openssl.cnf";
            std::ofstream(file) << "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n"
                                   "[c]\nCiphersuites = TLS_AES_256_GCM_SHA384\n";
            setenv("OPENSSL_CONF", file.c_str(), 1);
            const std::array<TlsKey, 1> keys{{{7}}};
            join(TlsContext::keyed_client({7}), must(TlsContext::server(certificate(), keys)));
            run();
        }
        _exit(client.heard() == "answer" ? 0 : 1);
    };
    EXPECT_EXIT(talk(), testing::ExitedWithCode(0), "");
}

TEST_F(TlsStream, SaysWhatIsWrongWithItsOwnFiles) {
    const TlsCertificate good = certificate();
    const auto error = [](const TlsCertificate& own) { return error_of(TlsContext::server(own)); };
    EXPECT_EQ(error({"text", good.key}), "the certificate is not in PEM form");
    EXPECT_EQ(error({good.chain + good.chain.substr(0, 200), good.key}),
              "the certificate is not in PEM form");
    EXPECT_THAT(error({good.chain, good.chain}), HasSubstr("the key is not in PEM form"));
    EXPECT_EQ(error({good.chain, private_key_of(authority())}), "the key is not the certificate's");
    EXPECT_THAT(error_of(TlsContext::client("text")), HasSubstr("PEM"));
}

TEST_F(TlsStream, RefusesAPeerThatSpeaksPlainly) {
    join_by_key();
    client.stream = Stream(client.socket.get());
    run();
    EXPECT_EQ(server.stream.problem(), "it does not speak TLS");
    EXPECT_EQ(server.heard(), "");
    EXPECT_THAT(client.heard(), testing::Not(HasSubstr("answer")));
}

TEST_F(TlsStream, DeliversWhatCameBeforeAForgedRecordAndNothingAfter) {
    join_by_key();
    expect_talk();
    client.say(" two");
    client.step();
    Buffer forged{0x17, 3, 3, 0, 32};
    forged.resize(forged.size() + 32);
    ASSERT_GT(::send(client.socket.get(), forged.data(), forged.size(), 0), 0);
    client.say(" three");
    run();
    EXPECT_EQ(server.heard(), "question two");
    EXPECT_TRUE(server.has_ended);
    EXPECT_THAT(std::string(server.stream.problem()), HasSubstr("damaged or altered"));
}

TEST_F(TlsStream, HearsAnEndThatCameWithTheLastWords) {
    join_by_key();
    expect_talk();
    client.say(" bye");
    client.step();
    client.stream.finish();
    run();
    EXPECT_EQ(server.heard(), "question bye");
    EXPECT_TRUE(server.has_ended);
    EXPECT_EQ(server.stream.problem(), "");
}

TEST_F(TlsStream, LeavesWithTheCallerWhatAStoppedReaderDoesNotTake) {
    join_by_key();
    expect_talk();
    server.reads = false;
    client.output.append(Buffer(1 << 20, 'x'));
    run();
    EXPECT_GT(client.output.size(), 1'000'000U);
    EXPECT_TRUE(client.stream.awaits_room());
    server.reads = true;
    run(2000);
    EXPECT_EQ(server.heard(), "question" + std::string(1 << 20, 'x'));
    EXPECT_FALSE(client.stream.awaits_room());
}

TEST_F(TlsStream, ChangesItsKeyOnALongLinkAndLosesNothing) {
    join_by_key();
    expect_talk();
    constexpr ssize_t one_byte_record = 23;
    constexpr std::size_t count = 70'000;
    int longer = 0;
    for (std::size_t i = 0; i < count; ++i) {
        ASSERT_EQ(client.stream.send(Buffer{'x'}), 1);
        std::array<char, 100> sent{};
        longer += recv(server.socket.get(), sent.data(), sent.size(), MSG_PEEK) > one_byte_record;
        server.step();
    }
    EXPECT_EQ(longer, 1);
    EXPECT_TRUE(server.heard() == "question" + std::string(count, 'x'));
}

TEST_F(TlsStream, KeepsEveryByteInOrderThroughPartialWritesAndReads) {
    join_by_key();
    std::mt19937 random(1);
    std::string sent = "question";
    for (int i = 0; i < 3000; ++i) {
        std::string more(random() % (i % 100 == 0 ? 200'000 : 300), '\0');
        for (char& c : more) c = static_cast<char>(random());
        client.say(more);
        sent += more;
        server.read_bytes = 1 + random() % (i % 2 == 0 ? 7 : 9000);
        server.reads = random() % 4 != 0;
        run(1);
    }
    server.reads = true;
    server.read_bytes = 4096;
    run(5000);
    EXPECT_TRUE(client.output.empty());
    EXPECT_TRUE(server.heard() == sent);
}

}  // namespace
}  // namespace headroom::runtime
