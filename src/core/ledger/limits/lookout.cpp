#include "ledger/limits/lookout.h"

#include "base/meter.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t gauges_ahead = 4;
constexpr double blind_reach_kept = 0.998;  // At each look.
// With so few holdings, an account tries to sleep straight after each review.
constexpr std::size_t quick_sleeper_blocks_max = 3;
// These two are in looks. An account that is awake is tried this often,
constexpr std::uint64_t sleep_interval = 32;
constexpr std::uint64_t holders_memory = 32'768;  // and what it has sold wakes it for this long.

}  // namespace

void Lookout::resize(std::size_t accounts) {
    if (accounts == due_.size()) return;
    for (Places* each : {&due_, &awake_, &woken_, &listed_}) each->resize(accounts, true);
    express_.resize(accounts);
    forget_holders();
    watches_.resize(accounts);
    blindnesses_.resize(accounts);
    blindness_max_.resize(accounts);
}

void Lookout::on_blind_spots(BlindSpots::Change change) {
    // The next looks read accounts as if prices had moved.
    if (change.has_stretched) versions_read_.fill(marks_version_ = UINT64_MAX);
    if (!change.has_grown && !change.has_eased) return;
    for (std::size_t place = 0; place < blindnesses_.size(); ++place) {
        const Blindness& each = blindnesses_[place];
        if (change.has_grown) blindness_max_[place] = 0.999F * each.borne / (each.stake + 1e-9F);
        if (change.has_eased && each.is_stopped) make_due(place);
    }
}

std::span<const std::uint32_t> Lookout::exposed_to(double stretch, Lane lane) {
    exposed_.clear();
    for (std::uint32_t place = 0; stretch > 0 && place < blindness_max_.size(); ++place) {
        if (stretch > blindness_max_[place] && express_[place] == (lane == Lane::express))
            exposed_.push_back(place);
    }
    return exposed_;
}

// What the part for new spots can't bear may fit in the part for drift. Looks then watch it, as
// they do after a review.
bool Lookout::bears_blindness(std::size_t place, const Marks& marks, double stretch,
                              double hidden) {
    blindness_max_[place] = hidden > 0 ? 0.999 * blindnesses_[place].borne / hidden : HUGE_VAL;
    if (stretch <= blindness_max_[place]) return true;
    Watch& watch = watches_[place];
    if (due_[place] || !(watch.gauge.read(marks).loss + hidden * stretch <= watch.drift_max))
        return false;
    watch.unseen = float_above(hidden);
    awake_.set(place);
    blindness_max_[place] = HUGE_VALF;
    return true;
}

void Lookout::on_reviewed(std::size_t place, const Room::Gauge& gauge,
                          const Limits::Leeway& leeway) {
    due_.reset(place);
    awake_.set(place);
    woken_[place] = gauge.held.size() + gauge.rest.size() <= quick_sleeper_blocks_max;
    listed_.reset(place);
    blindnesses_[place] = {static_cast<float>(leeway.blindness), float_above(leeway.stake),
                           leeway.is_stopped_unseen};
    blindness_max_[place] = HUGE_VALF;
    watches_[place] = {gauge, float_above(leeway.drift_max), static_cast<float>(leeway.drift_min),
                       float_above(leeway.unseen), float_below(leeway.fills)};
}

void Lookout::on_fill(std::size_t place, const Room::Gauge& gauge, double cost) {
    Watch& watch = watches_[place];
    watch.gauge = gauge;
    awake_.set(place);
    listed_.reset(place);
    watch.fills_left -= static_cast<float>(cost);
    if (watch.fills_left < 0) make_due(place);
}

// It comes out of the same part of the leeway as fills do. A blind spot may hide it, now or later.
bool Lookout::bears_debt(std::size_t place, double cost) {
    Watch& watch = watches_[place];
    watch.fills_left = float_below(watch.fills_left - cost);
    if (watch.unseen > 0) {
        watch.unseen = float_above(watch.unseen + cost);
        awake_.set(place);
    }
    blindnesses_[place].stake = float_above(blindnesses_[place].stake + cost);
    if (blindness_max_[place] != HUGE_VALF) blindness_max_[place] = 0;
    return watch.fills_left >= 0 && !due_[place];
}

void Lookout::forget_holders() {
    for (Places& holders : holders_) holders = Places(due_.size());
    listed_.reset();
    awake_.set();
}

// A gain no longer counts once its span is wide.
void Lookout::wake_holders(Marks& marks, double blind_stretch) {
    if (++wakings_ % holders_memory == 0) forget_holders();
    Bands::Left left = marks.price_bands.take_left() | marks.volatility_bands.take_left();
    const bool is_blinder = blind_stretch > blind_reach_;
    blind_reach_ = is_blinder ? 2 * blind_stretch
                              : std::max(blind_stretch, blind_reach_ * blind_reach_kept - 1e-9);
    const std::uint64_t seen = std::exchange(doubts_version_, marks.doubts.version());
    const std::size_t slots = seen != doubts_version_ ? marks.underlyings().snapshot().size() : 0;
    for (Marks::Slot slot = 0; slot < slots; ++slot) {
        if (marks.doubts.has_price_changed(slot, seen)) left.set(slot % Bands::buckets);
    }
    Places stirred(awake_.size());
    if (is_blinder) stirred.set();
    for (std::size_t bucket = 0; !is_blinder && bucket < Bands::buckets; ++bucket) {
        if (left[bucket]) stirred |= holders_[bucket];
    }
    woken_ |= stirred -= awake_;
    awake_ |= stirred;
}

bool Lookout::falls_asleep(std::size_t place, const Marks& marks, std::uint64_t looks) {
    if (!woken_.test_set(place, false) && (place + looks) % sleep_interval != 0) return false;
    const auto& [gauge, drift_max, drift_min, unseen, fills_left] = watches_[place];
    const double hidden = unseen > 0 ? unseen * blind_reach_ : 0;
    if (drift_min != -HUGE_VALF || !(gauge.worst(marks) + hidden <= drift_max)) return false;
    awake_.reset(place);
    if (listed_.test_set(place)) return true;
    const auto options = gauge.options ? gauge.options->blocks() : gauge.held.first(0);
    for (const auto blocks : {gauge.held, gauge.rest, options}) {
        for (const Slopes::Block& block : blocks) {
            for (const auto slot : block.slots) holders_[slot % Bands::buckets].set(place);
        }
    }
    return true;
}

std::span<const std::uint32_t> Lookout::look(Marks& marks, double blind_stretch, Lane lane) {
    const std::uint64_t version = marks.version();
    if (std::exchange(marks_version_, version) != version) wake_holders(marks, blind_stretch);
    const bool has_moved = std::exchange(versions_read_[raw(lane)], version) != version;
    const std::uint64_t looks = looks_[raw(lane)] += has_moved ? 1 : 0;
    read_ = has_moved ? awake_ |= due_ : due_;
    lane == Lane::express ? read_ &= express_ : read_ -= express_;
    places_.clear();
    for (auto place = read_.find_first(); place != Places::npos; place = read_.find_next(place))
        places_.push_back(static_cast<std::uint32_t>(place));
    meter::count(lane == Lane::express ? "express_read" : "common_read", places_.size());
    std::size_t kept = 0;
    for (std::size_t next = 0; next < places_.size(); ++next) {
        if (next + 2 * gauges_ahead < places_.size()) {
            prefetch_to_read(&watches_[places_[next + 2 * gauges_ahead]]);
            watches_[places_[next + gauges_ahead]].gauge.prefetch();
        }
        const std::uint32_t place = places_[next];
        if (!due_[place]) {
            if (falls_asleep(place, marks, looks)) continue;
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
