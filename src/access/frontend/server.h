// The check thread's duty cycle: serve the clients' sockets in turn, then the gateway's events.
//
// No client can hold up another. A socket is never waited on, a session handles only a few
// messages a turn, and one that is slow to log in or to read is closed.
#pragma once

#include <list>

#include "client/socket.h"
#include "frontend/doorman.h"
#include "frontend/service.h"
#include "frontend/switchboard.h"
#include "runtime/address.h"
#include "runtime/log.h"
#include "runtime/poller.h"

namespace headroom::frontend {

class Server {
public:
    static constexpr Duration login_deadline = 2s;
    static constexpr std::size_t strangers_max = 128;  // Not logged in. The oldest makes room.
    static constexpr std::size_t output_bytes_max = 16 << 20;

    // Without `tls`, it serves only loopback.
    explicit Server(Switchboard& switchboard, std::optional<runtime::TlsContext> tls = {});

    ~Server();
    Server(const Server&) = delete;
    Server& operator=(const Server&) = delete;

    void encrypt_loopback() { encrypts_loopback_ = true; }
    // For later handshakes. Any thread may call it.
    void set_tls(runtime::TlsContext tls) {
        if (doorman_) doorman_->set_tls(std::move(tls));
    }
    // Returns the port, which is a free one if the address gives zero.
    Result<std::uint16_t> listen(const runtime::Address& address, Service& service);
    // Returns how much it did. If there is nothing to do, it waits up to `wait` for input.
    std::size_t turn(Duration wait);
    // Closes its ports and connections. No turn may follow.
    void close();

private:
    // A listening socket, if it has no session.
    struct Peer final : runtime::Pollable {
        Peer(Server& server, client::Socket socket, Service& service)
            : server(server), socket(std::move(socket)), service(service) {}
        void on_ready(std::uint32_t /*events*/) override { server.on_ready(*this); }

        Server& server;
        client::Socket socket;
        Service& service;
        std::unique_ptr<Session> session;
        Instant accepted_at;
        Instant send_at;  // After the kernel has taken less than all.
        Instant close_at = Instant::max();
        std::size_t discarded = 0;  // Output that it was too late for.
        bool backlog = false;       // Its input holds more whole messages.
        bool is_gone = false;       // It ends once that backlog has been served.
        Duration cut_max = Session::usual_cut_max;
        bool widened = false;  // Its TCP window, which a stranger doesn't get.
        // With no descriptor to spare, a listener stays readable. It is left until the next tick.
        bool is_resting = false;
    };

    Peer* watch(client::Socket socket, Service& service);
    void on_ready(Peer& peer);
    void accept(Instant now, Peer& listener);
    void welcome(Instant now, client::Socket socket, Service& service);
    void serve(Instant now, Peer& peer);
    static void send(Instant now, Peer& peer);
    static bool awaits_receipts(Peer& peer);
    static bool may_close(Instant now, Peer& peer);
    void tick(Instant now);
    void note_end(Instant now, const std::string& complaint);
    void note_trouble(Instant now, const std::string& text);

    Switchboard& switchboard_;
    runtime::Poller poller_;
    std::list<Peer> peers_;  // Oldest first.
    bool backlog_ = false;
    bool encrypts_loopback_ = false;
    std::size_t work_ = 0;
    Instant tick_at_;
    runtime::Log log_{"clients"};
    Instant log_at_;
    std::optional<Doorman> doorman_;
};

}  // namespace headroom::frontend
