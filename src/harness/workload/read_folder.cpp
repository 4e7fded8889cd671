#include "venue/script.h"
#include "workload/folder.h"

namespace headroom::workload {
namespace {

constexpr std::int64_t time_us_max = 7 * 86'400'000'000;

// The gateway judges quantities, not the reader. One too large to store stays too large to pass.
std::int32_t read_quantity(csv::Reader& rows, std::size_t column) {
    const std::string_view text = rows.text(column);
    if (text.size() > 18 && text.find_first_not_of("0123456789") == std::string_view::npos) {
        return INT32_MAX;
    }
    return static_cast<std::int32_t>(
        std::clamp<std::int64_t>(rows.integer(column), INT32_MIN, INT32_MAX));
}

namespace column {
enum : std::size_t {
    time,
    gateway,
    account,
    symbol,
    side,
    quantity,
    price,
    life,
    fill,
    retries,
    handle,
    amend,
    legs_before,
    legs_after
};
}

ScheduledOrder read_order(csv::Reader& rows, const Reference& reference, std::int64_t& last_us) {
    const auto optional = [&](std::size_t which, std::int64_t max) {
        return rows.empty(which) ? 0 : rows.integer(which, 0, max);
    };
    ScheduledOrder order{.time_us = read_time(rows, column::time, last_us)};
    order.account = reference.find_account(rows.text(column::account)).value_or(unknown_account);
    order.instrument =
        reference.find_instrument(rows.text(column::symbol)).value_or(unknown_instrument);
    order.side = static_cast<Side>(rows.choice(column::side, {"buy", "sell"}));
    order.quantity = read_quantity(rows, column::quantity);
    if (!rows.empty(column::price)) order.price = {rows.micros(column::price)};
    const Quantity filled = std::min(optional(column::fill, INT64_MAX), order_quantity_max);
    order.venue_data = venue::fill_after(rows.integer(column::life, 0), filled);
    order.retries = optional(column::retries, 100);
    order.handle = optional(column::handle, UINT16_MAX);
    order.amends = optional(column::amend, 1) != 0;
    order.legs_before = optional(column::legs_before, legs_max - 1);
    order.legs_after = optional(column::legs_after, legs_max - 1);
    if (order.amends && order.handle == 0) rows.fail(column::amend, "an amend needs a handle");
    return order;
}

}  // namespace

std::int64_t read_time(csv::Reader& rows, std::size_t column, std::int64_t& last_us) {
    const std::int64_t time_us = rows.integer(column, 0, time_us_max);
    if (time_us < last_us) {
        rows.fail(column, fmt::format("times must ascend, but {} follows {}", time_us, last_us));
    }
    return last_us = time_us;
}

Result<std::string> read_orders(const std::filesystem::path& folder, const Reference& reference,
                                const OrderSink& sink) {
    const auto file = csv::find_table(folder, "orders");
    if (!file) return failure("{} has no orders.csv", folder.string());
    csv::Reader rows(*file, {{"time_us", true, csv::Holds::number},
                             {"gateway"},
                             {"account"},
                             {"symbol"},
                             {"side"},
                             {"quantity", true, csv::Holds::number},
                             {"price", true, csv::Holds::number},
                             {"life_us"},
                             {"fill_quantity"},
                             {"retries", false},
                             {"handle", false},
                             {"amend", false},
                             {"legs_before", false},
                             {"legs_after", false}});
    std::int64_t last_us = 0;
    std::uint64_t strangers = 0;
    std::uint64_t first_stranger_line = 0;
    while (rows.next()) {
        const ScheduledOrder order = read_order(rows, reference, last_us);
        const auto gateway =
            static_cast<std::uint32_t>(rows.integer(column::gateway, 0, UINT32_MAX));
        if (!rows.ok()) break;
        if (order.account == unknown_account || order.instrument == unknown_instrument) {
            if (strangers++ == 0) first_stranger_line = rows.line();
        }
        sink(gateway, order);
    }
    return rows.status().map([&] {
        if (strangers == 0) return std::string();
        return fmt::format("{}, line {}: unknown account or symbol; {} such orders will be blocked",
                           file->string(), first_stranger_line, strangers);
    });
}

Result<> read_ticks(const std::filesystem::path& folder, const Reference& reference,
                    const TickSink& sink) {
    const auto file = csv::find_table(folder, "ticks");
    if (!file) return {};
    enum : std::size_t { time, symbol, price, volatility };
    csv::Reader rows(*file, {{"time_us", true, csv::Holds::number},
                             {"symbol"},
                             {"price", true, csv::Holds::number},
                             {"volatility", false, csv::Holds::number}});
    std::int64_t last_us = 0;
    while (rows.next()) {
        const auto underlying = reference.find_instrument(rows.text(symbol));
        const bool is_option = underlying && reference.contract(*underlying).is_option();
        const bool is_volatility = is_option && !rows.empty(volatility);
        ScheduledTick tick{.time_us = read_time(rows, time, last_us),
                           .price = {rows.micros(is_volatility ? volatility : price)}};
        if (!underlying || is_option != is_volatility) {
            rows.fail(symbol, fmt::format("'{}' is not a stock or a future of instruments.csv",
                                          rows.text(symbol)));
        } else if (is_volatility && tick.price <= Price{}) {
            rows.fail(volatility, "must be above zero");
        } else if (rows.ok()) {
            tick.underlying = *underlying;
            sink(tick);
        }
    }
    return rows.status();
}

}  // namespace headroom::workload
