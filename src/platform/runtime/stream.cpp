// OpenSSL never sees the socket, only two queues. So one system call moves any number of records,
// no SIGPIPE is raised, and no call into the library has to be repeated.
#include "runtime/stream.h"

#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <utility>

#include "base/invariant.h"
#include "runtime/exit_gate.h"

namespace headroom::runtime {
namespace {

constexpr std::size_t record_bytes_max = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::size_t batch_bytes_max = 8 * record_bytes_max;
// TLS 1.3 allows one AES key about 24 million full records, and OpenSSL does not count them.
constexpr std::uint32_t batches_per_key = 1 << 16;

struct Queues {
    ByteQueue incoming;
    ByteQueue outgoing;
};

Queues& queues_of(BIO* bio) { return *static_cast<Queues*>(BIO_get_data(bio)); }

int give_incoming(BIO* bio, char* space, std::size_t bytes_max, std::size_t* given) {
    ByteQueue& incoming = queues_of(bio).incoming;
    *given = std::min(bytes_max, incoming.size());
    std::copy_n(incoming.bytes().data(), *given, reinterpret_cast<std::uint8_t*>(space));
    incoming.consume(*given);
    BIO_clear_retry_flags(bio);
    if (*given == 0) BIO_set_retry_read(bio);
    return *given != 0;
}

int take_outgoing(BIO* bio, const char* bytes, std::size_t size, std::size_t* taken) {
    queues_of(bio).outgoing.append({reinterpret_cast<const std::uint8_t*>(bytes), size});
    *taken = size;
    return 1;
}

const BIO_METHOD* queue_method() {
    static const BIO_METHOD* const method = [] {
        BIO_METHOD* made = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "queues");
        BIO_meth_set_read_ex(made, give_incoming);
        BIO_meth_set_write_ex(made, take_outgoing);
        BIO_meth_set_ctrl(
            made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
        return made;
    }();
    return method;
}

ssize_t fail_with(int error) {
    errno = error;
    return -1;
}

ssize_t receive_plain(int socket, ByteQueue& input, std::size_t bytes_max) {
    const ssize_t count = recv(socket, input.space(bytes_max).data(), bytes_max, 0);
    if (count > 0) input.commit(count);
    return count;
}

ssize_t send_plain(int socket, Bytes bytes) {
    if (bytes.empty()) return 0;
    const ssize_t count = send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    return count < 0 && (errno == EAGAIN || errno == EINTR) ? 0 : count;
}

}  // namespace

class Stream::Tls : public Queues {
public:
    Tls(TlsContext context, const std::string& host) : context_(std::move(context)) {
        const ExitGate gate;
        if (!may_pass(gate)) return;
        ssl_.reset(context_.open(host));
        BIO* bio = ssl_ ? BIO_new(queue_method()) : nullptr;
        if (bio == nullptr) {
            problem = "TLS can't start: " + take_tls_error();
            return;
        }
        BIO_set_data(bio, static_cast<Queues*>(this));
        BIO_set_init(bio, 1);
        SSL_set_bio(ssl_.get(), bio, bio);
    }

    void begin() {
        const ExitGate gate;
        if (!may_pass(gate)) return;
        ERR_clear_error();
        if (problem.empty()) note(SSL_do_handshake(ssl_.get()));
    }

    // Each read has room for a whole record, so OpenSSL keeps nothing but part of the next.
    std::size_t decrypt(ByteQueue& input) {
        const ExitGate gate;
        if (!may_pass(gate)) return 0;
        const std::size_t before = input.size();
        ERR_clear_error();
        while (!incoming.empty() && !has_ended()) {
            const auto space = input.space(record_bytes_max);
            std::size_t count = 0;
            note(SSL_read_ex(ssl_.get(), space.data(), space.size(), &count));
            input.commit(count);
        }
        return input.size() - before;
    }

    void encrypt(Bytes bytes) {
        const ExitGate gate;
        if (!may_pass(gate)) return;
        ERR_clear_error();
        if (++batches_ % batches_per_key == 0) {
            SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
        }
        note(SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &in_flight));
    }

    void finish() {
        const ExitGate gate;
        if (!may_pass(gate) || !is_open || !problem.empty()) return;
        SSL_shutdown(ssl_.get());
        ERR_clear_error();
    }

    [[nodiscard]] bool has_ended() const { return is_finished || !problem.empty(); }

    std::size_t in_flight = 0;  // Of the caller's bytes: encrypted, but not yet reported as sent.
    bool is_open = false;
    bool is_finished = false;  // By the peer.
    std::string problem;

private:
    struct Free {
        void operator()(SSL* ssl) const {
            if (const ExitGate gate; gate.is_open()) SSL_free(ssl);
        }
    };

    bool may_pass(const ExitGate& gate) {
        if (!gate.is_open()) problem = ExitGate::why_shut;
        return gate.is_open();
    }

    void note(int status) {
        const int error = status == 1 ? SSL_ERROR_NONE : SSL_get_error(ssl_.get(), status);
        if (error == SSL_ERROR_ZERO_RETURN) {
            is_finished = true;
        } else if (error != SSL_ERROR_NONE && error != SSL_ERROR_WANT_READ) {
            problem = explain();
            ERR_clear_error();
        }
        is_open = is_open || SSL_is_init_finished(ssl_.get());
    }

    [[nodiscard]] std::string explain() const {
        // A reason's number means something only in its library. TLS gives its own last.
        const auto error = ERR_peek_last_error();
        const int reason = ERR_GET_LIB(error) == ERR_LIB_SSL ? ERR_GET_REASON(error) : 0;
        if (reason == SSL_R_CERTIFICATE_VERIFY_FAILED) {
            if (context_.is_keyed_client()) return "it does not know this name and secret";
            return fmt::format("its certificate is not accepted: {}",
                               X509_verify_cert_error_string(SSL_get_verify_result(ssl_.get())));
        }
        if (reason > SSL_AD_REASON_OFFSET && reason <= SSL_AD_REASON_OFFSET + UINT8_MAX)
            return "it ended TLS with " + take_tls_error();
        if (is_open) return "what it sent was damaged or altered: " + take_tls_error();
        if (reason == SSL_R_WRONG_VERSION_NUMBER || reason == SSL_R_HTTP_REQUEST) {
            return "it does not speak TLS";
        }
        if (reason == SSL_R_UNSUPPORTED_PROTOCOL) return "it does not speak TLS 1.3";
        return "its TLS handshake failed: " + take_tls_error();
    }

    TlsContext context_;
    std::unique_ptr<SSL, Free> ssl_;
    std::uint32_t batches_ = 0;
};

bool may_leave_machine(int socket) {
    sockaddr_in own{};
    socklen_t size = sizeof own;
    if (getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size) != 0) return true;
    return own.sin_family == AF_INET ? ntohl(own.sin_addr.s_addr) >> 24 != IN_LOOPBACKNET
                                     : own.sin_family != AF_UNIX;
}

Stream::Stream(int socket) : socket_(socket) {}
Stream::Stream(Stream&& other) noexcept = default;
Stream& Stream::operator=(Stream&& other) noexcept = default;
Stream::~Stream() = default;

void Stream::start_tls(const TlsContext& context, const std::string& host) {
    tls_ = std::make_unique<Tls>(context, host);
    tls_->begin();
}

void Stream::start_tls_after(const TlsContext& context, ByteQueue& unsent, ByteQueue& unread) {
    tls_ = std::make_unique<Tls>(context, "");
    std::swap(tls_->outgoing, unsent);
    tls_->begin();
    std::swap(tls_->incoming, unread);
    tls_->decrypt(unread);
}

ssize_t Stream::receive(ByteQueue& input, std::size_t bytes_max) {
    if (!tls_) return receive_plain(socket_, input, bytes_max);
    if (!tls_->has_ended()) {
        // A peer that asks for answers, such as new keys, and reads none must not fill our memory.
        if (tls_->outgoing.size() > 2 * batch_bytes_max) return fail_with(ENOBUFS);
        const ssize_t received = receive_plain(socket_, tls_->incoming, bytes_max);
        if (received <= 0) return received;
        const std::size_t unsent = tls_->outgoing.size();
        const std::size_t count = tls_->decrypt(input);
        if (tls_->outgoing.size() > unsent) send_outgoing();
        // The socket then stays readable, so the caller comes back to hear of the end.
        if (tls_->has_ended()) shutdown(socket_, SHUT_RD);
        if (count > 0) return static_cast<ssize_t>(count);
    }
    if (!tls_->problem.empty()) return fail_with(EPROTO);
    return tls_->is_finished ? 0 : fail_with(EAGAIN);
}

ssize_t Stream::send(Bytes bytes) {
    if (!tls_) return send_plain(socket_, bytes);
    for (std::size_t sent = 0;;) {
        if (!flush()) return -1;
        if (!tls_->outgoing.empty()) return static_cast<ssize_t>(sent);
        sent += std::exchange(tls_->in_flight, 0);
        INVARIANT(sent <= bytes.size());
        if (sent == bytes.size() || !tls_->is_open) return static_cast<ssize_t>(sent);
        tls_->encrypt(bytes.subspan(sent, std::min(bytes.size() - sent, batch_bytes_max)));
    }
}

bool Stream::flush() {
    if (!tls_) return true;
    const bool is_connected = send_outgoing();
    if (!tls_->problem.empty()) errno = EPROTO;
    return is_connected && tls_->problem.empty();
}

bool Stream::send_outgoing() {
    const ssize_t count = send_plain(socket_, tls_->outgoing.bytes());
    if (count > 0) tls_->outgoing.consume(count);
    return count >= 0;
}

void Stream::finish() {
    if (!tls_) return;
    tls_->finish();
    send_outgoing();
}

bool Stream::is_handshaking() const { return tls_ && !tls_->is_open; }

bool Stream::awaits_room() const { return tls_ && !tls_->outgoing.empty(); }

std::string_view Stream::problem() const { return tls_ ? tls_->problem : std::string_view(); }

}  // namespace headroom::runtime
