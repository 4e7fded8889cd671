#include "broker/securities.h"

namespace headroom::broker {

namespace {

constexpr int years_max = 10;
constexpr int undated_year = 2027;

int year_of(Date date) { return int{std::chrono::year_month_day{day_of(date)}.year()}; }

// The instruments file gives a future no maturity, so that is read from a symbol such as ESH27.
void add_maturity(adapter::Security& future, Date today) {
    constexpr std::string_view months = "FGHJKMNQUVXZ";
    const std::string_view symbol = future.symbol;
    const std::size_t letter = symbol.find_last_not_of("0123456789");
    if (letter == 0 || letter == std::string_view::npos) return;
    const std::size_t month = months.find(symbol[letter]);
    const std::size_t digits = symbol.size() - letter - 1;
    const bool has_year = digits == 4 || digits == 2 || (digits == 1 && today != Date::unknown);
    if (month == std::string_view::npos || !has_year) return;
    int year = parse_number<int>(symbol.substr(letter + 1)).value_or(0);
    if (digits == 2) year += 2000;
    if (digits == 1) {
        const int last_year = year_of(today) - 1;
        year = last_year + (year + 10 - last_year % 10) % 10;
    }
    // Nothing is listed so far ahead, or still trades so long after: DAX40 is a name.
    const int this_year = today == Date::unknown ? undated_year : year_of(today);
    if (year < this_year - years_max || year > this_year + years_max) return;
    future.underlying = symbol.substr(0, letter);
    future.expiry = fmt::format("{:04}-{:02}", year, month + 1);
}

}  // namespace

static_assert(raw(adapter::SecurityKind::put) == raw(InstrumentKind::put));

adapter::Security security_of(const Reference& reference, InstrumentId id) {
    const Contract& contract = reference.contract(id);
    adapter::Security security{reference.instrument(id).symbol,
                               static_cast<adapter::SecurityKind>(contract.kind)};
    if (contract.kind == InstrumentKind::future) add_maturity(security, reference.date());
    if (!contract.is_option()) return security;
    security.underlying = reference.root_of(id);
    // Release a579be9 adjusted options, and gave them no root.
    if (!contract.has_own_root &&
        contract.multiplier != reference.instrument(id).contract.multiplier) {
        security.underlying += '1';
    }
    security.strike = price_near(contract.strike);
    if (reference.date() != Date::unknown) {
        security.expiry =
            date_text(reference.date() + static_cast<std::int32_t>(contract.expiry_days));
    }
    return security;
}

}  // namespace headroom::broker
