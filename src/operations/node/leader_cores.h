// Moves a ledger's thread to the `leader` cores while it leads a shard, or is about to.
//
// Standbys, keepers and relays wake thousands of times a second, and a leader that shares a core
// with them is kept waiting for tens of milliseconds. Gateways then refuse its accounts. Fixed
// cores for each node would not do, as any standby may come to lead. See journal/cold-turns.md.
#pragma once

#include "cluster/cpus.h"
#include "protocol/node.h"

namespace headroom::node {

class OnLeaderCores final : public Node {
public:
    // With no `cpus`, the thread stays where it is.
    OnLeaderCores(Host& host, Node& ledger, std::vector<int> cpus)
        : host_(host), ledger_(ledger), leading_(std::move(cpus)) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        ledger_.on_message(now, from, frame);
    }
    void on_hangup(Instant now, NodeId peer) override { ledger_.on_hangup(now, peer); }
    Instant on_tick(Instant now) override {
        const Instant next = ledger_.on_tick(now);
        if (leading_.empty() || std::exchange(stands_by_, is_standing_by()) == is_standing_by())
            return next;
        if (!cluster::run_on(stands_by_ ? standing_by_ : leading_)) {
            host_.log(Severity::warning, "this ledger may not run on the cores of cpus.leader");
        }
        return next;
    }
    [[nodiscard]] bool is_standing_by() const override { return ledger_.is_standing_by(); }

private:
    Host& host_;
    Node& ledger_;
    const std::vector<int> leading_;
    const std::vector<int> standing_by_ = cluster::allowed_cpus();
    bool stands_by_ = true;
};

}  // namespace headroom::node
