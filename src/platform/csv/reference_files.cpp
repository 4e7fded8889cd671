#include "csv/reference_files.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "csv/dates.h"
#include "csv/reader.h"
#include "csv/table_files.h"
#include "csv/writer.h"
#include "protocol/revision.h"

namespace headroom::csv {
namespace {

namespace fs = std::filesystem;

constexpr Quantity position_max = 1'000'000'000'000;

// In the order of their enums.
const std::initializer_list<std::string_view> instrument_kinds{"stock", "future", "call", "put"};
const std::initializer_list<std::string_view> account_kinds{"client", "house"};

struct Reading {
    Scrutiny scrutiny = Scrutiny::full;
    Currency* currency = nullptr;
    Numbering numbering = Numbering::by_name;
    bool founds = false;
    Statement* statement = nullptr;

    [[nodiscard]] bool is_strict() const { return scrutiny != Scrutiny::waived; }
    // Release 4b40c14 skipped every column that it didn't know, whatever that held.
    [[nodiscard]] bool has_later_terms() const { return numbering != Numbering::by_row; }
    void note_dates(const Reader& reader) const {
        if (statement == nullptr) return;
        for (const std::string& each : reader.other_dates()) statement->dates.insert(each);
    }
};

bool is_blank(std::string_view name) {
    constexpr std::array fillers{"",   "-",   "--",   "?",    "n/a",     "#n/a",        "n.a.",
                                 "na", "nan", "none", "null", "unknown", "unclassified"};
    return std::ranges::any_of(fillers,
                               [&](const char* each) { return boost::iequals(name, each); });
}

// Ids go to the rows in the order of their ranks, and then of these keys.
std::int64_t read_rank(Reader& reader, std::size_t column, Reading reading) {
    if (reading.numbering == Numbering::by_row) return static_cast<std::int64_t>(reader.line());
    return reading.founds && !reader.empty(column) ? reader.integer(column) : INT64_MAX;
}
std::pair<bool, std::string_view> key_of(const Instrument& instrument) {
    return {instrument.contract.is_option(), instrument.symbol};
}
std::string_view key_of(const Account& account) { return account.name; }

template <class Item>
bool is_by_name(Reference::List<Item> items) {
    return std::is_sorted(items.begin(), items.end(),
                          [](const Item& a, const Item& b) { return key_of(a) < key_of(b); });
}

// The rows themselves are dear to move.
template <class Row>
auto sorted_by(std::deque<Row>& rows, const auto& key) {
    std::vector<std::reference_wrapper<Row>> order(rows.begin(), rows.end());
    if (!std::ranges::is_sorted(order, {}, key)) std::ranges::stable_sort(order, {}, key);
    return order;
}

struct AccountRow {
    std::uint64_t line = 0;
    std::int64_t rank = 0;
    Account account;
};

struct InstrumentRow {
    std::uint64_t line = 0;
    Instrument instrument;
    std::string underlying;
    bool has_scan_range = false;
    bool has_yield = false;
    std::int64_t rank = 0;
};

enum : std::uint8_t {
    days_column = 8,
    expiry_column = 10,
    today_column,
    rank_column,
    exchange_column,
    settlement_column,
    root_column,
    deliverable_column,
    month_column,
    time_column,
    former_column,
    dividend_column,
    rate_column,
    yield_column,
    tick_column,
    collar_column
};

std::optional<Date> date_in(std::string_view text, Reading reading) {
    return reading.has_later_terms() ? read_date(text) : parse_date(text);
}

// An earlier release skipped both dates, so in files that it accepted only the days count. A
// statement may be dated before the day that it starts, and may still list what expired between.
void read_expiry(Reader& reader, Instrument& instrument, Date today, Reading reading) {
    Contract& contract = instrument.contract;
    const bool has_days = contract.is_option() && !reader.empty(days_column);
    const Date dated =
        reading.statement != nullptr ? read_date(reader.text(today_column)).value_or(today) : today;
    if (reader.empty(expiry_column) || (has_days && !reading.is_strict())) {
        contract.expiry_days = reader.number(days_column);
        if (contract.expiry_days < 0) return;
        contract.expiry_days -= today - dated;
    } else {
        const auto expiry = date_in(reader.text(expiry_column), reading);
        if (!expiry) {
            reader.fail(expiry_column, "a date is written like 2027-03-19 or 20270319");
        } else if (today == Date::unknown) {
            reader.fail(expiry_column,
                        "today's date is unknown; add a business_date column, like 2027-03-19");
        } else if (*expiry - today < 0 && reading.statement == nullptr) {
            reader.fail(expiry_column, "it is before the business date, " + date_text(today));
        } else if (has_days && reader.number(days_column) != *expiry - dated) {
            reader.fail(days_column, fmt::format("the expiry is in {} days", *expiry - dated));
        }
        contract.expiry_days = expiry.value_or(today) - today;
    }
    const double days_then = contract.expiry_days + (today - dated);
    if (today - dated > 0 && days_then >= 0 && contract.is_option() && reading.statement != nullptr)
        reading.statement->days_when_cut[instrument.symbol] = days_then;
    if (contract.expiry_days >= 0) return;
    contract.expiry_days = 0;
    contract.retired = 1;
}

// `first` is the first row's text. A release that founded on a date like 20270319 as on none did
// read it together with an expiry.
void read_business_date(Reader& reader, Reference& reference, std::optional<std::string>& first,
                        Reading reading) {
    if (!reading.has_later_terms()) return;
    if (!first) first = reader.text(today_column);
    const bool was_skipped =
        reading.numbering == Numbering::by_name_undated && reader.empty(expiry_column);
    const auto date = was_skipped ? parse_date(*first) : date_in(*first, reading);
    if (date && reference.date() == Date::unknown) reference.set_date(*date);
    if (!reading.is_strict()) return;
    if (*first != reader.text(today_column)) {
        reader.fail(today_column, fmt::format("it must be '{}', as in the first row", *first));
    } else if (reading.statement != nullptr && date) {
        reading.statement->dates.insert(*first);
    } else if (!date && !first->empty()) {
        reader.fail(today_column, fmt::format("write '{}' like 2027-03-19 or 20270319", *first));
    } else if (date && *date != reference.date()) {
        reader.fail(today_column, "the business date is " + date_text(reference.date()));
    }
}

// What an exercise gives.
void read_delivery(Reader& reader, InstrumentRow& row, Reading reading) {
    auto& [symbol, root, contract] = row.instrument;
    if (!reader.empty(settlement_column)) {
        contract.pays_cash = reader.choice(settlement_column, {"physical", "cash"}) == 1;
        if (reading.statement != nullptr) reading.statement->with_settlement.insert(symbol);
    }
    if (!contract.is_option()) return;
    if (reader.empty(expiry_column) && reader.empty(today_column) && reading.statement != nullptr)
        reading.statement->with_bare_days.insert(symbol);
    if (!reader.empty(root_column) && reading.statement != nullptr)
        reading.statement->with_root.insert(symbol);
    if (!reader.empty(root_column) && reader.text(root_column) != row.underlying) {
        contract.has_own_root = true;
        root = reader.text(root_column);
    }
    if (reader.empty(deliverable_column)) return;
    if (!set_delivered_part(contract, reader.number(deliverable_column) / contract.multiplier)) {
        reader.fail(deliverable_column, "it must be from 1/65535 of the multiplier to all of it");
    } else if (contract.part_under != 0 && !contract.has_own_root) {
        reader.fail(root_column, "an adjusted option needs a root of its own, such as ACME1");
    }
    if (reading.statement != nullptr) reading.statement->with_deliverable.insert(symbol);
}

// The month that it is named for, and which price ends it.
void read_ending(Reader& reader, Contract& contract) {
    const bool is_stock = contract.kind == InstrumentKind::stock;
    if (!is_blank(reader.text(month_column))) {
        const auto month = read_month(reader.text(month_column));
        if (is_stock) {
            reader.fail(month_column, "a stock has none; mend the kind, or leave it empty");
        } else if (!month || !set_named_month(contract, *month)) {
            reader.fail(month_column, "write a month from 2000 to 2084 like 2027-05 or 202705");
        }
    }
    if (is_blank(reader.text(time_column))) return;
    if (is_stock) reader.fail(time_column, "a stock has none; give it in its options' rows");
    contract.settles_at_open = reader.choice(time_column, {"close", "open", "pm", "am"}) % 2 != 0;
    contract.settles_at_close = !contract.settles_at_open;
}

void read_carry(Reader& reader, InstrumentRow& row, Reading reading) {
    constexpr double carry_max = 0.5;
    Contract& contract = row.instrument.contract;
    const auto read = [&](std::size_t column) -> std::uint16_t {
        if (is_blank(reader.text(column))) return 0;
        if (reading.statement != nullptr)
            reading.statement->with_carry.insert(row.instrument.symbol);
        const double carry = reader.fraction(column);
        if (!(carry >= 0 && carry <= carry_max)) {
            reader.fail(column, "it must be from 0 to 0.5; write 4% as 0.04");
        } else if (carry != 0 && !contract.is_option()) {
            reader.fail(column, "only a call or a put has one; give it in their rows");
        } else {
            return std::lround(carry / Contract::carry_unit);
        }
        return 0;
    };
    contract.carry_rate = read(rate_column);
    contract.carry_yield = read(yield_column);
    row.has_yield = !is_blank(reader.text(yield_column));
}

// Zero takes either away again.
void read_grid(Reader& reader, Instrument& instrument, Reading reading) {
    Contract& contract = instrument.contract;
    if (!is_blank(reader.text(tick_column))) {
        if (reading.statement != nullptr) reading.statement->with_tick.insert(instrument.symbol);
        const double size = reader.number(tick_column);
        contract.tick = tick_size_of(size).value_or(TickSize::none);
        if (size != 0 && contract.tick == TickSize::none) {
            reader.fail(tick_column,
                        "it must be a power of ten times 1, 2, 3, 4, or a half to a 256th, with at "
                        "most nine decimals, such as 5, 0.25 or 0.0078125");
        }
    }
    if (is_blank(reader.text(collar_column))) return;
    if (reading.statement != nullptr) reading.statement->with_collar.insert(instrument.symbol);
    const double collar = reader.fraction(collar_column);
    if (collar == 0 || (collar >= Contract::carry_unit && collar <= 0.5)) {
        contract.market_collar = std::lround(collar / Contract::carry_unit);
    } else {
        reader.fail(collar_column, "it must be from 0.00001 to 0.5; write 1% as 0.01");
    }
}

// An import would add it beside the one that it was. At a founding there is no such one.
void read_former_name(Reader& reader, std::size_t column, const std::string& name, Reading reading,
                      std::map<std::string, std::string> Statement::*names) {
    if (reader.empty(column) || reading.founds) return;
    if (reading.statement != nullptr) {
        (reading.statement->*names)[name] = reader.text(column);
    } else if (reader.text(column) != name) {
        reader.fail(column, "an import only adds; `load` the files to change a name");
    }
}

void read_dividend(Reader& reader, const Instrument& instrument, Reading reading) {
    if (reading.statement == nullptr || is_blank(reader.text(dividend_column))) return;
    const Price dividend{reader.rounded_micros(dividend_column)};
    if (dividend < Price{}) {
        reader.fail(dividend_column, "it can't be negative");
    } else if (instrument.contract.kind == InstrumentKind::stock) {
        reading.statement->dividends[instrument.symbol] = dividend;
    } else if (dividend != Price{}) {
        reader.fail(dividend_column, "only a stock has one; give it in the stock's row");
    }
}

// An earlier release skipped this column, whatever it held.
std::uint8_t read_exchange_number(Reader& reader, Reading reading) {
    constexpr std::string_view role = "exchange:";
    const std::string_view text = reader.text(exchange_column);
    const auto index = text.starts_with(role)
                           ? parse_number<std::uint32_t>(text.substr(role.size()))
                           : std::nullopt;
    if (index && *index < exchanges_max) return *index + 1;
    if (!text.empty() && reading.is_strict()) {
        reader.fail(exchange_column, fmt::format("it names a node, from exchange:0 to exchange:{}",
                                                 exchanges_max - 1));
    }
    return 0;
}

InstrumentRow read_instrument(Reader& reader, Date today, Reading reading) {
    enum { symbol, kind, multiplier, price, scan_range, sector, underlying, strike, days, vol };
    static_assert(int{days} == days_column);
    InstrumentRow row{reader.line(),
                      {std::string(reader.text(symbol)), std::string(reader.text(sector))},
                      std::string(reader.text(underlying)),
                      !reader.empty(scan_range)};
    Contract& contract = row.instrument.contract;
    contract.kind = static_cast<InstrumentKind>(reader.choice(kind));
    contract.exchange_number = read_exchange_number(reader, reading);
    contract.multiplier = reader.number(multiplier);
    if (!contract.is_option() || row.has_scan_range)
        contract.scan_range = reader.fraction(scan_range);
    if (reading.has_later_terms()) {
        read_delivery(reader, row, reading);
        read_ending(reader, contract);
        read_carry(reader, row, reading);
    }
    if (reading.numbering == Numbering::by_name) read_grid(reader, row.instrument, reading);
    if (contract.is_option()) {
        contract.strike = reader.number(strike);
        read_expiry(reader, row.instrument, today, reading);
        contract.volatility = reader.fraction(vol);
        if (reading.statement != nullptr && !is_blank(reader.text(price))) {
            reading.statement->marks[row.instrument.symbol] = Price{reader.rounded_micros(price)};
            if (reader.number(price) < 0) reader.fail(price, "an option's can't be negative");
        }
        return row;
    }
    contract.opening_price = reader.mark(price);
    if (!row.underlying.empty() && row.underlying != row.instrument.symbol) {
        reader.fail(underlying, "for a stock or a future it must be empty or the symbol itself");
    }
    const bool has_expiry = !is_blank(reader.text(expiry_column));
    if (has_expiry && contract.kind == InstrumentKind::future && reading.has_later_terms()) {
        contract.has_last_day = true;
        read_expiry(reader, row.instrument, today, reading);
    }
    if (!reading.is_strict()) return row;
    if (has_expiry && contract.kind == InstrumentKind::stock) {
        reader.fail(expiry_column, "a stock has no expiry; mend the kind, or leave it empty");
    }
    if (contract.kind == InstrumentKind::stock && contract.opening_price < Price{}) {
        reader.fail(price, "a stock's can't be negative");
    }
    if (is_blank(row.instrument.sector)) {
        reader.fail(sector,
                    "it names no sector, and all such rows would offset each other as one; write "
                    "the sector, or the symbol for a sector of its own");
    }
    if (!is_blank(reader.text(strike)) && reader.number(strike) != 0) {
        reader.fail(strike, "only a call or a put has a strike; mend the kind, or leave it empty");
    }
    return row;
}

Result<InstrumentId> add_instrument(Reference& reference, InstrumentRow row) {
    Contract& contract = row.instrument.contract;
    if (contract.is_option()) {
        const auto id = reference.find_instrument(row.underlying);
        if (!id) return failure("the underlying '{}' is not a known symbol", row.underlying);
        contract.underlying = *id;
        // A future is its own forward.
        if (!row.has_yield && reference.contract(*id).kind == InstrumentKind::future)
            contract.carry_yield = contract.carry_rate;
        if ((contract.carry_rate != 0 || contract.carry_yield != 0) && !contract.pays_cash &&
            !reference.contract(*id).pays_cash) {
            return failure(
                "a carry_rate or carry_yield needs `cash` as the settlement; an option that is "
                "delivered may be exercised early, and be worth more");
        }
        if (!row.has_scan_range) contract.scan_range = reference.contract(*id).scan_range;
        if (row.instrument.sector.empty()) row.instrument.sector = reference.instrument(*id).sector;
    }
    return reference.add(std::move(row.instrument));
}

Result<> read_instruments(Reference& reference, const fs::path& file, Reading reading) {
    Reader reader(file,
                  {{"symbol", true, Holds::key},
                   {"kind", true, Holds::text, instrument_kinds},
                   {"multiplier", true, Holds::number},
                   {"price", true, Holds::number},
                   {"scan_range", true, Holds::number},
                   {"sector"},
                   {"underlying", false},
                   {"strike", false, Holds::number},
                   {"expiry_days", false, Holds::number},
                   {"volatility", false, Holds::number},
                   {"expiry", false},
                   {"business_date", false},
                   {"founding_order", false},
                   {"exchange_node", false},
                   {"settlement", false},
                   {"root", false},
                   {"deliverable", false, Holds::number},
                   {"contract_month", false},
                   {"settlement_time", false},
                   {"former_symbol", false},
                   {"ex_dividend", false, Holds::number},
                   {"carry_rate", false, Holds::number},
                   {"carry_yield", false, Holds::number},
                   {"tick", false, Holds::number},
                   {"market_collar", false, Holds::number}},
                  reading.scrutiny, reading.currency);
    const auto add = [&](InstrumentRow& row) {
        const std::uint64_t line = row.line;
        const auto added = add_instrument(reference, std::move(row));
        if (!added) reader.fail_row(line, added.error());
    };
    std::deque<InstrumentRow> rows;
    std::optional<std::string> first_date;
    while (reader.next()) {
        read_business_date(reader, reference, first_date, reading);
        rows.push_back(read_instrument(reader, reference.date(), reading));
        rows.back().rank = read_rank(reader, rank_column, reading);
        read_former_name(reader, former_column, rows.back().instrument.symbol, reading,
                         &Statement::former_symbols);
        read_dividend(reader, rows.back().instrument, reading);
        if (rows.size() > instruments_max) {
            reader.fail_row(reader.line(),
                            fmt::format("a cluster holds at most {} instruments", instruments_max));
        }
    }
    if (!reader.ok()) return reader.status();
    reading.note_dates(reader);
    const auto order = sorted_by(rows, [](const InstrumentRow& row) {
        return std::pair{row.rank, key_of(row.instrument)};
    });
    std::vector<InstrumentRow> waiting;
    for (InstrumentRow& row : order) {
        if (row.instrument.contract.is_option() && !reference.find_instrument(row.underlying)) {
            waiting.push_back(std::move(row));
        } else {
            add(row);
        }
    }
    for (InstrumentRow& row : waiting) add(row);
    return reader.status();
}

// Returns the accounts with no positions yet, each checked as if it were added to `reference`.
Result<Reference> read_accounts(Reference reference, const fs::path& file, Reading reading) {
    enum { name, desk, kind, equity, cancel, rank, former };
    Reader reader(file,
                  {{"account", true, Holds::key},
                   {"desk"},
                   {"kind", true, Holds::text, account_kinds},
                   {"equity", true, Holds::money},
                   {"cancel_on_deficit", false},
                   {"founding_order", false},
                   {"former_account", false}},
                  reading.scrutiny, reading.currency);
    std::deque<AccountRow> rows;
    while (reader.next()) {
        Account account{std::string(reader.text(name)), std::string(reader.text(desk))};
        account.kind = static_cast<AccountKind>(reader.choice(kind));
        account.equity = Money{reader.rounded_micros(equity)};
        account.cancel_on_deficit =
            reader.empty(cancel) ||
            reader.choice(cancel, {"yes", "no", "true", "false", "y", "n", "1", "0"}) % 2 == 0;
        if (reading.statement != nullptr && !reader.empty(cancel)) {
            reading.statement->with_cancel_on_deficit.insert(account.name);
        }
        read_former_name(reader, former, account.name, reading, &Statement::former_accounts);
        rows.push_back({reader.line(), read_rank(reader, rank, reading), std::move(account)});
        if (rows.size() > firm_accounts_max) {
            reader.fail_row(reader.line(),
                            fmt::format("a cluster holds at most {} accounts", firm_accounts_max));
        }
    }
    reading.note_dates(reader);
    const auto order = sorted_by(rows, [](const AccountRow& row) {
        return std::pair{row.rank, key_of(row.account)};
    });
    for (const AccountRow& row : order) {
        if (!reader.ok()) break;
        const auto added = reference.add(row.account);
        if (!added) reader.fail_row(row.line, added.error());
    }
    return reader.status().map([&] { return std::move(reference); });
}

// The sign alone says which way a position is. A side may repeat that, but can't overrule it, since
// a node of a cluster that was founded before sides were checked has to read the same files.
void check_side(Reader& reader, std::size_t column, Quantity quantity) {
    if (quantity == 0 || reader.empty(column)) return;
    const bool is_short =
        reader.choice(column, {"long", "short", "buy", "sell", "l", "s", "b", "sell short"}) % 2 !=
        0;
    if (is_short == (quantity < 0)) return;
    reader.fail(column, fmt::format("'{}' contradicts the quantity {}; a short is written as {}, "
                                    "and a long as {}",
                                    reader.text(column), quantity, -std::abs(quantity),
                                    std::abs(quantity)));
}

using PositionPlaces = boost::unordered_flat_map<std::pair<AccountId, InstrumentId>, std::size_t>;

// It adds the position if it is new. `places` has those beyond each account's first few.
Quantity& total_in(std::vector<Position>& positions, PositionPlaces::key_type key,
                   PositionPlaces& places) {
    constexpr std::size_t few = 32;
    for (Position& each : std::span(positions).first(std::min(positions.size(), few))) {
        if (each.instrument == key.second) return each.quantity;
    }
    std::size_t place = positions.size();
    if (place >= few) place = places.try_emplace(key, place).first->second;
    if (place == positions.size()) positions.push_back({.instrument = key.second});
    return positions[place].quantity;
}

// `added` holds the last accounts of `names`.
Result<> read_positions(const Reference& names, std::vector<Account>& added, const fs::path& file,
                        Reading reading) {
    enum { name, symbol, quantity, side };
    std::vector<Column> columns{{"account", true, Holds::key},
                                {"symbol", true, Holds::key},
                                {"quantity", true, Holds::number}};
    if (reading.is_strict()) columns.push_back({"side", false});
    Reader reader(file, std::move(columns), reading.scrutiny, reading.currency);
    const std::size_t first_added = names.accounts().size() - added.size();
    PositionPlaces places;
    while (reader.next()) {
        const auto account = names.find_account(reader.text(name));
        const auto instrument = names.find_instrument(reader.text(symbol));
        if (!account || raw(*account) < first_added) {
            reader.fail(name, fmt::format("'{}' is not in the accounts file", reader.text(name)));
            break;
        }
        if (!instrument) {
            reader.fail(symbol, fmt::format("'{}' is not a known symbol", reader.text(symbol)));
            break;
        }
        std::vector<Position>& positions = added[raw(*account) - first_added].positions;
        Quantity& total = total_in(positions, {*account, *instrument}, places);
        const Quantity lots = reader.integer(quantity, -position_max, position_max);
        if (reading.is_strict()) check_side(reader, side, lots);
        total += lots;
        if (std::abs(total) > position_max) {
            reader.fail(quantity, fmt::format("the rows add up to more than {}", position_max));
        }
        if (reading.statement == nullptr) continue;
        reading.statement->ending.add_row(reader.text(name), reader.text(symbol));
        if (total == 0) reading.statement->flat.emplace(reader.text(name), reader.text(symbol));
    }
    if (reading.statement != nullptr) reading.statement->ending.is_open = reader.ends_in(quantity);
    reading.note_dates(reader);
    return reader.status();
}

// The account's cash is its equity less what these are worth, and must be within cash_max.
Result<> check_worth(const Reference& reference, const Account& account, const fs::path& file) {
    double worth = 0;
    for (const Position& position : account.positions) {
        const Contract& contract = reference.contract(position.instrument);
        const double price = std::max(std::abs(to_double(contract.opening_price)), contract.strike);
        worth += std::abs(static_cast<double>(position.quantity)) * contract.multiplier * price;
    }
    const double worth_max = to_double(cash_max - money_max);
    if (worth <= worth_max) return {};
    return failure("{}: the positions of '{}' come to {:.3g}, and at most {:.0g} can be booked",
                   file.string(), account.name, worth, worth_max);
}

Result<> add_accounts(Reference& reference, const ReferenceFiles& files, Reading reading) {
    const auto names = read_accounts(reference, files.accounts, reading);
    if (!names) return tl::unexpected(names.error());
    std::vector<Account> added(names->accounts().begin() + std::ssize(reference.accounts()),
                               names->accounts().end());
    if (!files.positions.empty()) {
        if (auto read = read_positions(*names, added, files.positions, reading); !read) return read;
    }
    for (Account& account : added) {
        std::erase_if(account.positions, [](const Position& each) { return each.quantity == 0; });
        if (auto fits = check_worth(reference, account, files.positions); !fits) return fits;
        if (auto id = reference.add(account); !id) return tl::unexpected(id.error());
    }
    return {};
}

void write_delivery(Writer& writer, const Instrument& instrument) {
    const Contract& contract = instrument.contract;
    writer.text(contract.pays_cash ? "cash" : "");
    writer.text(contract.has_own_root ? instrument.sector : "");
    contract.is_option() ? writer.number(in_delivered_units(contract).multiplier) : writer.blank();
}

void write_ending(Writer& writer, const Contract& contract) {
    const auto month = contract.named_month();
    writer.text(month ? fmt::format("{}-{:02}", int{month->year()}, unsigned{month->month()}) : "");
    writer.text(contract.settles_at_open ? "open" : contract.settles_at_close ? "close" : "");
}

void write_carry(Writer& writer, const Contract& contract) {
    for (const std::uint16_t carry : {contract.carry_rate, contract.carry_yield})
        contract.is_option() ? writer.micros(std::lround(carry * Contract::carry_unit * 1e6))
                             : writer.blank();
}

void write_grid(Writer& writer, const Contract& contract) {
    contract.tick != TickSize::none ? writer.price(one_tick(contract.tick)) : writer.blank();
    contract.market_collar != 0
        ? writer.micros(price_near(collar_of(contract.market_collar, 0)).micros)
        : writer.blank();
}

void write_mark(Writer& writer, const std::string& symbol, const Marks& marks) {
    const auto mark = marks.find(symbol);
    mark != marks.end() ? writer.micros(mark->second.micros) : writer.blank();
}

Result<> write_instruments(const Reference& reference, const fs::path& file, bool ranked,
                           const Marks& marks) {
    std::vector<std::string_view> names{"symbol",      "underlying", "sector",     "kind",
                                        "multiplier",  "price",      "scan_range", "strike",
                                        "expiry_days", "volatility"};
    const Date today = reference.date();
    if (today != Date::unknown) names.insert(names.end(), {"expiry", "business_date"});
    if (ranked) names.emplace_back("founding_order");
    const bool has_exchanges = std::ranges::any_of(reference.instruments(), [](const auto& each) {
        return each.contract.exchange_number != 0;
    });
    if (has_exchanges) names.emplace_back("exchange_node");
    const bool has_delivery = std::ranges::any_of(reference.instruments(), [](const auto& each) {
        return each.contract.pays_cash || each.contract.has_own_root;
    });
    if (has_delivery) names.insert(names.end(), {"settlement", "root", "deliverable"});
    const bool has_ending = std::ranges::any_of(reference.instruments(), [](const auto& each) {
        const Contract& terms = each.contract;
        return terms.named_month() || terms.settles_at_open || terms.settles_at_close;
    });
    if (has_ending) names.insert(names.end(), {"contract_month", "settlement_time"});
    const bool has_carry = std::ranges::any_of(reference.instruments(), [](const auto& each) {
        return each.contract.carry_rate != 0 || each.contract.carry_yield != 0;
    });
    if (has_carry) names.insert(names.end(), {"carry_rate", "carry_yield"});
    const bool has_grids = std::ranges::any_of(reference.instruments(), [](const auto& each) {
        return each.contract.tick != TickSize::none || each.contract.market_collar != 0;
    });
    if (has_grids) names.insert(names.end(), {"tick", "market_collar"});
    Writer writer(file, names);
    std::int64_t rank = 0;
    for (const Instrument& instrument : reference.instruments()) {
        const Contract& contract = instrument.contract;
        // A load must not take it for one that trades for another day.
        const bool has_ended = awaits_settlement(contract) && today != Date::unknown;
        writer.text(instrument.symbol)
            .text(reference.symbol(contract.underlying))
            .text(contract.has_own_root ? "" : instrument.sector)
            .text(word_for(contract.kind))
            .number(contract.multiplier);
        if (contract.is_option()) {
            write_mark(writer, instrument.symbol, marks);
            writer.number(contract.scan_range).number(contract.strike);
            has_ended ? writer.blank() : writer.number(contract.expiry_days);
            writer.number(contract.volatility);
        } else {
            writer.micros(contract.opening_price.micros).number(contract.scan_range);
            writer.blank().blank().blank();
        }
        if (today != Date::unknown) {
            const auto days = static_cast<std::int32_t>(contract.expiry_days);
            const bool is_dated =
                (contract.is_option() || contract.has_last_day) && days == contract.expiry_days;
            writer.text(is_dated ? date_text(today + (has_ended ? -1 : days)) : "")
                .text(date_text(today));
        }
        if (ranked) writer.integer(rank++);
        if (has_exchanges) {
            const int number = contract.exchange_number;
            writer.text(number == 0 ? "" : fmt::format("exchange:{}", number - 1));
        }
        if (has_delivery) write_delivery(writer, instrument);
        if (has_ending) write_ending(writer, contract);
        if (has_carry) write_carry(writer, contract);
        if (has_grids) write_grid(writer, contract);
        writer.end_row();
    }
    return writer.finish();
}

Result<> write_accounts(const Reference& reference, const fs::path& file, bool ranked) {
    std::vector<std::string_view> names{"account", "desk", "kind", "equity", "cancel_on_deficit"};
    if (ranked) names.emplace_back("founding_order");
    Writer writer(file, names);
    std::int64_t rank = 0;
    for (const Account& account : reference.accounts()) {
        writer.text(account.name).text(account.desk).text(account_kinds.begin()[raw(account.kind)]);
        writer.micros(account.equity.micros).text(account.cancel_on_deficit ? "yes" : "no");
        if (ranked) writer.integer(rank++);
        writer.end_row();
    }
    return writer.finish();
}

Result<> write_positions(const Reference& reference, const fs::path& file) {
    Writer writer(file, {"account", "symbol", "quantity"});
    for (const Account& account : reference.accounts()) {
        for (const Position& position : account.positions) {
            writer.text(account.name).text(reference.symbol(position.instrument));
            writer.integer(position.quantity).end_row();
        }
    }
    return writer.finish();
}

Result<Reference> extend(Reference base, const ReferenceFiles& files, Reading reading) {
    if (files.accounts.empty() && !files.positions.empty()) {
        return failure("{}: positions can be added only with their accounts",
                       files.positions.string());
    }
    Result<> read;
    if (!files.instruments.empty()) read = read_instruments(base, files.instruments, reading);
    if (read && !files.accounts.empty()) read = add_accounts(base, files, reading);
    return read.map([&] { return std::move(base); });
}

Result<Reference> load(const fs::path& folder, Reading reading) {
    const ReferenceFiles files{
        find_table(folder, "instruments").value_or(folder / "instruments.csv"),
        find_table(folder, "accounts").value_or(folder / "accounts.csv"),
        find_table(folder, "positions").value_or(fs::path{})};
    reading.founds = true;
    auto reference = extend({}, files, reading);
    if (reference && reference->instruments().empty()) {
        return failure("{}: it lists no instruments", files.instruments.string());
    }
    if (reference && reference->accounts().empty()) {
        return failure("{}: it lists no accounts", files.accounts.string());
    }
    return reference;
}

// All rows agree, so the first of each file will do.
Currency currency_of(const fs::path& folder) {
    Currency currency;
    for (const auto& [table, key] :
         {std::pair{"instruments", "symbol"}, {"accounts", "account"}, {"positions", "account"}}) {
        if (const auto file = find_table(folder, table)) {
            std::ignore = Reader(*file, {{key}}, Scrutiny::full, &currency).next();
        }
    }
    return currency;
}

}  // namespace

Result<Reference> extend_reference(Reference base, const ReferenceFiles& files,
                                   const fs::path& founding_folder) {
    Currency currency = founding_folder.empty() ? Currency{} : currency_of(founding_folder);
    return extend(std::move(base), files,
                  {.currency = currency.name.empty() ? nullptr : &currency});
}

Result<Statement> read_statement(const fs::path& folder, Date day,
                                 const fs::path& founding_folder) {
    const auto table = [&](const std::string& name) {
        return find_table(folder, name).value_or(folder / (name + ".csv"));
    };
    Currency currency = founding_folder.empty() ? Currency{} : currency_of(founding_folder);
    Statement statement;
    statement.firm.set_date(day);
    auto firm = check_reference_folder(folder).and_then([&] {
        return extend(
            statement.firm, {table("instruments"), table("accounts"), table("positions")},
            {.currency = currency.name.empty() ? nullptr : &currency, .statement = &statement});
    });
    if (!firm) return tl::unexpected(firm.error());
    statement.firm = std::move(*firm);
    return statement;
}

bool has_compact_date(const fs::path& folder) {
    const auto file = find_table(folder, "instruments");
    if (!file) return false;
    Reader reader(*file, {{"symbol"}, {"business_date", false}}, Scrutiny::waived);
    return reader.next() && read_date(reader.text(1)) && !parse_date(reader.text(1));
}

bool has_grid_columns(const fs::path& folder) {
    const auto file = find_table(folder, "instruments");
    if (!file) return false;
    Reader reader(*file, {{"symbol"}, {"tick", false}, {"market_collar", false}}, Scrutiny::waived);
    while (reader.next()) {
        if (!reader.empty(1) || !reader.empty(2)) return true;
    }
    return false;
}

Result<Reference> load_new_reference(const fs::path& folder) {
    Currency currency;
    return check_reference_folder(folder).and_then(
        [&] { return load(folder, {.scrutiny = Scrutiny::founding, .currency = &currency}); });
}

Result<Reference> load_reference(const fs::path& folder, Numbering numbering) {
    return load(folder, {.scrutiny = Scrutiny::waived, .numbering = numbering});
}

Result<> write_reference(const Reference& reference, const fs::path& folder, bool keeps_ids,
                         const Marks& marks) {
    std::error_code error;
    fs::create_directories(folder, error);
    if (error) return failure("{}: can't create it: {}", folder.string(), error.message());
    return write_instruments(reference, folder / "instruments.csv",
                             keeps_ids && !is_by_name(reference.instruments()), marks)
        .and_then([&] {
            return write_accounts(reference, folder / "accounts.csv",
                                  keeps_ids && !is_by_name(reference.accounts()));
        })
        .and_then([&] { return write_positions(reference, folder / "positions.csv"); });
}

std::string_view word_for(InstrumentKind kind) { return instrument_kinds.begin()[raw(kind)]; }

}  // namespace headroom::csv
