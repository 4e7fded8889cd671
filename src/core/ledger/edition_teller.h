// Tells the exchanges of each edition and import, and gives the contracts to those that ask.
#pragma once

#include "ledger/office.h"
#include "protocol/editions.h"

namespace headroom::ledger {

class EditionTeller {
public:
    explicit EditionTeller(Office& office) : office_(office) {}

    bool on_message(NodeId from, Frame frame);
    void on_tick(Instant now);

private:
    [[nodiscard]] ContractsKnown latest() const;

    Office& office_;
    ContractsKnown told_{0, office_.books.founding()};
    bool has_news_ = false;  // The founding files no longer value every option.
    Instant repeat_at_;
};

}  // namespace headroom::ledger
