// The two lines of JSON that a run of a firm's own model takes.
#pragma once

#include "model/own.h"

namespace headroom::node {

// With its newline. `names` has an entry for each holding.
std::string question_line(std::uint64_t id, const model::Portfolio& portfolio,
                          const RunNames& names);

Result<model::Figures> read_answer(std::uint64_t id, std::string_view line,
                                   model::Source source = model::Source::groups);

}  // namespace headroom::node
