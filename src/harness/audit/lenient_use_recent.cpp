// How deep an account's fills were before the latest of them, against where it is now.
#include "audit/lenient_use.h"

namespace headroom::audit {

ByScenario LenientUse::most_beyond_without(std::size_t other, std::span<const Lot> left_out) {
    // Fills that net to nothing may have left no line.
    for (const Lot& fill : left_out) line_of(valued_ns_, fill.instrument);
    ByScenario gaps{};
    for (const auto& [instrument, line] : lines_) {
        const auto net = static_cast<double>(line.net);
        double net_before = net;
        double paid_since = 0;
        for (const Lot& fill : left_out) {
            if (fill.instrument != instrument) continue;
            net_before -= static_cast<double>(fill.quantity);
            paid_since += static_cast<double>(fill.quantity) * to_double(fill.price);
        }
        const double multiplier = evidence_.reference.contract(instrument).multiplier;
        const model::Cells& cells = evidence_.cells[raw(instrument)];
        ByCell widest;
        widest.fill(-INFINITY);
        for (const Values& values : samples_of(line)) {
            const double worth_now = net * values.shocked[cells[other]] - paid_since;
            for (int cell = 0; cell < model::cell_count; ++cell) {
                const double gap = multiplier * (worth_now - net_before * values.shocked[cell]);
                widest[cell] = std::max(widest[cell], gap - line.order_losses[cells[other]]);
            }
        }
        spread(gaps, widest, cells);
    }
    return gaps;
}

}  // namespace headroom::audit
