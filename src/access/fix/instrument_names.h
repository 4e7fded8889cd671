// Finds the instrument that a request names by a root and its terms.
//
// A near match would trade something else. So every term that is given must be known to hold, and
// exactly one instrument may have them all.
#pragma once

#include "base/result.h"
#include "fix/tag_set.h"
#include "fix_codec/codec.h"
#include "fix_codec/tags.h"
#include "frontend/backend.h"

namespace headroom::fix {

inline constexpr TagSet is_naming_tag{
    tag::security_type,       tag::cfi_code,          tag::put_or_call,   tag::strike_price,
    tag::maturity_month_year, tag::maturity_date,     tag::currency,      tag::security_id,
    tag::security_id_source,  tag::security_exchange, tag::ex_destination};
// The request's fields with such a tag.
std::vector<Field> naming_in(const Incoming& request);

// Gives the symbol in the instruments file, which for an unknown root is the root. `now_us` settles
// the decade of a future whose symbol has one digit for its year.
Result<std::string> listed_symbol(const std::string& root, const std::vector<Field>& naming,
                                  std::int64_t now_us, frontend::Backend& backend);
// Only the fields that confirm an instrument. `symbol` may be one that it has had.
Result<> check_listing(InstrumentId instrument, const std::string& symbol, const Incoming& naming,
                       frontend::Backend& backend);

}  // namespace headroom::fix
