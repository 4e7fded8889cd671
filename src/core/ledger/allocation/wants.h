// Decides for which refused orders budget is gathered, and for how long.
//
// A retry must find its budget waiting. But most refused orders never come again, and on a busy
// account, budget that waits for them refuses others. So gathering that proves vain may tie up
// only a small part of the spare, averaged over time. An order that is waiting, has come twice or
// is unusually large is served regardless.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "ledger/allocation/flow.h"
#include "model/losses.h"
#include "records/shard_records.h"

namespace headroom::ledger {

struct Want {
    records::Seat seat = 0;
    bool served = false;
    bool is_by_scenario = false;  // No money that the account has would let it pass.
    double charge = 0;            // That money or, by scenario, its worst loss.
    float slope = 0;
    decltype(Shortage::losses) losses{};
    const model::CellMap* cells = nullptr;
    std::shared_ptr<const ByScenario> spread;  // Its legs have no cells in common.
    Duration vain{};  // Of the allowance for vain gathering. It comes back if the retry does.
    Instant promised_until;
    Instant until;  // It may stay longer than promised, while no other gateway is short.

    [[nodiscard]] float worst() const { return losses[model::worst_cell]; }
    [[nodiscard]] float loss_in(std::size_t scenario) const {
        return spread ? (*spread)[scenario] : losses[(*cells)[scenario]];
    }
    [[nodiscard]] model::RoughLosses by_scenario() const;
};

class Wants {
public:
    // `spare` is all that could be gathered, and `hold` how long a prompt retry may take to come.
    void on_refusal(Instant now, const Want& refusal, bool waiting, const Flow& flow, double spare,
                    Duration hold);
    // The seat's use has grown by `amount`, which may be the retry.
    void on_spent(records::Seat seat, double amount);
    // The same by scenario.
    void on_opened(records::Seat seat, const ByScenario& before, const ByScenario& after);
    void expire(Instant now);
    void forget(records::Seat seat) {
        std::erase_if(wants_, [seat](const Want& want) { return want.seat == seat; });
    }

    // At most one for each seat.
    [[nodiscard]] const std::vector<Want>& all() const { return wants_; }
    [[nodiscard]] std::span<Want> all() { return wants_; }
    // When the first of those that are served ends.
    [[nodiscard]] std::optional<Instant> next_end() const;

private:
    std::vector<Want> wants_;
    Want last_expired_;
    Instant paid_until_;
};

}  // namespace headroom::ledger
