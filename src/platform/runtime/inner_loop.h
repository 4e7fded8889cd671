// The Host of a further thread of a node. It has no socket: its frames come and go by way of the
// node's Loop, whose thread does the system calls and the encryption.
#pragma once

#include <random>

#include "runtime/handover.h"
#include "runtime/logbook.h"
#include "runtime/loop.h"

namespace headroom::runtime {

class InnerLoop final : public Host {
public:
    struct Outer {
        Loop& loop;
        const Log& log;
        const std::atomic<Duration>& clock_lead;
        std::filesystem::path history_folder;
        std::size_t queue_bytes_max = 0;
    };

    InnerLoop(Outer outer, std::uint64_t seed);

    // These four are for the outer thread. What is passed arrives after the next exchange().
    void pass(NodeId from, Frame frame);
    // It has so much to read that a peer's frames should be dropped, as by a full network.
    [[nodiscard]] bool is_swamped() const { return in_.unread_bytes() > outer_.queue_bytes_max; }
    // Calls `send` for all that the inner thread has sent, which has woken the outer loop.
    void exchange(const std::function<void(NodeId to, Frame frame)>& send);
    void stop();

    // The rest are for the inner thread. This calls the node until stop(). `gather` is as in Loop.
    void run(Node& node, Duration gather);
    void send_frame(NodeId to, Frame frame) override;
    void reject_frame() override;
    std::uint64_t random() override { return random_(); }
    std::int64_t wall_ns() override;
    void log(Severity severity, std::string_view text) override {
        outer_.log.write(severity, text);
    }
    void trace(const Trace& event) override { logbook_.trace(event); }

private:
    Instant node_time();
    void rest(Duration timeout, bool ends_on_input);

    const Outer outer_;
    std::mt19937_64 random_;
    Logbook logbook_;
    Instant node_now_;
    Handover::Label reading_;
    Handover in_;
    Handover out_;
    Descriptor waker_;
    std::atomic<bool> wants_waking_ = false;
    std::atomic<bool> has_woken_outer_ = false;  // Since the last exchange.
    std::atomic<bool> stopping_ = false;
};

}  // namespace headroom::runtime
