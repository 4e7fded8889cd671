// A Symbol may stand for several securities, such as a company's common and preferred shares.
#pragma once

#include "fix_codec/codec.h"
#include "frontend/listings.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// For each event of the message. A trade becomes unreadable if it has an ISIN, CUSIP, SEDOL or RIC,
// and its symbol is listed with another.
void check_listed_ids(const fix::Incoming& message, const frontend::Listings& listings,
                      adapter::Event& trade);

}  // namespace headroom::fix_venue
