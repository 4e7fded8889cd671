#include "runtime/handshake.h"

#include <sodium.h>

#include "base/invariant.h"

namespace headroom::runtime {
namespace {

using TermList = std::vector<std::pair<std::string, std::string>>;

constexpr std::size_t terms_bytes = 2048;
constexpr std::size_t sealed_bytes = terms_bytes + crypto_secretbox_MACBYTES;
static_assert(sizeof(Hello::nonce) == crypto_secretbox_NONCEBYTES);

Secret sealing_key(const Secret& secret) {
    Secret key{};
    crypto_kdf_derive_from_key(key.data(), key.size(), 0, "hr-terms", secret.data());
    return key;
}

Result<> as_stranger(NodeId node) {
    return failure("{} does not hold this cluster's secret, or a key from it", node_name(node));
}

}  // namespace

Handshake::Handshake(const Identity& self, std::optional<NodeId> dialled, ByteQueue& output,
                     bool wants_tls)
    : self_(self),
      is_dialler_(dialled.has_value()),
      ours_{.version = self.versions.newest,
            .wants_tls = wants_tls,
            .oldest_version = static_cast<std::uint16_t>(self.versions.oldest),
            .from = self.node,
            .to = dialled.value_or(NodeId{}),
            .process = self.process} {
    randombytes_buf(ours_.nonce.data(), ours_.nonce.size());
    if (is_dialler_) put_hello(output);
}

Result<> Handshake::advance(ByteQueue& input, ByteQueue& output) {
    if (!has_hello_) {
        if (auto read = read_hello(input, output); !read) return read;
    }
    if (has_hello_ && !has_key_) {
        if (auto read = read_key(input, output); !read) return read;
    }
    if (!has_key_ || input.size() < sealed_bytes + sizeof(Proof)) return {};
    const bool is_proven =
        crypto_verify_32(input.bytes().data() + sealed_bytes, proof(!is_dialler_).data()) == 0;
    const auto terms = is_proven ? unseal(input.bytes().first(sealed_bytes)) : std::nullopt;
    if (!terms) return as_stranger(theirs_.from);
    input.consume(sealed_bytes + sizeof(Proof));
    if (is_dialler_) put_credentials(output);
    if (const std::string unlike = self_.objections(self_.terms, *terms); !unlike.empty()) {
        return failure("{} is set up otherwise: {}", node_name(theirs_.from), unlike);
    }
    done_ = true;
    return {};
}

Result<> Handshake::read_hello(ByteQueue& input, ByteQueue& output) {
    Bytes bytes = input.bytes();
    const std::size_t compared = std::min(bytes.size(), ours_.magic.size());
    if (!std::equal(bytes.begin(), bytes.begin() + compared, ours_.magic.begin())) {
        return failure("the peer does not speak the cluster's protocol");
    }
    if (!wire::take(bytes, theirs_)) return {};
    input.consume(sizeof theirs_);
    const Versions spoken{theirs_.oldest_version != 0 ? theirs_.oldest_version : theirs_.version,
                          theirs_.version};
    const auto agreed = self_.versions.agree_with(spoken);
    if (!agreed) {
        if (!is_dialler_) output.append(bytes_of(ours_));
        return failure("{} speaks version {} of the protocol, and we speak {}: {}",
                       is_dialler_ ? node_name(ours_.to) : node_name(theirs_.from), spoken.text(),
                       self_.versions.text(), upgrade_advice);
    }
    version_ = *agreed;
    if (is_dialler_ && theirs_.from != ours_.to) {
        return failure("{} is where {} should be", node_name(theirs_.from), node_name(ours_.to));
    }
    if (theirs_.to != self_.node || theirs_.from == self_.node ||
        raw(theirs_.from.role) >= role_count) {
        if (!is_dialler_) output.append(bytes_of(ours_));
        return failure("{} was looking for {} here", node_name(theirs_.from),
                       node_name(theirs_.to));
    }
    has_hello_ = true;
    return {};
}

Result<> Handshake::read_key(ByteQueue& input, ByteQueue& output) {
    Bytes bytes = input.bytes();
    Revocation of_ours;
    const bool is_told = is_dialler_ && theirs_.says_revoked != 0;
    if (!wire::take(bytes, their_key_) || (is_told && !wire::take(bytes, of_ours))) return {};
    input.consume(input.size() - bytes.size());
    const std::string name = node_name(theirs_.from);
    // The peer has proved nothing, so only the signature of our own authority counts.
    const KeyCertificate& own_key = self_.keys->certificate();
    if (is_told && of_ours.covers(own_key)) self_.keys->learn({{of_ours}}, own_key);
    const auto of_theirs = std::ranges::find_if(
        self_.keys->revoked(), [&](const Revocation& each) { return each.covers(their_key_); });
    const bool is_revoked = of_theirs != self_.keys->revoked().end();
    if (!is_dialler_) {
        ours_.to = theirs_.from;
        ours_.says_revoked = is_revoked;
        put_hello(output);
        if (is_revoked) output.append(wire::encode(*of_theirs));
    }
    if (is_revoked) return failure("{} {}", name, has_revoked_key);
    if (is_told) return failure("{} says that our key is revoked", name);
    const auto secret = self_.keys->secret_with(their_key_);
    if (!secret) return as_stranger(theirs_.from);
    if (!may_speak_as(their_key_.holder, theirs_.from)) {
        return failure("{} has the key of {}", name, node_name(their_key_.holder));
    }
    secret_ = *secret;
    has_key_ = true;
    if (!is_dialler_) put_credentials(output);
    return {};
}

void Handshake::put_hello(ByteQueue& output) const {
    output.append(bytes_of(ours_));
    output.append(bytes_of(self_.keys->certificate()));
}

void Handshake::put_credentials(ByteQueue& output) const {
    // A term whose name begins with a bracket is only for whoever asks for the node's setup.
    TermList compared(self_.terms.begin(), self_.terms.end());
    std::erase_if(compared, [](const auto& term) { return term.first.starts_with('['); });
    Buffer plain = wire::encode(compared);
    INVARIANT(plain.size() <= terms_bytes);
    plain.resize(terms_bytes);
    std::array<std::uint8_t, sealed_bytes> sealed{};
    crypto_secretbox_easy(sealed.data(), plain.data(), plain.size(), ours_.nonce.data(),
                          sealing_key(secret_).data());
    output.append(sealed);
    output.append(proof(is_dialler_));
}

std::optional<Terms> Handshake::unseal(Bytes sealed) const {
    std::array<std::uint8_t, terms_bytes> plain{};
    Bytes rest = plain;
    TermList list;
    if (crypto_secretbox_open_easy(plain.data(), sealed.data(), sealed.size(), theirs_.nonce.data(),
                                   sealing_key(secret_).data()) != 0 ||
        !wire::take(rest, list)) {
        return std::nullopt;
    }
    return Terms(list.begin(), list.end());
}

std::optional<TlsContext> Handshake::tls() const {
    if (ours_.wants_tls == 0 && theirs_.wants_tls == 0) return std::nullopt;
    const TlsKey key = make_tls_key(secret_, transcript('K'));
    return is_dialler_ ? TlsContext::keyed_client(key) : TlsContext::keyed_server(key);
}

Buffer Handshake::transcript(char purpose) const {
    Buffer bytes{static_cast<std::uint8_t>(purpose)};
    wire::put(bytes, is_dialler_ ? ours_ : theirs_);
    wire::put(bytes, is_dialler_ ? theirs_ : ours_);
    wire::put(bytes, is_dialler_ ? self_.keys->certificate() : their_key_);
    wire::put(bytes, is_dialler_ ? their_key_ : self_.keys->certificate());
    return bytes;
}

Handshake::Proof Handshake::proof(bool of_dialler) const {
    const Buffer covered = transcript(of_dialler ? 'D' : 'A');
    Proof proof{};
    crypto_auth(proof.data(), covered.data(), covered.size(), secret_.data());
    return proof;
}

}  // namespace headroom::runtime
