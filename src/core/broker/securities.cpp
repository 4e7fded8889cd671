#include "broker/securities.h"

namespace headroom::broker {

static_assert(raw(adapter::SecurityKind::put) == raw(InstrumentKind::put));

adapter::Security security_of(const Reference& reference, InstrumentId id) {
    const Contract& contract = reference.contract(id);
    adapter::Security security{reference.instrument(id).symbol,
                               static_cast<adapter::SecurityKind>(contract.kind)};
    if (!contract.is_option()) return security;
    security.underlying = reference.instrument(contract.underlying).symbol;
    security.strike = price_near(contract.strike);
    if (reference.date() != Date::unknown) {
        security.expiry =
            date_text(reference.date() + static_cast<std::int32_t>(contract.expiry_days));
    }
    return security;
}

std::optional<InstrumentId> find_security(const Reference& reference,
                                          const adapter::Security& terms) {
    if (!terms.symbol.empty()) {
        // A venue may name a derivative by its underlying's symbol.
        const auto id = reference.find_instrument(terms.symbol);
        if (!id || terms.kind == adapter::SecurityKind::stock) return id;
        const Contract& contract = reference.contract(*id);
        const bool fits = terms.kind == adapter::SecurityKind::future
                              ? contract.kind == InstrumentKind::future
                              : contract.is_option();
        return fits ? id : std::nullopt;
    }
    const auto underlying = reference.find_instrument(terms.underlying);
    std::optional<InstrumentId> found;
    for (std::uint32_t index = 0; underlying && index < reference.instruments().size(); ++index) {
        const InstrumentId id = reference.id_at(index);
        const Contract& contract = reference.contract(id);
        if (!contract.is_option() || contract.underlying != *underlying || contract.retired != 0) {
            continue;
        }
        const adapter::Security each = security_of(reference, id);
        if (each.kind != terms.kind || each.strike != terms.strike || each.expiry != terms.expiry) {
            continue;
        }
        if (std::exchange(found, id)) return std::nullopt;
    }
    return found;
}

}  // namespace headroom::broker
