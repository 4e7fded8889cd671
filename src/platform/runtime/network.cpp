#include "runtime/network.h"

#include "base/meter.h"
#include "base/prefetch.h"
#include "runtime/clock.h"

namespace headroom::runtime {
namespace {

using State = Connection::State;

constexpr Duration sweep_period = 20ms;
constexpr Duration dial_period = 25ms;
constexpr Duration dial_timeout = 1s;
constexpr Duration address_patience = 500ms;  // For each of a name's addresses in turn.
constexpr Duration missed_after = 90ms;       // Just under the time after which a tool asks again.
constexpr Duration handshake_timeout = 3s;
constexpr std::size_t strangers_max = 1024;  // Connections that have yet to prove themselves.
// Both sides may dial at once, and a stalled route may recover after its replacement is made.
constexpr std::size_t spares_max = 3;
constexpr int accepts_per_turn_max = 32;
constexpr Duration greeting_time_min = 1ms;
constexpr std::size_t full_turn_bytes = 512 << 10;
constexpr std::size_t ration_bytes = 16 << 10;
constexpr std::size_t in_doubt_bytes_max = 1 << 20;

std::uint64_t key_of(NodeId node) { return std::bit_cast<std::uint64_t>(node); }

std::string malformed(MessageType type) {
    return fmt::format("it sent a malformed message of type {}", type);
}

// A copy, because closing a connection takes it off its peer's list.
template <class Test>
std::vector<Connection*> those(const std::vector<Connection*>& connections, Test test) {
    std::vector<Connection*> chosen;
    std::copy_if(connections.begin(), connections.end(), std::back_inserter(chosen),
                 [&](const Connection* connection) { return test(*connection); });
    return chosen;
}

std::vector<Connection*> in_state(const std::vector<Connection*>& connections, State state) {
    return those(connections, [=](const Connection& other) { return other.state() == state; });
}

}  // namespace

Network::Network(Receiver& receiver, Poller& poller, const Identity& self,
                 const LoopOptions& options)
    : receiver_(receiver),
      poller_(poller),
      self_(self),
      queue_bytes_max_(options.queue_bytes_max),
      dials_nearby_(options.dial_nearby),
      answers_await_saves_(options.answers_await_saves),
      locator_(options.locator),
      may_send_(options.may_send),
      hop_(options.hop_min) {}

Result<> Network::listen(const Address& address) {
    for (const auto open : {listen_on, listen_nearby}) {
        auto listener = open(address);
        if (!listener) return tl::unexpected(listener.error());
        if (!poller_.add(listener->get(), EPOLLIN, *this)) {
            return failure("can't poll {}: {}", address.text(), last_error());
        }
        poller_.make_urgent(listener->get(), EPOLLIN, *this);
        listeners_.push_back(std::move(*listener));
    }
    return {};
}

void Network::poll_listeners(bool paused) {
    if (std::exchange(listener_paused_, paused) == paused) return;
    for (const Descriptor& listener : listeners_)
        poller_.change(listener.get(), paused ? 0U : std::uint32_t{EPOLLIN}, *this);
}

void Network::set_address(NodeId node, const Address& address) {
    Peer& moved = peer(node);
    moved.home.name = address;
    take_known_address(moved);
}

void Network::take_known_address(Peer& peer) {
    const auto known = peer.home.name ? known_address(*peer.home.name) : std::nullopt;
    if (!known) return;
    peer.home.address = known;
    receiver_.on_address(peer.id, *known);
}

std::string Network::refusal(NodeId node) const {
    const auto found = peers_.find(key_of(node));
    return found == peers_.end() ? std::string() : found->second->refusal;
}

void Network::send(NodeId to, Frame frame) {
    const bool may_locate = locator_ && to.role != Role::tool;
    const auto found = peers_.find(key_of(to));
    if (found == peers_.end() && !may_locate) return;
    Peer& peer = found != peers_.end() ? *found->second : this->peer(to);
    if (peer.route == nullptr && !peer.home.address) {
        locate(now(), peer);
        if (!peer.home.address && !peer.standby.address) return;
    }
    ByteQueue& queue = peer.route != nullptr ? peer.route->output() : peer.waiting;
    if (queue.size() + frame.body.size() > queue_bytes_max_) {
        if (peer.route != nullptr) peer.route->close("it is too far behind");
        peer.waiting = {};
        return;
    }
    if (peer.route != nullptr) {
        peer.route->queue(frame, ++sequence_, hop_.stamp());
    } else {
        if (queue.empty()) peer.waiting_since = now();
        append_frame(queue, frame, ++sequence_, hop_.stamp());
    }
    if (peer.in_doubt && frame.body.size() < in_doubt_bytes_max) {
        if (peer.in_doubt->size() > in_doubt_bytes_max) peer.in_doubt.emplace();
        append_frame(*peer.in_doubt, frame, sequence_, hop_.stamp());
    }
    if (!std::exchange(peer.has_output, true)) with_output_.push_back(&peer);
}

void Network::reject(NodeId from, MessageType type) {
    const auto found = peers_.find(key_of(from));
    if (found == peers_.end()) return;
    for (Connection* connection : in_state(found->second->connections, State::open))
        connection->close(malformed(type));
}

// A keeper that has fallen behind would take a backlog from every gateway in one turn. The shards'
// appends would wait for all of it, and their leaders would give up. So once a turn has had its
// fill, each further gateway gets only a little.
std::size_t Network::ration(const Connection& connection) const {
    const auto from = connection.peer();
    const bool is_bulk = self_.node.role == Role::keeper && from && from->role == Role::gateway;
    return is_bulk && turn_bytes_ >= full_turn_bytes ? ration_bytes : SIZE_MAX;
}

// Sixty handshakes at once would hold up a leader's prices and words for longer than gateways wait.
// They get as long as the node took meanwhile, so that one whose
// turns are long still lets callers in.
bool Network::may_greet() {
    const Instant time = now();
    if (!greeting_since_) greeting_since_ = time;
    if (time - *greeting_since_ <= greeting_time_) return true;
    put_off_at_ = time;
    return false;
}

// Every subscriber waits for those prices.
bool Network::is_urgent(NodeId from) const {
    return from.role == Role::feed && self_.node.role == Role::prices;
}

void Network::poll(Duration timeout, Wakers wakers) {
    turn_bytes_ = 0;
    greeting_since_.reset();
    greeting_time_ = greeting_time_min;
    if (const auto since = std::exchange(put_off_at_, std::nullopt))
        greeting_time_ = std::max(greeting_time_min, now() - *since);
    const auto may_wake = [&](const Piped& each) {
        return wakers == Wakers::all || each.is_urgent;
    };
    const auto pipes_idle = [&] {
        return std::ranges::none_of(with_pipes_, [&](const Piped& each) {
            return may_wake(each) && each.bell.rings() && each.connection->pipe_has_work();
        });
    };
    const auto set_sleeping = [&](bool sleeping) {
        for (const Piped& each : with_pipes_) {
            if (may_wake(each)) each.connection->set_sleeping(sleeping);
        }
    };
    if (timeout > Duration{} && pipes_idle()) {
        set_sleeping(true);
        poller_.poll(pipes_idle() ? timeout : Duration{}, wakers);
        set_sleeping(false);
    } else {
        poller_.poll({});
    }
    serve_pipes();
}

// A silent pipe costs one line, which nobody has written.
void Network::serve_pipes() {
    for (const Piped& each : with_pipes_) prefetch_to_read(each.bell.written);
    rung_.clear();
    for (std::uint32_t place = 0; place < with_pipes_.size(); ++place) {
        if (!with_pipes_[place].bell.rings()) continue;
        rung_.push_back(place);
        prefetch_whole(*with_pipes_[place].peer);
    }
    for (int stage = 0; stage < Connection::serve_stages; ++stage) {
        for (const std::uint32_t place : rung_)
            with_pipes_[place].connection->prepare_to_serve(stage);
    }
    for (const std::uint32_t place : rung_) {
        Connection& connection = *with_pipes_[place].connection;
        connection.serve_pipe(arrivals_);
        with_pipes_[place].bell = connection.bell();
    }
}

// Prices set their own pace, and a tool sends little and may leave at once.
bool Network::is_paced(const Peer& peer) const {
    const auto is_exempt = [](NodeId node) {
        return node.role == Role::feed || node.role == Role::prices || node.role == Role::tool;
    };
    return peer.route != nullptr && !peer.route->has_pipe() && !is_exempt(peer.id) &&
           !is_exempt(self_.node);
}

// If something waits already, whatever stayed out of its packet would miss a whole gap.
bool Network::is_holding(NodeId to) const {
    const auto found = peers_.find(key_of(to));
    if (found == peers_.end()) return false;
    const Peer& peer = *found->second;
    return peer.pace.is_gathering() && !peer.has_output && peer.pace.holds(now(), 0);
}

void Network::flush_held() {
    if (held_until_ == Instant::max()) return;
    for (Peer* peer : with_output_) peer->pace.waive();
    flush(now());
}

Instant Network::flush(Instant now) {
    std::size_t held = 0;
    held_until_ = Instant::max();
    // A route that fails here puts its peer on the list again, for the spare that takes its place.
    for (std::size_t next = 0; next < with_output_.size();) {
        Peer* peer = with_output_[next++];
        if (is_paced(*peer)) {
            if (peer->pace.holds(now, peer->route->output().size())) {
                held_until_ = std::min(held_until_, peer->pace.write_at());
                with_output_[held++] = peer;
                continue;
            }
            peer->pace.on_write(now, [&] {
                const RoundTrips trips = peer->route->round_trips();
                meter::wait("tcp_trip", trips.usual);
                return trips;
            });
            if (peer->pace.is_gathering()) peer->route->pack_unsent();
        }
        peer->has_output = false;
        peer->sent_since_heard = true;
        if (peer->route != nullptr) {
            peer->route->flush();
        } else {
            dial(now, *peer);
        }
    }
    with_output_.resize(held);
    if (now >= sweep_at_) sweep(now);
    return sweep_at_;
}

Network::Peer& Network::peer(NodeId id) {
    std::unique_ptr<Peer>& peer = peers_[key_of(id)];
    if (peer) return *peer;
    const Pace pace(Pace::patience_between(self_.node.role, id.role, answers_await_saves_));
    peer = std::make_unique<Peer>(Peer{.id = id, .pace = pace});
    return *peer;
}

Connection* Network::adopt(Descriptor socket, std::optional<NodeId> dialled) {
    if (!socket) return nullptr;
    Owner& owner = *this;
    auto added = std::make_unique<Connection>(owner, poller_, self_, std::move(socket), dialled);
    if (added->state() == State::closed) return nullptr;
    return connections_.emplace_back(std::move(added)).get();
}

// TCP repeats a lost SYN only after a second. So the oldest attempt is left to run, for a distant
// peer, while a second one is made afresh every few milliseconds, for a peer that has just
// returned.
void Network::dial(Instant now, Peer& peer) {
    if (now < peer.dial_after || !(peer.home.name || peer.standby.name)) return;
    peer.dial_after = now + dial_period;
    locate(now, peer);
    if (peer.home.address) dial_one(peer, /*is_standby=*/false);
    if (peer.standby.address) dial_one(peer, /*is_standby=*/true);
    if (peer.connections.empty()) peer.waiting = {};
}

void Network::dial_one(Peer& peer, bool is_standby) {
    const auto earlier = those(peer.connections, [&](const Connection& each) {
        return (std::ranges::count(peer.to_standby, &each) != 0) == is_standby;
    });
    if (!in_state(earlier, State::greeting).empty()) return;
    const auto attempts = in_state(earlier, State::dialling);
    const sockaddr_in& address = *(is_standby ? peer.standby : peer.home).address;
    Descriptor nearby = dials_nearby_ ? dial_nearby(address) : Descriptor{};
    Connection* attempt = adopt(nearby ? std::move(nearby) : begin_dial(address), peer.id);
    if (attempt != nullptr) peer.connections.push_back(attempt);
    if (attempt != nullptr && is_standby) peer.to_standby.push_back(attempt);
    if (attempts.size() > 1) attempts.back()->close();
}

void Network::locate(Instant now, Peer& peer) {
    if (!peer.sought_since) peer.sought_since = now;
    const bool is_missed = !peer.home.address || now - *peer.sought_since >= missed_after;
    if (locator_ && peer.id.role != Role::tool) {
        if (auto name = locator_->locate(peer.id, is_missed)) peer.home.name = std::move(name);
    }
    follow_name(now, peer.id, peer.home);
    follow_name(now, peer.id, peer.standby);
    take_known_address(peer);
}

// A replaced machine may come back under its old name at a new address.
void Network::follow_name(Instant now, NodeId id, Place& place) {
    if (!place.name) return;
    place.tried_since = place.tried_since.value_or(now);
    if (place.address && now - *place.tried_since >= address_patience) {
        pass_over(*place.name, *place.address);
        place.tried_since = now;
    }
    const auto found = address_to_call(*place.name);
    if (!found) return warn(fmt::format("{}: {}", node_name(id), found.error()));
    if (*found) place.address = *found;
}

void Network::on_ready(std::uint32_t /*events*/) {
    for (const Descriptor& listener : listeners_) accept_some(listener.get());
}

void Network::accept_some(int listener) {
    for (int i = 0; i < accepts_per_turn_max; ++i) {
        if (adopt(accept_from(listener), std::nullopt) != nullptr) continue;
        if (errno != EMFILE && errno != ENFILE) return;
        // The listener stays readable, and would spin the loop.
        warn(fmt::format("can't accept a connection: {}", last_error()));
        return poll_listeners(true);
    }
}

void Network::on_state(Connection& connection) {
    const auto id = connection.peer();
    if (!connection.problem().empty()) {
        warn(fmt::format("closed a connection with {}: {}", id ? node_name(*id) : "a stranger",
                         connection.problem()));
    }
    if (!id) return;
    Peer& known = peer(*id);
    if (connection.state() == State::closed) return on_closed(known, connection);
    if (connection.state() == State::open) {
        // The key may have been revoked since the handshake looked at it.
        if (self_.keys->is_revoked(connection.handshake().peers_key())) return connection.close();
        return on_open(known, connection);
    }
    for (Connection* slower : in_state(known.connections, State::dialling)) slower->close();
}

void Network::on_stir(Connection& connection) {
    const auto known = std::ranges::find(with_pipes_, &connection, &Piped::connection);
    if (known != with_pipes_.end()) {
        known->bell = connection.bell();
    } else if (connection.has_pipe()) {
        const Peer& other = peer(*connection.peer());
        with_pipes_.push_back({&connection, &other, connection.bell(), is_urgent(other.id)});
    }
}

void Network::on_open(Peer& peer, Connection& connection) {
    // A tool picks its own name, and must not get the answers that are meant for another's.
    if (peer.id.role == Role::tool && peer.key && peer.key->holder != connection.holder())
        return connection.close("another tool has its name");
    peer.key = std::make_unique<KeyCertificate>(connection.handshake().peers_key());
    receiver_.on_secret(peer.id, &connection.handshake().secret());
    if (std::count(peer.connections.begin(), peer.connections.end(), &connection) == 0) {
        peer.connections.push_back(&connection);
    }
    peer.sought_since = peer.home.tried_since = peer.standby.tried_since = std::nullopt;
    peer.refusal.clear();
    on_stir(connection);
    if (connection.has_pipe() || is_urgent(peer.id)) connection.make_socket_urgent();
    const bool restarted = peer.process != connection.peer_process();
    if (restarted) {
        peer.process = connection.peer_process();
        peer.sequence_seen = 0;
        peer.in_doubt.reset();
        if (peer.home.name) std::ignore = address_to_call(*peer.home.name);  // It may have moved.
    }
    const auto useless = those(peer.connections, [&](const Connection& other) {
        return &other != &connection && other.state() == State::open &&
               (restarted || other.stalled());
    });
    for (Connection* other : useless) {
        const bool is_replaced = !restarted && other == peer.route;
        other->close(is_replaced ? "it had stalled, and a new one takes its place" : "");
    }
    if (const auto open = in_state(peer.connections, State::open); open.size() > spares_max + 1) {
        (*std::find_if(open.begin(), open.end(), [&](const Connection* other) {
            return other != peer.route && other != &connection;
        }))->close();
    }
    if (peer.route == nullptr) peer.route = &connection;
    peer.route->queue_all(peer.waiting.bytes());
    peer.waiting = {};
    tell_revocations(peer.id);
}

void Network::tell_revocations(NodeId to) {
    if (self_.keys->revoked().empty()) return;
    send(to, {Revocations::type, wire::encode(Revocations{self_.keys->revoked()})});
}

void Network::on_revocations(Connection& connection, Frame frame) {
    const auto told = wire::decode<Revocations>(frame.body);
    if (!told) return connection.close("it sent malformed revocations");
    Keyring& keys = *self_.keys;
    if (!keys.learn(*told, connection.handshake().peers_key())) return;
    for (const auto& each : connections_) {
        if (each->state() == State::open && keys.is_revoked(each->handshake().peers_key()))
            each->close("its key has been revoked");
    }
    for (const auto& [id, peer] : peers_) {
        if (peer->key && keys.is_revoked(*peer->key)) receiver_.on_secret(peer->id, nullptr);
        if (peer->route != nullptr) tell_revocations(peer->id);
    }
}

void Network::on_closed(Peer& peer, Connection& connection) {
    on_stir(connection);
    std::erase(peer.connections, &connection);
    std::erase(peer.to_standby, &connection);
    peer.refusal = connection.was_refused() ? connection.problem() : "";
    if (peer.route == &connection) {
        const auto others = in_state(peer.connections, State::open);
        peer.route = others.empty() ? nullptr : others.back();
        if (others.empty()) hangups_.push_back(peer.id);
        // A lease may not outlast the wait for its next renewal. The receiver drops repeats.
        if (peer.route != nullptr && peer.in_doubt) {
            peer.route->queue_all(peer.in_doubt->bytes());
            if (!std::exchange(peer.has_output, true)) with_output_.push_back(&peer);
        }
        peer.in_doubt.reset();
    }
    if (peer.connections.empty()) peer.waiting = {};
}

void Network::on_frame(Connection& connection, Instant received, const FrameHeader& header,
                       Frame frame) {
    turn_bytes_ += frame.body.size();
    Peer& sender = peer(*connection.peer());
    if (&connection == sender.route) sender.sent_since_heard = false;
    if (header.sequence <= sender.sequence_seen) return;
    sender.sequence_seen = header.sequence;
    if (frame.type == Revocations::type) return on_revocations(connection, frame);
    if (may_send_ != nullptr && !may_send_(connection.holder(), self_.node, frame)) {
        return connection.close(fmt::format("the key of {} does not allow its message of type {}",
                                            node_name(connection.holder()), frame.type));
    }
    if (!receiver_.receive(hop_.await(header.stamp, received), sender.id, frame)) {
        connection.close(malformed(frame.type));
    }
}

void Network::sweep(Instant now) {
    sweep_at_ = now + sweep_period;
    poll_listeners(false);

    // The newest strangers are the ones kept, so idle sockets can't lock real nodes out.
    std::size_t strangers = 0;
    for (auto newest = connections_.rbegin(); newest != connections_.rend(); ++newest) {
        Connection& connection = **newest;
        const Duration age = now - connection.created();
        if (connection.state() == State::dialling && age > dial_timeout) connection.close();
        if (connection.state() != State::greeting) continue;
        if (age > handshake_timeout) connection.close("its handshake timed out");
        if (!connection.peer() && ++strangers > strangers_max) connection.close("too many wait");
    }
    std::erase_if(with_pipes_, [now](const Piped& each) {
        return !each.connection->has_pipe() || each.connection->try_to_doze(now);
    });
    std::erase_if(connections_, [](const auto& each) { return each->state() == State::closed; });

    for (const auto& entry : peers_) {
        Peer& peer = *entry.second;
        // Datagrams go to a ledger's address too, even if it made the call.
        if (peer.id.role == Role::ledger) take_known_address(peer);
        if (!peer.waiting.empty() && now - peer.waiting_since > handshake_timeout)
            peer.waiting = {};
        const bool stalled =
            peer.route != nullptr && peer.sent_since_heard && peer.route->stalled();
        if (!stalled) peer.in_doubt.reset();
        if (stalled && !peer.in_doubt) peer.in_doubt.emplace();
        if (stalled) peer.dial_after = {};
        if (stalled || !peer.waiting.empty()) dial(now, peer);
    }
    boost::unordered::erase_if(peers_, [](const auto& entry) {
        return entry.second->id.role == Role::tool && entry.second->connections.empty();
    });
}

// Whoever can reach the port can cause a warning, so they are rationed.
void Network::warn(std::string_view text) {
    if (now() < warn_after_) return;
    warn_after_ = now() + 1s;
    receiver_.warn(text);
}

}  // namespace headroom::runtime
