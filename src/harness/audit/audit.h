// Judges a history against the promises, with books of its own. See docs/internals/audit.md.
#pragma once

#include "audit/findings.h"
#include "history/history.h"
#include "model/arrays.h"

namespace headroom::audit {

// A firm's model that gives arrays. Any thread may ask it.
using ArraySource =
    std::function<std::vector<model::ArrayGroup>(const model::Portfolio&, const RunNames&)>;

struct Options {
    unsigned threads = 1;  // Zero takes every core. With one, no thread is started.
    // Audits only the accounts whose id % share_count is share_index.
    std::uint32_t share_index = 0;
    std::uint32_t share_count = 1;
    ArraySource arrays;  // If the cluster ran under such a model.
};

// Fails only if the history is malformed. Broken promises are findings.
Result<Findings> audit(const history::History& history, const Options& options = {});

// The report, as JSON. The keys in History::facts (hardware, floor_late_ppm, risk_cores and the
// like) are added to it, and replace the audit's `settings`.
std::string report_json(const history::History& history, const Findings& findings);

// A few lines for a person: the main figures, then each violation with examples.
std::string summary(const history::History& history, const Findings& findings);

// Writes answers.csv and its companions into the folder.
Result<> export_csv(const history::History& history, const std::filesystem::path& folder);

}  // namespace headroom::audit
