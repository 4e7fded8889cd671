// A ledger node: a replica of each of its shards, and the leader of those that it has won.
#pragma once

#include "journal/replica.h"
#include "ledger/crew.h"
#include "ledger/lending/lender.h"
#include "ledger/policies.h"
#include "protocol/reference.h"

namespace headroom::ledger {

// `settings` must outlive the node, and so must the `lender`, if it has one. With no `crew`, its
// shards share the caller's thread.
std::unique_ptr<Node> make_node(Host& host, journal::Disk& disk, const Settings& settings,
                                const Reference& reference, std::uint32_t index,
                                Policies policies = best_policies, journal::ReplicaSizes sizes = {},
                                Lender* lender = nullptr, std::unique_ptr<Crew> crew = {});

}  // namespace headroom::ledger
