// A firm's instruments.csv, accounts.csv and positions.csv, as described in docs/data-files.md.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "csv/ending.h"
#include "protocol/reference.h"

namespace headroom::csv {

// What ids follow. Either way, an option waits for its underlying.
enum class Numbering : std::uint8_t {
    // The `founding_order` column, if any. Then the name, with options after all others.
    by_name,
    by_row,  // As release 4b40c14 gave them.
    // By name, where a release up to bcb2ba6 took a business date like 20270319 for none.
    by_name_undated,
    // By name, where a release up to 0.5 skipped `tick` and `market_collar`. So do those two.
    by_name_without_grids,
};

// Whether those releases may have done that with the folder's files.
bool has_compact_date(const std::filesystem::path& folder);
bool has_grid_columns(const std::filesystem::path& folder);

// Only positions.csv may be missing. It refuses whatever it might misread.
Result<Reference> load_new_reference(const std::filesystem::path& folder);

// For the files that a cluster was founded on. Its journals rest on what they were taken to mean
// then, so this also accepts what only an earlier release would have let through.
Result<Reference> load_reference(const std::filesystem::path& folder,
                                 Numbering numbering = Numbering::by_name);

// An empty path is a file that isn't given.
struct ReferenceFiles {
    std::filesystem::path instruments;
    std::filesystem::path accounts;
    std::filesystem::path positions;  // Only of the accounts in `accounts`.
};

// Returns `base` with the files' rows added, by name. See Reference::ids_beyond().
// They may name a currency only if it is the one that the files in `founding_folder` name.
Result<Reference> extend_reference(Reference base, const ReferenceFiles& files,
                                   const std::filesystem::path& founding_folder = {});

using Marks = std::map<std::string, Price>;  // Of options, by symbol.

// A clearer's three files, for the start of a day.
struct Statement {
    Reference firm;  // What has expired by that day is retired.
    Marks marks;
    // A share's, of the stocks whose rows say what goes ex that night. It may be zero.
    std::map<std::string, Price> dividends;
    // The options that traded on the files' business date, if that is earlier, with their days
    // then.
    std::map<std::string, double> days_when_cut;
    // The symbols whose rows fill in these columns. The others leave the term as it is.
    std::set<std::string> with_settlement;
    std::set<std::string> with_deliverable;
    std::set<std::string> with_root;
    std::set<std::string> with_carry;
    std::set<std::string> with_tick;
    std::set<std::string> with_collar;
    std::set<std::string> with_bare_days;  // They have `expiry_days`, and no date to count from.
    std::set<std::string> with_cancel_on_deficit;  // Accounts.
    // What rows were called before, by their names. One that gives its own has had no other.
    std::map<std::string, std::string> former_symbols;
    std::map<std::string, std::string> former_accounts;
    std::set<std::string> dates;  // That the files say they are of, as written.
    Ending ending;
    std::set<std::pair<std::string, std::string>> flat;  // Accounts and symbols with a row of 0.
};
Result<Statement> read_statement(const std::filesystem::path& folder, Date day,
                                 const std::filesystem::path& founding_folder = {});

// load_reference gives the same values back. With `keeps_ids` it gives the same ids too, by a
// `founding_order` column where the names alone would not.
Result<> write_reference(const Reference& reference, const std::filesystem::path& folder,
                         bool keeps_ids = true, const Marks& marks = {});

// As the instruments file has it.
std::string_view word_for(InstrumentKind kind);

}  // namespace headroom::csv
