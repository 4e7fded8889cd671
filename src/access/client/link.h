// A client's standing connection to one gateway: it logs in, keeps a heartbeat, and after a break
// tries to take up its old connection again.
#pragma once

#include <deque>
#include <optional>

#include "client/protocol.h"
#include "client/socket.h"
#include "headroom/client.h"
#include "runtime/socket.h"

namespace headroom::client {

class Link {
public:
    class Owner {
    public:
        virtual ~Owner() = default;
        virtual void on(Connection connection, const Answered& message) = 0;
        virtual void on(Connection connection, const RoomLeft& message) = 0;
        virtual void on(Connection /*connection*/, const LimitNamed& /*message*/) {}
        virtual void on(Connection connection, const Acknowledged& message) = 0;
        virtual void on(Connection connection, const Reported& message) = 0;
        virtual void on(Connection connection, const CancelRefused& message) = 0;
        virtual void on(Connection connection, const Finding& message) = 0;
        virtual void on(Connection connection, const Followed& message) = 0;
        virtual void on(Connection connection, const Found& message) = 0;
        // It has taken up its old connection. No report has been passed on yet.
        virtual void on_resumed(Link& link) = 0;
        // Its gateway lives, but no longer has all the reports that it missed.
        virtual void on_hole(Connection /*connection*/) {}
        // The link closed, or was given up. `connection` is empty if it was not logged in.
        virtual void on_break(Connection connection, const std::string& cause) = 0;
    };

    Link(const ClientOptions& options, runtime::Address address, Owner& owner)
        : options_(options), address_(std::move(address)), owner_(owner) {}

    [[nodiscard]] bool up() const { return up_; }
    // It is up, but only refuses: the gateway is between incarnations.
    [[nodiscard]] bool given_up() const { return given_up_; }
    [[nodiscard]] bool trades() const { return up_ && !given_up_; }
    [[nodiscard]] bool has_failed() const { return connect_at_ != Instant{}; }  // Ever.
    [[nodiscard]] bool awaits_address() const { return sought_since_.has_value(); }
    [[nodiscard]] Connection connection() const { return connection_; }
    [[nodiscard]] int descriptor() const { return socket_ ? socket_->descriptor() : -1; }
    [[nodiscard]] bool has_output() const {
        return !output_.empty() || (socket_ && socket_->stream().awaits_room());
    }

    void encrypt_loopback() { encrypts_loopback_ = true; }
    template <class Message>
    void send(const Message& message) {
        put_frame(output_, message);
    }
    // Holds reports back until the last of so many Findings, none of which is passed on.
    void hold_reports(std::size_t findings) { findings_awaited_ = findings; }
    // Connects if that is due, and sends what is queued.
    void flush(Instant now);
    // Returns how many messages it handled.
    std::size_t receive(Instant now);
    // Call it after receive(), so that a pause of this process is not blamed on the gateway.
    void check_silence(Instant now);

private:
    void on(const Greeting& greeting);
    void on(const Welcome& welcome);
    void on(const Goodbye& goodbye) { trouble_ = goodbye.cause; }
    void on(const Heartbeat& heartbeat);
    void on(const Reported& message);
    void on(const Finding& message);
    void release_reports();
    template <class Message>
    void on(const Message& message) {
        owner_.on(connection_, message);
    }
    void connect(Instant now);
    void on_end(Instant now);
    void close(Instant now, const std::string& cause);

    const ClientOptions& options_;
    runtime::Address address_;
    std::optional<Instant> sought_since_;  // While its name is looked up.
    std::optional<sockaddr_in> called_;    // Until it has logged in there.
    Owner& owner_;
    std::optional<Socket> socket_;
    Buffer output_;
    bool encrypts_loopback_ = false;
    bool up_ = false;
    bool given_up_ = false;
    std::string trouble_;
    Connection connection_;
    std::uint64_t reports_ = 0;
    std::size_t findings_awaited_ = 0;
    std::deque<Reported> held_;  // Not counted yet, so after another break they come again.
    Instant heard_at_;
    Instant heartbeat_at_;
    Instant connect_at_;
};

}  // namespace headroom::client
