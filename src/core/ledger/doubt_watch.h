// Gives Doubts the time and the words that end a doubt, and passes on what it decides: to the
// journal, to gateways and to operators.
#pragma once

#include "ledger/office.h"
#include "ledger/prices/marks.h"

namespace headroom::ledger {

class DoubtWatch {
public:
    DoubtWatch(Office& office, const prices::Client& market, Marks& marks);

    // Call it after Marks::move().
    void on_prices(std::span<const InstrumentId> changed);
    // True if rooms that were valued before may have missed a doubt.
    [[nodiscard]] bool on_tick(Instant now);
    // An operator has said that its figure is real, and so are those of the options on it. With no
    // instrument, all are. The word is only for the `price` that it names. Without one it is not
    // for a step that came after it was given, or for a leap just before.
    void confirm(std::optional<InstrumentId> id, std::int64_t given_wall_ns,
                 std::optional<Price> price);

    std::vector<InstrumentSpan> changed_spans;  // For all gateways. Their sender clears it.

private:
    void confirm_arrivals();
    // True if the rooms are to be valued again, which no move of a price will bring about.
    [[nodiscard]] bool follow_disputes(Instant now);
    void alert_to_disputes(Instant now);
    void pass_on();
    void alert(Instant now);

    Office& office_;
    const prices::Client& market_;
    Marks& marks_;
    std::vector<InstrumentId> awaited_;  // As the books had them at the last turn.
    Instant alert_at_;
    std::uint64_t disputes_version_ = 0;
    bool has_new_disputes_ = false;
    Instant disputes_due_;
    Instant dispute_alert_at_;
};

}  // namespace headroom::ledger
