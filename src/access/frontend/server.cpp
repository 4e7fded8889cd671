#include "frontend/server.h"

#include <sys/socket.h>

#include <thread>

#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::frontend {
namespace {

constexpr Duration tick_every = 10ms;
constexpr Duration log_every = 500ms;
constexpr int log_burst_lines = 20;
constexpr Duration send_again_after = 200us;
// Linux holds an acknowledgement back for 40 ms.
constexpr Duration receipts_wait = 100ms;

}  // namespace

Server::Server(Switchboard& switchboard, std::optional<runtime::TlsContext> tls)
    : switchboard_(switchboard) {
    if (!tls) return;
    doorman_.emplace(std::move(*tls), strangers_max, [this](Doorman::Visitor& visitor) {
        if (!visitor.complaint.empty()) return note_end(runtime::now(), visitor.complaint);
        welcome(runtime::now(), std::move(visitor.socket), visitor.service);
    });
    if (!poller_.add(doorman_->descriptor(), EPOLLIN, *doorman_)) doorman_.reset();
}

Server::~Server() { close(); }

void Server::close() {
    const Instant deadline = runtime::now() + receipts_wait;
    for (Peer& peer : peers_) {
        while (awaits_receipts(peer) && runtime::now() < deadline) std::this_thread::sleep_for(1ms);
    }
    peers_.clear();
}

Result<std::uint16_t> Server::listen(const runtime::Address& address, Service& service) {
    auto listener = runtime::listen_on(address);
    if (!listener) return tl::unexpected(listener.error());
    if (!doorman_ && runtime::may_leave_machine(listener->get())) {
        return failure("can't listen on {} without TLS", address.text());
    }
    sockaddr_in bound{};
    socklen_t size = sizeof bound;
    if (getsockname(listener->get(), reinterpret_cast<sockaddr*>(&bound), &size) != 0 ||
        watch(client::Socket(std::move(*listener)), service) == nullptr) {
        return failure("can't listen on {}: {}", address.text(), last_error());
    }
    return ntohs(bound.sin_port);
}

Server::Peer* Server::watch(client::Socket socket, Service& service) {
    Peer& peer = peers_.emplace_back(*this, std::move(socket), service);
    if (poller_.add(peer.socket.descriptor(), EPOLLIN, peer)) return &peer;
    peers_.pop_back();
    return nullptr;
}

std::size_t Server::turn(Duration wait) {
    poller_.poll(backlog_ ? Duration{} : wait);
    work_ += switchboard_.poll();
    const Instant now = runtime::now();
    if (now >= tick_at_) tick(now);

    backlog_ = false;
    for (auto peer = peers_.begin(); peer != peers_.end();) {
        if (peer->backlog) serve(now, *peer);
        if (peer->session) send(now, *peer);
        const bool worked = !peer->session && peer->service.on_turn();
        backlog_ = backlog_ || peer->backlog || worked;
        if (peer->is_gone && !peer->backlog) peer->session->ended = true;
        const bool ended = peer->session && peer->session->ended && may_close(now, *peer);
        if (ended) {
            peer->session->is_aborted |= peer->socket.is_aborted();
            note_end(now, peer->session->complaint);
            peer->socket.close();
        }
        peer = ended ? peers_.erase(peer) : std::next(peer);
    }
    return std::exchange(work_, 0);
}

// A client with a backlog is not read, so TCP slows it down.
void Server::on_ready(Peer& peer) {
    if (!peer.session) return accept(runtime::now(), peer);
    if (peer.backlog || peer.session->ended) return;
    const bool open = peer.socket.receive();
    serve(runtime::now(), peer);
    if (open) return;
    peer.is_gone = true;
    if (const auto problem = peer.socket.stream().problem(); !problem.empty()) {
        peer.session->refuse(std::string(problem));
    }
}

void Server::accept(Instant now, Peer& listener) {
    Descriptor descriptor = runtime::accept_from(listener.socket.descriptor());
    if (!descriptor && (errno == EMFILE || errno == ENFILE)) {
        note_trouble(now, "can't accept a connection: " + last_error());
        poller_.change(listener.socket.descriptor(), 0, listener);
        listener.is_resting = true;
    }
    if (!descriptor) return;
    client::Socket socket(std::move(descriptor));
    if (doorman_ && (encrypts_loopback_ || runtime::may_leave_machine(socket.descriptor()))) {
        doorman_->admit({std::move(socket), listener.service, now + login_deadline});
    } else {
        welcome(now, std::move(socket), listener.service);
    }
}

void Server::welcome(Instant now, client::Socket socket, Service& service) {
    std::size_t strangers = 0;
    for (auto peer = peers_.rbegin(); peer != peers_.rend(); ++peer) {
        if (!peer->session || peer->session->logged_in()) continue;
        if (++strangers >= strangers_max) peer->session->refuse("too many are waiting to log in");
    }
    if (Peer* peer = watch(std::move(socket), service)) {
        peer->session = service.accept(now);
        peer->backlog = !peer->socket.input().empty();  // It came with the handshake's end.
        peer->accepted_at = now;
    }
}

// The answers leave before the next client is served.
void Server::serve(Instant now, Peer& peer) {
    ++work_;
    peer.backlog = peer.session->on_input(now, peer.socket.input());
    send(now, peer);
}

void Server::send(Instant now, Peer& peer) {
    Session& session = *peer.session;
    const std::size_t offered = session.output.size();
    if (peer.is_gone) {
        peer.discarded += offered;
        session.unconfirmed += offered;
        return session.output.clear();
    }
    if (offered == 0 || now < peer.send_at) return;
    const bool open = peer.socket.send(session.output);
    session.unconfirmed += offered - session.output.size();
    if (!session.output.empty()) peer.send_at = now + send_again_after;
    if (!open) peer.is_gone = true;
    session.replayed -= std::min(session.replayed, offered - session.output.size());
    if (session.output.size() > output_bytes_max + session.replayed) {
        session.is_aborted = true;
        session.refuse("it reads too slowly");
    }
}

// It asks the kernel for those that have come.
bool Server::awaits_receipts(Peer& peer) {
    if (!peer.session || !peer.session->wants_receipts) return false;
    std::size_t& unconfirmed = peer.session->unconfirmed;
    if (unconfirmed == 0) return false;
    unconfirmed = std::min(unconfirmed, peer.discarded + peer.socket.unacknowledged());
    return unconfirmed != 0 && !peer.is_gone;
}

bool Server::may_close(Instant now, Peer& peer) {
    peer.close_at = std::min(peer.close_at, now + receipts_wait);
    return !awaits_receipts(peer) || !peer.session->lingers || now >= peer.close_at;
}

void Server::note_end(Instant now, const std::string& complaint) {
    if (!complaint.empty()) note_trouble(now, "closed a connection: " + complaint);
}

// The log is written from the check thread, so a flood of bad connections gets only a few lines.
void Server::note_trouble(Instant now, const std::string& text) {
    if (now < log_at_) return;
    log_at_ = std::max(log_at_, now - log_burst_lines * log_every) + log_every;
    log_.write(Severity::warning, text);
}

void Server::tick(Instant now) {
    tick_at_ = now + tick_every;
    for (Peer& peer : peers_) awaits_receipts(peer);
    for (Peer& peer : peers_) {
        if (!peer.session) {
            if (std::exchange(peer.is_resting, false))
                poller_.change(peer.socket.descriptor(), EPOLLIN, peer);
            peer.service.on_tick(now);
        } else if (!peer.session->logged_in() && now - peer.accepted_at > login_deadline) {
            peer.session->refuse("it did not log in");
        } else if (!peer.session->ended) {
            if (peer.session->logged_in() && !std::exchange(peer.widened, true)) {
                runtime::widen_window(peer.socket.descriptor());
            }
            if (std::exchange(peer.cut_max, peer.session->cut_max) != peer.session->cut_max)
                peer.socket.set_cut_max(peer.cut_max);
            peer.session->on_tick(now);
        }
    }
}

}  // namespace headroom::frontend
