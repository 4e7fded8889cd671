// Keeps a route to each peer: one open connection, dialled by either side, that we send on.
//
// After a partition or a power loss TCP doubles its waits, so a connection can stay silent for
// seconds after the network is back. We don't wait for it, and we don't kill it on a guess either:
// once it stalls we dial a second one, and the first of the two that works is the route.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "runtime/connection.h"
#include "runtime/hop.h"
#include "runtime/pace.h"
#include "runtime/socket.h"

namespace headroom::runtime {

class Network final : private Connection::Owner, private Pollable {
public:
    class Receiver {
    public:
        virtual ~Receiver() = default;
        // False if the frame was malformed.
        virtual bool receive(Instant received, NodeId from, Frame frame) = 0;
        virtual void warn(std::string_view text) = 0;
        // The secret that we share with this peer, or null once its key is revoked.
        virtual void on_secret(NodeId peer, const Secret* secret) = 0;
        // Where the peer is taken to be now.
        virtual void on_address(NodeId /*peer*/, const sockaddr_in& /*address*/) {}
    };

    Network(Receiver& receiver, Poller& poller, const Identity& self, const LoopOptions& options);

    Result<> listen(const Address& address);
    void set_address(NodeId node, const Address& address);
    // The node may be there instead. Only one of the two listens for long.
    void set_standby(NodeId node, const Address& address) { peer(node).standby.name = address; }
    void send(NodeId to, Frame frame);
    // Closes the connections of a peer that has sent a malformed frame.
    void reject(NodeId from, MessageType type);
    // Delivers what has come, after waiting up to `timeout` for the poller or a pipe to be ready.
    // Urgent are the feed's frames to a relay, and what is too rare to be worth a system call in
    // each turn: a caller, and a pipe that ends or stops dozing.
    void poll(Duration timeout, Wakers wakers = Wakers::all);
    // Sends what is queued, with one call for each peer, and looks after the connections. Returns
    // when it next wants to be called. Never call it from within poll().
    Instant flush(Instant now);
    // When the first of what that held back for its link's pace is due. See pace.h.
    [[nodiscard]] Instant held_until() const { return held_until_; }
    [[nodiscard]] bool is_holding(NodeId to) const;
    // Sends that at once.
    void flush_held();
    // The peers whose last open connection has ended since the last call.
    std::vector<NodeId> take_hangups() { return std::exchange(hangups_, {}); }
    [[nodiscard]] std::string refusal(NodeId node) const;

private:
    struct Place {
        std::optional<Address> name;
        std::optional<sockaddr_in> address;  // The last that the name gave.
        std::optional<Instant> tried_since;  // With no call getting through.
    };

    struct Peer {
        NodeId id;
        Place home;
        std::vector<Connection*> connections;  // Those not closed, oldest first.
        Place standby;
        std::vector<Connection*> to_standby;  // Those of `connections` that were dialled there.
        Connection* route = nullptr;
        ByteQueue waiting;  // For a route.
        Instant waiting_since;
        // While the route is stalled: the latest frames, to be sent again on its replacement.
        std::optional<ByteQueue> in_doubt;
        Instant dial_after;
        std::optional<Instant> sought_since;  // The first call since one got through.
        std::string refusal;
        std::uint64_t process = 0;
        std::uint64_t sequence_seen = 0;
        Pace pace;
        bool has_output = false;
        bool sent_since_heard = false;
        std::unique_ptr<KeyCertificate> key;  // The last that it showed.
    };

    struct Piped {
        Connection* connection = nullptr;
        const Peer* peer = nullptr;
        SharedPipe::Bell bell;
        bool is_urgent = false;
    };

    void on_ready(std::uint32_t events) override;
    void on_state(Connection& connection) override;
    void on_stir(Connection& connection) override;
    [[nodiscard]] std::size_t ration(const Connection& connection) const override;
    ByteQueue& packing_space() override { return packing_space_; }
    bool may_greet() override;
    void on_frame(Connection& connection, Instant received, const FrameHeader& header,
                  Frame frame) override;

    [[nodiscard]] bool is_urgent(NodeId from) const;
    [[nodiscard]] bool is_paced(const Peer& peer) const;
    void serve_pipes();
    Peer& peer(NodeId id);
    Connection* adopt(Descriptor socket, std::optional<NodeId> dialled);
    void dial(Instant now, Peer& peer);
    void dial_one(Peer& peer, bool is_standby);
    void locate(Instant now, Peer& peer);
    void follow_name(Instant now, NodeId id, Place& place);
    void take_known_address(Peer& peer);
    void on_open(Peer& peer, Connection& connection);
    void on_closed(Peer& peer, Connection& connection);
    void on_revocations(Connection& connection, Frame frame);
    void tell_revocations(NodeId to);
    void accept_some(int listener);
    void poll_listeners(bool paused);
    void sweep(Instant now);
    void warn(std::string_view text);

    Receiver& receiver_;
    Poller& poller_;
    Identity self_;
    std::size_t queue_bytes_max_;
    bool dials_nearby_;
    bool answers_await_saves_;
    std::shared_ptr<Locator> locator_;
    decltype(LoopOptions::may_send) may_send_;
    Hop hop_;
    std::vector<Descriptor> listeners_;
    boost::unordered_flat_map<std::uint64_t, std::unique_ptr<Peer>> peers_;
    std::vector<std::unique_ptr<Connection>> connections_;
    std::vector<Piped> with_pipes_;    // Unless they doze. As above, only sweep() removes any.
    std::vector<std::uint32_t> rung_;  // Places in that.
    ByteQueue arrivals_;
    ByteQueue packing_space_;
    std::vector<Peer*> with_output_;
    std::vector<NodeId> hangups_;
    std::size_t turn_bytes_ = 0;             // Delivered since poll() began.
    std::optional<Instant> greeting_since_;  // In this poll().
    Duration greeting_time_{};
    std::optional<Instant> put_off_at_;  // When it last made a handshake wait.
    std::uint64_t sequence_ = 0;
    Instant sweep_at_;
    Instant held_until_ = Instant::max();
    Instant warn_after_;
    bool listener_paused_ = false;
};

}  // namespace headroom::runtime
