// Turns a named workload or a folder into a stage's schedules.
#pragma once

#include <optional>

#include "bench/stage.h"
#include "protocol/node.h"
#include "protocol/reference.h"
#include "workload/faults.h"

namespace headroom::bench {

struct Source {
    std::string name;
    std::optional<workload::Recipe> recipe;  // Without one, `name` is a folder.
    std::uint32_t gateways = 0;              // For a folder, zero means as many as it names.
    Path faults_file;                        // If not empty, it replaces the workload's own.
    bool has_adapters = false;               // Each exchange is an adapter to a FIX venue.
};

struct Prepared {
    Reference reference;
    std::vector<workload::Fault> faults;
    std::vector<std::uint64_t> orders_by_gateway;  // Retries count.
    std::int64_t length_us = 0;
    bool has_spreads = false;
    std::string remark;  // For the user, if not empty.

    [[nodiscard]] std::uint64_t orders() const;
};

// Roughly how much room its schedules and its history will take.
std::uint64_t bulk_bytes(const Source& source);

using NodeFilter = std::function<bool(NodeId)>;

// With `only`, it writes just those nodes' schedules, and may leave the others' orders uncounted.
// With no stage, it only counts.
Result<Prepared> prepare(const Source& source, const Stage* stage, const NodeFilter& only = {});

}  // namespace headroom::bench
