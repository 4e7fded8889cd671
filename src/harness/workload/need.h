// The margin that an account's orders really need, worked out from the model's scenarios. It owes
// nothing to the product's charges, so a workload sized by it favours no way of counting them.
#pragma once

#include <queue>
#include <span>
#include <unordered_map>

#include "model/scenarios.h"
#include "workload/schedule.h"

namespace headroom::workload {

// Whole vector registers. The spare scenarios move nothing.
inline constexpr std::size_t padded_scenarios = (model::scenario_count + 15) / 16 * 16;

// What one bought lot of each instrument loses in each scenario.
class LossTable {
public:
    struct Row {
        std::array<float, padded_scenarios> losses{};
        double most = 0;   // Of the losses.
        double least = 0;  // The same. A sold lot's worst loss is minus this.
        double multiplier = 1;
    };

    // `prices` has each underlying's, by instrument id.
    LossTable(const Reference& reference, std::span<const Price> prices);

    const Row& operator[](InstrumentId instrument) const { return rows_[raw(instrument)]; }

private:
    std::vector<Row> rows_;
};

// An account's loss in each scenario, however its open orders fill. Lots are negative for a sale.
class Losses {
public:
    // Holdings and fills net.
    void hold(const LossTable::Row& row, double lots);
    // An open order counts only where it loses. `locked` is what its price loses against the
    // market. A `weight` of -1 takes the order out again.
    void open(const LossTable::Row& row, double lots, double locked, double weight = 1);
    [[nodiscard]] double worst() const;

private:
    std::array<double, padded_scenarios> by_scenario_{};
};

// Follows one account through a run in which all its orders are approved.
class Need {
public:
    Need(const LossTable& table, std::span<const Position> positions);

    // In time order. `value` is the market's, of one unit, at that time.
    void add(const ScheduledOrder& order, double value);

    [[nodiscard]] double opening_margin() const { return opening_margin_; }
    // The margin on top of that: the least limit that approves every order, and the mean over time.
    [[nodiscard]] double most() const { return most_; }
    [[nodiscard]] double mean() const { return samples_ == 0 ? 0 : sampled_ / samples_; }

private:
    struct Open {
        std::int64_t ends_us = 0;
        InstrumentId instrument{};
        std::int32_t lots = 0;
        float filled = 0;  // As a part of the lots.
        float locked = 0;
        float weight = 1;  // An entry of -1 undoes the end of an order that was amended.

        friend bool operator<(const Open& a, const Open& b) { return a.ends_us > b.ends_us; }
    };

    void end_orders(std::int64_t time_us);
    void end_amended(std::uint16_t handle, std::int64_t time_us);
    double measure();

    const LossTable& table_;
    Losses losses_;
    std::priority_queue<Open> open_;
    std::unordered_map<std::uint16_t, Open> by_handle_;
    double opening_margin_ = 0;
    double paid_ = 0;     // What the fills' prices lost against the market.
    double at_most_ = 0;  // A bound on the present need, which spares most searches for the worst.
    double most_ = 0;
    double sampled_ = 0;
    double samples_ = 0;
    std::int64_t next_sample_us_ = 0;
};

}  // namespace headroom::workload
