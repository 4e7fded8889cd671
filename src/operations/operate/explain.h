// Says why an order was approved or denied, from the journals.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

// Several lines for a person. Fails, saying whether that is final, if there is no record of it.
Result<std::string> explain(Session& session, const OrderId& id);

}  // namespace headroom::operate
