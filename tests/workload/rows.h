// A generated workload's orders in one list, and ways to count them.
#pragma once

#include "workload/generator.h"

namespace headroom::workload {

inline Recipe small(Kind kind) {
    return {.kind = kind,
            .seed = 7,
            .seconds = 6,
            .orders_per_s = 100'000,
            .ticks_per_s = 20'000,
            .gateways = 12,
            .accounts = 1200};
}

struct Row : ScheduledOrder {
    std::uint32_t gateway = 0;
    friend bool operator==(const Row&, const Row&) = default;
};

inline std::vector<Row> rows_of(const Generator& generator) {
    std::vector<Row> rows;
    for (std::uint32_t index = 0; index < generator.recipe().gateways; ++index) {
        generator.orders(index, [&](std::uint32_t gateway, const ScheduledOrder& order) {
            rows.push_back({order, gateway});
        });
    }
    std::stable_sort(rows.begin(), rows.end(),
                     [](const Row& a, const Row& b) { return a.time_us < b.time_us; });
    return rows;
}

template <class Predicate>
double share_of(const std::vector<Row>& rows, Predicate predicate) {
    return static_cast<double>(std::count_if(rows.begin(), rows.end(), predicate)) /
           static_cast<double>(rows.size());
}

template <class Key>
std::vector<double> counts_by(const std::vector<Row>& rows, Key key) {
    std::vector<double> counts;
    for (const Row& row : rows) {
        counts.resize(std::max<std::size_t>(counts.size(), key(row) + 1));
        ++counts[key(row)];
    }
    return counts;
}

}  // namespace headroom::workload
