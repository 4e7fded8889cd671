// A leader's part in a move from its shard. The books have each step, so any successor carries on.
#pragma once

#include "ledger/leases/sessions.h"

namespace headroom::ledger {

class Giver {
public:
    Giver(Office& office, const Sessions& sessions) : office_(office), sessions_(sessions) {}

    void on_progress(NodeId from, const MoveProgress& progress);
    void on_tick(Instant now);
    // No leader outlives this record, so it is for the node to commit, and at once.
    std::optional<records::AccountsReleased> take_release(Instant now);

    // Call it once the release is committed.
    static Delivery with_parcel(const Office& office);

private:
    void refuse(NodeId to, const MoveProgress& wanted);
    void pass_on(NodeId to);

    Office& office_;
    const Sessions& sessions_;
    std::optional<std::pair<NodeId, MoveProgress>> wanted_;
    std::string refusal_ = "the giver has had a new leader";  // The latest.
    std::optional<NodeId> taker_;  // The receiver's leader, once it has adopted the accounts.
    std::uint64_t sent_ = 0;
    Instant due_;
};

}  // namespace headroom::ledger
