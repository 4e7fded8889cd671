// Allows for open orders and fills that the leader can't see.
//
// A gateway re-marks its own orders and reports a debt at once. One that has fallen silent doesn't,
// and nobody knows what it holds. So all its budget and slack are taken to be in the worst mover
// since it was last heard. The same goes for fills on their way from an exchange that is silent.
#pragma once

#include <memory>

#include "ledger/allocation/allocation.h"
#include "ledger/leases/sessions.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

class BlindSpots {
public:
    BlindSpots(const Books& books, const Sessions& sessions, const Marks& marks)
        : books_(books), sessions_(sessions), marks_(marks) {}

    // True if another gateway or exchange has fallen silent, so that every account needs a look.
    bool on_tick(Instant now, bool exchanges_heard);

    struct Unseen {
        double held = 0;
        double rise = 0;
    };
    [[nodiscard]] Unseen of(const AccountBook& book, const Allocation& allocation) const;

    [[nodiscard]] double stretch_max() const;

private:
    using Snapshot = std::shared_ptr<const model::Underlyings::Snapshot>;

    struct Spot {
        Seat seat = 0;
        Snapshot since;
        double stretch = 0;
    };

    const Books& books_;
    const Sessions& sessions_;
    const Marks& marks_;
    Snapshot older_;  // From before the last word of anything that is found silent now.
    Snapshot newer_;
    Instant newer_at_;
    std::uint64_t version_ = 0;
    std::vector<Spot> gateways_;
    Spot exchanges_;
};

}  // namespace headroom::ledger
