// One connection: its handshake, TLS unless it stays on this machine, and then frames both ways.
//
// On a Unix socket the dialler may attach a SharedPipe to its proof, and the acceptor answers with
// one byte. If both could set the pipe up, frames go through it, and the socket only wakes a side
// that sleeps and tells it when the other has gone.
#pragma once

#include "runtime/handshake.h"
#include "runtime/poller.h"
#include "runtime/shared_pipe.h"
#include "runtime/socket.h"
#include "runtime/stream.h"

namespace headroom::runtime {

struct FrameHeader {
    std::uint32_t size = 0;  // Of the body.
    MessageType type = 0;
    std::uint16_t stamp = 0;  // See hop.h.
    // Ascends through the sending process's life. A frame that a later one has overtaken, by way
    // of a newer connection, is dropped.
    std::uint64_t sequence = 0;
};
static_assert(sizeof(FrameHeader) == 16);

void append_frame(ByteQueue& queue, Frame frame, std::uint64_t sequence, std::uint16_t stamp = 0);

class Connection final : public Pollable {
public:
    enum class State : std::uint8_t { dialling, greeting, open, closed };

    class Owner {
    public:
        virtual ~Owner() = default;
        virtual void on_state(Connection& connection) = 0;
        // Its pipe has stopped dozing, or has a new bell().
        virtual void on_stir(Connection& connection) = 0;
        // How much the connection may read in this turn, at most.
        [[nodiscard]] virtual std::size_t ration(const Connection& connection) const = 0;
        // For one call at a time, which leaves nothing in it.
        virtual ByteQueue& packing_space() = 0;
        // False puts a step of a handshake off until the next turn.
        virtual bool may_greet() { return true; }
        virtual void on_frame(Connection& connection, Instant received, const FrameHeader& header,
                              Frame frame) = 0;
    };

    Connection(Owner& owner, Poller& poller, const Identity& self, Descriptor socket,
               std::optional<NodeId> dialled);

    void on_ready(std::uint32_t events) override;
    // It waits for flush(), in output() unless it fits in the pipe.
    void queue(Frame frame, std::uint64_t sequence, std::uint16_t stamp);
    // The same for frames that append_frame() has put together.
    void queue_all(Bytes frames);
    // Compresses the frames that have been queued since the last flush(). See packing.h.
    void pack_unsent();
    // Sends what the socket will take of output(). The rest follows as it drains.
    void flush();
    // The poller knows nothing of a pipe. So serve it when its bell rings, and around a sleep say
    // so.
    [[nodiscard]] bool has_pipe() const { return pipe_ != nullptr; }
    [[nodiscard]] bool pipe_has_work() const;
    // It holds until the pipe is served, stirs or is closed.
    [[nodiscard]] SharedPipe::Bell bell() const;
    // Each stage needs what the one before has fetched.
    static constexpr int serve_stages = 3;
    void prepare_to_serve(int stage) const;
    // Whole frames pass through `scratch`, which stays in the cache if all pipes share it.
    void serve_pipe(ByteQueue& scratch);
    void set_sleeping(bool sleeping);
    // True if the pipe has long been silent, and now leaves it to the poller to tell of more.
    [[nodiscard]] bool try_to_doze(Instant now);
    void make_socket_urgent();
    // Give a `problem` only if an operator should hear of it.
    void close(std::string problem = {});

    ByteQueue& output() { return output_; }
    [[nodiscard]] State state() const { return state_; }
    [[nodiscard]] Instant created() const { return created_; }
    // Whom we dialled or, once it is open, who dialled us.
    [[nodiscard]] std::optional<NodeId> peer() const { return peer_; }
    [[nodiscard]] std::uint64_t peer_process() const { return handshake_.peer().process; }
    [[nodiscard]] const Handshake& handshake() const { return handshake_; }
    // Once it is open: whose key the peer has shown.
    [[nodiscard]] NodeId holder() const { return holder_; }
    [[nodiscard]] const std::string& problem() const { return problem_; }
    // The peer was there, but the two can't work together.
    [[nodiscard]] bool was_refused() const { return refused_; }
    [[nodiscard]] bool stalled() const;
    [[nodiscard]] RoundTrips round_trips() const { return round_trips_of(socket_.get()); }

private:
    void enter(State state);
    void read();
    void read_pipe(ByteQueue& into, std::size_t bytes_max);
    [[nodiscard]] bool got_bytes(ssize_t count);
    [[nodiscard]] std::string problem_in_errno() const;
    void greet();
    void open_over_tcp();
    void refuse(std::string cause);
    void offer_pipe();
    void answer_offer();
    void take_answer();
    void wake_peer();
    void deliver(ByteQueue& input, Instant received);
    void deliver_packed(Bytes body, Instant received);
    void deliver_one(const FrameHeader& header, Bytes body, Instant received);

    Owner& owner_;
    Poller& poller_;
    Descriptor socket_;
    Stream stream_;
    std::optional<NodeId> peer_;
    State state_;
    Instant created_;
    Instant heard_at_ = created_;  // Through the pipe.
    bool awaits_room_;
    bool is_tool_;
    // These two are the handshake's, kept among what each frame touches.
    std::uint32_t version_ = protocol_version;
    NodeId holder_;
    std::size_t read_bytes_;
    ByteQueue input_;
    ByteQueue output_;
    std::size_t unsent_bytes_ = 0;  // The last of that: whole frames, which no send has seen.
    std::unique_ptr<SharedPipe> offered_;  // By either side, until it is agreed.
    std::unique_ptr<SharedPipe> pipe_;
    Handshake handshake_;
    Buffer translated_;
    std::string problem_;
    bool refused_ = false;
};

}  // namespace headroom::runtime
