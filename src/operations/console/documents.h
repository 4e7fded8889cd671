// The API's JSON, as described in docs/http-api.md.
#pragma once

#include "console/snapshot.h"
#include "console/tokens.h"
#include "operate/request.h"

namespace headroom::console {

using Query = std::map<std::string, std::string>;

std::string overview_json(const Snapshot& snapshot, Access access);
// One page of the accounts that match, in the order asked for.
Result<std::string> accounts_json(const Snapshot& snapshot, const Query& query);
std::string account_json(const AccountDetail& detail, const Reference& reference);
std::string actions_json(const Snapshot& snapshot);
std::string receipt_json(const operate::Receipt& receipt);
// The fields of a flat JSON object, as text.
Result<Query> parse_fields(const std::string& body);

}  // namespace headroom::console
