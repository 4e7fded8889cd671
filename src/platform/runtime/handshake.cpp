#include "runtime/handshake.h"

#include <sodium.h>

namespace headroom::runtime {

Handshake::Handshake(const Identity& self, std::optional<NodeId> dialled, ByteQueue& output)
    : self_(self),
      is_dialler_(dialled.has_value()),
      ours_{.terms = self.terms,
            .from = self.node,
            .to = dialled.value_or(NodeId{}),
            .process = self.process} {
    randombytes_buf(ours_.nonce.data(), ours_.nonce.size());
    if (is_dialler_) output.append(bytes_of(ours_));
}

Result<> Handshake::advance(ByteQueue& input, ByteQueue& output) {
    if (!has_hello_) {
        if (auto read = read_hello(input, output); !read) return read;
    }
    if (!has_hello_ || input.size() < sizeof(Proof)) return {};
    if (crypto_verify_32(input.bytes().data(), proof(!is_dialler_).data()) != 0) {
        return failure("{} does not hold this cluster's secret", node_name(theirs_.from));
    }
    if (theirs_.terms != ours_.terms && theirs_.from.role != Role::tool &&
        ours_.from.role != Role::tool) {
        return failure("{} runs with another topology or other lease or price settings",
                       node_name(theirs_.from));
    }
    input.consume(sizeof(Proof));
    if (is_dialler_) output.append(proof(true));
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
    if (theirs_.version != protocol_version) {
        return failure("the peer speaks version {} of the protocol, and we speak {}",
                       theirs_.version, protocol_version);
    }
    if (theirs_.to != self_.node || theirs_.from == self_.node || theirs_.from.role > Role::tool ||
        (is_dialler_ && theirs_.from != ours_.to)) {
        return failure("{} was looking for {} here", node_name(theirs_.from),
                       node_name(theirs_.to));
    }
    has_hello_ = true;
    if (!is_dialler_) {
        ours_.to = theirs_.from;
        output.append(bytes_of(ours_));
        output.append(proof(false));
    }
    return {};
}

Handshake::Proof Handshake::proof(bool of_dialler) const {
    Buffer transcript{static_cast<std::uint8_t>(of_dialler ? 'D' : 'A')};
    wire::put(transcript, is_dialler_ ? ours_ : theirs_);
    wire::put(transcript, is_dialler_ ? theirs_ : ours_);
    Proof proof{};
    crypto_auth(proof.data(), transcript.data(), transcript.size(), self_.secret.data());
    return proof;
}

}  // namespace headroom::runtime
