// One call to a venue, from looking up its name to hanging up. Nothing blocks.
#pragma once

#include <functional>

#include "fix_venue/venue_file.h"
#include "runtime/socket.h"
#include "runtime/stream.h"

namespace headroom::fix_venue {

class Line {
public:
    // `watch` is given the socket, once that is connected.
    Line(const SessionSettings& settings, std::function<void(int)> watch);
    ~Line();
    Line(const Line&) = delete;
    Line& operator=(const Line&) = delete;

    // True once it can carry messages.
    Result<bool> connect();
    // The venue has logged on. Otherwise the next call goes to its name's next address.
    void keep_address() { unheard_.reset(); }
    // Adds what has come to `input`.
    Result<> read(runtime::ByteQueue& input);
    // Takes what it has sent from the front of `output`. The connection breaks unless an order is
    // delivered soon, while anything else may wait for a venue that reads slowly.
    Result<> write(runtime::ByteQueue& output, bool has_order);
    // The last read took all that one may.
    [[nodiscard]] bool may_have_more() const { return may_have_more_; }
    // The venue has closed it, and all that it wrote before has been read.
    [[nodiscard]] bool has_ended() const { return has_ended_; }
    // The kernel holds bytes that the venue has not acknowledged.
    [[nodiscard]] bool has_undelivered() const;
    // What this machine has yet to deliver will never be.
    void abandon_unsent();

private:
    [[nodiscard]] int undelivered() const;
    Result<> set_patience(unsigned milliseconds);
    [[nodiscard]] tl::unexpected<std::string> last_failure() const;

    const SessionSettings& settings_;
    std::function<void(int)> watch_;
    std::optional<sockaddr_in> unheard_;  // Where it has called, until keep_address().
    Descriptor socket_;
    runtime::Stream stream_;
    std::optional<std::int64_t> sent_after_order_;  // Bytes, while one may be undelivered.
    Instant order_sent_at_;
    bool is_connected_ = false;
    bool has_ended_ = false;
    bool may_have_more_ = false;
};

}  // namespace headroom::fix_venue
