#include "client/link.h"

#include "client/tls_key.h"

namespace headroom::client {
namespace {

constexpr Duration reconnect_after = 100ms;

}  // namespace

void Link::flush(Instant now) {
    if (!socket_ && now >= connect_at_) connect(now);
    if (!socket_) return;
    if (up_ && now >= heartbeat_at_) {
        heartbeat_at_ = now + heartbeat_every;
        send(Heartbeat{});
    }
    if (!socket_->send(output_)) on_end(now);
}

void Link::connect(Instant now) {
    const auto found = runtime::address_to_call(address_);
    if (!found) return close(now, found.error());
    called_ = *found;
    if (!called_) {
        sought_since_ = sought_since_.value_or(now);
        if (now - *sought_since_ > options_.silence_max) close(now, "no name server has answered");
        return;
    }
    sought_since_.reset();
    socket_.emplace(runtime::begin_dial(*called_));
    heard_at_ = now;
    if (descriptor() < 0) return close(now, "can't connect: " + last_error());
    if (!encrypts_loopback_ && !runtime::may_leave_machine(descriptor())) return;
    socket_->stream().start_tls(
        runtime::TlsContext::keyed_client(tls_key(options_.name, options_.secret)));
}

void Link::on_end(Instant now) {
    const std::string problem(socket_ ? socket_->stream().problem() : "");
    close(now, !problem.empty() ? problem : up_ ? "the connection broke" : "can't connect");
}

std::size_t Link::receive(Instant now) {
    if (!socket_) return 0;
    const bool open = socket_->receive();
    const auto handler = [this](const auto& message) { on(message); };
    std::size_t count = 0;
    while (trouble_.empty()) {
        Bytes& in = socket_->input();
        const Parsed parsed =
            up_ ? take_frame<Answered, Acknowledged, Reported, Heartbeat, Finding, CancelRefused,
                             Found, Goodbye, RoomLeft, LimitNamed, Followed>(in, handler)
                : take_frame<Greeting, Welcome, Goodbye>(in, handler);
        if (parsed == Parsed::malformed) trouble_ = "it sent a malformed frame";
        if (parsed != Parsed::handled) break;
        heard_at_ = now;
        ++count;
    }
    if (!trouble_.empty()) {
        close(now, std::exchange(trouble_, {}));
    } else if (!open) {
        on_end(now);
    }
    return count;
}

void Link::check_silence(Instant now) {
    if (socket_ && now - heard_at_ > options_.silence_max) close(now, "it is silent");
}

void Link::on(const Greeting& greeting) {
    if (greeting.magic == protocol_magic && greeting.version == version_for(!options_.shadow)) {
        trouble_ = options_.shadow ? "it is a live cluster, and this client is for a shadow one"
                                   : "it is a shadow cluster, and this client is for a live one";
        return;
    }
    if (greeting.magic != protocol_magic || greeting.version != version_for(options_.shadow)) {
        trouble_ = fmt::format("it does not speak version {} of the protocol", protocol_version);
        return;
    }
    send(Login{.version = greeting.version,
               .proof = prove(greeting.nonce, options_.name, options_.secret),
               .incarnation = connection_.incarnation,
               .connection = connection_.number,
               .reports = reports_,
               .name = options_.name});
}

void Link::on(const Welcome& welcome) {
    const Connection earlier =
        std::exchange(connection_, {welcome.incarnation, welcome.connection});
    const bool is_whole =
        std::exchange(reports_, welcome.reports) == welcome.reports && earlier == connection_;
    if (!is_whole && earlier.incarnation == connection_.incarnation) owner_.on_hole(earlier);
    up_ = true;
    called_.reset();
    runtime::widen_window(descriptor());
    if (earlier == connection_) owner_.on_resumed(*this);
}

void Link::on(const Reported& message) {
    held_.push_back(message);
    release_reports();
}

void Link::on(const Finding& message) {
    if (findings_awaited_ == 0) return owner_.on(connection_, message);
    --findings_awaited_;
    release_reports();
}

// The listener may poll, and so come here again.
void Link::release_reports() {
    while (findings_awaited_ == 0 && !held_.empty()) {
        const Reported next = held_.front();
        held_.pop_front();
        ++reports_;
        owner_.on(connection_, next);
    }
}

void Link::on(const Heartbeat& heartbeat) {
    if (heartbeat.given_up == 0 || std::exchange(given_up_, true)) return;
    owner_.on_break(connection_, address_.text() + ": it is cut off from the cluster");
}

void Link::close(Instant now, const std::string& cause) {
    if (const auto tried = std::exchange(called_, {})) runtime::pass_over(address_, *tried);
    sought_since_.reset();
    socket_.reset();
    output_.clear();
    held_.clear();
    findings_awaited_ = 0;
    given_up_ = false;
    connect_at_ = now + reconnect_after;
    owner_.on_break(std::exchange(up_, false) ? connection_ : Connection{},
                    address_.text() + ": " + cause);
}

}  // namespace headroom::client
