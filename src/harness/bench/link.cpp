#include "bench/link.h"

#include <poll.h>

#include <cstring>

#include "runtime/clock.h"

namespace headroom::bench {
namespace {

using Size = std::uint32_t;  // It comes before each message.

}  // namespace

Link::Link(Descriptor socket, const runtime::TlsContext& tls)
    : socket_(std::move(socket)), stream_(socket_.get()) {
    stream_.start_tls(tls);
}

std::string Link::cause() const {
    return was_refused() ? std::string(stream_.problem()) : std::generic_category().message(errno);
}

// Takes in whatever has come meanwhile, which the handshake needs too.
Result<> Link::wait(bool for_room, Instant deadline) {
    if (runtime::now() > deadline) return failure("it does not answer");
    if (!stream_.flush()) return failure("{}", cause());
    const bool writes = stream_.awaits_room() || (for_room && !stream_.is_handshaking());
    pollfd ready{socket_.get(), static_cast<short>(POLLIN | (writes ? POLLOUT : 0)), 0};
    if (poll(&ready, 1, 100) <= 0 || ready.revents == POLLOUT) return {};
    const ssize_t received = stream_.receive(input_, 1 << 20);
    if (received == 0) return failure("it has left the run");
    if (received < 0 && errno != EAGAIN) return failure("{}", cause());
    return {};
}

Result<> Link::send(std::string_view message, Instant deadline) {
    runtime::ByteQueue output;
    output.append(runtime::bytes_of(static_cast<Size>(message.size())));
    output.append({reinterpret_cast<const std::uint8_t*>(message.data()), message.size()});
    while (!output.empty()) {
        const ssize_t sent = stream_.send(output.bytes());
        if (sent < 0 && errno != EAGAIN) return failure("{}", cause());
        if (sent > 0) {
            output.consume(sent);
        } else if (auto waited = wait(true, deadline); !waited) {
            return waited;
        }
    }
    return {};
}

Result<std::string> Link::receive(Instant deadline) {
    for (Size size = 0;;) {
        if (input_.size() >= sizeof size) std::memcpy(&size, input_.bytes().data(), sizeof size);
        if (size > message_bytes_max) return failure("it sent a message of {} bytes", size);
        if (input_.size() >= sizeof size + size) {
            const Bytes bytes = input_.bytes().subspan(sizeof size, size);
            std::string message(bytes.begin(), bytes.end());
            input_.consume(sizeof size + size);
            return message;
        }
        if (auto waited = wait(false, deadline); !waited) return tl::unexpected(waited.error());
    }
}

}  // namespace headroom::bench
