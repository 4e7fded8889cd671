// Names the control that blocked an order.
#pragma once

#include "operate/session.h"
#include "records/codec.h"

namespace headroom::operate {

// Such as "quantity_max 500 of desk EQUITIES". A gateway isn't told why an account is stopped, so
// that comes from the commands that the session has heard. Empty if it was no control.
std::vector<std::string> blockers_of(const Session& session, const records::Record& denial);
// Such as "the margin limit 400000 of group FUNDS". Empty unless a limit or a stop is named.
std::string limit_behind(const DenialRow& denial);
// With what its gateway doesn't know: the part of a value that needs buying power, and whether a
// kill or a closed day stopped it.
void complete(DenialRow& denial, const Session& session, const AccountDetail& detail);
// Whether its charge and the gateway's free budget had a part in it.
bool is_for_want_of_budget(const DenialRow& denial);

}  // namespace headroom::operate
