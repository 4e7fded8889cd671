// How deep an account's fills were before the latest of them, against where it is now.
#include "audit/lenient_use.h"

namespace headroom::audit {

ByScenario LenientUse::most_beyond_without(std::size_t other, std::span<const Lot> left_out) {
    // Fills that net to nothing may have left no line.
    for (const Lot& fill : left_out) line_of(valued_ns_, fill.instrument);
    ByScenario gaps{};
    for (const auto& [instrument, line] : lines_) {
        auto net_before = static_cast<double>(line.net);
        for (const Lot& fill : left_out) {
            if (fill.instrument == instrument) net_before -= static_cast<double>(fill.quantity);
        }
        const double multiplier = evidence_.reference.contract(instrument).multiplier;
        const model::Cells& cells = evidence_.cells_of(instrument);
        ByCell widest;
        widest.fill(-INFINITY);
        for (const Values& values : samples_of(line)) {
            // Whoever doesn't know of a fill holds it as an open order, which gains nothing.
            const double value = values.shocked[cells[other]];
            double worth_now = net_before * value;
            for (const Lot& fill : left_out) {
                if (fill.instrument != instrument) continue;
                worth_now += std::min(
                    0.0, static_cast<double>(fill.quantity) * (value - to_double(fill.price)));
            }
            for (int cell = 0; cell < model::cell_count; ++cell) {
                const double gap = multiplier * (worth_now - net_before * values.shocked[cell]);
                widest[cell] = std::max(widest[cell], gap - line.order_losses[cells[other]]);
            }
        }
        spread(gaps, widest, cells);
    }
    for (const auto& [order, open] : spreads_) {
        for (double& gap : gaps) gap -= open.least[other];
    }
    return gaps;
}

}  // namespace headroom::audit
