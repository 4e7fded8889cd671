#include "ledger/prices/doubted_room.h"

#include <bitset>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>

#include "ledger/prices/other_market.h"
#include "ledger/valuation/exposure.h"

namespace headroom::ledger {
namespace {

// Options can be worth least between the ends of a span, as a straddle is at its strike.
constexpr int steps_with_options = 6;

constexpr DoubtedRoom::Bounds no_bounds;

// For stays that are nearest to one of those steps together.
constexpr int further_places_max = 2;

using Places = boost::container::static_vector<float, steps_with_options + 2 + further_places_max>;

// Where to look in a span, beside the present figure. Inlined, its rounding would vary by
// processor.
[[gnu::noinline]] Places places_in(const Doubt& doubt, float present, int steps) {
    Places places;
    if (doubt.grade == Grade::none) return places;
    const auto add = [&](float figure) {
        if (figure != present && std::ranges::find(places, figure) == places.end())
            places.push_back(figure);
    };
    add(doubt.left_from);
    for (int step = 0; step <= steps; ++step) {
        add(std::lerp(doubt.span.low, doubt.span.high,
                      static_cast<float>(step) / static_cast<float>(steps)));
    }
    return places;
}

// The true price is at a stay, and an option's loss may peak between two steps. So each stay takes
// the place of the step that is nearest to it.
void move_to_stays(Places& places, const Doubt& doubt, InstrumentId id, const Doubts& doubts) {
    const float step = (doubt.span.high - doubt.span.low) / steps_with_options;
    std::bitset<Places::static_capacity> is_fixed;
    for (std::size_t place = 0; place < places.size(); ++place) {
        const float at = places[place];
        is_fixed[place] = at == doubt.left_from || at == doubt.span.low || at == doubt.span.high;
    }
    doubts.for_each_left(id, [&](float stay) {
        const auto distance = [&](float at) { return std::abs(at - stay); };
        const auto nearest = std::ranges::min_element(places, {}, distance);
        if (nearest == places.end()) return;
        if (!is_fixed[nearest - places.begin()]) {
            is_fixed[nearest - places.begin()] = true;
            *nearest = stay;
        } else if (distance(*nearest) > step / 16 && places.size() < Places::static_capacity) {
            is_fixed[places.size()] = true;
            places.push_back(stay);
        }
    });
}

// The most that is lost, and gained, in each cell.
struct Swing {
    model::CellLosses lost{};
    model::CellLosses gained{};

    static Swing between(const model::CellLosses& from, const model::CellLosses& to,
                         double less = 0) {
        Swing swing;
        for (std::size_t cell = 0; cell < model::cells_max; ++cell) {
            swing.lost[cell] = from[cell] - to[cell] - less;
            swing.gained[cell] = -swing.lost[cell];
        }
        return swing;
    }
    void widen(const Swing& other) {
        const auto larger = [](double one, double another) {
            return one > another ? one : another;
        };
        std::ranges::transform(lost, other.lost, lost.begin(), larger);
        std::ranges::transform(gained, other.gained, gained.begin(), larger);
    }
    void add(const Swing& other) {
        std::ranges::transform(lost, other.lost, lost.begin(), std::plus{});
        std::ranges::transform(gained, other.gained, gained.begin(), std::plus{});
    }
    void add_to(std::optional<DoubtedRoom::Bounds>& sums, Grade grade,
                const model::CellMap& cells) {
        DoubtedRoom::Bounds& bounds = sums ? *sums : sums.emplace(no_bounds);
        lost.set_worst();
        model::add(grade == Grade::jump ? bounds.fear : bounds.fear_without_jumps, lost, cells);
        if (grade != Grade::jump) return;
        gained.set_worst();
        model::add(bounds.hope, gained, cells);
    }
};

// Calls visit(parts, grade) for all that is held on each underlying, with its highest grade.
void for_each_underlying(std::span<DoubtedLots> parts, auto visit) {
    const auto order = [](const DoubtedLots& part) { return std::pair{part.slot, part.id}; };
    if (!std::ranges::is_sorted(parts, {}, order)) std::ranges::sort(parts, {}, order);
    for (std::size_t first = 0, end = 0; first < parts.size(); first = end) {
        Grade grade = Grade::none;
        for (; end < parts.size() && parts[end].slot == parts[first].slot; ++end)
            grade = std::max(grade, parts[end].doubt.grade());
        visit(parts.subspan(first, end - first), grade);
    }
}

// The most that these lots lose in equity, which is at a corner.
double fear_of(double lots, const Quote& now, const QuoteDoubt& doubt) {
    double fear = 0;
    for_each_corner(now, doubt, [&](const Quote& then) {
        fear = std::max(fear, lots * (now.lot_value() - then.lot_value()));
    });
    return fear;
}

// So loose a bound is no deficit that orders could use.
DoubtedRoom::Bounds flat_bounds(double by_jumps, double by_others) {
    DoubtedRoom::Bounds bounds;
    bounds.fear.fill(by_jumps + by_others);
    bounds.hope.fill(by_jumps);
    return bounds;
}

// Of all that is held on one underlying, at each place of its price and any of its volatilities.
// With a `base`, it is only the swing beyond that cell's.
Swing swing_of(std::span<const DoubtedLots> parts, std::optional<model::Cell> base,
               const Doubts& doubts) {
    const bool has_options = std::ranges::any_of(
        parts, [](const DoubtedLots& each) { return each.now.contract.is_option(); });
    const Price present = parts.front().now.price;
    const Doubt& doubt = parts.front().doubt.price;
    const bool is_curved = has_options && doubt.grade >= Grade::wide;
    Places places = places_in(doubt, static_cast<float>(to_double(present)),
                              is_curved ? steps_with_options : 1);
    if (is_curved) move_to_stays(places, doubt, parts.front().now.contract.underlying, doubts);
    boost::container::static_vector<Swing, Places::static_capacity + 1> sums(places.size() + 1);
    for (const DoubtedLots& part : parts) {
        Contract contract = part.now.contract;
        model::CellLosses now{};
        model::CellLosses there{};
        model::value_by_cell(contract, present, part.lots, now);
        const auto at = [&](Price price, double volatility) {
            contract.volatility = volatility;
            model::value_by_cell(contract, price, part.lots, there);
            return Swing::between(now, there, base ? now[*base] - there[*base] : 0);
        };
        const Places volatilities =
            places_in(part.doubt.volatility, static_cast<float>(contract.volatility), 1);
        for (std::size_t place = 0; place < sums.size(); ++place) {
            const Price price = place == 0 ? present : price_near(places[place - 1]);
            Swing own = price == present ? Swing{} : at(price, part.now.contract.volatility);
            for (const float volatility : volatilities) own.widen(at(price, volatility));
            sums[place].add(own);
        }
    }
    for (std::size_t place = 1; place < sums.size(); ++place) sums.front().widen(sums[place]);
    return sums.front();
}

// An option's two figures don't add up. So if the other has made a sudden step, this is the widest
// swing in the present market and those that were left.
Swing widest_swing_of(std::span<const DoubtedLots> parts, std::optional<model::Cell> base,
                      const Doubts& doubts) {
    const auto swing_at = [&](std::span<const DoubtedLots> some) {
        return model::vectorised([&] { return swing_of(some, base, doubts); });
    };
    const auto doubt_of = [&](const DoubtedLots& part) {
        return QuoteDoubt::of(part.id, part.now, doubts, Grade::sudden);
    };
    const auto has_stepped = [&](const DoubtedLots& part) {
        const auto [price, volatility] = doubt_of(part);
        return price.grade == Grade::sudden || volatility.grade == Grade::sudden;
    };
    Swing swing = swing_at(parts);
    if (std::ranges::none_of(parts, has_stepped)) return swing;
    for (const std::size_t end : {0, 1}) {
        std::vector<DoubtedLots> left(parts.begin(), parts.end());
        for (DoubtedLots& part : left) part.now = at_end(part.now, doubt_of(part), end);
        swing.widen(swing_at(left));
    }
    return swing;
}

}  // namespace

QuoteDoubt QuoteDoubt::of(InstrumentId id, const Quote& now, const Doubts& doubts, Grade least) {
    const auto doubt_of = [&](InstrumentId of, double present) {
        const auto figure = static_cast<float>(present);
        const Doubt doubt = doubts.of(of, figure);
        return doubt.grade >= least ? doubt : Doubt{Grade::none, FigureSpan::at(figure)};
    };
    return {doubt_of(now.contract.underlying, to_double(now.price)),
            now.contract.is_option() ? doubt_of(id, now.contract.volatility) : Doubt{}};
}

double steepest_swing(double lots, const Contract& contract, const QuoteDoubt& doubt) {
    const auto width = [](const Doubt& each) { return double{each.span.high} - each.span.low; };
    const double vega = contract.is_option() ? Exposure::vega_of(contract, lots) : 0;
    return Exposure::steepest(contract, lots) * width(doubt.price) + vega * width(doubt.volatility);
}

Grade grade_of(InstrumentId id, const Reference& reference, const Marks& marks) {
    const Quote now = Quote::of(id, reference.contract(id), marks.ticks());
    return QuoteDoubt::of(id, now, marks.doubts, Grade::sudden).grade();
}

void DoubtedRoom::add_holdings(const Basis& basis, const Marks& marks, std::span<const Price> ticks,
                               Grade least) {
    const bool is_capped = basis.is_capped();
    boost::container::small_vector<DoubtedLots, 32> parts;
    std::vector<DoubtedLots> fills;
    double by_jumps = 0;
    double by_others = 0;
    double by_fills = 0;
    for (const Holding& holding : basis.book.holdings) {
        const Quantity filled = holding.quantity - basis.lots_of(holding);
        if (holding.quantity == 0 && filled == 0) continue;
        const InstrumentId id = holding.instrument;
        const Quote now = Quote::of(id, basis.reference.contract(id), ticks);
        const auto doubt = QuoteDoubt::of(id, now, marks.doubts, least);
        if (doubt.grade() == Grade::none) continue;
        if (is_capped && filled != 0)
            fear_on_fills_ += fear_of(static_cast<double>(filled), now, doubt);
        const bool has_jumped_fills = filled != 0 && doubt.grade() == Grade::jump;
        if (basis.is_large() && now.contract.is_option()) {
            if (has_jumped_fills)
                by_fills += steepest_swing(static_cast<double>(filled), now.contract, doubt);
            grade_ = std::max(grade_, doubt.grade());
            (doubt.grade() == Grade::jump ? by_jumps : by_others) +=
                steepest_swing(static_cast<double>(holding.quantity), now.contract, doubt);
            continue;
        }
        parts.push_back({marks.underlyings().slot_of(id), id, now, doubt,
                         static_cast<double>(holding.quantity)});
        if (has_jumped_fills) fills.emplace_back(parts.back()).lots = static_cast<double>(filled);
    }
    if (by_fills > 0) fills_ = flat_bounds(by_fills, 0);
    for_each_underlying(fills, [&](std::span<const DoubtedLots> some, Grade grade) {
        widest_swing_of(some, std::nullopt, marks.doubts)
            .add_to(fills_, grade, marks.underlyings().cells(some.front().slot));
    });
    if (by_jumps + by_others > 0) {
        values_ = flat_bounds(by_jumps, by_others);
        if (is_capped) margins_ = values_;
    }
    for_each_underlying(
        {parts.data(), parts.size()}, [&](std::span<const DoubtedLots> some, Grade grade) {
            grade_ = std::max(grade_, grade);
            const auto add_to = [&](std::optional<Bounds>& sums, std::optional<model::Cell> base) {
                widest_swing_of(some, base, marks.doubts)
                    .add_to(sums, grade, marks.underlyings().cells(some.front().slot));
            };
            add_to(values_, std::nullopt);
            if (is_capped) add_to(margins_, model::still);
        });
}

model::Losses fear_beyond(std::size_t other, const Basis& basis, const Marks& marks) {
    std::vector<DoubtedLots> parts;
    double unpriced = 0;
    for (const Holding& holding : basis.book.holdings) {
        const InstrumentId id = holding.instrument;
        const auto lots = static_cast<double>(holding.quantity);
        const Quote now = Quote::of(id, basis.reference.contract(id), marks.ticks());
        const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::wide);
        if (lots == 0 || doubt.grade() == Grade::none) continue;
        if (basis.is_large() && now.contract.is_option()) {
            unpriced += 2 * steepest_swing(lots, now.contract, doubt);
        } else {
            parts.push_back({marks.underlyings().slot_of(id), id, now, doubt, lots});
        }
    }
    model::Losses fear;
    fear.fill(unpriced);
    for_each_underlying(parts, [&](std::span<const DoubtedLots> some, Grade /*grade*/) {
        const model::CellMap& cells = marks.underlyings().cells(some.front().slot);
        const model::Cell base = cells[other] == model::worst_cell ? model::still : cells[other];
        Swing swing = widest_swing_of(some, base, marks.doubts);
        swing.lost.set_worst();
        model::add(fear, swing.lost, cells);
    });
    return fear;
}

MarginSwing MarginSwing::of(std::span<DoubtedLots> parts, const Marks& marks) {
    MarginSwing sums;
    for_each_underlying(parts, [&](std::span<const DoubtedLots> some, Grade /*grade*/) {
        Swing swing = model::vectorised([&] { return swing_of(some, model::still, marks.doubts); });
        swing.lost.set_worst();
        swing.gained.set_worst();
        const model::CellMap& cells = marks.underlyings().cells(some.front().slot);
        model::add(sums.more, swing.lost, cells);
        model::add(sums.less, swing.gained, cells);
    });
    return sums;
}

void DoubtedRoom::add_orders(InstrumentId id, const Quote& now, const Marks& marks,
                             const OrderLosses& losses_at) {
    const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::wide);
    // They were approved, and held by their gateway, with no regard to a lesser doubt.
    const auto is_disputed = [&](InstrumentId each) {
        return marks.doubts.disputes().contains(index_of(each));
    };
    if (doubt.grade() != Grade::jump && !is_disputed(id) && !is_disputed(now.contract.underlying))
        return;
    grade_ = std::max(grade_, doubt.grade());
    model::CellLosses present{};
    losses_at(now, present);
    Swing swing;
    for_each_corner(now, doubt, [&](const Quote& then) {
        model::CellLosses more{};
        losses_at(then, more);
        swing.widen(Swing::between(more, present));
    });
    const model::CellMap& cells = marks.underlyings().cells(marks.underlyings().slot_of(id));
    swing.add_to(orders_, doubt.grade(), cells);
    if (orders_ && doubt.grade() != Grade::jump) model::add(orders_->fear, swing.lost, cells);
}

const DoubtedRoom::Bounds& DoubtedRoom::of_orders() const { return orders_ ? *orders_ : no_bounds; }

const model::Losses& DoubtedRoom::hope_on_fills() const {
    return (fills_ ? *fills_ : no_bounds).hope;
}

// A room is the lesser of two: by the equity, and by the cap. Equity above the cap bears a loss on
// fills only through a run.
DoubtedRoom::Bounds DoubtedRoom::of_holdings(double over_cap, double gain_on_fills) const {
    Bounds bounds = values_ ? *values_ : no_bounds;
    model::for_scenarios([&](std::size_t s) { bounds.fear[s] += bounds.fear_without_jumps[s]; });
    if (!margins_) return bounds;
    const Bounds& margins = *margins_;
    const double unborne = std::max(fear_on_fills_ - std::max(gain_on_fills, 0.0), 0.0);
    const double above = std::max(over_cap, 0.0);
    const double below = std::max(-over_cap, 0.0);
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        const double by_cap = margins.fear_without_jumps[s] - below + unborne;
        bounds.fear[s] = std::max(bounds.fear[s] - above, by_cap + margins.fear[s]);
        bounds.fear_without_jumps[s] = std::max(bounds.fear_without_jumps[s] - above, by_cap);
        bounds.hope[s] = std::min(bounds.hope[s] + above, margins.hope[s] + below);
    }
    return bounds;
}

}  // namespace headroom::ledger
