// The real Host: one thread that runs one Node over TCP.
//
// It installs no signal handler and has no global state, so it can live inside a library.
#pragma once

#include <netinet/in.h>

#include <array>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>

#include "base/result.h"
#include "runtime/address.h"
#include "runtime/terms.h"

namespace headroom::runtime {

using Secret = std::array<std::uint8_t, 32>;

// The largest is a gateway's first update: a million revised contracts, and 32 MiB of imports.
inline constexpr std::size_t frame_bytes_max = 128 << 20;

// Knows where nodes are now. For any thread.
class Locator {
public:
    virtual ~Locator() = default;
    // Never blocks. `is_missed` says that the node is not at the address that the caller has.
    virtual std::optional<Address> locate(NodeId node, bool is_missed) = 0;
};

struct NodeKey;

// config::loop_options fills these from a cluster file.
struct LoopOptions {
    NodeId self;                          // A tool's index is replaced with a random one.
    std::map<NodeId, Address> addresses;  // The loop listens on its own, if that is here.
    Secret secret{};                      // With no `key`, the loop makes its own from this.
    Terms terms;
    std::filesystem::path history_folder;  // If not empty, traces go to a new file there.
    std::filesystem::path fault_file;      // If not empty, the loop obeys it (see faults.h).
    std::filesystem::path disk_folder;     // If not empty, pongs tell of its free space.
    Duration link_delay{};                 // Added to all that is sent to other nodes.
    Duration centre_delay{};  // And this between a ledger and any but its keepers and workers.
    Duration hop_min{};       // No frame arrives sooner; see hop.h.
    bool dial_nearby = true;  // Reach peers on this machine through shared memory.
    // A peer that falls further behind than this loses its connection and what was queued.
    std::size_t queue_bytes_max = 2 * frame_bytes_max;
    std::shared_ptr<Locator> locator;    // If set, what it knows overrides `addresses`.
    std::map<NodeId, Address> standbys;  // Where these nodes may be instead.
    // If set, `centre_delay` is for these instead. Ascending.
    std::optional<std::vector<NodeId>> far;
    // Why a peer with those terms is refused. Empty if it is not.
    std::string (*objections)(const Terms& here, const Terms& there) = differences;
    std::uint32_t next_protocol = 0;       // See versions.h.
    std::shared_ptr<const NodeKey> key;    // See node_key.h.
    std::filesystem::path revoked_folder;  // If not empty, revocations are kept there.
    // If set, a frame that fails it ends its connection. `holder` is whose key the sender showed.
    bool (*may_send)(NodeId holder, NodeId to, Frame frame) = nullptr;
    bool answers_await_saves = false;  // See pace.h.
};

// For a thread that calls turn() itself: asks the kernel for exact timers and short slices.
void ask_for_prompt_turns();

class Datagrams;
class InnerLoop;

class Loop : public Host {
public:
    static Result<std::unique_ptr<Loop>> open(LoopOptions options);

    // Calls the node until stop() or the deadline, and then sends what it has queued.
    // Turns begin at least `gather` apart, unless the node asks for one sooner or input is urgent
    // (see network.h). Other input wakes nobody, which saves both sides a good part of a message's
    // cost.
    virtual void run(Node& node, Duration gather, Instant deadline) = 0;
    void run(Node& node, Duration gather = {}) { run(node, gather, Instant::max()); }
    // One turn: sends what is queued (but see pace.h), waits for input but not beyond `deadline` or
    // the instant that the node asked for, delivers it, calls on_tick and sends again. A past
    // deadline polls.
    virtual void turn(Node& node, Instant deadline) = 0;
    // The same, but ordinary input waits for the instant that the node asked for.
    virtual void turn_when_due(Node& node) = 0;
    // Whenever `descriptor` is readable, the loop calls `on_ready`, which must drain it, and then
    // the node's on_tick. The caller keeps the descriptor open.
    virtual void watch(int descriptor, std::function<void()> on_ready) = 0;
    [[nodiscard]] virtual NodeId self() const = 0;
    // For another thread of this node. It follows the addresses that the loop is given.
    virtual Result<std::unique_ptr<Datagrams>> open_datagrams() = 0;
    // For another thread of this node, whose messages go by way of this loop. It must end first.
    virtual std::unique_ptr<InnerLoop> open_inner() = 0;
    // As reject_frame(), for a frame that was passed on to such a thread.
    virtual void reject_earlier(NodeId from, MessageType type) = 0;
    // Why the latest call to this node ended in its handshake. Empty if it didn't.
    [[nodiscard]] virtual std::string refusal(NodeId node) const = 0;

    // These, and log(), may be called from any thread.
    virtual void stop() = 0;
    virtual void wake() = 0;                            // Causes a turn, and so an on_tick.
    virtual void post(std::function<void()> task) = 0;  // Runs on the loop's thread.
    virtual void set_address(NodeId node, const Address& address) = 0;
    // It has seen the revocation of its own key, so every peer will refuse it for good.
    [[nodiscard]] virtual bool is_revoked() const = 0;
    // How much longer an injected fault wants each disk sync to take. Zero in production.
    [[nodiscard]] virtual Duration disk_delay() const = 0;
};

}  // namespace headroom::runtime
