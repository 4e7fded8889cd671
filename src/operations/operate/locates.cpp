#include "operate/locates.h"

#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "csv/dates.h"
#include "csv/reader.h"
#include "operate/calendar.h"
#include "operate/words.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

Result<LocateRow> row_for(const Reference& reference, std::string_view account,
                          std::string_view symbol, Quantity shares) {
    const auto stock = reference.find_instrument(symbol);
    if (!stock || reference.contract(*stock).kind != InstrumentKind::stock)
        return failure("there is no stock '{}'", symbol);
    if (account == "*") {
        if (shares == 0 || shares == easy_to_borrow) return LocateRow{any_account, *stock, shares};
        return failure("for every account, the quantity must be any or 0");
    }
    const auto place = reference.find_account(account);
    if (!place) return failure("there is no account '{}'", account);
    return LocateRow{reference.full_id_at(*place), *stock, shares};
}

// The next day's may come before its load. With no business date the clock stands in, and at
// midnight in UTC America has yet to end its day.
Result<> check_dates(const csv::Reader& reader, Date business_date) {
    constexpr std::int32_t night_days_max = 5;
    constexpr std::int64_t west_of_utc_ns = std::chrono::hours(6) / 1ns;
    const bool is_dated = business_date != Date::unknown;
    const Date today = is_dated ? business_date : date_at(runtime::wall_ns() - west_of_utc_ns);
    const auto fits = [&](Date date) {
        return date - today >= 0 && date - today <= night_days_max;
    };
    for (const std::string& text : reader.other_dates()) {
        const std::vector<Date> readings = csv::readings_of(text);
        if (readings.empty())
            return failure("the locates are dated '{}'; write that like 2027-03-19", text);
        if (std::ranges::none_of(readings, fits))
            return failure("the locates are dated {}, and {} is {}", text,
                           is_dated ? "the business date" : "today", date_text(today));
    }
    return {};
}

Result<std::vector<LocateRow>> read_file(const config::Path& path, const Reference& reference) {
    enum Column : std::uint8_t { account, symbol, quantity };
    csv::Reader reader(path, {{"account", true, csv::Holds::key},
                              {"symbol", true, csv::Holds::key},
                              {"quantity", true, csv::Holds::number}});
    std::vector<LocateRow> rows;
    std::set<std::pair<AccountId, InstrumentId>> seen;
    while (reader.next()) {
        const Quantity shares = boost::iequals(reader.text(quantity), "any")
                                    ? easy_to_borrow
                                    : reader.integer(quantity, 0, order_quantity_max);
        const auto row = row_for(reference, reader.text(account), reader.text(symbol), shares);
        if (!row) {
            reader.fail_row(reader.line(), row.error());
        } else if (!seen.emplace(row->account, row->instrument).second) {
            reader.fail_row(reader.line(), "an earlier row has the same account and symbol");
        } else {
            rows.push_back(*row);
        }
    }
    return reader.status().and_then([&] { return check_dates(reader, reference.date()); }).map([&] {
        return std::move(rows);
    });
}

Locate in_words(const LocateRow& row, const Reference& reference) {
    return {row.account == any_account ? "*" : recorded_name(reference, row.account),
            symbol_of(reference, row.instrument),
            row.located == easy_to_borrow ? "any" : std::to_string(row.located), row.sold};
}

}  // namespace

void read_locates(Fields& fields, const Request& request, const Reference& reference,
                  Command& command) {
    const auto from_fields = [&] {
        const std::string account = fields.text("account");
        const std::string symbol = fields.text("symbol");
        const Quantity shares = fields.take_if("shares", "any")
                                    ? easy_to_borrow
                                    : fields.count("shares", order_quantity_max);
        return row_for(reference, account, symbol, shares).map([](const LocateRow& row) {
            return std::vector{row};
        });
    };
    const auto rows =
        request.paths.empty() ? from_fields() : read_file(request.paths.begin()->second, reference);
    if (!rows) return fields.fail(rows.error());
    if (rows->empty()) return fields.fail("the file has no locates");
    command.kind = CommandKind::locate;
    command.scope = Scope::firm;
    command.body = wire::encode(*rows);
    command.amount = digest_of(std::string(command.body.begin(), command.body.end()));
    command.desk = fmt::format("load {} locates", rows->size());
    if (rows->size() != 1) return;
    const Locate one = in_words(rows->front(), reference);
    command.desk = fmt::format("locate {} {} for {}", one.located, one.symbol, one.account);
}

// Every shard has those that are for every account.
Result<std::vector<Locate>> list_locates(Session& session, Duration timeout) {
    if (auto fresh = session.refresh(timeout); !fresh) return tl::unexpected(fresh.error());
    std::vector<Locate> all;
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        const auto reply = session.look({.shard = shard, .brief = 1, .with_locates = 1}, timeout);
        if (!reply) return tl::unexpected(reply.error());
        for (const LocateRow& row : reply->message.locates) {
            if ((row.located != 0 || row.sold != 0) && (row.account != any_account || shard == 0))
                all.push_back(in_words(row, *session.reference()));
        }
    }
    return all;
}

}  // namespace headroom::operate
