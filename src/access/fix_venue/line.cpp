#include "fix_venue/line.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "base/system_failure.h"
#include "runtime/clock.h"

namespace headroom::fix_venue {

// Through a cut the kernel would go on trying, and deliver an order seconds later, even if this
// process is paused or dead. It counts from its first retransmission.
constexpr unsigned delivery_patience_ms = 400;
constexpr unsigned other_patience_ms = 10'000;
// Each change between the two is a system call, so a flow of orders keeps the first.
constexpr Duration pause_in_orders_min = 10ms;

Line::Line(const SessionSettings& settings, std::function<void(int)> watch)
    : settings_(settings), watch_(std::move(watch)) {}

Line::~Line() {
    if (unheard_) runtime::pass_over(settings_.address, *unheard_);
}

Result<bool> Line::connect() {
    if (!socket_) {
        const auto found = runtime::address_to_call(settings_.address);
        if (!found) return tl::unexpected(found.error());
        unheard_ = *found;
        if (!unheard_) return false;
        socket_ = runtime::begin_dial(*unheard_);
        if (!socket_) return failure("{}", last_error());
    }
    if (is_connected_) return true;
    pollfd answered{socket_.get(), POLLOUT, 0};
    if (poll(&answered, 1, 0) <= 0) return false;
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    errno = error;
    if (error != 0) return failure("{}", last_error());
    watch_(socket_.get());
    stream_ = runtime::Stream(socket_.get());
    if (settings_.tls) stream_.start_tls(*settings_.tls, settings_.address.host);
    return is_connected_ = true;
}

tl::unexpected<std::string> Line::last_failure() const {
    return tl::unexpected(errno == EPROTO ? std::string(stream_.problem()) : last_error());
}

Result<> Line::read(runtime::ByteQueue& input) {
    const ssize_t count = stream_.receive(input, 64 << 10);
    has_ended_ = count == 0;
    may_have_more_ = count >= 16 << 10;  // One record of TLS.
    if (has_ended_) return failure("it hung up");
    if (count < 0 && errno != EAGAIN) return last_failure();
    return {};
}

Result<> Line::write(runtime::ByteQueue& output, bool has_order) {
    if (has_order) {
        order_sent_at_ = runtime::now();
        if (!std::exchange(sent_after_order_, 0)) {
            if (auto set = set_patience(delivery_patience_ms); !set) return set;
        }
    } else if (sent_after_order_ && runtime::now() - order_sent_at_ > pause_in_orders_min &&
               undelivered() <= *sent_after_order_) {
        sent_after_order_.reset();
        if (auto set = set_patience(other_patience_ms); !set) return set;
    }
    if (output.empty() && !stream_.awaits_room()) return {};
    const ssize_t count = stream_.send(output.bytes());
    if (count < 0) return last_failure();
    output.consume(count);
    if (sent_after_order_ && !has_order) *sent_after_order_ += count;
    return {};
}

Result<> Line::set_patience(unsigned milliseconds) {
    if (setsockopt(socket_.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds,
                   sizeof milliseconds) == 0)
        return {};
    return failure("{}", last_error());
}

int Line::undelivered() const {
    int count = 0;
    return is_connected_ && ioctl(socket_.get(), SIOCOUTQ, &count) == 0 ? count : 0;
}

bool Line::has_undelivered() const { return undelivered() > 0; }

void Line::abandon_unsent() {
    const linger none{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &none, sizeof none);
}

}  // namespace headroom::fix_venue
