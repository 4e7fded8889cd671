#include "runtime/datagrams.h"

#include <poll.h>
#include <sodium.h>

#include <boost/circular_buffer.hpp>

#include "runtime/clock.h"
#include "runtime/fault_injector.h"
#include "runtime/socket.h"

namespace headroom::runtime {
namespace {

constexpr std::size_t held_max = 1024;
// A flood of forgeries must not keep the caller.
constexpr int reads_per_call_max = 16;

using Signature = std::array<std::uint8_t, crypto_shorthash_siphashx24_BYTES>;

struct Datagram {
    Signature signature{};
    // A test's or a benchmark's delay is served at the receiver, as no thread wakes to send late.
    Instant sent;
    Duration delay{};
    NodeId from;
    MessageType type = 0;
    std::uint16_t size = 0;
    std::uint32_t padding = 0;
    std::array<std::uint8_t, Courier::body_bytes_max> body{};
};
static_assert(std::has_unique_object_representations_v<Datagram>);

class UdpCourier final : public Datagrams {
public:
    UdpCourier(const LoopOptions& options, Descriptor socket, std::unique_ptr<FaultFile> faults,
               std::shared_ptr<const LedgerAddresses> ledgers)
        : self_(options.self),
          hop_min_(options.hop_min),
          socket_(std::move(socket)),
          faults_(self_, std::move(faults), options.link_delay),
          ledgers_(std::move(ledgers)),
          held_(held_max, Arrival{}) {
        held_.clear();  // It was filled so that its pages are mapped.
        crypto_kdf_derive_from_key(key_.data(), key_.size(), 0, "hr-dgram", options.secret.data());
    }

    void send_frame(NodeId to, Frame frame) override {
        if (const auto address = ledgers_->of(to)) transmit(to, *address, frame);
    }
    void answer_frame(Frame frame) override { transmit(last_.datagram.from, last_.source, frame); }

    std::optional<Frame> receive_frame() override {
        for (int reads = 0; reads < reads_per_call_max; ++reads) {
            if (!held_.empty() && held_.front().due <= now()) {
                last_ = held_.front();
                held_.pop_front();
                const Datagram& datagram = last_.datagram;
                return Frame{datagram.type, std::span(datagram.body).first(datagram.size)};
            }
            if (!read()) break;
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
        sockaddr_in source{};
        Datagram datagram;
    };

    [[nodiscard]] Signature signature_of(const Datagram& datagram) const {
        Signature signature;
        const auto* bytes = reinterpret_cast<const std::uint8_t*>(&datagram);
        crypto_shorthash_siphashx24(signature.data(), bytes + sizeof signature,
                                    sizeof datagram - sizeof signature, key_.data());
        return signature;
    }

    void transmit(NodeId to, const sockaddr_in& address, Frame frame) {
        const Instant sent = now();
        faults_.refresh(sent);
        if (faults_.loses_to(to)) return;
        Datagram datagram{.sent = sent,
                          .delay = std::max(faults_.delay(), hop_min_),
                          .from = self_,
                          .type = frame.type,
                          .size = static_cast<std::uint16_t>(frame.body.size())};
        std::ranges::copy(frame.body, datagram.body.begin());
        datagram.signature = signature_of(datagram);
        sendto(socket_.get(), &datagram, sizeof datagram, 0,
               reinterpret_cast<const sockaddr*>(&address), sizeof address);
    }

    // False if the socket is empty.
    bool read() {
        Arrival arrival;
        Datagram& datagram = arrival.datagram;
        socklen_t source_size = sizeof arrival.source;
        const ssize_t size = recvfrom(socket_.get(), &datagram, sizeof datagram, MSG_TRUNC,
                                      reinterpret_cast<sockaddr*>(&arrival.source), &source_size);
        if (size < 0) return false;
        if (size != sizeof datagram || datagram.size > body_bytes_max ||
            crypto_verify_16(signature_of(datagram).data(), datagram.signature.data()) != 0) {
            return true;
        }
        const Instant seen = now();
        faults_.refresh(seen);
        if (faults_.loses_from(datagram.from) || held_.full()) return true;
        // Another machine's clock can lengthen the wait, but never beyond the delay.
        arrival.due = std::min(datagram.sent, seen) + datagram.delay;
        held_.push_back(arrival);
        return true;
    }

    const NodeId self_;
    const Duration hop_min_;
    const Descriptor socket_;
    FaultInjector faults_;
    const std::shared_ptr<const LedgerAddresses> ledgers_;
    std::array<std::uint8_t, crypto_shorthash_siphashx24_KEYBYTES> key_{};
    boost::circular_buffer<Arrival> held_;
    Arrival last_;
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

Result<std::unique_ptr<Datagrams>> Datagrams::open(const LoopOptions& options,
                                                   std::shared_ptr<const LedgerAddresses> ledgers) {
    const auto own = options.addresses.find(options.self);
    Address address = own != options.addresses.end() ? own->second : Address{};
    if (options.self.role != Role::ledger) address.port = 0;
    auto socket = bind_datagrams(address);
    if (!socket) return tl::unexpected(socket.error());
    Result<std::unique_ptr<FaultFile>> faults;
    if (!options.fault_file.empty()) faults = FaultFile::open(options.fault_file);
    if (!faults) return tl::unexpected(faults.error());
    return std::make_unique<UdpCourier>(options, std::move(*socket), std::move(*faults),
                                        std::move(ledgers));
}

}  // namespace headroom::runtime
