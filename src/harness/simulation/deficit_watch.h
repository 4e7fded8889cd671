// Holds the ledger's deficits to the true margin, which the audit doesn't: it judges approvals.
#pragma once

#include "simulation/cluster.h"

namespace headroom::sim {

// It listens to the world's messages for as long as it lives.
class DeficitWatch {
public:
    explicit DeficitWatch(Cluster& cluster);
    ~DeficitWatch();
    DeficitWatch(const DeficitWatch&) = delete;
    DeficitWatch& operator=(const DeficitWatch&) = delete;

    // Each cancel for a deficit was needed, at prices and with fills that its ledger may have had.
    [[nodiscard]] Result<> check_cancels() const;

private:
    struct Cancel {
        Duration asked_at{};  // For the orders.
        Duration sent_at{};
        AccountId account{};
        std::vector<Token> tokens;
    };

    void on_send(NodeId from, NodeId to, Frame frame);
    [[nodiscard]] bool was_needed(const Cancel& cancel) const;

    Cluster& cluster_;
    std::function<bool(NodeId, NodeId, Frame)> passed_on_;
    std::map<std::pair<NodeId, AccountId>, Duration> asked_at_;
    std::vector<Cancel> cancels_;
};

// With no fault and still prices, waits for a new run of each account. One that is then truly in
// deficit has had its alert, and has lost the orders that deepen it. No other is in deficit.
Result<> require_deficits_to_be_found(Cluster& cluster);

}  // namespace headroom::sim
