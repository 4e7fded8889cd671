// How fast an account can lose after its valuation: each holding's worst slopes.
#pragma once

#include "ledger/prices/marks.h"
#include "ledger/prices/slopes.h"

namespace headroom::ledger {

// Sums those into a bound that holds for any move. It is small enough to keep for every account in
// one array, and valid until the next valuation or fill.
struct Gauge {
    std::span<const Slopes::Block> held;
    std::span<const Slopes::Block> rest;
    const Slopes* options = nullptr;
    double let_pass = 0;

    [[nodiscard]] Slopes::Drift read(const Marks& marks) const {
        return read_at(marks, marks.underlyings().snapshot().data(), marks.volatilities().data());
    }
    [[nodiscard]] Slopes::Drift read_at(const Marks& marks, const float* prices,
                                        const float* volatilities) const;
    // The most that it can read while every figure keeps to its band.
    [[nodiscard]] double worst(const Marks& marks) const;
    void prefetch() const;
};

struct Exposure {
    // The most that these lots lose in any scenario, for each unit that their underlying moves,
    [[nodiscard]] static float steepest(const Contract& contract, double lots) {
        return float_above(std::abs(lots) * contract.multiplier * (1 + contract.scan_range));
    }
    // and for each unit of volatility.
    [[nodiscard]] static float vega_of(const Contract& option, double lots);

    // A stock or a future is linear at every price. An option never moves faster than its units do.
    void add(Slopes& slopes, InstrumentId id, const Contract& contract, Price price, double lots,
             bool margin_counts, const model::Underlyings& underlyings) {
        const Marks::Slot slot = underlyings.slot_of(contract.underlying);
        const double units = std::abs(lots) * contract.multiplier;
        const float against = steepest(contract, lots);
        double with = contract.is_option() ? 0 : units * (contract.scan_range - 1);
        if (margin_counts) with = contract.is_option() ? against : units * contract.scan_range;
        const bool gains_on_rise = (lots > 0) != (contract.kind == InstrumentKind::put);
        slopes.add(slot, static_cast<float>(to_double(price)),
                   gains_on_rise ? against : float_above(with),
                   gains_on_rise ? float_above(with) : against);
        gross += against * underlyings.stride(slot);
        if (!contract.is_option()) return;
        const auto volatility = static_cast<float>(contract.volatility);
        const float own = vega_of(contract, lots);
        options.add(index_of(id), volatility, lots > 0 || margin_counts ? own : 0,
                    lots < 0 || margin_counts ? own : 0);
        vega += own * volatility * model::volatility_shock;
    }

    Slopes held;       // The run's holdings,
    Slopes rest;       // and then the others, with new fills last.
    Slopes options;    // Of both, by their indexes in Marks::volatilities().
    double gross = 0;  // The most that a stretch of one in every price could cost,
    double vega = 0;   // and in every volatility.
};

}  // namespace headroom::ledger
