// Runs a node together with its disk in memory, as the event loop does with a real one.
#pragma once

#include "journal/memory_disk.h"
#include "protocol/node.h"

namespace headroom::sim {

class DiskNode final : public Node {
public:
    DiskNode(journal::MemoryDisk& disk, std::unique_ptr<Node> node)
        : disk_(disk), node_(std::move(node)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        disk_.advance(now);
        node_->on_message(now, from, frame);
    }

    void on_hangup(Instant now, NodeId peer) override { node_->on_hangup(now, peer); }

    Instant on_tick(Instant now) override {
        disk_.advance(now);
        const Instant wanted = node_->on_tick(now);
        return std::min(wanted, disk_.next_due());
    }

    [[nodiscard]] Node& inner() { return *node_; }

private:
    journal::MemoryDisk& disk_;
    std::unique_ptr<Node> node_;
};

}  // namespace headroom::sim
