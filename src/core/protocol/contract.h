// An instrument's terms.
#pragma once

#include <optional>

#include "base/date.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/settings.h"
#include "protocol/tick_size.h"

namespace headroom {

enum class InstrumentKind : std::uint8_t { stock, future, call, put };

// All that the model needs to know about an instrument. It is stored as it is, so a new field
// goes at the end, and is zero in what earlier releases stored. See stored_layout.h.
struct Contract {
    static constexpr double carry_unit = 1e-5;
    static constexpr std::chrono::year_month first_named_month = std::chrono::year{2000} / 1;

    InstrumentId underlying{};  // Itself, for a stock or a future. Only underlyings have ticks.
    InstrumentKind kind = InstrumentKind::stock;
    // An option that a reverse split has adjusted delivers only this part of its multiplier, for
    // the whole strike. Both are 0 for any other.
    std::uint8_t part_over = 0;
    std::uint16_t part_under = 0;
    std::uint32_t sector : 22 = 0;
    std::uint32_t month_number : 10 = 0;  // See named_month(). January 2000 is 1.
    std::uint8_t on_future : 1 = 0;       // For an option: its underlying is a future.
    // Which price it ends at, if the files say: its last day's close, or the next morning's.
    bool settles_at_close : 1 = false;
    bool settles_at_open : 1 = false;
    std::uint8_t unused : 5 = 0;
    std::uint8_t exchange_number = 0;  // One more than the index of its exchange, if it names one.
    std::uint8_t retired = 0;       // It has expired or is delisted, and doesn't trade. See aged().
    bool pays_cash : 1 = false;     // Exercise delivers nothing. An underlying passes it on.
    bool has_own_root : 1 = false;  // See Reference::root_of().
    bool has_last_day : 1 = false;  // For a future: `expiry_days` counts.
    std::uint8_t kept_floor : 5 = 0;  // See model::price_floor(). An underlying passes it on.
    double multiplier = 1;
    double scan_range = 0;
    Price opening_price;     // Of the underlying.
    double strike = 0;       // Any other has superseded_price() here.
    double expiry_days = 0;  // From the business date.
    double volatility = 0;
    // An option's interest rate, and its underlying's yield: for a year, and compounded
    // continuously. See model::discounted().
    std::uint16_t carry_rate = 0;
    std::uint16_t carry_yield = 0;
    std::uint16_t market_collar = 0;  // In `carry_unit`s. Zero leaves it to the setting.
    TickSize tick = TickSize::none;
    std::uint8_t spare = 0;

    [[nodiscard]] bool is_option() const { return kind >= InstrumentKind::call; }
    [[nodiscard]] double delivered_part() const {
        return part_under == 0 ? 1 : static_cast<double>(part_over) / part_under;
    }
    // The month that it is named for, if the files give one. Its last day may be in an earlier one.
    [[nodiscard]] std::optional<std::chrono::year_month> named_month() const {
        if (month_number == 0) return std::nullopt;
        return first_named_month + std::chrono::months(month_number - 1);
    }
    // The feed's last price, on the day on which a load has put the opening price in its place.
    [[nodiscard]] Price superseded_price() const {
        return is_option() ? Price{} : price_near(strike);
    }
    friend bool operator==(const Contract&, const Contract&) = default;
};
static_assert(sizeof(Contract) == 72);

// Sets the nearest part that the two fields can hold. False unless it is from 1/65535 to 1.
[[nodiscard]] bool set_delivered_part(Contract& option, double part);

// False unless it is from 2000 to 2084.
[[nodiscard]] bool set_named_month(Contract& contract, std::chrono::year_month month);

// The same option, but with its multiplier and strike in the units that it delivers.
Contract in_delivered_units(Contract option);

Result<> check_contract(const Contract& contract);

// How far through the market its market orders may trade, given its own Contract::market_collar.
constexpr double collar_of(std::uint16_t own, double setting) {
    return own != 0 ? own * Contract::carry_unit : setting;
}

// What stands for its tick until one comes. An option's tick is its volatility, and zero is none.
inline Price opening_tick(const Contract& contract) {
    return contract.is_option() ? Price{} : contract.opening_price;
}

// Where its orders go.
inline std::uint32_t exchange_of(const Topology& topology, InstrumentId id,
                                 const Contract& contract) {
    return contract.exchange_number != 0 ? contract.exchange_number - 1U : topology.exchange_of(id);
}

// Contract::retired becomes this when another day starts. Its last fills then have a whole day to
// arrive, before the next start lets it depart.
inline constexpr std::uint8_t long_retired = 2;

// An option, or a future with a last day, trades through its last day, on which it has no days
// left.
Contract aged(Contract contract, std::uint32_t days);

}  // namespace headroom
