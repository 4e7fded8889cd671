#include "ledger/prices/doubted_room.h"

#include <boost/container/static_vector.hpp>
#include <map>

namespace headroom::ledger {
namespace {

constexpr model::Cell still = model::cell_of({});
// Options can be worth least between the ends of a span, as a straddle is at its strike.
constexpr int steps_with_options = 6;

using Places = boost::container::static_vector<float, steps_with_options + 2>;

// Where to look in a span, beside the present figure.
Places places_in(const Doubt& doubt, float present, int steps) {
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

void for_each_corner(Quote quote, const QuoteDoubt& doubt, auto visit) {
    for (const float price : {doubt.price.span.low, doubt.price.span.high}) {
        for (const float volatility : {doubt.volatility.span.low, doubt.volatility.span.high}) {
            if (doubt.price.grade != Grade::none) quote.price = price_near(price);
            if (doubt.volatility.grade != Grade::none) quote.contract.volatility = volatility;
            visit(quote);
        }
    }
}

// The most that is lost, and gained, in each cell.
struct Swing {
    model::CellLosses lost{};
    model::CellLosses gained{};

    static Swing of(const model::CellLosses& losses, double less = 0) {
        Swing swing;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            swing.lost[cell] = losses[cell] - less;
            swing.gained[cell] = less - losses[cell];
        }
        return swing;
    }
    void widen(const Swing& other) {
        std::ranges::transform(lost, other.lost, lost.begin(), std::ranges::max);
        std::ranges::transform(gained, other.gained, gained.begin(), std::ranges::max);
    }
    void add(const Swing& other) {
        std::ranges::transform(lost, other.lost, lost.begin(), std::plus{});
        std::ranges::transform(gained, other.gained, gained.begin(), std::plus{});
    }
    void add_to(DoubtedRoom::Bounds& bounds, Grade grade, const model::CellMap& cells) {
        lost.set_worst();
        gained.set_worst();
        model::add(bounds.fear, lost, cells);
        if (grade == Grade::jump) {
            model::add(bounds.hope, gained, cells);
        } else {
            model::add(bounds.fear_without_jumps, lost, cells);
        }
    }
};

// In value and in margin.
struct Swings {
    Swing value;
    Swing margin;

    void widen(const Swings& other) {
        value.widen(other.value);
        margin.widen(other.margin);
    }
};

struct Part {
    Quote now;
    QuoteDoubt doubt;
    double lots = 0;
    model::CellLosses values{};

    // At any of its volatilities.
    [[nodiscard]] Swings swings_at(Price price) const {
        const auto at = [&](const Contract& contract) {
            model::CellLosses losses{};
            model::value_by_cell(contract, price, lots, losses);
            std::ranges::transform(values, losses, losses.begin(), std::minus{});
            return Swings{Swing::of(losses), Swing::of(losses, losses[still])};
        };
        Contract contract = now.contract;
        Swings swings = price == now.price ? Swings{} : at(contract);
        for (const float volatility :
             places_in(doubt.volatility, static_cast<float>(contract.volatility), 1)) {
            contract.volatility = volatility;
            swings.widen(at(contract));
        }
        return swings;
    }
};

// The most that these lots lose in equity, which is at a corner.
double fear_of(double lots, const Quote& now, const QuoteDoubt& doubt) {
    double fear = 0;
    for_each_corner(now, doubt, [&](const Quote& then) {
        fear = std::max(fear, lots * (now.lot_value() - then.lot_value()));
    });
    return fear;
}

// Of all that is held on one underlying.
Swings swings_of(std::span<const Part> parts) {
    const auto sum_at = [&](Price price) {
        Swings sum;
        for (const Part& part : parts) {
            const Swings own = part.swings_at(price);
            sum.value.add(own.value);
            sum.margin.add(own.margin);
        }
        return sum;
    };
    const bool has_options =
        std::ranges::any_of(parts, [](const Part& each) { return each.now.contract.is_option(); });
    const Part& any = parts.front();
    Swings swings = sum_at(any.now.price);
    for (const float price :
         places_in(any.doubt.price, static_cast<float>(to_double(any.now.price)),
                   has_options ? steps_with_options : 1)) {
        swings.widen(sum_at(price_near(price)));
    }
    return swings;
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

Grade grade_of(InstrumentId id, const Reference& reference, const Marks& marks) {
    const Quote now = Quote::of(id, reference.contract(id), marks.ticks());
    return QuoteDoubt::of(id, now, marks.doubts, Grade::sudden).grade();
}

void DoubtedRoom::add_holdings(const Basis& basis, const Marks& marks, std::span<const Price> ticks,
                               Grade least) {
    std::map<Marks::Slot, std::vector<Part>> names;
    for (const Holding& holding : basis.book.holdings) {
        const Quantity filled = holding.quantity - basis.lots_of(holding);
        if (holding.quantity == 0 && filled == 0) continue;
        const InstrumentId id = holding.instrument;
        const Quote now = Quote::of(id, basis.reference.contract(id), ticks);
        const auto doubt = QuoteDoubt::of(id, now, marks.doubts, least);
        if (doubt.grade() == Grade::none) continue;
        if (filled != 0) fear_on_fills_ += fear_of(static_cast<double>(filled), now, doubt);
        Part& part = names[marks.underlyings().slot_of(id)].emplace_back(
            Part{now, doubt, static_cast<double>(holding.quantity)});
        model::value_by_cell(now.contract, now.price, part.lots, part.values);
    }
    for (const auto& [slot, parts] : names) {
        Grade grade = Grade::none;
        for (const Part& part : parts) grade = std::max(grade, part.doubt.grade());
        grade_ = std::max(grade_, grade);
        Swings swings = swings_of(parts);
        swings.value.add_to(values_, grade, marks.underlyings().cells(slot));
        swings.margin.add_to(margins_, grade, marks.underlyings().cells(slot));
    }
}

void DoubtedRoom::add_orders(InstrumentId id, const Quote& now, const Marks& marks,
                             const OrderLosses& losses_at) {
    const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::wide);
    if (doubt.grade() == Grade::none) return;
    grade_ = std::max(grade_, doubt.grade());
    model::CellLosses present{};
    losses_at(now, present);
    Swing swing;
    for_each_corner(now, doubt, [&](const Quote& then) {
        model::CellLosses more{};
        losses_at(then, more);
        std::ranges::transform(more, present, more.begin(), std::minus{});
        swing.widen(Swing::of(more));
    });
    swing.add_to(orders_, doubt.grade(),
                 marks.underlyings().cells(marks.underlyings().slot_of(id)));
}

// A room is the lesser of two: by the equity, and by the cap. Equity above the cap bears a loss on
// fills only through a run.
DoubtedRoom::Bounds DoubtedRoom::of_holdings(double over_cap, double gain_on_fills) const {
    const double unborne = std::max(fear_on_fills_ - std::max(gain_on_fills, 0.0), 0.0);
    const double above = std::max(over_cap, 0.0);
    const double below = std::max(-over_cap, 0.0);
    Bounds bounds;
    for (std::size_t s = 0; s < scenarios_max; ++s) {
        for (const auto fear : {&Bounds::fear, &Bounds::fear_without_jumps}) {
            (bounds.*fear)[s] =
                std::max((values_.*fear)[s] - above, (margins_.*fear)[s] - below + unborne);
        }
        bounds.hope[s] = std::min(values_.hope[s] + above, margins_.hope[s] + below);
    }
    return bounds;
}

}  // namespace headroom::ledger
