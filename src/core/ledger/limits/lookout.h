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
    void make_due(std::size_t place) { classes_[place] = due; }
    void make_all_due() { std::ranges::fill(classes_, due); }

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

    std::vector<std::int8_t> classes_;
    std::vector<Watch> watches_;
    std::vector<std::uint32_t> places_;
};

}  // namespace headroom::ledger
