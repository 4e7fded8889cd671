#include "workload/day_market.h"

#include "base/parallel.h"
#include "model/pricing.h"
#include "model/run.h"

namespace headroom::workload {
namespace {

// All stocks stop once a day, when the market is this far below its previous close.
constexpr double breaker_fall = 0.07;
constexpr double breaker_minutes = 15;
// Overnight moves of sectors and of single names, against those of the session.
constexpr double sector_gap_scale = 0.5;
constexpr double own_gap_scale = 0.35;
constexpr double pinned_scale = 0.03;  // What is left of a name's moves after a takeover.

struct Halt {
    double from_minute = 0;
    double until_minute = 0;

    [[nodiscard]] bool covers(double minute) const {
        return minute >= from_minute && minute < until_minute;
    }
};

}  // namespace

// What all names share. Each step leads up to one knot; the first comes from the opening runs.
struct DayMarket::Factors {
    struct Step {
        double from_minute = 0;
        double minute = 0;
        double deviation = 0;  // Against the session's.
        double market = 0;     // A change in the logarithm, like the next.
        std::array<double, 16> sectors{};

        [[nodiscard]] bool holds(double at) const { return from_minute < at && at <= minute; }
    };
    std::vector<Step> steps;
    Halt breaker;
};

DayMarket::DayMarket(const Recipe& recipe, Reference& reference)
    : recipe_(recipe),
      reference_(reference),
      listing_(recipe, reference),
      shape_(recipe, listing_),
      step_us_(static_cast<double>(recipe.length_us()) / steps),
      knots_((steps + 1) * listing_.underlyings().size()),
      traded_(steps + 1) {
    const Factors factors = draw_factors();
    on_all_cores(listing_.underlyings().size(),
                 [&](std::size_t rank) { draw_prices(factors, rank); });
    double usual = 0;
    for (std::size_t step = 0; step < steps; ++step) {
        const double minute = factors.steps[step].minute;
        const double pace = factors.breaker.covers(minute) ? 0.2 : shape_.activity_at(minute);
        traded_[step + 1] =
            traded_[step] + pace * shape_.surge_at(static_cast<double>(step) * step_us_);
        usual += pace;
    }
    const double total = traded_.back();
    swell_ = total / usual;
    for (double& part : traded_) part /= total;
}

DayMarket::Factors DayMarket::draw_factors() const {
    Dice dice(recipe_.seed, Stream::paths);
    Factors factors;
    double minute = shape_.runs_minute();
    double level = shape_.trend_at(minute);
    for (std::size_t index = 0; index <= steps; ++index) {
        Factors::Step step{minute, shape_.minute_at(static_cast<double>(index) * step_us_)};
        step.deviation = std::sqrt(shape_.variance_between(minute, step.minute));
        step.market = shape_.trend_at(step.minute) - shape_.trend_at(minute) +
                      shape_.market_move * step.deviation * dice.normal();
        const double gap = step.holds(overnight_minute) ? sector_gap_scale : 0;
        for (double& sector : step.sectors) {
            sector = shape_.sector_move * std::hypot(step.deviation, gap) * dice.normal();
        }
        minute = step.minute;
        const double before = std::exchange(level, level + step.market);
        const double floor = std::log(1 - breaker_fall);
        if (index > 0 && before > floor && level <= floor && factors.breaker.until_minute == 0) {
            factors.breaker = {minute, minute + breaker_minutes};
        }
        factors.steps.push_back(step);
    }
    return factors;
}

void DayMarket::draw_prices(const Factors& factors, std::uint32_t rank) {
    Dice dice(recipe_.seed, Stream::paths, rank + 1);
    const Underlying& terms = listing_.underlyings()[rank];
    const Contract& contract = reference_.contract(InstrumentId{rank});
    // A scale of its own for the day gives the fat tails that are seen across names.
    const double scale = terms.own_move * shape_.own_scale;
    const double own = scale * std::exp((terms.is_stock ? 0.45 : 0.2) * dice.normal());
    const double gap = scale * own_gap_scale * std::exp(0.85 * dice.normal()) * dice.normal();
    const double sector_weight = terms.is_stock ? std::min(1.5, terms.usual_move / 0.02) : 0;

    std::vector<News> news = shape_.news;
    std::erase_if(news, [&](const News& item) { return raw(item.name) != rank; });
    std::vector<Halt> halts;
    if (terms.is_stock) halts = {{overnight_minute, 0.3 * dice.exponential()}, factors.breaker};
    for (const News& item : news) {
        halts.push_back({item.jump.minute - item.halt_minutes, item.jump.minute});
    }

    const double opening = to_double(contract.opening_price);
    double shown = opening;
    double move = 0;
    for (std::size_t index = 0; index <= steps; ++index) {
        const Factors::Step& step = factors.steps[index];
        double change =
            terms.beta * step.market + sector_weight * step.sectors.at(contract.sector) +
            own * step.deviation * dice.normal() + (step.holds(overnight_minute) ? gap : 0);
        for (const News& item : news) {
            if (item.takeover && item.jump.minute <= step.from_minute) change *= pinned_scale;
            if (step.holds(item.jump.minute)) change += item.jump.size;
        }
        move += change;
        const bool halted =
            std::ranges::any_of(halts, [&](const Halt& halt) { return halt.covers(step.minute); });
        // The first knot of a halt ends the step before it, so it has the price that got there.
        const bool was_halted = index == 0 || knot(index - 1, rank).halted;
        if (!halted || !was_halted) shown = opening * std::exp(move);
        knots_[index * listing_.underlyings().size() + rank] = {static_cast<float>(shown), halted};
    }
}

double DayMarket::price(std::size_t rank, std::int64_t time_us) const {
    const std::size_t step = step_at(time_us);
    const Knot& last = knot(step, rank);
    if (last.halted) return last.price;
    const double part = static_cast<double>(time_us) / step_us_ - static_cast<double>(step);
    const double walked =
        last.price + (knot(step + 1, rank).price - last.price) * std::min(part, 1.0);
    return walked * (1 + listing_.underlyings()[rank].beta * shape_.announced_at(time_us));
}

double DayMarket::value(InstrumentId instrument, std::int64_t time_us) const {
    const Contract& terms = reference_.contract(instrument);
    const double underlying = price(raw(terms.underlying), time_us);
    return terms.is_option() ? model::value_of(terms, price_near(underlying)) : underlying;
}

double DayMarket::delta(InstrumentId option, std::int64_t time_us) const {
    const Contract& terms = reference_.contract(option);
    const double underlying = value(terms.underlying, time_us);
    return model::Pricer(terms, price_near(underlying)).at().slope / underlying * terms.multiplier /
           reference_.contract(terms.underlying).multiplier;
}

std::int64_t DayMarket::time_us_after(double part) const {
    const auto next = std::upper_bound(traded_.begin() + 1, traded_.end() - 1, part);
    const double before = *std::prev(next);
    const double step =
        static_cast<double>(next - traded_.begin() - 1) + (part - before) / (*next - before);
    return std::min(recipe_.length_us() - 1, static_cast<std::int64_t>(step * step_us_));
}

void DayMarket::ticks(const TickSink& sink) const {
    Dice dice(recipe_.seed, Stream::ticks);
    const std::vector<Underlying>& all = listing_.underlyings();
    const auto print = [&](std::uint32_t rank, std::int64_t time_us) {
        const double tick = all[rank].tick;
        const auto ticks = std::max<std::int64_t>(1, dice.rounded(price(rank, time_us) / tick));
        sink({time_us, Price{ticks * price_near(tick).micros}, InstrumentId{rank}});
    };
    std::vector<double> shares(all.size());
    for (std::size_t step = 0; step < steps; ++step) {
        const double begin_us = std::ceil(static_cast<double>(step) * step_us_);
        const double end_us = std::min(std::ceil(static_cast<double>(step + 1) * step_us_),
                                       static_cast<double>(recipe_.length_us()));
        // A name prints as soon as it opens, however quiet it usually is.
        for (std::uint32_t rank = 0; rank < all.size(); ++rank) {
            const bool open = !knot(step, rank).halted;
            shares[rank] = open ? all[rank].tick_share : 0;
            if (open && (step == 0 || knot(step - 1, rank).halted)) {
                print(rank, static_cast<std::int64_t>(begin_us));
            }
        }
        const Weights by_share(shares);
        const double due =
            recipe_.ticks_per_s * recipe_.seconds * swell_ * (traded_[step + 1] - traded_[step]);
        const double gap_us = (end_us - begin_us) / std::max(due, 1e-9);
        for (double at_us = begin_us; (at_us += gap_us * dice.exponential()) < end_us;) {
            print(dice.pick(by_share), static_cast<std::int64_t>(at_us));
        }
    }
}

}  // namespace headroom::workload
