// The real Courier: signed datagrams, for one thread. They go by UDP, or through mailboxes.h.
//
// They are not encrypted. A reader on the network learns account numbers and the sizes of loans.
#pragma once

#include <atomic>

#include "protocol/courier.h"
#include "runtime/loop.h"

namespace headroom::runtime {

// Where the ledgers are now. A loop writes it, and any thread may read it.
class LedgerAddresses {
public:
    void set(NodeId node, const sockaddr_in& address);
    [[nodiscard]] std::optional<sockaddr_in> of(NodeId node) const;

private:
    std::array<std::atomic<std::uint64_t>, 256> packed_{};
};

class Datagrams : public Courier {
public:
    // A ledger receives on the UDP port with the number of its TCP port. Others get any free one.
    static Result<std::unique_ptr<Datagrams>> open(const LoopOptions& options,
                                                   std::shared_ptr<const LedgerAddresses> ledgers);
    // A ledger that never waits calls this as it polls, and gateways on its machine then reach it
    // through shared memory.
    virtual void attend() = 0;
    // Sleeps until there may be something to receive.
    virtual void wait(Duration timeout) = 0;
};

}  // namespace headroom::runtime
