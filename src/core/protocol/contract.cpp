#include "protocol/contract.h"

namespace headroom {

Result<> check_contract(const Contract& contract) {
    if (contract.kind > InstrumentKind::put) return failure("the kind is unknown");
    if (!(contract.multiplier > 0 && contract.multiplier <= 1e9)) {
        return failure("multiplier must be above 0 and at most 1e9, not {}", contract.multiplier);
    }
    if (!(contract.scan_range > 0 && contract.scan_range <= 1)) {
        return failure("scan_range must be above 0 and at most 1, not {}", contract.scan_range);
    }
    if (contract.tick != TickSize::none && billionths_in(contract.tick) == 0)
        return failure("the tick is unknown");
    if (!contract.is_option() && !contract.has_last_day) return {};
    if (!(contract.expiry_days >= 0 && contract.expiry_days <= 36'500)) {
        return failure("expiry_days must be from 0 to 36500, not {}", contract.expiry_days);
    }
    if (!contract.is_option()) return {};
    if (!(contract.strike > 0 && contract.strike < 1e12)) return failure("strike must be above 0");
    if (!(contract.delivered_part() > 0 && contract.delivered_part() <= 1)) {
        return failure("deliverable must be above 0 and at most the multiplier");
    }
    if (!(contract.volatility > 0 && contract.volatility <= 10)) {
        return failure("volatility must be above 0 and at most 10, not {}", contract.volatility);
    }
    return {};
}

bool set_delivered_part(Contract& option, double part) {
    if (!(part * UINT16_MAX >= 1 && part < 1 + 1e-9)) return false;
    option.part_over = option.part_under = 0;
    for (int over = 1; over <= UINT8_MAX && over / part <= UINT16_MAX; ++over) {
        const double under = std::round(over / part);
        if (std::abs(over / under - part) >= std::abs(option.delivered_part() - part)) continue;
        option.part_over = static_cast<std::uint8_t>(over);
        option.part_under = static_cast<std::uint16_t>(under);
    }
    return true;
}

bool set_named_month(Contract& contract, std::chrono::year_month month) {
    const std::chrono::months later = month - Contract::first_named_month;
    if (later < std::chrono::months{} || later >= std::chrono::years(85)) return false;
    contract.month_number = later.count() + 1;
    return true;
}

Contract in_delivered_units(Contract option) {
    if (option.part_under == 0) return option;
    option.multiplier = option.multiplier * option.part_over / option.part_under;
    option.strike = option.strike * option.part_under / option.part_over;
    option.part_over = option.part_under = 0;
    return option;
}

Contract aged(Contract contract, std::uint32_t days) {
    if (contract.retired != 0 && days != 0) contract.retired = long_retired;
    if (contract.retired != 0) return contract;
    if (!contract.is_option() && days != 0) contract.strike = 0;
    if (!contract.is_option() && !contract.has_last_day) return contract;
    if (contract.expiry_days < days) contract.retired = 1;
    contract.expiry_days = std::max(0.0, contract.expiry_days - days);
    return contract;
}

}  // namespace headroom
