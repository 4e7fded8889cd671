#include "ledger/valuation/exposure.h"

namespace headroom::ledger {

// By Black's formula that is the strike times the root of the years left, times a normal density.
float Exposure::vega_of(const Contract& option, double lots) {
    constexpr double density_max = 0.4;
    return float_above(std::abs(lots) * option.multiplier * density_max *
                       (1 + model::volatility_shock) * option.strike *
                       std::sqrt(model::days_left(option) / 365));
}

// A gain on the run's holdings can't lift the room above the run's, and is left to a valuation.
Slopes::Drift Gauge::read_at(const Marks& marks, const float* prices,
                             const float* volatilities) const {
    const Slopes::Drift of_run = marks.doubts.drift_of(held, prices);
    const Slopes::Drift since = marks.doubts.drift_of(rest, prices);
    Slopes::Drift by_vega;
    if (marks.volatility_changes() != 0 && options != nullptr)
        by_vega = Slopes::drift_of(options->blocks(), volatilities);
    const double passed = of_run.doubt + by_vega.doubt > 0 || !rest.empty() ? let_pass : 0;
    return {std::max(0.0, of_run.loss + passed) + since.loss + by_vega.loss,
            of_run.doubt + since.doubt + by_vega.doubt + passed + std::max(0.0, -of_run.loss)};
}

double Gauge::worst(const Marks& marks) const {
    const Bands& prices = marks.price_bands;
    const Slopes::Drift drift = read_at(marks, prices.centres(), marks.volatility_bands.centres());
    double loss = drift.loss + (drift.doubt > 0 ? 0 : let_pass) +
                  Slopes::loss_within(held, prices.reaches()) +
                  Slopes::loss_within(rest, prices.reaches());
    if (marks.volatility_changes() != 0 && options != nullptr)
        loss += Slopes::loss_within(options->blocks(), marks.volatility_bands.reaches());
    return loss;
}

void Gauge::prefetch() const {
    for (const auto blocks : {held, rest}) {
        prefetch_start(blocks, 2 * array_bytes_max);
    }
}

}  // namespace headroom::ledger
