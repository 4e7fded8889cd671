// Allows for open orders and fills that the leader can't see.
//
// A gateway re-marks its own orders and reports a debt at once. One that hasn't done so within
// `price_grace` of a move may hold anything. So all its budget and the slope that it holds are
// taken to be in the worst faller since its last report, and also in the worst riser. Fills on
// their way from an exchange that is silent or behind don't net, and are taken to be in the worst
// mover.
//
// Either may stay silent for longer than its leader lives, so the books keep the prices and
// volatilities that the rise is counted from.
//
// A leader that has lost prices which gateways still have is deaf. It stops every account, and
// takes the orders that passed before that to have come at any price within a scan range.
#pragma once

#include <memory>

#include "ledger/allocation/allocation.h"
#include "ledger/escrow/escrow.h"
#include "ledger/prices/volatility_notes.h"
#include "prices/digest.h"

namespace headroom::ledger {

class BlindSpots {
public:
    BlindSpots(Office& office, const Sessions& sessions, const Marks& marks, const Escrow& escrow)
        : office_(office),
          sessions_(sessions),
          marks_(marks),
          escrow_(escrow),
          volatility_notes_(office, marks) {}

    struct Change {
        bool has_grown = false;
        bool has_eased = false;
        bool has_stretched = false;  // Perhaps by a price that came back before the leader saw it.
    };
    // The books have the fills from before `fills_known`.
    Change on_tick(Instant now, Instant fills_known, const prices::Swings& swings);
    // Up to here, every gateway has reported what prices did to its orders, or is allowed for.
    [[nodiscard]] FeedPlace settled() const { return settled_; }

    // New contracts, sent in that version, have raised charges by at most `growth`, as a part of
    // them. False unless every gateway that has not confirmed them is a blind spot, and, if fills
    // by the old ones are still on their way, so are the exchanges.
    [[nodiscard]] bool allow_for(std::uint64_t version, double growth, bool has_old_fills);

    [[nodiscard]] bool is_blind(Instant now, Seat seat) const;
    [[nodiscard]] bool is_deaf() const { return is_deaf_; }

    struct Unseen {
        double held = 0;
        double rise = 0;
    };
    [[nodiscard]] Unseen of(AccountId id, const Allocation& allocation) const;
    void prefetch(const AccountBook& book, const Pool* pool) const;

    [[nodiscard]] double stretch_max() const { return stretch_max_; }

private:
    // The lowest and the highest prices of a while.
    struct Range {
        model::Underlyings::Snapshot lows;
        model::Underlyings::Snapshot highs;
        double volatility_changes = HUGE_VAL;  // As Marks had them when it began.

        void include(const model::Underlyings::Snapshot& prices);
        void include(const Range& other);
    };

    struct Spot {
        Seat seat = 0;
        std::shared_ptr<Range> since;
        double stretch = 0;
        double peak = 0;           // Since stopped accounts were last tried again.
        bool is_by_range = false;  // Or else by the feed's swing since its gateway's last report.
    };

    void follow_prices(Instant now, bool moved);
    bool follow_hearing(Instant now);
    void widen_spots(const model::Underlyings::Snapshot& prices);
    [[nodiscard]] bool is_silent(Instant now, Seat seat) const;
    [[nodiscard]] bool is_marked_since_takeover(Seat seat) const;
    [[nodiscard]] std::shared_ptr<Range> recent_range(bool with_inherited) const;
    bool add_spots(Instant now);
    bool follow_fills(Instant now, Instant fills_known);
    void settle(Instant now);
    [[nodiscard]] double stretch_since(const Range& range, bool are_netted) const;
    [[nodiscard]] double stretch_since_report(Instant now, Seat seat,
                                              const prices::Swings& swings) const;
    bool measure_spots(Instant now, const prices::Swings& swings, bool are_ranges_new);
    void note_marks(Instant now);

    Office& office_;
    const Sessions& sessions_;
    const Marks& marks_;
    const Escrow& escrow_;
    VolatilityNotes volatility_notes_;
    Range inherited_;  // While some gateway has yet to report at prices that this leader has seen.
    // Between them, these two cover the last word of anything else that is found blind now.
    Range older_;
    Range newer_;
    Instant newer_at_;
    Instant began_at_;
    FeedPlace began_place_;
    Instant noted_at_;
    AgingPlaces moves_;
    FeedPlace settled_;
    std::uint64_t version_ = 0;
    bool awaits_reports_ = true;  // Gateways that this leader has not heard yet get the usual time.
    std::uint64_t contracts_version_ = 0;  // A spot lasts until its gateway has confirmed this.
    bool has_widened_ = false;
    bool is_deaf_ = false;
    bool has_eased_ = false;
    Instant eased_at_;
    std::vector<Spot> gateways_;
    std::vector<Incarnation> silent_;
    Spot exchanges_;
    // It takes over once the fills from before its time are booked, so that a drop copy that is
    // always behind is not charged for the whole day's move.
    std::shared_ptr<Range> exchanges_next_;
    Instant exchanges_next_at_;
    double stretch_max_ = 0;
};

}  // namespace headroom::ledger
