// Finds the accounts that prices may have brought near a stop, without reviewing the others.
//
// An account that can bear every figure at the worse end of its band sleeps until one of its own
// leaves that. The others' drift is read at each look. That takes some tens of nanoseconds, and a
// review a few microseconds, so a review follows only if the drift has left the leeway that the
// last one allowed. See journal/ledger-cost.md.
#pragma once

#include <boost/dynamic_bitset.hpp>

#include "ledger/limits/limits.h"

namespace headroom::ledger {

class Lookout {
public:
    // Accounts go by their slots among those that are awake. New places are due.
    void resize(std::size_t accounts);

    void on_reviewed(std::size_t place, const Room::Gauge& gauge, const Limits::Leeway& leeway);
    void set_lane(std::size_t place, Lane lane) { express_[place] = lane == Lane::express; }
    void vacate(std::size_t place) {
        on_reviewed(place, {}, {.drift_max = HUGE_VAL});
        set_lane(place, Lane::common);
    }
    void on_fill(std::size_t place, const Room::Gauge& gauge, double cost);
    // False if the account must be reviewed for that.
    [[nodiscard]] bool bears_debt(std::size_t place, double cost);
    void make_due(std::size_t place) { due_.set(place); }
    // By the last look.
    [[nodiscard]] std::size_t accounts_read() const { return places_.size(); }
    void on_blind_spots(BlindSpots::Change change);
    // The places that new blind spots could hurt, if they hid all that those have.
    std::span<const std::uint32_t> exposed_to(double stretch, Lane lane);
    // For each of them, given what the spots do hide. False if it needs a review.
    [[nodiscard]] bool bears_blindness(std::size_t place, const Marks& marks, double stretch,
                                       double hidden);

    // The places that need a review. `blind_stretch` is the largest of any blind spot.
    std::span<const std::uint32_t> look(Marks& marks, double blind_stretch, Lane lane);
    [[nodiscard]] std::size_t awake() const { return awake_.count(); }

private:
    using Places = boost::dynamic_bitset<>;

    struct alignas(64) Watch {
        Room::Gauge gauge;
        float drift_max = 0;
        float drift_min = 0;
        float unseen = 0;
        float fills_left = 0;
    };

    struct Blindness {
        float borne = 0;
        float stake = 0;
        bool is_stopped = false;
    };

    void wake_holders(Marks& marks, double blind_stretch);
    void forget_holders();
    bool falls_asleep(std::size_t place, const Marks& marks, std::uint64_t looks);

    Places express_;
    Places read_;
    Places due_;
    Places awake_;
    Places woken_;                                 // By a band, for this look.
    Places listed_;                                // Among the holders of all that they hold.
    std::vector<Places> holders_{Bands::buckets};  // And former ones.
    double blind_reach_ = 0;                       // The stretch of blind spots has a band too.
    std::uint64_t wakings_ = 0;
    std::uint64_t marks_version_ = 0;
    std::array<std::uint64_t, lane_count> looks_{};
    std::array<std::uint64_t, lane_count> versions_read_{};  // Of the marks.
    std::uint64_t doubts_version_ = 0;
    std::vector<Watch> watches_;
    std::vector<Blindness> blindnesses_;
    // How far spots that have come since its review may stretch, as far as that is worked out.
    std::vector<float> blindness_max_;
    std::vector<std::uint32_t> places_;
    std::vector<std::uint32_t> exposed_;
};

}  // namespace headroom::ledger
