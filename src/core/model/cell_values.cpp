#include "model/cell_values.h"

namespace headroom::model {
namespace {

// The lines are off by about gamma times the square of this.
constexpr double lines_reach = 0.005;

constexpr auto price_moves = [] {
    std::array<double, cells_max> moves{};
    for (int cell = 0; cell < cell_count; ++cell) {
        moves[cell] = static_cast<double>(shock_of(cell).price_level) / price_level_max;
    }
    return moves;
}();

}  // namespace

void value_by_cell(const Contract& contract, Price underlying_price, double lots,
                   CellLosses& values) {
    const double units = lots * contract.multiplier;
    if (contract.is_option()) {
        for (int cell = 0; cell < cell_count; ++cell) {
            values[cell] = units * Pricer(contract, underlying_price, shock_of(cell)).at().value;
        }
        return;
    }
    const double price = to_double(underlying_price);
    const double range = units * scan_size(contract, price);
    for (std::size_t cell = 0; cell < cells_max; ++cell) {
        values[cell] = units * price + range * price_moves[cell];
    }
}

const CellValues::Lines& CellValues::lines_near(InstrumentId id, const Contract& contract,
                                                Price underlying_price) {
    std::unique_ptr<Lines>& lines = options_[id];
    if (lines && lines->volatility == contract.volatility &&
        move_between(lines->centre, underlying_price) <= lines_reach) {
        return *lines;
    }
    if (!lines) lines = std::make_unique<Lines>();
    lines->centre = underlying_price;
    lines->volatility = contract.volatility;
    for (int cell = 0; cell < cell_count; ++cell) {
        const Pricer pricer(contract, underlying_price, shock_of(cell));
        const Valuation centre = pricer.at();
        lines->values[cell] = centre.value;
        lines->tangents[cell] = centre.slope;
        lines->chords_down[cell] = (centre.value - pricer.at(1 - lines_reach).value) / lines_reach;
        lines->chords_up[cell] = (pricer.at(1 + lines_reach).value - centre.value) / lines_reach;
    }
    return *lines;
}

void CellValues::at_least(InstrumentId id, const Contract& contract, Price underlying_price,
                          double lots, CellLosses& values) {
    if (!contract.is_option()) return value_by_cell(contract, underlying_price, lots, values);
    const Lines& lines = lines_near(id, contract, underlying_price);
    const bool moved = lines.centre != underlying_price;
    const double move = moved ? to_double(underlying_price) / to_double(lines.centre) - 1 : 0;
    const ByCell& slopes = lots > 0   ? lines.tangents
                           : move < 0 ? lines.chords_down
                                      : lines.chords_up;
    const double units = lots * contract.multiplier;
    const double error = moved ? std::abs(units) * pricing_error(contract, lines.centre) : 0;
    for (int cell = 0; cell < cell_count; ++cell) {
        values[cell] = units * (lines.values[cell] + slopes[cell] * move) - error;
    }
}

}  // namespace headroom::model
