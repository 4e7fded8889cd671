#include "ledger/limits/lookout.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t gauges_ahead = 4;

}  // namespace

void Lookout::resize(std::size_t accounts) {
    classes_.resize(accounts, due);
    watches_.resize(accounts);
    blindnesses_.resize(accounts);
    blindness_max_.resize(accounts);
}

void Lookout::on_blind_spots(BlindSpots::Change change) {
    if (!change.has_grown && !change.has_eased) return;
    for (std::size_t place = 0; place < blindnesses_.size(); ++place) {
        const Blindness& each = blindnesses_[place];
        if (change.has_grown) blindness_max_[place] = 0.999F * each.borne / (each.stake + 1e-9F);
        if (change.has_eased && each.is_stopped) make_due(place);
    }
}

std::span<const std::uint32_t> Lookout::exposed_to(double stretch) {
    exposed_.clear();
    for (std::uint32_t place = 0; stretch > 0 && place < blindness_max_.size(); ++place) {
        if (stretch > blindness_max_[place]) exposed_.push_back(place);
    }
    return exposed_;
}

bool Lookout::bears_blindness(std::size_t place, double stretch, double hidden) {
    blindness_max_[place] = hidden > 0 ? 0.999 * blindnesses_[place].borne / hidden : HUGE_VAL;
    return stretch <= blindness_max_[place];
}

void Lookout::on_reviewed(std::size_t place, const Room::Gauge& gauge,
                          const Limits::Leeway& leeway) {
    classes_[place] = static_cast<std::int8_t>(Marks::class_for(leeway.stretch));
    blindnesses_[place] = {static_cast<float>(leeway.blindness), float_above(leeway.stake),
                           leeway.is_stopped_unseen};
    blindness_max_[place] = HUGE_VALF;
    watches_[place] = {gauge, float_above(leeway.drift_max), static_cast<float>(leeway.drift_min),
                       float_above(leeway.unseen), float_below(leeway.fills)};
}

void Lookout::on_fill(std::size_t place, const Room::Gauge& gauge, double cost) {
    Watch& watch = watches_[place];
    watch.gauge = gauge;
    watch.fills_left -= static_cast<float>(cost);
    if (watch.fills_left < 0) make_due(place);
}

// It comes out of the same part of the leeway as fills do. A blind spot may hide it, now or later.
bool Lookout::bears_debt(std::size_t place, double cost) {
    Watch& watch = watches_[place];
    watch.fills_left = float_below(watch.fills_left - cost);
    if (watch.unseen > 0) watch.unseen = float_above(watch.unseen + cost);
    blindnesses_[place].stake = float_above(blindnesses_[place].stake + cost);
    if (blindness_max_[place] != HUGE_VALF) blindness_max_[place] = 0;
    return watch.fills_left >= 0 && classes_[place] != due;
}

std::span<const std::uint32_t> Lookout::look(Marks& marks, double blind_stretch) {
    const int due_class = marks.take_due_class();
    places_.clear();
    for (std::uint32_t place = 0; place < classes_.size(); ++place) {
        if (classes_[place] <= due_class) places_.push_back(place);
    }
    std::size_t kept = 0;
    for (std::size_t next = 0; next < places_.size(); ++next) {
        if (next + 2 * gauges_ahead < places_.size()) {
            prefetch_to_read(&watches_[places_[next + 2 * gauges_ahead]]);
            watches_[places_[next + gauges_ahead]].gauge.prefetch();
        }
        const std::uint32_t place = places_[next];
        if (classes_[place] != due) {
            const Watch& watch = watches_[place];
            const Slopes::Drift drift = watch.gauge.read(marks);
            const double unseen = watch.unseen > 0 ? watch.unseen * blind_stretch : 0;
            if (drift.loss + unseen <= watch.drift_max &&
                drift.loss - drift.doubt >= watch.drift_min) {
                continue;
            }
        }
        places_[kept++] = place;
    }
    return std::span(places_).first(kept);
}

}  // namespace headroom::ledger
