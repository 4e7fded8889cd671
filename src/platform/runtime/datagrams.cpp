#include "runtime/datagrams.h"

#include <poll.h>
#include <sodium.h>

#include <boost/circular_buffer.hpp>

#include "runtime/clock.h"
#include "runtime/fault_injector.h"
#include "runtime/mailboxes.h"

namespace headroom::runtime {
namespace {

constexpr std::size_t held_max = 1024;
// A flood of forgeries must not keep the caller.
constexpr int reads_per_call_max = 16;

// After sending by socket, a gateway looks there for this long.
constexpr Duration answer_wait_max = 100ms;
constexpr Duration attend_interval = 500us;

using Signature = decltype(Datagram::signature);
static_assert(sizeof(Signature) == crypto_shorthash_siphashx24_BYTES);
using Keys = DatagramKeys::Pair;
static_assert(sizeof(Keys::signing) == crypto_shorthash_siphashx24_KEYBYTES);
static_assert(sizeof(Keys::cipher) == crypto_stream_xchacha20_KEYBYTES);
constexpr std::size_t clear_bytes = offsetof(DatagramHeader, sent);

std::optional<std::size_t> place_of(NodeId peer) {
    if (peer.index >= gateways_max || (peer.role != Role::gateway && peer.role != Role::ledger))
        return std::nullopt;
    return peer.index + (peer.role == Role::ledger ? gateways_max : 0);
}

Signature signature_of(const Datagram& datagram, const Keys& keys) {
    Signature signature;
    const Bytes rest = datagram.bytes().subspan(sizeof signature);
    crypto_shorthash_siphashx24(signature.data(), rest.data(), rest.size(), keys.signing.data());
    return signature;
}

// Encrypts or decrypts all after the sender's name. The signature is the nonce: it is secret-keyed,
// and differs whenever the rest does. That is the SIV construction, and needs no counter.
void toggle_cipher(Datagram& datagram, std::size_t size, const Keys& keys) {
    std::array<std::uint8_t, crypto_stream_xchacha20_NONCEBYTES> nonce{};
    std::ranges::copy(datagram.signature, nonce.begin());
    auto* rest = reinterpret_cast<std::uint8_t*>(&datagram) + clear_bytes;
    crypto_stream_xchacha20_xor(rest, rest, size - clear_bytes, nonce.data(), keys.cipher.data());
}

class UdpCourier final : public Datagrams {
public:
    UdpCourier(const LoopOptions& options, Descriptor socket, std::unique_ptr<FaultFile> faults,
               std::shared_ptr<const LedgerAddresses> ledgers,
               std::shared_ptr<const DatagramKeys> keys)
        : self_(options.self),
          hop_min_(options.hop_min),
          shares_memory_(options.dial_nearby),
          socket_(std::move(socket)),
          faults_(self_, std::move(faults), options.link_delay, options.centre_delay, options.far),
          ledgers_(std::move(ledgers)),
          keys_(std::move(keys)),
          may_send_(options.may_send),
          held_(held_max, Arrival{}) {
        held_.clear();  // It was filled so that its pages are mapped.
        if (!shares_memory_ || self_.role == Role::ledger) return;
        own_boxes_.emplace(std::ranges::count_if(
            options.addresses, [](const auto& each) { return each.first.role == Role::ledger; }));
    }

    void send_frame(NodeId to, Frame frame) override {
        const std::optional<sockaddr_in> address = ledgers_->of(to);
        const Keys* keys = keys_->of(to);
        if (keys == nullptr) return;
        const std::optional<Datagram> datagram = seal(to, frame, *keys);
        if (!address || !datagram || (own_boxes_ && own_boxes_->send(to.index, *datagram))) return;
        transmit(*address, *datagram, *keys);
        socket_heard_until_ = datagram->sent + answer_wait_max;
        if (own_boxes_) own_boxes_->offer(to.index, *address, *datagram);
    }

    void answer_frame(Frame frame) override {
        const NodeId to = last_.datagram.from;
        const Keys* keys = keys_->of(to);
        if (keys == nullptr) return;
        const std::optional<Datagram> datagram = seal(to, frame, *keys);
        if (datagram && last_.source) transmit(*last_.source, *datagram, *keys);
        if (datagram && !last_.source && attended_) attended_->answer(to.index, *datagram);
    }

    void attend() override {
        const Instant time = now();
        if (!shares_memory_ || time - attended_at_ < attend_interval) return;
        attended_at_ = time;
        if (!attended_) attended_.emplace(self_.index, bound_address(socket_.get()));
        attended_->attend(time, [this](const Datagram& datagram) { return is_genuine(datagram); });
    }

    std::optional<Frame> receive_frame() override {
        for (int reads = 0; reads < reads_per_call_max; ++reads) {
            if (!held_.empty() && held_.front().due <= now()) {
                last_ = held_.front();
                // A lone one leaves by the back, so that the next takes the same memory.
                held_.size() == 1 ? held_.pop_back() : held_.pop_front();
                const Datagram& datagram = last_.datagram;
                return Frame{datagram.type, std::span(datagram.body).first(datagram.size)};
            }
            if (read()) continue;
            // A lender that gave up its core now would add its neighbours' turns to a mere hop.
            if (held_.empty() || self_.role != Role::ledger || held_.front().due - now() > hop_min_)
                break;
            while (now() < held_.front().due) continue;
        }
        return std::nullopt;
    }

    void wait(Duration timeout) override {
        if (!held_.empty()) timeout = std::clamp(held_.front().due - now(), {}, timeout);
        pollfd wanted{.fd = socket_.get(), .events = POLLIN};
        const timespec time{timeout / 1s, (timeout % 1s).count()};
        ppoll(&wanted, 1, &time, nullptr);
    }

private:
    struct Arrival {
        Instant due;
        std::optional<sockaddr_in> source;  // Empty for a mailbox.
        Datagram datagram;
    };

    [[nodiscard]] bool is_genuine(const Datagram& datagram) const {
        const Keys* keys = keys_->of(datagram.from);
        return keys != nullptr && datagram.size <= body_bytes_max &&
               crypto_verify_16(signature_of(datagram, *keys).data(), datagram.signature.data()) ==
                   0;
    }

    // Empty if an injected fault loses it.
    std::optional<Datagram> seal(NodeId to, Frame frame, const Keys& keys) {
        const Instant sent = now();
        faults_.refresh(sent);
        if (faults_.loses_to(to)) return std::nullopt;
        Datagram datagram({.from = self_,
                           .sent = sent,
                           .delay = std::max(faults_.delay_to(to), hop_min_),
                           .type = frame.type,
                           .size = static_cast<std::uint16_t>(frame.body.size())});
        std::ranges::copy(frame.body, datagram.body.begin());
        datagram.signature = signature_of(datagram, keys);
        return datagram;
    }

    void transmit(const sockaddr_in& address, Datagram datagram, const Keys& keys) {
        const std::size_t size = datagram.bytes().size();
        toggle_cipher(datagram, size, keys);
        sendto(socket_.get(), &datagram, size, 0, reinterpret_cast<const sockaddr*>(&address),
               sizeof address);
    }

    // False if nothing has come.
    bool read() {
        Arrival arrival;
        Datagram& datagram = arrival.datagram;
        const Instant seen = now();
        if (!(own_boxes_ && own_boxes_->receive(datagram)) &&
            !(attended_ && attended_->receive(datagram))) {
            if (self_.role != Role::ledger && seen > socket_heard_until_) return false;
            socklen_t source_size = sizeof(sockaddr_in);
            const ssize_t size =
                recvfrom(socket_.get(), &datagram, sizeof datagram, MSG_TRUNC,
                         reinterpret_cast<sockaddr*>(&arrival.source.emplace()), &source_size);
            if (std::cmp_less(size, sizeof(DatagramHeader)) ||
                std::cmp_greater(size, sizeof datagram))
                return size >= 0;
            const Keys* keys = keys_->of(datagram.from);
            if (keys == nullptr) return true;
            toggle_cipher(datagram, size, *keys);
            if (size != std::ssize(datagram.bytes())) return true;
        }
        if (!is_genuine(datagram)) return true;
        const Frame frame{datagram.type, std::span(datagram.body).first(datagram.size)};
        if (may_send_ != nullptr && !may_send_(datagram.from, self_, frame)) return true;
        faults_.refresh(seen);
        if (faults_.loses_from(datagram.from) || held_.full()) return true;
        // Another machine's clock can lengthen the wait, but never beyond the delay.
        arrival.due = std::min(datagram.sent, now()) + datagram.delay;
        held_.push_back(arrival);
        return true;
    }

    const NodeId self_;
    const Duration hop_min_;
    const bool shares_memory_;
    const Descriptor socket_;
    FaultInjector faults_;
    const std::shared_ptr<const LedgerAddresses> ledgers_;
    const std::shared_ptr<const DatagramKeys> keys_;
    const decltype(LoopOptions::may_send) may_send_;
    boost::circular_buffer<Arrival> held_;
    Arrival last_;
    Instant socket_heard_until_;
    std::optional<OwnMailboxes> own_boxes_;
    std::optional<AttendedMailboxes> attended_;
    Instant attended_at_;
};

}  // namespace

void LedgerAddresses::set(NodeId node, const sockaddr_in& address) {
    if (node.role != Role::ledger || node.index >= packed_.size()) return;
    packed_[node.index].store(std::uint64_t{address.sin_addr.s_addr} << 16 | address.sin_port);
}

std::optional<sockaddr_in> LedgerAddresses::of(NodeId node) const {
    if (node.role != Role::ledger || node.index >= packed_.size()) return std::nullopt;
    const std::uint64_t packed = packed_[node.index].load();
    if (packed == 0) return std::nullopt;
    return sockaddr_in{.sin_family = AF_INET,
                       .sin_port = static_cast<in_port_t>(packed),
                       .sin_addr = {static_cast<in_addr_t>(packed >> 16)}};
}

void DatagramKeys::set(NodeId peer, const Secret* secret) {
    const auto place = place_of(peer);
    if (!place) return;
    if (secret == nullptr) return by_peer_[*place].store(nullptr);
    Pair pair;
    crypto_kdf_derive_from_key(pair.signing.data(), pair.signing.size(), 0, "hr-dgram",
                               secret->data());
    crypto_kdf_derive_from_key(pair.cipher.data(), pair.cipher.size(), 1, "hr-dgram",
                               secret->data());
    by_peer_[*place].store(&*all_.insert(pair).first);
}

const DatagramKeys::Pair* DatagramKeys::of(NodeId peer) const {
    const auto place = place_of(peer);
    return place ? by_peer_[*place].load() : nullptr;
}

Result<std::unique_ptr<Datagrams>> Datagrams::open(const LoopOptions& options,
                                                   std::shared_ptr<const LedgerAddresses> ledgers,
                                                   std::shared_ptr<const DatagramKeys> keys) {
    const auto own = options.addresses.find(options.self);
    Address address = own != options.addresses.end() ? own->second : Address{};
    if (options.self.role != Role::ledger) address.port = 0;
    auto socket = bind_datagrams(address);
    if (!socket) return tl::unexpected(socket.error());
    Result<std::unique_ptr<FaultFile>> faults;
    if (!options.fault_file.empty()) faults = FaultFile::open(options.fault_file);
    if (!faults) return tl::unexpected(faults.error());
    return std::make_unique<UdpCourier>(options, std::move(*socket), std::move(*faults),
                                        std::move(ledgers), std::move(keys));
}

}  // namespace headroom::runtime
