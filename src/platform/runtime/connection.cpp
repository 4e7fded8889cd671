#include "runtime/connection.h"

#include <sys/socket.h>

#include "base/meter.h"
#include "base/prefetch.h"
#include "runtime/clock.h"
#include "runtime/packing.h"
#include "runtime/socket.h"

namespace headroom::runtime {
namespace {

// One read for each connection and turn, so that bulk from one peer can't hold up the others.
constexpr std::size_t read_bytes_min = 4 << 10;
constexpr std::size_t read_bytes_max = 512 << 10;

// Longer than the pause between any heartbeats, so that those wake nobody.
constexpr Duration doze_after = 250ms;

constexpr std::uint8_t use_socket = 'S';
constexpr std::uint8_t use_pipe = 'P';

bool should_retry() { return errno == EAGAIN || errno == EINTR; }

FrameHeader header_of(Frame frame, std::uint64_t sequence, std::uint16_t stamp) {
    return {static_cast<std::uint32_t>(frame.body.size()), frame.type, stamp, sequence};
}

}  // namespace

void append_frame(ByteQueue& queue, Frame frame, std::uint64_t sequence, std::uint16_t stamp) {
    const FrameHeader header = header_of(frame, sequence, stamp);
    queue.space(sizeof header + frame.body.size());
    queue.append(bytes_of(header));
    queue.append(frame.body);
}

Connection::Connection(Owner& owner, Poller& poller, const Identity& self, Descriptor socket,
                       std::optional<NodeId> dialled)
    : owner_(owner),
      poller_(poller),
      socket_(std::move(socket)),
      stream_(socket_.get()),
      peer_(dialled),
      state_(dialled ? State::dialling : State::greeting),
      created_(now()),
      awaits_room_(dialled.has_value()),
      is_tool_(self.node.role == Role::tool),
      read_bytes_(read_bytes_min),
      handshake_(self, dialled, output_, may_leave_machine(socket_.get())) {
    if (!poller_.add(socket_.get(), dialled ? EPOLLIN | EPOLLOUT : EPOLLIN, *this)) {
        state_ = State::closed;
    }
}

void Connection::on_ready(std::uint32_t events) {
    if (state_ == State::dialling) {
        if (events & (EPOLLERR | EPOLLHUP)) return close();
        enter(State::greeting);
    }
    if (state_ == State::greeting && (events & ~EPOLLOUT) && !owner_.may_greet()) return;
    if (state_ != State::closed && (events & ~EPOLLOUT)) read();
    if (state_ != State::closed && (events & EPOLLOUT)) {
        awaits_room_ = false;
        poller_.change(socket_.get(), EPOLLIN, *this);
        flush();
    }
}

void Connection::queue(Frame frame, std::uint64_t sequence, std::uint16_t stamp) {
    if (version_ != protocol_version) frame = to_version(version_, frame, translated_);
    const bool is_staged = pipe_ && output_.empty() &&
                           pipe_->stage(bytes_of(header_of(frame, sequence, stamp)), frame.body);
    if (is_staged) return;
    append_frame(output_, frame, sequence, stamp);
    unsent_bytes_ += sizeof(FrameHeader) + frame.body.size();
}

void Connection::pack_unsent() {
    const auto packed = pack(output_.bytes().last(unsent_bytes_), owner_.packing_space());
    if (!packed) return;
    output_.drop_last(std::exchange(unsent_bytes_, 0));
    append_frame(output_, *packed, 0);
}

void Connection::queue_all(Bytes frames) {
    for (FrameHeader header; wire::take(frames, header); frames = frames.subspan(header.size)) {
        queue({header.type, frames.first(header.size)}, header.sequence, header.stamp);
    }
}

void Connection::flush() {
    unsent_bytes_ = 0;
    if (pipe_) {
        if (pipe_->write(output_)) wake_peer();
        if (!output_.empty()) owner_.on_stir(*this);
        return;
    }
    if (state_ == State::closed || awaits_room_ || (output_.empty() && !stream_.awaits_room()))
        return;
    const ssize_t sent = stream_.send(output_.bytes());
    if (sent < 0) return close(problem_in_errno());
    if (sent > 0) output_.consume(sent);
    meter::count("socket_writes");
    meter::count("socket_bytes", sent);
    if (output_.empty() && !stream_.awaits_room()) return;
    awaits_room_ = true;
    poller_.change(socket_.get(), EPOLLIN | EPOLLOUT, *this);
}

bool Connection::pipe_has_work() const {
    return pipe_ && (pipe_->can_read() || (!output_.empty() && pipe_->can_write()));
}

SharedPipe::Bell Connection::bell() const {
    if (!pipe_) return {};
    return output_.empty() ? pipe_->bell() : SharedPipe::Bell::ringing();
}

void Connection::prepare_to_serve(int stage) const {
    if (stage == 0) return prefetch_between(this, &pipe_ + 1);
    stage == 1 ? prefetch_whole(*pipe_) : pipe_->prepare_to_read();
}

void Connection::serve_pipe(ByteQueue& scratch) {
    if (!pipe_has_work()) return;
    if (!output_.empty()) flush();
    read_pipe(input_.empty() ? scratch : input_, owner_.ration(*this));
    if (scratch.empty()) return;
    input_.append(scratch.bytes());
    scratch.consume(scratch.size());
}

void Connection::read_pipe(ByteQueue& into, std::size_t bytes_max) {
    if (pipe_->read(into, bytes_max)) wake_peer();
    heard_at_ = now();
    deliver(into, heard_at_);
}

void Connection::set_sleeping(bool sleeping) {
    if (pipe_) pipe_->ask_to_be_woken(sleeping, sleeping && !output_.empty());
}

bool Connection::try_to_doze(Instant now) {
    if (now - heard_at_ < doze_after || !output_.empty()) return false;
    set_sleeping(true);
    return !pipe_has_work();
}

void Connection::make_socket_urgent() {
    poller_.make_urgent(socket_.get(), awaits_room_ ? EPOLLIN | EPOLLOUT : EPOLLIN, *this);
}

// If this fails, the peer has been woken already or is gone, and then the poller says so.
void Connection::wake_peer() { send(socket_.get(), "", 1, MSG_NOSIGNAL); }

void Connection::close(std::string problem) {
    if (state_ == State::closed) return;
    problem_ = std::move(problem);
    poller_.remove(socket_.get());
    socket_ = {};
    stream_ = Stream();
    offered_.reset();
    pipe_.reset();
    enter(State::closed);
}

bool Connection::stalled() const {
    return state_ == State::open && !pipe_ && is_stalled(socket_.get());
}

void Connection::enter(State state) {
    state_ = state;
    owner_.on_state(*this);
}

void Connection::read() {
    const std::size_t wanted = pipe_ ? read_bytes_ : std::min(read_bytes_, owner_.ration(*this));
    const auto space = input_.space(wanted).first(wanted);
    Descriptor memory;
    const ssize_t count = stream_.is_encrypted() ? stream_.receive(input_, wanted)
                          : state_ == State::greeting
                              ? receive_with_descriptor(socket_.get(), space, memory)
                              : recv(socket_.get(), space.data(), space.size(), 0);
    if (memory) offered_ = SharedPipe::open(memory, SharedPipe::End::second);
    const bool has_read = got_bytes(count);
    // Beside a pipe, the bytes have done their job by waking us.
    if (pipe_) return owner_.on_stir(*this);
    const Instant received = now();
    if (has_read && !stream_.is_encrypted()) input_.commit(count);
    if (state_ == State::greeting && (has_read || stream_.is_encrypted())) greet();
    if (state_ != State::open || !has_read) return;
    // Under TLS, a read that fills its room yields a little less.
    if (static_cast<std::size_t>(count) >= read_bytes_ - read_bytes_ / 4) {
        read_bytes_ = std::min(4 * read_bytes_, read_bytes_max);
    }
    deliver(input_, received);
}

// Takes the result of a read, and closes if the peer has gone.
bool Connection::got_bytes(ssize_t count) {
    if (count > 0 || (count < 0 && should_retry())) return count > 0;
    // It read our Hello, or the socket would have been reset.
    if (count == 0 && handshake_.awaits_greeting() && input_.empty()) {
        refuse(
            fmt::format("{} hung up without a greeting, as a node does that speaks version 1 of "
                        "the protocol, and we speak {}: {}",
                        node_name(peer_.value_or(NodeId{})), protocol_version, upgrade_advice));
        return false;
    }
    std::string problem = count < 0 ? problem_in_errno() : "";
    if (pipe_) read_pipe(input_, SharedPipe::capacity);  // Its last words.
    close(std::move(problem));
    return false;
}

// A peer that stops or restarts is routine. One that has taken nothing for seconds is not.
std::string Connection::problem_in_errno() const {
    return std::string(errno == ETIMEDOUT ? "it timed out" : stream_.problem());
}

void Connection::greet() {
    if (stream_.is_encrypted()) {
        if (!stream_.is_handshaking()) open_over_tcp();
    } else if (handshake_.done()) {
        take_answer();
    } else if (auto step = handshake_.advance(input_, output_); !step) {
        refuse(step.error());
    } else if (handshake_.done()) {
        peer_ = handshake_.peer().from;
        holder_ = handshake_.peers_key().holder;
        version_ = handshake_.version();
        if (const auto tls = handshake_.tls()) {
            stream_.start_tls_after(*tls, output_, input_);
            if (!stream_.flush()) close(problem_in_errno());
        } else if (!is_nearby(socket_.get())) {
            open_over_tcp();
        } else if (handshake_.is_dialler()) {
            offer_pipe();
        } else {
            answer_offer();
        }
    }
    flush();
}

void Connection::open_over_tcp() {
    widen_window(socket_.get());
    enter(State::open);
}

// What the handshake has left to send lets the other side name the cause too.
void Connection::refuse(std::string cause) {
    refused_ = true;
    send(socket_.get(), output_.bytes().data(), output_.size(), MSG_NOSIGNAL);
    close(std::move(cause));
}

// A tool asks a few questions and leaves, which is not worth the memory.
void Connection::offer_pipe() {
    if (is_tool_) return;
    const Descriptor memory = SharedPipe::make_memory();
    offered_ = SharedPipe::open(memory, SharedPipe::End::first);
    if (offered_) output_.consume(send_with_descriptor(socket_.get(), output_.bytes(), memory));
}

void Connection::answer_offer() {
    if (send(socket_.get(), offered_ ? &use_pipe : &use_socket, 1, MSG_NOSIGNAL) != 1) {
        return close();
    }
    pipe_ = std::move(offered_);
    enter(State::open);
}

void Connection::take_answer() {
    const bool agreed = input_.bytes().front() == use_pipe;
    input_.consume(agreed ? input_.size() : 1);  // Beside a pipe, the rest only wakes us.
    if (agreed) pipe_ = std::move(offered_);
    offered_.reset();
    enter(State::open);
}

void Connection::deliver(ByteQueue& input, Instant received) {
    while (state_ == State::open) {
        Bytes rest = input.bytes();
        FrameHeader header;
        if (!wire::take(rest, header)) return;
        if (header.size > frame_bytes_max) {
            return close("it sent a malformed frame header");
        }
        if (rest.size() < header.size) {
            // Room for the whole body at once saves copying it again and again as it grows.
            input.space(header.size - rest.size() + read_bytes_);
            return;
        }
        const Bytes body = rest.first(header.size);
        header.type == Packed::type ? deliver_packed(body, received)
                                    : deliver_one(header, body, received);
        input.consume(sizeof header + header.size);
    }
}

void Connection::deliver_packed(Bytes body, Instant received) {
    constexpr const char* malformed = "it sent malformed packed frames";
    const auto frames = unpack(body, owner_.packing_space());
    if (!frames) return close(malformed);
    for (Bytes rest = *frames; state_ == State::open && !rest.empty();) {
        FrameHeader header;
        if (!wire::take(rest, header) || header.size > rest.size() || header.type == Packed::type)
            return close(malformed);
        deliver_one(header, rest.first(header.size), received);
        rest = rest.subspan(header.size);
    }
}

void Connection::deliver_one(const FrameHeader& header, Bytes body, Instant received) {
    std::optional frame = Frame{header.type, body};
    if (version_ != protocol_version) frame = from_version(version_, *frame);
    if (!frame) return close("it sent a frame of another version than was agreed");
    owner_.on_frame(*this, received, header, *frame);
}

}  // namespace headroom::runtime
