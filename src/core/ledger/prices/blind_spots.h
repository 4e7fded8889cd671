// Allows for open orders and fills that the leader can't see.
//
// A gateway re-marks its own orders and reports a debt at once. One that has fallen silent doesn't,
// and nobody knows what it holds. So all its budget and slack are taken to be in the worst mover
// since it was last heard. The same goes for fills on their way from an exchange that is silent.
//
// A gateway may stay silent for longer than its leader lives, so the books keep the prices that the
// rise is counted from.
#pragma once

#include <memory>

#include "ledger/allocation/allocation.h"
#include "ledger/leases/sessions.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

class BlindSpots {
public:
    BlindSpots(Office& office, const Sessions& sessions, const Marks& marks)
        : office_(office), sessions_(sessions), marks_(marks) {}

    // True if another gateway or exchange has fallen silent, or a gateway is heard again, so that
    // every account needs a look.
    bool on_tick(Instant now, bool exchanges_heard);

    struct Unseen {
        double held = 0;
        double rise = 0;
    };
    [[nodiscard]] Unseen of(const AccountBook& book, const Allocation& allocation) const;

    [[nodiscard]] double stretch_max() const;

private:
    // The lowest and the highest prices of a while.
    struct Range {
        model::Underlyings::Snapshot lows;
        model::Underlyings::Snapshot highs;

        void include(const model::Underlyings::Snapshot& prices);
        void include(const Range& other);
    };

    struct Spot {
        Seat seat = 0;
        std::shared_ptr<const Range> since;
        double stretch = 0;
    };

    bool follow_prices(Instant now, bool moved);
    [[nodiscard]] bool is_silent(Instant now, Seat seat) const;
    bool add_silent(Instant now, bool exchanges_heard);
    [[nodiscard]] double stretch_since(const Range& range) const;
    void note_marks(double tolerance);

    Office& office_;
    const Sessions& sessions_;
    const Marks& marks_;
    // Between them, these two cover the last word of anything that is found silent now.
    Range older_;
    Range newer_;
    Instant newer_at_;
    std::uint64_t version_ = 0;
    bool awaits_reports_ = true;  // Gateways that this leader has not heard yet get the usual time.
    bool has_eased_ = false;
    Instant eased_at_;
    std::vector<Spot> gateways_;
    Spot exchanges_;
};

}  // namespace headroom::ledger
