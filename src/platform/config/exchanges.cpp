#include "config/exchanges.h"

namespace headroom::config {

Result<> check_exchanges(const ClusterFile& file, const Reference& reference) {
    const std::uint32_t exchanges = file.settings.topology.founding_exchanges();
    const bool has_adapter = std::ranges::any_of(
        file.placements, [](const auto& each) { return each.second.is_adapter(); });
    for (std::uint32_t index = 0; index < reference.contracts().size(); ++index) {
        const std::uint32_t number = reference.contracts()[index].exchange_number;
        if (number != 0 ? number <= exchanges : !has_adapter) continue;
        const Instrument instrument = reference.instruments()[index];
        Result<> fits = check_exchange(instrument, exchanges);
        if (has_adapter && exchanges > 1 && instrument.contract.exchange_number == 0) {
            fits = failure(
                "'{}' has no exchange_node, and might go to the wrong venue; add that column, or "
                "set topology.exchanges = 1",
                instrument.symbol);
        }
        if (!fits) return failure("{}: {}", file.reference_folder.string(), fits.error());
    }
    return {};
}

}  // namespace headroom::config
