#include "client/socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

namespace headroom::client {
namespace {

bool try_later() { return errno == EAGAIN || errno == EINTR; }
bool shows_abort() { return errno == ECONNRESET || errno == ETIMEDOUT || errno == EHOSTUNREACH; }

}  // namespace

bool Socket::receive() {
    if (input_.size() >= input_bytes_max) return true;
    storage_.consume(storage_.size() - input_.size());
    const ssize_t got = stream_.receive(storage_, input_bytes_max - input_.size());
    input_ = storage_.bytes();
    is_aborted_ |= got < 0 && shows_abort();
    return got > 0 || (got < 0 && try_later());
}

bool Socket::send(Buffer& output) {
    if (output.empty()) return stream_.flush();
    const ssize_t put = stream_.send(Bytes(output).subspan(sent_));
    is_aborted_ |= put < 0 && shows_abort();
    if (put < 0) return false;
    sent_ += put;
    // Waiting until half is sent keeps the copying for a slow reader in proportion to its traffic.
    if (2 * sent_ >= output.size()) {
        output.erase(output.begin(), output.begin() + static_cast<std::ptrdiff_t>(sent_));
        sent_ = 0;
    }
    return true;
}

std::size_t Socket::unacknowledged() const {
    int bytes = 0;
    if (::ioctl(descriptor(), SIOCOUTQ, &bytes) != 0 || bytes == 0) return 0;
    // A record can't be read until all of it has come.
    constexpr std::size_t tls_record_bytes_max = 16 << 10;
    return bytes + (stream_.is_encrypted() ? tls_record_bytes_max : 0);
}

void Socket::set_cut_max(std::chrono::nanoseconds time) const {
    const auto time_ms = static_cast<int>(time / std::chrono::milliseconds(1));
    setsockopt(descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, &time_ms, sizeof time_ms);
}

void Socket::close() {
    stream_.finish();
    stream_ = runtime::Stream();
    descriptor_ = {};
}

}  // namespace headroom::client
