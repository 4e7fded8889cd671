// The bytes of a non-blocking socket, plain or under TLS.
//
// It behaves as recv() and send() do, so a caller's polling and back-pressure stay as they are:
//   - Nothing that has been received waits in here. If there is more, the socket is readable.
//   - Bytes count as sent once the kernel has them. Until then, offer the same bytes again, first.
// The handshake runs inside those two calls, and until it ends send() takes nothing.
#pragma once

#include "runtime/byte_queue.h"
#include "runtime/tls.h"

namespace headroom::runtime {

// False for loopback and Unix sockets. It also answers for a socket that is still dialling.
bool may_leave_machine(int socket);

class Stream {
public:
    // The caller owns the socket.
    explicit Stream(int socket = -1);
    Stream(Stream&& other) noexcept;
    Stream& operator=(Stream&& other) noexcept;
    ~Stream();

    // `host` is what the server's certificate must name, for a client that trusts certificates.
    // A client speaks first, so call send() or flush() next.
    void start_tls(const TlsContext& context, const std::string& host = {});
    // After a plain opening: `unsent` still goes out as it is, and `unread` has come since. Both
    // are emptied, and then `unread` gets whatever its bytes held.
    void start_tls_after(const TlsContext& context, ByteQueue& unsent, ByteQueue& unread);

    // Adds to `input`: up to `bytes_max`, and under TLS the rest of a record, at most 16 KiB.
    // Returns how much, or 0 at the end, or -1 with errno, which is EPROTO if TLS has failed.
    ssize_t receive(ByteQueue& input, std::size_t bytes_max);
    // Returns how much of `bytes` has left, which may be 0, or -1 with errno.
    ssize_t send(Bytes bytes);
    // Sends what the handshake has left waiting. False if the connection has ended.
    bool flush();
    // Tells a TLS peer that the end is meant, if the socket takes it at once. Close it next.
    void finish();

    [[nodiscard]] bool is_encrypted() const { return tls_ != nullptr; }
    [[nodiscard]] bool is_handshaking() const;
    // Call send() or flush() when the socket is writable, even with nothing new to send.
    [[nodiscard]] bool awaits_room() const;
    // Why TLS failed, for an operator. Empty if it has not.
    [[nodiscard]] std::string_view problem() const;

private:
    class Tls;
    bool send_outgoing();

    int socket_;
    std::unique_ptr<Tls> tls_;
};

}  // namespace headroom::runtime
