// What a leader notes of the market when the day closes, beside what NightWatch does.
#pragma once

#include "ledger/office.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

// Call it before the command, if the feed has stopped. Its last prices stand in for the closes, as
// the day may open before it is back. Nothing expires at them, as the close still awaits its own.
void note_last_prices(Office& office, const Marks& marks);

// Call it after the command. See ShardView::at_close.
void note_closing_figures(Instant now, Office& office, const Marks& marks);

// For a closed day whose feed is at rest. The figures of the account's holdings, and of `others`,
// that this node has not heard, as the books last noted them. Empty if one was in doubt, or is
// unknown.
std::optional<std::vector<UnderlyingPrice>> unheard_figures(const Office& office,
                                                            const Marks& marks, AccountId id,
                                                            std::vector<InstrumentId> others = {});

}  // namespace headroom::ledger
