// Runs a ledger node's shards for its front, each as a Node of its own.
//
// A shard shares no memory that changes with the front or with another shard. So it may have a
// thread to itself, and be any distance behind them, with no lock here.
#pragma once

#include <functional>
#include <memory>

#include "protocol/node.h"

namespace headroom::ledger {

// What a shard calls its own node's front.
inline constexpr NodeId the_front{Role::ledger, UINT32_MAX};

class Crew {
public:
    using Maker = std::function<std::unique_ptr<Node>(Host&)>;
    using Listener = std::function<void(std::uint32_t shard, Frame frame)>;

    // Its shards have ended when this returns.
    virtual ~Crew() = default;
    virtual void hire(std::uint32_t shard, Maker make) = 0;
    // A shard gets these in order. It loses none that is from `the_front`.
    virtual void pass(Instant now, std::uint32_t shard, NodeId from, Frame frame) = 0;
    // Gives the listener what shards have sent to `the_front`, and the node's host the rest. It
    // waits for no shard on another thread. Returns when it is next to be called.
    virtual Instant on_tick(Instant now, const Listener& listener) = 0;
    [[nodiscard]] virtual bool has_threads() const = 0;
};

// Passes every call on. A subclass changes some.
class ProxyHost : public Host {
public:
    explicit ProxyHost(Host& host) : host_(host) {}

    void send_frame(NodeId to, Frame frame) override { host_.send_frame(to, frame); }
    void reject_frame() override { host_.reject_frame(); }
    std::uint64_t random() override { return host_.random(); }
    std::int64_t wall_ns() override { return host_.wall_ns(); }
    void log(Severity severity, std::string_view text) override { host_.log(severity, text); }
    void trace(const Trace& event) override { host_.trace(event); }

private:
    Host& host_;
};

// The shards take turns on the front's thread.
std::unique_ptr<Crew> make_one_thread_crew(Host& host);

}  // namespace headroom::ledger
