// A non-blocking TCP connection with its unread input, for both ends of a client protocol.
#pragma once

#include <chrono>

#include "base/descriptor.h"
#include "runtime/stream.h"

namespace headroom::client {

class Socket {
public:
    static constexpr std::size_t input_bytes_max = 64 << 10;

    // With no descriptor, it is a connection that has ended.
    explicit Socket(Descriptor descriptor)
        : descriptor_(std::move(descriptor)), stream_(descriptor_.get()) {}

    [[nodiscard]] int descriptor() const { return descriptor_.get(); }
    runtime::Stream& stream() { return stream_; }
    [[nodiscard]] const runtime::Stream& stream() const { return stream_; }
    // Adds to the input what has arrived and fits. False if the connection has ended.
    [[nodiscard]] bool receive();
    // Take from its front what has been handled.
    Bytes& input() { return input_; }
    // Sends what the kernel will take. `output` must be the same buffer each time, only ever
    // appended to, and is empty once all is sent. False if the connection has ended.
    [[nodiscard]] bool send(Buffer& output);
    // No more than so many of the last bytes that were sent have yet to reach the peer's machine.
    // It stays right after a reset.
    [[nodiscard]] std::size_t unacknowledged() const;
    // It has timed out, or its peer has reset it, as when a program ends with input unread.
    [[nodiscard]] bool is_aborted() const { return is_aborted_; }
    // The kernel ends it once the peer has been out of reach for so long.
    void set_cut_max(std::chrono::nanoseconds time) const;
    // Ends it at once. A TLS peer learns that nothing was cut off.
    void close();

private:
    Descriptor descriptor_;
    runtime::Stream stream_;
    runtime::ByteQueue storage_;
    Bytes input_;
    std::size_t sent_ = 0;
    bool is_aborted_ = false;
};

}  // namespace headroom::client
