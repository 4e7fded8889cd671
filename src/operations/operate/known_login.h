// Each machine has its own clients file, so only the gateways can tell a mistyped login, or trader.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

// True if some gateway has it, and a failure if every gateway says that it has not. Otherwise a
// kill must go ahead, as the login may be on one that is cut off.
Result<bool> find_login(Session& session, const std::string& name);
// True if some gateway has had an order that names it, since that gateway started.
bool find_trader(Session& session, const std::string& name);

}  // namespace headroom::operate
