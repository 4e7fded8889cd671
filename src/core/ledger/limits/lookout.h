// Finds the accounts that prices may have brought near a stop, without reviewing the others.
//
// Most accounts' drift is read only now and then, by their class in Marks. Reading it takes some
// tens of nanoseconds, and a review a few microseconds, so a review follows only if the drift has
// left the leeway that the last one allowed.
#pragma once

#include "ledger/limits/limits.h"

namespace headroom::ledger {

class Lookout {
public:
    // Accounts go by their place in the shard. New ones are due.
    void resize(std::size_t accounts);

    void on_reviewed(std::size_t place, const Room::Gauge& gauge, const Limits::Leeway& leeway);
    void on_fill(std::size_t place, const Room::Gauge& gauge, double cost);
    // False if the account must be reviewed for that.
    [[nodiscard]] bool bears_debt(std::size_t place, double cost);
    void make_due(std::size_t place) { classes_[place] = due; }
    void on_blind_spots(BlindSpots::Change change);
    // The places that new blind spots could hurt, if they hid all that those have.
    std::span<const std::uint32_t> exposed_to(double stretch);
    // For each of them, given what the spots do hide. False if it needs a review.
    [[nodiscard]] bool bears_blindness(std::size_t place, double stretch, double hidden);

    // The places that need a review. `blind_stretch` is the largest of any blind spot.
    std::span<const std::uint32_t> look(Marks& marks, double blind_stretch);

private:
    static constexpr std::int8_t due = -1;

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

    std::vector<std::int8_t> classes_;
    std::vector<Watch> watches_;
    std::vector<Blindness> blindnesses_;
    // How far spots that have come since its review may stretch, as far as that is worked out.
    std::vector<float> blindness_max_;
    std::vector<std::uint32_t> places_;
    std::vector<std::uint32_t> exposed_;
};

}  // namespace headroom::ledger
