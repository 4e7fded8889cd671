#include "runtime/client.h"

#include <set>

#include "runtime/clock.h"
#include "runtime/ping.h"

namespace headroom::runtime {
namespace {

struct Listener final : Node {
    void on_message(Instant /*now*/, NodeId from, Frame frame) override { handle(from, frame); }
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }
    std::function<void(NodeId, Frame)> handle;
};

}  // namespace

Result<Client> Client::open(LoopOptions options) {
    auto loop = Loop::open(std::move(options));
    if (!loop) return tl::unexpected(loop.error());
    return Client(std::move(*loop));
}

void Client::exchange(std::vector<NodeId> nodes, Frame request, Duration timeout,
                      std::size_t wanted, const std::function<bool(NodeId, Frame)>& take) {
    const Instant deadline = now() + timeout;
    // A node answers in order, so whatever comes before this ping's pong belongs to an earlier
    // question, and may be stale by now.
    const Ping fence{++questions_};
    std::set<NodeId> fenced;
    Listener listener;
    listener.handle = [&](NodeId from, Frame frame) {
        const bool is_fresh = fenced.contains(from);
        loop_->dispatch<Pong>(frame, [&](const Pong& pong) {
            if (pong.number == fence.number) fenced.insert(from);
        });
        const auto asked = std::find(nodes.begin(), nodes.end(), from);
        if (!is_fresh || wanted == 0 || asked == nodes.end() || !take(from, frame)) return;
        nodes.erase(asked);
        --wanted;
    };
    Instant repeat_at;
    Duration interval = repeat_after;
    while (wanted > 0 && now() < deadline) {
        if (now() >= repeat_at) {
            for (const NodeId node : nodes) {
                loop_->send(node, fence);
                loop_->send_frame(node, request);
            }
            repeat_at = now() + interval;
            interval = std::min(interval * 5 / 4, 5 * repeat_after);
        }
        loop_->turn(listener, std::min(repeat_at, deadline));
    }
}

}  // namespace headroom::runtime
