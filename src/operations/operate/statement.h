// The start-of-day load: the differences between a clearer's statement and the books.
#pragma once

#include "csv/reference_files.h"
#include "operate/plan.h"

namespace headroom::operate {

// The plan's revision already starts the statement's day. It gets all but the departures.
Result<> plan_load(Plan& plan, const Firm& firm, csv::Statement statement);
// The difference that it lists for an account that the statement lacks.
std::string left_out_line(const std::string& account);

}  // namespace headroom::operate
