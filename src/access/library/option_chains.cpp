#include "library/option_chains.h"

#include "protocol/contract_month.h"

namespace headroom::library {

std::vector<ListedOption> OptionChains::find(const std::shared_ptr<const Reference>& reference,
                                             InstrumentId underlying, Price strike) {
    if (std::exchange(indexed_, reference) != reference) {
        chains_.clear();
        for (std::uint32_t index = 0; index < reference->extent().instruments; ++index) {
            const InstrumentId id = reference->id_at(index);
            const Contract& contract = reference->contract(id);
            // An adjusted option has the terms of a standard one, and goes by its own symbol.
            if (contract.is_option() && !contract.has_own_root) {
                chains_[contract.underlying].push_back(id);
            }
        }
    }
    std::vector<ListedOption> found;
    const auto consider = [&](InstrumentId id) {
        const Contract& contract = reference->contract(id);
        if (!contract.is_option() || contract.retired != 0) return;
        if (price_near(contract.strike) != strike) return;
        ListedOption& option = found.emplace_back();
        option.symbol = reference->instrument(id).symbol;
        option.is_call = contract.kind == InstrumentKind::call;
        option.month = contract_month(*reference, id);
        if (reference->date() == Date::unknown) return;
        option.last_day = day_of(reference->date() + static_cast<int>(contract.expiry_days));
    };
    if (const auto chain = chains_.find(underlying); chain != chains_.end()) {
        for (const InstrumentId id : chain->second) consider(id);
    } else if (reference->is_listed(underlying)) {
        consider(underlying);
    }
    return found;
}

}  // namespace headroom::library
