// The file of client terms: reading it, and writing what a cluster has.
#pragma once

#include "operate/session.h"
#include "protocol/client_terms.h"

namespace headroom::operate {

// An error names the line. Accounts are by their places. A desk with no accounts may keep the rows
// that it has at `present`.
Result<TermsList> read_terms(const config::Path& file, const Reference& reference,
                             const TermsList& present = {});
// Writes the rows that are the file's, and gives their number.
Result<std::uint64_t> write_terms(const config::Path& file, const Reference& reference,
                                  const TermsList& all);
// All rows of all shards and layers.
Result<TermsList> fetch_terms(Session& session, Duration timeout);
// Those that differ from this one only in their ends. `desk` is its owner, if that is one.
Result<std::vector<TermsRow>> fetch_rows(Session& session, TermsKey key, const std::string& desk,
                                         Duration timeout);
// Gives the number of rows.
Result<std::uint64_t> export_terms(Session& session, const config::Path& file);

// What loading a file would do.
struct TermsLoad {
    std::vector<std::string> differences;
    std::vector<std::string> objections;
    std::vector<Buffer> parts;  // Each is the body of one command.
};
Result<TermsLoad> plan_terms(Session& session, const config::Path& file, Duration timeout);

}  // namespace headroom::operate
