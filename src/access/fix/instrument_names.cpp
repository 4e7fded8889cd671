#include "fix/instrument_names.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "base/date.h"
#include "client/names.h"
#include "fix_codec/tags.h"

namespace headroom::fix {
namespace {

using frontend::Backend;
using frontend::Listing;
using std::chrono::sys_days;
using std::chrono::year_month_day;

// What a request says of its instrument.
struct Description {
    std::string type;  // CS, FUT or OPT, or empty.
    std::optional<bool> is_call;
    std::optional<Price> strike;
    std::optional<std::chrono::year_month> month;  // The one that it is named for.
    std::optional<sys_days> day;                   // Its last.

    [[nodiscard]] bool has_maturity() const { return month || day; }
};

constexpr std::string_view maturities_disagree =
    "MaturityMonthYear(200) and MaturityDate(541) disagree";

Result<> read_maturity(const std::string& text, bool may_be_month, Description& wanted) {
    if (text.empty()) return {};
    const bool is_month = may_be_month && text.size() == 6;
    const auto date = is_month || text.size() == 8
                          ? parse_date(fmt::format("{}-{}-{}", text.substr(0, 4), text.substr(4, 2),
                                                   is_month ? "01" : text.substr(6)))
                          : std::nullopt;
    if (!date) {
        return failure("{}", may_be_month ? "MaturityMonthYear(200) must be YYYYMM or YYYYMMDD"
                                          : "MaturityDate(541) must be YYYYMMDD");
    }
    const year_month_day day(day_of(*date));
    if (is_month) {
        wanted.month = day.year() / day.month();
        return {};
    }
    if (wanted.day.value_or(day) != sys_days(day)) return failure("{}", maturities_disagree);
    wanted.day = day;
    return {};
}

// Its later letters tell of delivery and exercise, which the instruments file doesn't.
Result<> read_cfi_code(std::string_view code, Description& wanted) {
    if (code.empty()) return {};
    const bool is_option = code.starts_with("OC") || code.starts_with("OP");
    if (!is_option && !code.starts_with('F') && !code.starts_with('E')) {
        return failure("CFICode(461) must begin with E, F, OC or OP");
    }
    const std::string type = is_option ? "OPT" : code.starts_with('F') ? "FUT" : "CS";
    const bool is_call = code.starts_with("OC");
    if ((!wanted.type.empty() && wanted.type != type) ||
        wanted.is_call.value_or(is_call) != is_call) {
        return failure("CFICode(461) disagrees with SecurityType(167) or PutOrCall(201)");
    }
    wanted.type = type;
    if (is_option) wanted.is_call = is_call;
    return {};
}

Result<Description> describe(const Incoming& naming) {
    Description wanted{.type = naming.field(tag::security_type)};
    if (const std::string& right = naming.field(tag::put_or_call); !right.empty()) {
        wanted.is_call = right == "1";
    }
    if (const std::string& text = naming.field(tag::strike_price); !text.empty()) {
        const auto strike = client::parse_decimal(text);
        if (!strike) return failure("StrikePrice(202) is too large, or has more than 6 decimals");
        wanted.strike = Price{*strike};
    }
    return read_cfi_code(naming.field(tag::cfi_code), wanted)
        .and_then(
            [&] { return read_maturity(naming.field(tag::maturity_month_year), true, wanted); })
        .and_then([&] { return read_maturity(naming.field(tag::maturity_date), false, wanted); })
        .map([&] { return wanted; });
}

std::string_view kind_of(const std::string& symbol, Backend& backend) {
    const auto instrument = backend.find_instrument(symbol);
    return instrument ? backend.kind_of(*instrument) : "";
}

// A root such as ES may be both a stock's symbol and a future's.
Result<std::string> check_kind(const std::string& symbol, const Description& wanted,
                               Backend& backend) {
    const std::string_view kind = kind_of(symbol, backend);
    if (kind.empty()) return symbol;
    const std::string_view type = kind == "stock" ? "CS" : kind == "future" ? "FUT" : "OPT";
    if (!wanted.type.empty() && wanted.type != type) {
        return failure("SecurityType(167) is {}, but {} is a {}", wanted.type, symbol, kind);
    }
    if (wanted.is_call && kind != (*wanted.is_call ? "call" : "put")) {
        return failure("it names a {}, but {} is a {}", *wanted.is_call ? "call" : "put", symbol,
                       kind);
    }
    return symbol;
}

// Fails if that can't be told.
Result<bool> has_maturity(const ListedOption& option, const Description& wanted) {
    if (!option.last_day) return failure("no maturity is known until the business date is");
    if (wanted.day && wanted.day != option.last_day) return false;
    if (!wanted.month || option.month) return !wanted.month || wanted.month == option.month;
    // Beside the day that names it, that day's month says no more.
    const year_month_day last(*option.last_day);
    if (wanted.day && wanted.month == last.year() / last.month()) return true;
    return failure("{} has no listed contract_month; give MaturityDate(541) alone, or its Symbol",
                   option.symbol);
}

Result<std::string> find_option(const std::string& root, const Description& wanted,
                                Backend& backend) {
    const auto underlying = backend.find_instrument(root);
    if (!underlying) return root;
    const std::string_view kind = backend.kind_of(*underlying);
    const bool is_option = kind == "call" || kind == "put";
    if (!wanted.strike || (!is_option && (!wanted.is_call || !wanted.has_maturity()))) {
        return failure(
            "an option needs PutOrCall(201) or CFICode(461), StrikePrice(202) and a maturity");
    }
    std::vector<std::string> symbols;
    bool has_its_day = false;
    for (const ListedOption& option : backend.find_options(*underlying, *wanted.strike)) {
        if (wanted.is_call.value_or(option.is_call) != option.is_call) continue;
        const Result<bool> fits = wanted.has_maturity() ? has_maturity(option, wanted) : true;
        if (!fits) return tl::unexpected(fits.error());
        if (*fits) symbols.push_back(option.symbol);
        has_its_day = has_its_day || (wanted.day && wanted.day == option.last_day);
    }
    if (symbols.size() == 1) return symbols.front();
    if (symbols.empty() && has_its_day) return failure("{}", maturities_disagree);
    if (symbols.empty()) return failure("{} has no option with these terms", root);
    return failure("{} and {} both have these terms; give MaturityDate(541) or the option's Symbol",
                   symbols[0], symbols[1]);
}

// The instruments file gives a future no maturity, so that is read from its symbol, such as ESH27.
Result<std::string> find_future(const std::string& root, std::chrono::year_month month,
                                std::int64_t now_us, Backend& backend) {
    const char letter = "FGHJKMNQUVXZ"[unsigned{month.month()} - 1];
    const year_month_day today(std::chrono::floor<std::chrono::days>(
        std::chrono::sys_time<std::chrono::microseconds>(std::chrono::microseconds(now_us))));
    const int ahead = int{month.year()} - int{today.year()};
    const std::string year = fmt::format("{:04}", int{month.year()});
    for (const auto& [digits, years] : {std::pair{4, 10'000}, {2, 100}, {1, 10}}) {
        if (ahead < -1 || ahead >= years - 1) continue;
        const std::string ending = letter + year.substr(4 - digits);
        if (kind_of(root + ending, backend) == "future") return root + ending;
        if (root.ends_with(ending) && kind_of(root, backend) == "future") return root;
    }
    return failure("no future is listed as {}{}{}", root, letter, year.substr(2));
}

Result<std::string> find_symbol(const std::string& root, const Incoming& naming,
                                std::int64_t now_us, Backend& backend) {
    const auto wanted = describe(naming);
    if (!wanted) return tl::unexpected(wanted.error());
    if (!wanted->strike && !wanted->has_maturity()) return check_kind(root, *wanted, backend);
    const bool has_option_terms = wanted->strike || wanted->is_call;
    if (wanted->type == "OPT" || (wanted->type.empty() && has_option_terms)) {
        return find_option(root, *wanted, backend);
    }
    if ((wanted->type != "FUT" && !wanted->type.empty()) || has_option_terms ||
        !wanted->has_maturity()) {
        return failure("a strike or a maturity doesn't go with SecurityType(167) {}", wanted->type);
    }
    if (wanted->day || !wanted->month)
        return failure("name a future by its month alone, in MaturityMonthYear(200)");
    return find_future(root, *wanted->month, now_us, backend);
}

// An id that can't be checked may be another instrument's, such as an option's beside its root.
Result<> check_security_id(const std::string& symbol, const Listing& listing,
                           const Incoming& naming) {
    const std::string& id = naming.field(tag::security_id);
    const std::string& source = naming.field(tag::security_id_source);
    if (id.empty()) return {};
    const auto own = source.empty() || source == "8" ? std::optional<std::string_view>(symbol)
                                                     : listing.id_of(source);
    if (!own) return failure("SecurityIDSource(22) must be 1, 2, 4, 5 or 8");
    if (own->empty())
        return failure("{} has no listed id of SecurityIDSource(22) {}", symbol, source);
    if (own == id) return {};
    return failure("SecurityID(48) is {}, but {} has {}", id, symbol, *own);
}

}  // namespace

Result<> check_listing(InstrumentId instrument, const std::string& symbol, const Incoming& naming,
                       Backend& backend) {
    const frontend::Listings& all = backend.listings();
    const std::string& currency = naming.field(tag::currency);
    if (!currency.empty() && !frontend::is_same_currency(currency, all.currency)) {
        return failure("Currency(15) is {}, but {} is in {}", currency, symbol, all.currency);
    }
    const Listing listing = all.of(instrument, symbol);
    const std::string places = boost::trim_copy(listing.mic + " " + listing.exchange);
    for (const auto& [field, name] : {std::pair{tag::ex_destination, "ExDestination"},
                                      {tag::security_exchange, "SecurityExchange"}}) {
        const std::string& given = naming.field(field);
        if (field == tag::ex_destination && backend.find_venue(given)) continue;
        if (given.empty() || places.empty() ||
            boost::icontains(" " + places + " ", " " + given + " "))
            continue;
        return failure("{}({}) is {}, but {} trades on {}", name, field, given, symbol, places);
    }
    return check_security_id(symbol, listing, naming);
}

std::vector<Field> naming_in(const Incoming& request) {
    std::vector<Field> naming;
    for (const Field& field : request.fields) {
        if (is_naming_tag(field.tag)) naming.push_back(field);
    }
    return naming;
}

Result<std::string> listed_symbol(const std::string& root, const std::vector<Field>& naming,
                                  std::int64_t now_us, Backend& backend) {
    if (naming.empty()) return root;
    const Incoming terms{naming};
    return find_symbol(root, terms, now_us, backend).and_then([&](const std::string& symbol) {
        const auto instrument = backend.find_instrument(symbol);
        const auto agrees =
            instrument ? check_listing(*instrument, symbol, terms, backend) : Result<>{};
        return agrees.map([&] { return symbol; });
    });
}

}  // namespace headroom::fix
