// A workload folder's orders.csv and ticks.csv. csv/reference_files.h has its first three files.
#pragma once

#include <filesystem>

#include "csv/reader.h"
#include "protocol/reference.h"
#include "workload/recipe.h"
#include "workload/schedule.h"

namespace headroom::workload {

// The sink gets each row's gateway as it is written. Returns a remark on rows that are well formed
// but name an unknown account or symbol, or an empty string if there are none.
Result<std::string> read_orders(const std::filesystem::path& folder, const Reference& reference,
                                const OrderSink& sink);

// A folder without ticks.csv has a quiet feed.
Result<> read_ticks(const std::filesystem::path& folder, const Reference& reference,
                    const TickSink& sink);

// Reads a time that must not lie before `last_us`, and moves that on.
std::int64_t read_time(csv::Reader& rows, std::size_t column, std::int64_t& last_us);

enum class Contents : std::uint8_t {
    plain,
    compressed,      // Orders and ticks are .csv.zst.
    reference_only,  // Instruments, accounts and positions: what a cluster is founded on.
};

// Writes a generated workload's files.
Result<> write_folder(const Recipe& recipe, const std::filesystem::path& folder, Contents contents);

}  // namespace headroom::workload
