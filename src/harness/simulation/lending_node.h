// Runs a ledger node together with its lender, as a process does with two threads.
#pragma once

#include "ledger/lending/lender.h"
#include "simulation/post.h"

namespace headroom::sim {

class LendingNode final : public Node {
public:
    // The lender goes on while the node is paused, as it would beside a leader's stalled thread.
    LendingNode(Post& post, NodeId id, std::unique_ptr<ledger::Lender> lender,
                std::unique_ptr<Node> node)
        : lender_(std::move(lender)),
          node_(std::move(node)),
          box_(post, id, [this] { lender_->serve(box_); }) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        node_->on_message(now, from, frame);
    }
    void on_hangup(Instant now, NodeId peer) override { node_->on_hangup(now, peer); }
    Instant on_tick(Instant now) override { return node_->on_tick(now); }

private:
    std::unique_ptr<ledger::Lender> lender_;
    std::unique_ptr<Node> node_;
    Post::Box box_;
};

}  // namespace headroom::sim
