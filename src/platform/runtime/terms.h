// The values on which two processes must agree before they exchange a message.
#pragma once

#include <map>
#include <string>

namespace headroom::runtime {

// By name, such as "lease_term". A process lists only those that it relies on.
using Terms = std::map<std::string, std::string>;

// Of the terms that both have, those that differ: "lease_term is 2s there and 1s here".
std::string differences(const Terms& here, const Terms& there);

}  // namespace headroom::runtime
