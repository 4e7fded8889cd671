// What a run leaves behind.
#pragma once

#include "bench/run.h"

namespace headroom::bench {

// Finds out now, and not after the run, whether the report and the history can be written.
Result<> check_outputs(const RunOptions& options);

// Copies the history and the nodes' logs to where the user asked. It replaces a history there.
Result<> keep_outputs(const RunOptions& options, const config::ClusterFile& file,
                      const Path& history);

// Audits the history, writes the report if one is named, and prints the summary.
Result<bool> judge(const Path& history_folder, const Path& report);

}  // namespace headroom::bench
