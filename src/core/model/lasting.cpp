#include "model/lasting.h"

namespace headroom::model {
namespace {

constexpr std::size_t aged_at_once = 256;
constexpr Duration age_interval = 4ms;

Band stated_band(const Contract& contract) {
    return Band::around(contract, figure_of(contract, opening_tick(contract)), doubted_beyond);
}

// Of two figures between jumps. Orders must fit at the belief and the present figure too, and those
// that fit at both ends fit between them. If neither lies between others, the wilder is dropped.
float worth_keeping(float older, float newer, float belief, float present) {
    const auto is_between = [&](float figure, float other) {
        const auto [low, high] = std::minmax({other, belief, present});
        return low <= figure && figure <= high;
    };
    if (is_between(older, newer)) return newer;
    if (is_between(newer, older)) return older;
    return std::abs(newer - belief) < std::abs(older - belief) ? newer : older;
}

}  // namespace

Scale Scale::of(const Contract& contract) {
    if (contract.is_option()) return {volatility_shock, 0};
    return {contract.scan_range, price_floor(contract)};
}

Band Band::around(Scale scale, double centre, double ranges) {
    const double range = scale.part * std::max(std::abs(centre), scale.floor);
    return {static_cast<float>(centre), float_above(ranges * range + 1e-6 * std::abs(centre))};
}

void LastingFigures::add(InstrumentId id, const Contract& contract) {
    const std::size_t index = index_of(id);
    beliefs_.resize(std::max(beliefs_.size(), index + 1));
    stays_.resize(beliefs_.size());
    latest_.resize(beliefs_.size());
    trails_.resize(beliefs_.size());
    const Band stated = stated_band(contract);
    beliefs_[index] = {stated, stated};
    latest_[index] = stated.centre;
    stays_[index] = {.stated = stated.centre};
    trails_[index] = {Scale::of(contract)};
}

void LastingFigures::revise(InstrumentId id, const Contract& contract, Price tick) {
    if (stays_[index_of(id)].stated == stated_band(contract).centre) return;
    add(id, contract);
    Stay& stay = stays_[index_of(id)];
    stay.band = Band::around(contract, figure_of(contract, tick), 0);
    stay.stage = Stage::restated;
}

std::span<const std::uint32_t> LastingFigures::age(Instant now, Duration wait,
                                                   const Reference& reference,
                                                   std::span<const Price> ticks, bool are_fresh) {
    aged_.clear();
    if (now < age_at_) return aged_;
    age_at_ = now + age_interval;
    for (std::size_t left = std::min(aged_at_once, stays_.size()); left > 0; --left) {
        const auto index = aged_.emplace_back(static_cast<std::uint32_t>(next_++ % stays_.size()));
        const Contract& contract = reference.contract(reference.id_at(index));
        const double figure = figure_of(contract, ticks[index]);
        Stay& stay = stays_[index];
        trails_[index].scale = Scale::of(contract);
        if (stay.stage == Stage::restated) {
            if (stay.band.has(figure)) continue;
            stay.stage = Stage::seen;
        } else if (stay.stage == Stage::unseen && are_fresh) {
            beliefs_[index].seen = Band::around(contract, figure, doubted_beyond);
            stay.stage = Stage::seen;
        }
        if (are_fresh) see(index, figure);
        if (!are_fresh || stay.since > now || !stay.band.has(figure)) {
            stay.band = Band::around(contract, figure, stays_within);
            stay.since = now;
        } else if (now - stay.since >= wait) {
            confirm(index, contract, ticks[index]);
        }
    }
    return aged_;
}

void LastingFigures::see(std::uint32_t index, double figure) {
    Trail& trail = trails_[index];
    if (beliefs_[index].seen.has(figure)) {
        latest_[index] = static_cast<float>(figure);
        trail = {trail.scale};
        return;
    }
    if (!has_seen(index)) return;
    const auto is_near = [&](float other) {
        return Band::around(trail.scale, other, doubted_beyond).has(figure);
    };
    if (trail.interim && is_near(*trail.interim)) {
        trail.interim.reset();
    } else if (trail.last && !is_near(*trail.last)) {
        trail.interim = worth_keeping(trail.interim.value_or(*trail.last), *trail.last,
                                      beliefs_[index].seen.centre, static_cast<float>(figure));
    }
    trail.last = static_cast<float>(figure);
}

void LastingFigures::inherit_interim(std::uint32_t index, double figure) {
    trails_[index].interim = static_cast<float>(figure);
}

void LastingFigures::inherit(std::uint32_t index, const Contract& contract, double figure) {
    beliefs_[index].seen = Band::around(contract, figure, doubted_beyond);
    latest_[index] = static_cast<float>(figure);
    stays_[index].stage = Stage::seen;
}

void LastingFigures::confirm(std::uint32_t index, const Contract& contract, Price tick) {
    const Band band = Band::around(contract, figure_of(contract, tick), doubted_beyond);
    beliefs_[index] = {band, band};
    latest_[index] = band.centre;
    trails_[index] = {Scale::of(contract)};
    stays_[index].stage = Stage::lasted;
}

}  // namespace headroom::model
