// A leader's part in a move to its shard. The books have each step, so any successor carries on.
#pragma once

#include "ledger/drop_copies.h"

namespace headroom::ledger {

class Receiver {
public:
    Receiver(Office& office, const Sessions& sessions, DropCopies& drop_copies)
        : office_(office), sessions_(sessions), drop_copies_(drop_copies) {}

    void on_request(Instant now, NodeId from, const MoveRequest& request, bool is_stormy);
    void on_delivery(Instant now, NodeId from, const Delivery& delivery);
    void on_tick(Instant now);
    // Whether the command must wait, as the giver's books would otherwise lack it or have it twice.
    [[nodiscard]] bool holds_back(const Command& command) const;
    // No leader outlives this record, so it is for the node to commit.
    std::optional<records::AccountsAdopted> take_adoption() {
        return std::exchange(adoption_, std::nullopt);
    }

private:
    [[nodiscard]] MoveReply begin(Instant now, const MoveRequest& request, bool is_stormy);
    void take_events(Instant now, const Delivery& delivery);
    [[nodiscard]] MoveProgress progress() const;
    void tell_exchanges();

    Office& office_;
    const Sessions& sessions_;
    DropCopies& drop_copies_;
    std::uint64_t attempt_ = 0;  // The latest that this leader has begun,
    std::string refusal_;        // and why the giver refused it.
    std::optional<records::AccountsAdopted> adoption_;
    Instant due_;
};

}  // namespace headroom::ledger
