#include "client/socket.h"

#include <sys/socket.h>

namespace headroom::client {
namespace {

bool try_later() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

bool Socket::receive() {
    const std::size_t unread = input_.size();
    if (unread == storage_.size()) return true;
    if (unread != 0) std::memmove(storage_.data(), input_.data(), unread);
    const ssize_t got = ::recv(descriptor(), storage_.data() + unread, storage_.size() - unread, 0);
    input_ = Bytes(storage_).first(unread + std::max<ssize_t>(got, 0));
    return got > 0 || (got < 0 && try_later());
}

bool Socket::send(Buffer& output) {
    if (output.empty()) return true;
    const ssize_t put =
        ::send(descriptor(), output.data() + sent_, output.size() - sent_, MSG_NOSIGNAL);
    if (put < 0) return try_later();
    sent_ += put;
    // Waiting until half is sent keeps the copying for a slow reader in proportion to its traffic.
    if (2 * sent_ >= output.size()) {
        output.erase(output.begin(), output.begin() + static_cast<std::ptrdiff_t>(sent_));
        sent_ = 0;
    }
    return true;
}

}  // namespace headroom::client
