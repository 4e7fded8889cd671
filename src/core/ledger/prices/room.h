// How much an account's gateways may hold between them, in each scenario.
//
//   room[s] = limit + slack[s] - unabsorbed fills[s] - adopted orders[s] - what prices have cost[s]
//
// The first two come from a completed run and nothing else, and prices can only take room away. A
// valuation visits every holding in every scenario, which is too slow for each tick. So it also
// notes each holding's worst slopes, and look() sums those into a bound that holds for any move.
// The bound decides only when to value again: no account is held back by its pessimism.
#pragma once

#include "ledger/prices/doubted_room.h"
#include "ledger/prices/marks.h"
#include "ledger/prices/slopes.h"
#include "model/groups.h"

namespace headroom::ledger {

class Room {
public:
    // The same without what prices have cost.
    struct ByRun {
        double least = 0;
        double least_without_adopted = 0;
        std::array<double, probe_count> probes{};
    };

    // With no open order in it.
    struct Unloaded {
        model::Losses by_run{};
        model::Losses present{};   // As a new run would find it, at the best of all jumps.
        double lost_on_fills = 0;  // The most that prices can have taken through the fills.
        model::GroupSums groups;   // With the fills.
    };

    // All that look() reads, small enough to keep for every account in one array. It is valid until
    // the next valuation or fill.
    struct Gauge {
        std::span<const Slopes::Block> held;
        std::span<const Slopes::Block> rest;
        const Slopes* options = nullptr;
        double let_pass = 0;

        [[nodiscard]] Slopes::Drift read(const Marks& marks) const {
            return read_at(marks, marks.underlyings().snapshot().data(),
                           marks.volatilities().data());
        }
        [[nodiscard]] Slopes::Drift read_at(const Marks& marks, const float* prices,
                                            const float* volatilities) const;
        // The most that it can read while every figure keeps to its band.
        [[nodiscard]] double worst(const Marks& marks) const;
        void prefetch() const;
    };
    [[nodiscard]] Gauge gauge() const {
        return {held_.blocks(), rest_.blocks(), &options_, let_pass_};
    }

    // The most that these lots lose in any scenario, for each unit that their underlying moves.
    [[nodiscard]] static float steepest(const Contract& contract, double lots) {
        return float_above(std::abs(lots) * contract.multiplier * (1 + contract.scan_range));
    }

    void value(const Basis& basis, Marks& marks, Unloaded* unloaded = nullptr);
    void add_fill(const Reference& reference, const DropEvent& fill, Marks& marks);
    // Adopted orders of about this charge have ended.
    void add_doubt(double amount) { unseen_ += amount; }
    void look(const Marks& marks);
    // Whether guesses at its prices, or doubts of them, are new since the valuation or the last
    // call.
    [[nodiscard]] bool has_new_guesses(const Marks& marks);

    // As of the valuation and the fills since.
    [[nodiscard]] const model::Losses& by_scenario() const { return room_; }
    [[nodiscard]] const ByRun& by_run() const { return by_run_; }
    // How much of a deficit orders may use. What adopted orders add to one can end with a cancel
    // that no gateway hears of, so it is left out.
    [[nodiscard]] double depth_max() const { return depth_max_; }
    // About the least room that a new run would find.
    [[nodiscard]] double prospect() const { return prospect_; }

    // Since then prices have taken no more than this from any scenario,
    [[nodiscard]] double drift() const { return drift_; }
    // and a new valuation could find no more than about this on top.
    [[nodiscard]] double doubt() const { return doubt_ + unseen_; }
    // How much more room there may truly be than by_scenario() says. A block must allow for it.
    [[nodiscard]] double room_missed() const { return doubt() - drift_ + overstated_ + rebound_; }
    [[nodiscard]] bool has_doubts() const { return doubts_.has_value(); }
    // As much of the positions' deficit by the run as holds wherever their jumps truly are.
    [[nodiscard]] double proved_deficit() const {
        return std::min(-by_run_.least_without_adopted - rebound_, deficit_at_best_);
    }
    // The most room that jumps hide in any scenario, if they are false.
    [[nodiscard]] double hope() const { return hope_; }
    // In deficit the room has been cut to fit that deficit, so only a valuation can take in a fill.
    [[nodiscard]] bool is_cut() const { return is_cut_; }
    // New fills have made a look much dearer than it would be with them netted.
    [[nodiscard]] bool is_cluttered() const { return rest_.size() > valued_ * 3 / 2 + 64; }
    [[nodiscard]] bool has_new_fills() const { return rest_.size() > valued_; }

    // The most that a stretch of one in every price could cost.
    [[nodiscard]] double gross() const { return gross_; }
    // The same for a stretch of one in every volatility.
    [[nodiscard]] double vega() const { return vega_ + vega_risen_; }
    // What prices had cost at the valuation, and was let pass as they were inside the threshold.
    [[nodiscard]] double let_pass() const { return let_pass_; }
    // Of its holdings since the run, as a move of a usual stock. See threshold_for().
    [[nodiscard]] double largest_move() const { return largest_move_; }
    // The same for what it has traded since, between two valuations. It tells only once.
    [[nodiscard]] double take_move_of_fills() { return std::exchange(move_of_fills_, 0); }
    [[nodiscard]] std::size_t holdings() const { return held_.size() + rest_.size(); }

private:
    struct Moved {
        model::Losses losses{};
        double equity = 0;
    };

    struct Filled {
        double gain = 0;  // Only under a cap, or if it is asked for.
        double scan_range_max = 0;
    };

    void watch(Slopes& slopes, InstrumentId id, const Contract& contract, double lots,
               bool margin_counts, const Marks& marks);
    void add_move(InstrumentId id, const Contract& contract, const model::CellLosses& losses,
                  const Marks& marks, Moved& moved);
    void move_option(const Basis& basis, const Holding& holding, std::size_t number, Marks& marks,
                     Moved& moved);
    Moved value_moves(const Basis& basis, Marks& marks);
    Filled value_fills(const Basis& basis, Marks& marks, bool needs_gain, model::Losses& use);
    void take_costs(const model::Losses& costs, const model::Losses& adopted, double unsure);
    void take_guesses(const Basis& basis, const Marks& marks);
    void withhold_gains(const Basis& basis, const Marks& marks, double run_over_cap,
                        double unearned);
    void fit_doubts(const DoubtedRoom& doubted, const DoubtedRoom::Bounds& held,
                    const model::Losses& present, const model::Losses& adopted);
    void clear(const Marks& marks);
    void set_probes(const AccountBook& book, const model::Model& model, bool has_cover);
    void leave_none();
    void add_lots(InstrumentId id, const Contract& contract, double lots, Marks& marks,
                  model::Losses& use);
    void add_adopted(const Basis& basis, const Lot& lot, Marks& marks, model::Losses& use,
                     DoubtedRoom& doubted);

    bool add_covered(const Basis& basis, Marks& marks, model::Losses& use, DoubtedRoom& doubted);
    void spare(model::GroupSums::Part part, model::Losses& use) const;

    ByRun by_run_;
    Slopes held_;     // The run's holdings,
    Slopes rest_;     // and then the others, with new fills last.
    Slopes options_;  // Of both, by their indexes in Marks::volatilities().
    std::size_t valued_ = 0;
    std::uint64_t guesses_ = 0;
    std::uint64_t discounts_ = 0;
    std::optional<std::uint64_t> doubts_;  // Their version, if it has anything with a wide span.
    double deficit_at_best_ = HUGE_VAL;
    double hope_ = 0;
    double rebound_ = 0;
    bool has_guessed_ = false;
    double drift_ = 0;
    double doubt_ = 0;
    double unseen_ = 0;
    double overstated_ = 0;  // What no valuation can take out of an upper bound.
    double gross_ = 0;
    double vega_ = 0;
    double vega_risen_ = 0;
    double at_risk_ = 0;  // What a move of every price by all of itself is worth, about.
    double size_ = 0;     // Of the numbers that were added, which bounds the rounding.
    double let_pass_ = 0;
    double largest_move_ = 0;
    double move_of_fills_ = 0;
    double prospect_ = 0;
    double depth_max_ = 0;
    bool is_cut_ = false;
    bool is_capped_ = false;

    // The run's options at the run's prices, in the order of the holdings.
    std::vector<model::CellLosses> run_options_;
    std::uint64_t run_options_of_ = 0;

    model::GroupSums groups_;  // Only for a valuation.

    model::Losses room_{};
};

}  // namespace headroom::ledger
