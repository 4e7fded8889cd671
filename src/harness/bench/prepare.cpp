#include "bench/prepare.h"

#include <fstream>

#include "base/parallel.h"
#include "csv/reference_files.h"
#include "csv/table_files.h"
#include "workload/folder.h"
#include "workload/generator.h"

namespace headroom::bench {
namespace {

using workload::ScheduledOrder;
using workload::ScheduledTick;

constexpr NodeId feed{Role::feed, 0};

// Counts one node's rows, and writes them if it has a file.
class alignas(64) ScheduleWriter {
public:
    explicit ScheduleWriter(Path file) : file_(std::move(file)) {}

    template <class Row>
    void append(const Row& row, std::uint64_t plays = 1) {
        plays_ += plays;
        last_us_ = row.time_us;
        if (file_.empty()) return;
        wire::put(pending_, row);
        if (pending_.size() >= batch_bytes) flush();
    }

    Result<> finish() {
        if (!file_.empty()) flush();
        return error_ == 0
                   ? Result<>()
                   : failure("{}: {}", file_.string(), std::generic_category().message(error_));
    }

    [[nodiscard]] std::uint64_t plays() const { return plays_; }
    [[nodiscard]] std::int64_t last_us() const { return last_us_; }

private:
    static constexpr std::size_t batch_bytes = 1 << 18;

    // The file is not held open, since there may be more gateways than descriptors.
    void flush() {
        std::ofstream out(file_, std::ios::binary | std::exchange(mode_, std::ios::app));
        out.write(reinterpret_cast<const char*>(pending_.data()), std::ssize(pending_));
        out.close();
        if (!out) error_ = errno != 0 ? errno : EIO;
        pending_.clear();
    }

    Path file_;
    std::ios::openmode mode_ = std::ios::trunc;
    Buffer pending_;
    std::uint64_t plays_ = 0;
    std::int64_t last_us_ = 0;
    int error_ = 0;
};

class Schedules {
public:
    Schedules(const Stage* stage, NodeFilter only, std::uint32_t gateways)
        : stage_(stage),
          only_(std::move(only)),
          ticks_(writes(feed) ? stage->ticks_file() : Path()) {
        add_gateways(std::max(gateways, 1U));
    }

    [[nodiscard]] bool wants(NodeId node) const { return !only_ || only_(node); }
    [[nodiscard]] bool writes(NodeId node) const { return stage_ != nullptr && wants(node); }

    // Threads may call these at once for different nodes, if the gateways were known in advance.
    void add(const ScheduledTick& tick) { ticks_.append(tick); }
    void add(std::uint32_t gateway, const ScheduledOrder& order) {
        add_gateways(gateway + 1);
        orders_[gateway].append(order, 1 + order.retries);
    }

    Result<> finish(Prepared& prepared) {
        Result<> written = ticks_.finish();
        prepared.length_us = std::max(prepared.length_us, ticks_.last_us() + 1);
        for (ScheduleWriter& orders : orders_) {
            if (written) written = orders.finish();
            prepared.orders_by_gateway.push_back(orders.plays());
            prepared.length_us = std::max(prepared.length_us, orders.last_us() + 1);
        }
        return written;
    }

private:
    void add_gateways(std::uint32_t count) {
        for (std::uint32_t gateway = orders_.size(); gateway < count; ++gateway) {
            orders_.emplace_back(writes({Role::gateway, gateway}) ? stage_->orders_file(gateway)
                                                                  : Path());
        }
    }

    const Stage* stage_;
    NodeFilter only_;
    ScheduleWriter ticks_;
    std::vector<ScheduleWriter> orders_;
};

Result<Prepared> generate(const workload::Recipe& recipe, Schedules& schedules) {
    if (auto valid = validate(recipe); !valid) return tl::unexpected(valid.error());
    const workload::Generator generator(recipe);
    on_all_cores(recipe.gateways + 1, [&](std::uint32_t task) {
        if (task == 0 && schedules.writes(feed)) {
            generator.ticks([&](const ScheduledTick& tick) { schedules.add(tick); });
        } else if (task != 0 && schedules.wants({Role::gateway, task - 1})) {
            generator.orders(task - 1, [&](std::uint32_t gateway, const ScheduledOrder& order) {
                schedules.add(gateway, order);
            });
        }
    });
    return Prepared{.reference = generator.reference(),
                    .faults = draw_faults(recipe),
                    .length_us = recipe.length_us(),
                    .has_spreads = recipe.kind == workload::Kind::spreads};
}

Result<Prepared> load(const Source& source, Schedules& schedules) {
    auto reference = csv::check_workload_folder(source.name, source.faults_file).and_then([&] {
        return csv::load_new_reference(source.name);
    });
    if (!reference) return tl::unexpected(reference.error());
    Prepared prepared{.reference = std::move(*reference)};

    Result<> ticks;
    std::jthread tick_reader([&] {
        ticks = workload::read_ticks(source.name, prepared.reference,
                                     [&](const ScheduledTick& tick) { schedules.add(tick); });
    });
    const std::uint32_t gateways = source.gateways != 0 ? source.gateways : gateways_max;
    const auto remark = workload::read_orders(
        source.name, prepared.reference, [&](std::uint32_t gateway, const ScheduledOrder& order) {
            prepared.has_spreads = prepared.has_spreads || order.legs_after != 0;
            schedules.add(gateway % gateways, order);
        });
    tick_reader.join();
    if (!remark) return tl::unexpected(remark.error());
    if (!ticks) return tl::unexpected(ticks.error());
    prepared.remark = *remark;
    return prepared;
}

// A row of orders.csv takes about 50 bytes and one of ticks.csv 25, or a quarter of that packed.
double rows_in(const Path& folder, std::string_view table, double row_bytes) {
    const auto file = csv::find_table(folder, table);
    if (!file) return 0;
    const auto bytes = static_cast<double>(std::filesystem::file_size(*file));
    return bytes / row_bytes * (file->extension() == ".zst" ? 4 : 1);
}

}  // namespace

std::uint64_t Prepared::orders() const {
    return std::accumulate(orders_by_gateway.begin(), orders_by_gateway.end(), std::uint64_t{0});
}

std::uint64_t bulk_bytes(const Source& source) {
    constexpr double order_bytes = 240;
    constexpr double tick_bytes = 48;
    constexpr double gateway_bytes = 40e6;
    constexpr double account_bytes =
        4000;  // With its instruments, and three traces of its opening.
    const auto& recipe = source.recipe;
    const double orders =
        recipe ? recipe->orders_per_s * recipe->seconds : rows_in(source.name, "orders", 50);
    const double ticks =
        recipe ? recipe->ticks_per_s * recipe->seconds : rows_in(source.name, "ticks", 25);
    return static_cast<std::uint64_t>(orders * order_bytes + ticks * tick_bytes +
                                      (recipe ? recipe->accounts * account_bytes : 0) +
                                      std::max(source.gateways, 4U) * gateway_bytes);
}

Result<Prepared> prepare(const Source& source, const Stage* stage, const NodeFilter& only) {
    Path faults_file = source.faults_file;
    if (faults_file.empty() && !source.recipe) {
        faults_file = csv::find_table(source.name, "faults").value_or(Path());
    }
    Result<std::vector<workload::Fault>> faults;
    if (!faults_file.empty()) faults = workload::read_faults(faults_file, source.has_adapters);
    if (!faults) return tl::unexpected(faults.error());

    Schedules schedules(stage, only, source.gateways);
    auto prepared = source.recipe ? generate(*source.recipe, schedules) : load(source, schedules);
    if (!prepared) return prepared;
    if (!faults_file.empty()) prepared->faults = std::move(*faults);
    if (auto written = schedules.finish(*prepared); !written)
        return tl::unexpected(written.error());
    return prepared;
}

}  // namespace headroom::bench
