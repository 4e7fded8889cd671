#include "workload/need.h"

#include "base/parallel.h"
#include "model/run.h"
#include "venue/script.h"

namespace headroom::workload {
namespace {

constexpr std::int64_t sample_gap_us = 10'000;

}  // namespace

LossTable::LossTable(const Reference& reference, std::span<const Price> prices)
    : rows_(reference.instruments().size()) {
    const model::Scenarios scenarios(model::tabulated_series);
    on_all_cores(rows_.size(), [&](std::size_t id) {
        const Contract& contract = reference.instruments()[id].contract;
        const Price price = prices[raw(contract.underlying)];
        const double value = model::value_of(contract, price);
        model::ByCell by_cell;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            const model::Pricer pricer(contract, price, model::shock_of(cell));
            by_cell[cell] = contract.multiplier * (value - pricer.at().value);
        }
        Row& row = rows_[id];
        std::ranges::transform(scenarios.cells_of(contract.underlying, contract.sector),
                               row.losses.begin(),
                               [&](model::Cell cell) { return static_cast<float>(by_cell[cell]); });
        row.most = std::ranges::max(row.losses);
        row.least = std::ranges::min(row.losses);
        row.multiplier = contract.multiplier;
    });
}

void Losses::hold(const LossTable::Row& row, double lots) {
    for (std::size_t scenario = 0; scenario < padded_scenarios; ++scenario) {
        by_scenario_[scenario] += lots * row.losses[scenario];
    }
}

void Losses::open(const LossTable::Row& row, double lots, double locked, double weight) {
    const double half = weight / 2;
    for (std::size_t scenario = 0; scenario < padded_scenarios; ++scenario) {
        const double loss = lots * row.losses[scenario] + locked;
        by_scenario_[scenario] += half * (loss + std::abs(loss));  // Or zero, with no branch.
    }
}

// In lanes, so that one comparison need not wait for the last.
double Losses::worst() const {
    std::array<double, 8> lanes{};
    for (std::size_t first = 0; first < padded_scenarios; first += lanes.size()) {
        for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
            lanes[lane] = std::max(lanes[lane], by_scenario_[first + lane]);
        }
    }
    return std::ranges::max(lanes);
}

Need::Need(const LossTable& table, std::span<const Position> positions) : table_(table) {
    for (const Position& position : positions) {
        losses_.hold(table[position.instrument], static_cast<double>(position.quantity));
    }
    opening_margin_ = losses_.worst();
}

// A fill loses no more than its order could, so this never raises the need.
void Need::end_orders(std::int64_t time_us) {
    for (; !open_.empty() && open_.top().ends_us <= time_us; open_.pop()) {
        const Open& order = open_.top();
        const LossTable::Row& row = table_[order.instrument];
        losses_.open(row, order.lots, order.locked, -order.weight);
        if (order.filled == 0) continue;
        losses_.hold(row, double{order.weight * order.filled} * order.lots);
        paid_ += order.weight * order.filled * order.locked;
    }
}

void Need::end_amended(std::uint16_t handle, std::int64_t time_us) {
    Open order = by_handle_[handle];
    if (order.ends_us <= time_us) return;
    losses_.open(table_[order.instrument], order.lots, order.locked, -1);
    order.weight = -1;
    open_.push(order);
}

double Need::measure() { return at_most_ = losses_.worst() + paid_ - opening_margin_; }

void Need::add(const ScheduledOrder& order, double value) {
    if (next_sample_us_ <= order.time_us) {
        const std::int64_t due = (order.time_us - next_sample_us_) / sample_gap_us + 1;
        next_sample_us_ += due * sample_gap_us;
        end_orders(next_sample_us_ - sample_gap_us);
        sampled_ += static_cast<double>(due) * measure();
        samples_ += static_cast<double>(due);
    }
    end_orders(order.time_us);
    if (order.amends) end_amended(order.handle, order.time_us);

    const LossTable::Row& row = table_[order.instrument];
    const venue::Script script = venue::unpack(order.venue_data);
    const auto lots = static_cast<std::int32_t>(signed_quantity(order.side, order.quantity));
    const double over = order.price == market_price ? 0 : to_double(order.price) - value;
    const auto locked = static_cast<float>(std::max(0.0, over * lots * row.multiplier));
    const Open entry{order.time_us + script.life_us, order.instrument, lots,
                     static_cast<float>(script.fill_quantity) / static_cast<float>(order.quantity),
                     locked};
    open_.push(entry);
    if (order.handle != 0) by_handle_[order.handle] = entry;
    losses_.open(row, lots, locked);
    at_most_ += lots * (lots > 0 ? row.most : row.least) + locked;
    if (at_most_ > most_) most_ = std::max(most_, measure());
}

}  // namespace headroom::workload
