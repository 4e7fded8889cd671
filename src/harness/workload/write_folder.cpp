#include <queue>

#include "base/parallel.h"
#include "csv/reference_files.h"
#include "csv/writer.h"
#include "protocol/names.h"
#include "venue/script.h"
#include "workload/faults.h"
#include "workload/folder.h"
#include "workload/generator.h"

namespace headroom::workload {
namespace {

// All gateways' orders, merged by time.
void merge_orders(const Generator& generator, const OrderSink& sink) {
    std::vector<std::deque<ScheduledOrder>> queues(generator.recipe().gateways);
    on_all_cores(queues.size(), [&](std::size_t index) {
        generator.orders(index, [&](std::uint32_t gateway, const ScheduledOrder& order) {
            queues[gateway].push_back(order);
        });
    });
    using Head = std::pair<std::int64_t, std::uint32_t>;
    std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
    const auto offer = [&](std::uint32_t gateway) {
        if (!queues[gateway].empty()) heads.emplace(queues[gateway].front().time_us, gateway);
    };
    for (std::uint32_t gateway = 0; gateway < queues.size(); ++gateway) offer(gateway);
    while (!heads.empty()) {
        const std::uint32_t gateway = heads.top().second;
        heads.pop();
        sink(gateway, queues[gateway].front());
        queues[gateway].pop_front();
        offer(gateway);
    }
}

Result<> write_orders(const Generator& generator, const std::filesystem::path& file) {
    const Reference& reference = generator.reference();
    std::vector<std::string_view> columns{"time_us",  "gateway", "account", "symbol",       "side",
                                          "quantity", "price",   "life_us", "fill_quantity"};
    const bool has_amends = generator.recipe().kind == Kind::full;
    if (has_amends) columns.insert(columns.end(), {"handle", "amend"});
    const bool has_legs = generator.recipe().kind == Kind::spreads;
    if (has_legs) columns.insert(columns.end(), {"legs_before", "legs_after"});
    csv::Writer rows(file, columns);
    merge_orders(generator, [&](std::uint32_t gateway, const ScheduledOrder& order) {
        const venue::Script script = venue::unpack(order.venue_data);
        rows.integer(order.time_us).integer(gateway).text(reference.account(order.account).name);
        rows.text(reference.symbol(order.instrument));
        rows.text(side_name(order.side)).integer(order.quantity);
        order.price == market_price ? rows.blank() : rows.micros(order.price.micros);
        rows.integer(script.life_us).integer(script.fill_quantity);
        if (has_amends) rows.integer(order.handle).integer(order.amends ? 1 : 0);
        if (has_legs) rows.integer(order.legs_before).integer(order.legs_after);
        rows.end_row();
    });
    return rows.finish();
}

Result<> write_ticks(const Generator& generator, const std::filesystem::path& file) {
    const Reference& reference = generator.reference();
    std::vector<std::string_view> columns{"time_us", "symbol", "price"};
    const bool has_volatilities = generator.recipe().kind == Kind::hostile;
    if (has_volatilities) columns.emplace_back("volatility");
    csv::Writer rows(file, columns);
    generator.ticks([&](const ScheduledTick& tick) {
        rows.integer(tick.time_us).text(reference.symbol(tick.underlying));
        const bool is_option = reference.contract(tick.underlying).is_option();
        if (is_option) rows.blank();
        rows.micros(tick.price.micros);
        if (has_volatilities && !is_option) rows.blank();
        rows.end_row();
    });
    return rows.finish();
}

}  // namespace

Result<> write_folder(const Recipe& recipe, const std::filesystem::path& folder,
                      Contents contents) {
    for (const char* table :
         {"instruments", "accounts", "positions", "orders", "ticks", "faults"}) {
        if (const auto file = csv::find_table(folder, table)) {
            return failure("{} exists already; name an empty folder", file->string());
        }
    }
    std::error_code error;
    std::filesystem::create_directories(folder, error);
    if (error) return failure("{}: {}", folder.string(), error.message());

    const Generator generator(recipe);
    if (contents == Contents::reference_only) {
        return csv::write_reference(generator.reference(), folder);
    }
    const std::string ending = contents == Contents::compressed ? ".csv.zst" : ".csv";
    const std::vector<Fault> faults = draw_faults(recipe);
    return csv::write_reference(generator.reference(), folder)
        .and_then([&] { return write_orders(generator, folder / ("orders" + ending)); })
        .and_then([&] { return write_ticks(generator, folder / ("ticks" + ending)); })
        .and_then([&] {
            return faults.empty() ? Result<>() : write_faults(faults, folder / "faults.csv");
        });
}

}  // namespace headroom::workload
