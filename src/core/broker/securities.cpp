#include "broker/securities.h"

namespace headroom::broker {

namespace {

constexpr int years_max = 10;
constexpr int undated_year = 2027;
constexpr std::size_t month_size = std::string_view("2027-03").size();
// A future may mature a weekend after its last day. The next week's is further off.
constexpr int days_to_maturity_max = 3;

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

std::string_view series_of(const adapter::Security& terms) {
    const std::string_view expiry = terms.expiry;
    const bool has_day = terms.kind == adapter::SecurityKind::future &&
                         expiry.find_first_of("wW") == std::string_view::npos;
    return has_day ? expiry.substr(0, month_size) : expiry;
}

Result<> check_last_day(const Reference& reference, InstrumentId id,
                        const adapter::Security& terms) {
    if (!terms.symbol.empty() || series_of(terms) == terms.expiry) return {};
    const Contract& contract = reference.contract(id);
    const std::string& symbol = reference.instrument(id).symbol;
    const bool is_added = terms.expiry[month_size] == ' ';
    if (!contract.has_last_day || reference.date() == Date::unknown) {
        if (is_added) return {};
        return failure("it names a day, and {:?} has no expiry to compare that with", symbol);
    }
    const Date last_day = reference.date() + static_cast<std::int32_t>(contract.expiry_days);
    const auto day = parse_date(terms.expiry.substr(is_added ? month_size + 1 : 0));
    if (day && *day >= last_day && *day - last_day <= (is_added ? days_to_maturity_max : 0)) {
        return {};
    }
    return failure("the expiry of {:?} is {}", symbol, date_text(last_day));
}

}  // namespace headroom::broker
