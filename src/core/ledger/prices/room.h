// An account's last valuation, and what fills and prices have done to it since.
//
// A valuation visits every holding in every scenario, which is too slow for each tick. So look()
// sums their worst slopes into a bound. That decides only when to value again: no account is held
// back by its pessimism.
#pragma once

#include "ledger/prices/doubted_room.h"
#include "ledger/valuation/valuation.h"

namespace headroom::ledger {

class Room {
public:
    using ByRun = ledger::ByRun;
    using Unloaded = ledger::Unloaded;
    using Gauge = ledger::Gauge;

    void value(const Basis& basis, Marks& marks, Unloaded* unloaded = nullptr);
    // False if only a valuation can count it.
    [[nodiscard]] bool add_fill(const Reference& reference, const DropEvent& fill, Marks& marks);
    // Adopted orders of about this charge have ended.
    void add_doubt(double amount) { last_.unseen += amount; }
    void look(const Marks& marks);
    // Whether guesses at its prices, or doubts of them, are new since the valuation or the last
    // call.
    [[nodiscard]] bool has_new_guesses(const Marks& marks);
    [[nodiscard]] bool has_new_discounts(const Marks& marks);

    [[nodiscard]] Gauge gauge() const {
        return {exposure_.held.blocks(), exposure_.rest.blocks(), &exposure_.options,
                last_.let_pass};
    }

    // As in Valuation and Exposure, with the fills since.
    [[nodiscard]] const model::Losses& by_scenario() const { return last_.room; }
    [[nodiscard]] const ByRun& by_run() const { return last_.by_run; }
    [[nodiscard]] double depth_max() const { return last_.depth_max; }
    [[nodiscard]] double prospect() const { return last_.prospect; }
    [[nodiscard]] double hope() const { return last_.hope; }
    [[nodiscard]] double withheld() const { return last_.withheld; }
    [[nodiscard]] double let_pass() const { return last_.let_pass; }
    [[nodiscard]] double largest_move() const { return last_.largest_move; }
    [[nodiscard]] bool is_cut() const { return last_.is_cut; }
    [[nodiscard]] bool has_doubts() const { return last_.has_doubts; }
    [[nodiscard]] double gross() const { return exposure_.gross; }
    [[nodiscard]] double vega() const { return exposure_.vega + vega_risen_; }
    [[nodiscard]] std::size_t holdings() const {
        return exposure_.held.size() + exposure_.rest.size();
    }

    // Since then prices have taken no more than this from any scenario,
    [[nodiscard]] double drift() const { return drift_; }
    // and a new valuation could find no more than about this on top.
    [[nodiscard]] double doubt() const { return doubt_ + last_.unseen; }
    // How much more room there may truly be than by_scenario() says. A block must allow for it.
    [[nodiscard]] double room_missed() const {
        return doubt() - drift_ + last_.overstated + last_.rebound;
    }
    // As much of the positions' deficit by the run as holds wherever their jumps truly are.
    [[nodiscard]] double proved_deficit() const {
        return std::min(-last_.by_run.least_without_adopted - last_.rebound, last_.deficit_at_best);
    }
    // New fills have made a look much dearer than it would be with them netted.
    [[nodiscard]] bool is_cluttered() const { return exposure_.rest.size() > valued_ * 3 / 2 + 64; }
    [[nodiscard]] bool has_new_fills() const { return exposure_.rest.size() > valued_; }
    // Some of those count at the worst of a wide span, with no netting.
    [[nodiscard]] bool has_doubted_fills() const { return has_doubted_fills_; }
    // The largest move of what it has traded since its run, between two valuations. It tells only
    // once.
    [[nodiscard]] double take_move_of_fills() { return std::exchange(move_of_fills_, 0); }

private:
    Exposure exposure_;
    std::size_t valued_ = 0;     // How many of its `rest` the valuation had.
    std::uint64_t guesses_ = 0;  // These three are versions.
    std::uint64_t discounts_ = 0;
    std::uint64_t doubts_ = 0;
    double drift_ = 0;
    double doubt_ = 0;
    double vega_risen_ = 0;
    double move_of_fills_ = 0;
    bool is_capped_ = false;
    bool has_doubted_fills_ = false;
    Valuation last_;
    RunMoves moves_;
};

}  // namespace headroom::ledger
