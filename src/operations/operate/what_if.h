// What a risk run would find if an order filled, or prices moved, or both. It changes nothing.
#pragma once

#include "operate/account.h"

namespace headroom::operate {

struct Figures {
    Money equity;
    Money margin;
    Money room;  // Less what the open orders use now.
    double usage = 0;
};

struct WhatIf {
    Figures now;  // A run at present prices, with every fill so far.
    Figures then;
    bool prices_fresh = false;
};

// `texts` has `account`; `side`, `quantity`, `symbol` and perhaps `price`, for an order; and
// `move`, a fraction, with perhaps the one `underlying` that makes it. The order fills first.
Result<WhatIf> what_if(Session& session, std::map<std::string, std::string> texts,
                       Duration timeout);

}  // namespace headroom::operate
