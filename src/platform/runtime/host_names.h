// The addresses of hosts' names, for the whole process and for any thread.
//
// A silent name server makes each look-up take 5 s, and a lost site may take one with it just when
// a kill is needed. So each name is looked up on a thread of its own, however many nodes share it.
// It is looked up again only when it is about to be called. Its last addresses stand until there
// are newer ones.
#pragma once

#include <netinet/in.h>

#include <span>

#include "base/result.h"
#include "runtime/address.h"

namespace headroom::runtime {

// The address to call now. It never blocks, and is empty while a look-up is worth waiting for.
Result<std::optional<sockaddr_in>> address_to_call(const Address& address);
// The last one that was found. It starts no look-up.
std::optional<sockaddr_in> known_address(const Address& address);
// A call to `tried` came to nothing, so the name's next address gets its turn.
void pass_over(const Address& address, const sockaddr_in& tried);

// Looks them all up at once. It waits for the first answer, and only a moment for the others.
void look_up_together(std::span<const Address> addresses);

// The name's first address, as for listening. It waits for the name's first look-up.
Result<sockaddr_in> resolve(const Address& address);
// Such as "10.0.0.5", or the host unchanged if it does not resolve.
std::string numeric_host(const Address& address);

}  // namespace headroom::runtime
