// Decides for which refused orders budget is gathered, and for how long.
//
// A retry must find its budget waiting. But most refused orders never come again, and on a busy
// account, budget that waits for them refuses others. So gathering that proves vain may tie up
// only a small part of the spare, averaged over time. An order that is waiting, has come twice or
// is unusually large is served regardless.
#pragma once

#include <optional>
#include <vector>

#include "ledger/flow.h"
#include "records/shard_records.h"

namespace headroom::ledger {

struct Want {
    records::Seat seat = 0;
    bool served = false;
    double charge = 0;
    Duration cost{};  // Of the allowance for vain gathering. It comes back if the retry does.
    Instant promised_until;
    Instant until;  // It may stay longer than promised, while no other gateway is short.
};

class Wants {
public:
    struct Refusal {
        records::Seat seat = 0;
        double charge = 0;
        bool waiting = false;
    };

    // `spare` is all that could be gathered, and `hold` how long a prompt retry may take to come.
    void on_refusal(Instant now, Refusal refusal, const Flow& flow, double spare, Duration hold);
    // The seat's use has grown by `amount`, which may be the retry.
    void on_spent(records::Seat seat, double amount);
    void expire(Instant now);

    // At most one for each seat.
    [[nodiscard]] const std::vector<Want>& all() const { return wants_; }
    // When the first of those that are served ends.
    [[nodiscard]] std::optional<Instant> next_end() const;

private:
    std::vector<Want> wants_;
    Want last_expired_;
    Instant paid_until_;
};

}  // namespace headroom::ledger
