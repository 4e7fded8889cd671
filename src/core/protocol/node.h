// The shape of every role: a state machine that is given messages and the time.
//
// It reaches the world only through its Host (and a journal::Disk), so the same code runs on
// sockets and in the simulator. Between two nodes, messages arrive whole and in order, but any run
// of them may be lost, and either node may have restarted in between.
#pragma once

#include <string_view>

#include "base/units.h"
#include "base/wire.h"
#include "protocol/trace.h"

namespace headroom {

// A tool (a command, the bench, a reader of records) has no address. It picks a random index, and
// is answered over the connection that it opened.
enum class Role : std::uint32_t {
    gateway,
    ledger,
    keeper,
    risk,
    prices,
    exchange,
    feed,
    console,
    tool,
    archiver,  // Histories store these numbers, so new roles come last.
    standby,   // Of the adapter with its index. While it serves, it is that exchange too.
};
inline constexpr std::uint32_t role_count = 11;

struct NodeId {
    Role role = Role::tool;
    std::uint32_t index = 0;

    friend constexpr auto operator<=>(NodeId, NodeId) = default;
};

// Each message struct has a `static constexpr MessageType type`, from its protocol's range:
//   100 budgets   200 journals   300 prices   400 exchanges   500 risk   600 operators   700
//   runtime
using MessageType = std::uint16_t;

struct Frame {
    MessageType type = 0;
    Bytes body;
};

enum class Severity : std::uint8_t { info, warning, alert };

class Host {
public:
    virtual ~Host() = default;
    // Never blocks. It copies the frame, and drops it if the peer can't be reached. A node may
    // send to itself; the message arrives later, like any other.
    virtual void send_frame(NodeId to, Frame frame) = 0;
    // What is sent there now would wait for the link's next packet. So a message that says how
    // things stand is better made later.
    [[nodiscard]] virtual bool is_holding(NodeId /*to*/) const { return false; }
    // The frame being handled was malformed: closes the connection that it came on.
    virtual void reject_frame() = 0;
    virtual std::uint64_t random() = 0;
    // Nanoseconds since 1970, for records that people read. No decision may rest on it.
    virtual std::int64_t wall_ns() = 0;
    virtual void log(Severity severity, std::string_view text) = 0;
    // Stamps the event and keeps it, if a history is being recorded.
    virtual void trace(const Trace& event) = 0;

    template <class Message>
    void send(NodeId to, const Message& message) {
        scratch_.clear();
        wire::put(scratch_, message);
        send_frame(to, Frame{Message::type, scratch_});
    }

    // If the frame is a Message, calls `handler` with it (or rejects it) and returns true.
    template <class Message, class Handler>
    bool dispatch(Frame frame, Handler&& handler) {
        if (frame.type != Message::type) return false;
        Message message{};
        return dispatch(frame, message, handler);
    }
    // The same into a message that the caller keeps, so that its lists need no new memory.
    template <class Message, class Handler>
    bool dispatch(Frame frame, Message& message, Handler&& handler) {
        if (frame.type != Message::type) return false;
        if (wire::take(frame.body, message) && frame.body.empty()) {
            handler(message);
        } else {
            reject_frame();
        }
        return true;
    }

private:
    Buffer scratch_;
};

class Node {
public:
    virtual ~Node() = default;
    // `now` was read after the frame arrived. Leases are safe only because of that.
    virtual void on_message(Instant now, NodeId from, Frame frame) = 0;
    // The last connection with the peer has ended, most often because its process has. It is only a
    // hint: the peer may be well, and a lost machine gives none.
    virtual void on_hangup(Instant /*now*/, NodeId /*peer*/) {}
    // Called after each batch of messages or disk completions, and no later than the instant that
    // it last returned. Returning `now` asks to be called again at once.
    virtual Instant on_tick(Instant now) = 0;
    // Nothing waits for it just now, so its messages may wait for the instant that it returned.
    [[nodiscard]] virtual bool is_standing_by() const { return false; }
};

}  // namespace headroom
