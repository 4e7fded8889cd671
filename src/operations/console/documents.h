// The API's JSON, as described in docs/http-api.md.
#pragma once

#include "console/proposals.h"
#include "console/snapshot.h"
#include "console/tokens.h"
#include "operate/locates.h"
#include "operate/what_if.h"

namespace headroom::console {

using Query = std::map<std::string, std::string>;

std::string overview_json(const Snapshot& snapshot, const Caller& caller,
                          const std::vector<Proposal>& proposals,
                          const std::vector<SettledProposal>& settled = {});
// One page of the accounts that match, in the order asked for.
Result<std::string> accounts_json(const Snapshot& snapshot, const Query& query);
std::string account_json(const operate::AccountReport& report, const Reference& reference,
                         const Levels& levels, const CreditView& credit = {});
// The underlyings that have moved most since the opening, or the symbols that match.
Result<std::string> prices_json(const Snapshot& snapshot, Query query);
std::string locates_json(const std::vector<operate::Locate>& locates);
std::string what_if_json(const operate::WhatIf& what_if);
std::string actions_json(const ActionPage& page);
std::string state_json(std::uint64_t id, std::string_view state, std::string_view message);
// Adds what a change does to one of these documents.
std::string with_lines(const std::string& document, std::span<const std::string> lines);
std::string receipt_json(const operate::Receipt& receipt);
// The fields of a flat JSON object, as text.
Result<Query> parse_fields(const std::string& body);

}  // namespace headroom::console
