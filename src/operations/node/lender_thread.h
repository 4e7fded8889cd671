// Runs a ledger node's lender on a thread of its own.
#pragma once

#include <thread>

#include "ledger/lending/lender.h"
#include "runtime/datagrams.h"

namespace headroom::node {

// Both must outlive the thread. A lender that spins does so on `cpus`.
std::jthread start_lender(ledger::Lender& lender, runtime::Datagrams& datagrams,
                          const std::vector<int>& cpus);

}  // namespace headroom::node
