// What a set of open orders and fills loses in each scenario, at the tape's prices.
//
// Valuing every order at every tick would take hours. So each instrument stays valued at the price
// of its last marking, and the audit, which knows the tape ahead, bounds how far that can be off.
// Most accounts fit by the sum of their instruments' worst losses plus that drift. Only the others
// need the scenarios, and only those closer to their limit than the drift are marked again.
#pragma once

#include <deque>
#include <memory>

#include "audit/evidence.h"

namespace headroom::audit {

// Times never go back.
class Use {
public:
    // What a swap would add.
    struct Trial {
        ByCell losses{};
        const model::Cells* cells = nullptr;
        double worst = 0;
        double drift = 0;
        std::shared_ptr<ByScenario> netted;  // For a spread, whose `losses` are zero.

        [[nodiscard]] double loss_in(std::size_t scenario) const {
            return netted ? (*netted)[scenario] : losses[(*cells)[scenario]];
        }
        void add_to(ByScenario& totals) const {
            netted ? audit::add_to(totals, *netted) : spread(totals, losses, *cells);
        }
    };

    explicit Use(const Evidence& evidence) : evidence_(&evidence) {}

    void swap(std::int64_t time_ns, const Swap& swap);
    // A reversed lot takes a fill out again.
    void add_fill(std::int64_t time_ns, const Lot& fill);
    // Measures the moves of what is held from this instant's prices, or from the holding's own.
    void rebase(std::int64_t time_ns);
    void rebase(const model::Holding& holding);

    // Brings drift() up to date.
    void survey(std::int64_t time_ns);
    // Values all at this instant's prices, unless it did less than `age_ns` ago.
    void mark(std::int64_t time_ns, std::int64_t age_ns);

    // These four are at the marked prices.
    [[nodiscard]] Trial try_swap(std::int64_t time_ns, const Swap& swap);
    [[nodiscard]] const ByScenario& losses();
    [[nodiscard]] double worst_sum() const { return worst_sum_; }  // No scenario loses more.
    [[nodiscard]] bool was_past_threshold() const { return was_past_; }

    // The most that any scenario's loss at the last survey's prices differs from losses().
    [[nodiscard]] double drift() const { return drift_; }
    // The same for all prices of an interval, each off by up to the fraction `error` besides.
    [[nodiscard]] double drift_over(std::int64_t from_ns, std::int64_t to_ns, double error) const;
    // True if any of those prices is past the threshold.
    [[nodiscard]] bool may_pass_threshold(std::int64_t from_ns, std::int64_t to_ns,
                                          double error) const;

    // The present orders and fills at an earlier instant's prices, which leave out stray prints
    // from over reaction_allowed_ns before the marking.
    [[nodiscard]] double loss_at(std::int64_t time_ns, std::size_t scenario) const;
    [[nodiscard]] ByScenario losses_at(std::int64_t time_ns) const;
    // Takes a swap and a fill, which it has had, out of such losses.
    void undo_at(std::int64_t time_ns, const Swap& swap, const Lot& fill, ByScenario& losses) const;
    [[nodiscard]] bool is_past_threshold_at(std::int64_t time_ns) const;
    [[nodiscard]] std::int64_t next_tick_ns(std::int64_t after_ns) const;

private:
    // One instrument.
    struct Line {
        Contract contract;
        const Chart* chart = nullptr;
        InstrumentId instrument{};
        bool is_active = false;
        bool is_dirty = false;
        Quote mark;
        Quote base;  // What the threshold is measured from, if `net` is not zero.
        Box range;   // Until the next survey.
        std::size_t hint = 0;
        std::int64_t added_ns = -never;  // Its latest order or fill.
        Quantity open = 0;
        Quantity net = 0;
        __int128 cost = 0;  // Of the fills: quantity x price in billionths, so it cancels exactly.
        double worst = 0;
        double drift = 0;
        // Signed quantity by price and side.
        boost::unordered_flat_map<std::pair<std::int64_t, bool>, Quantity> orders;
        Values values;
        ByCell losses{};
        ByCell spread{};  // What `losses_` has of them.

        [[nodiscard]] bool is_empty() const { return open == 0 && net == 0 && cost == 0; }
        [[nodiscard]] bool is_past(Quote quote) const {
            return net != 0 && chart->is_past(base, quote);
        }
        // The most that a loss of so many lots differs from the mark's, within the box.
        [[nodiscard]] double drift_of(Quantity quantity, const Box& box, double error = 0) const;
        [[nodiscard]] double fills_loss(double shocked) const;
        [[nodiscard]] double loss_in(model::Cell cell, Quote quote) const;
        [[nodiscard]] ByCell losses_with(const Values& at) const;
    };

    struct OpenSpread {
        Lot last;
        std::int64_t added_ns = 0;
        double worst = 0;
        ByScenario losses{};  // At the marked prices, as `losses_` has them.
    };

    // These four are in use_spreads.cpp.
    void swap_spread(std::int64_t time_ns, const Swap& swap);
    [[nodiscard]] Trial try_spread(std::int64_t time_ns, const Swap& swap);
    void value(OpenSpread& spread);
    // With no time, at the marked prices.
    [[nodiscard]] ByScenario spread_loss(const Lot& last,
                                         std::optional<std::int64_t> time_ns) const;

    Line& line_of(std::int64_t time_ns, InstrumentId instrument);
    void add_own_fill(std::int64_t time_ns, const Lot& fill);
    void hold(Line& line, const Lot& order, Quantity times);
    void value(Line& line);
    void note_change(Line& line);
    void note_drift(Line& line);
    void retire_empty_lines();
    [[nodiscard]] Quote quote_at(const Line& line, std::int64_t time_ns) const;

    const Evidence* evidence_;
    std::deque<Line> lines_;
    boost::unordered_flat_map<std::uint32_t, Line*> by_instrument_;
    std::vector<Line*> active_;
    std::vector<Line*> dirty_;
    std::vector<OpenSpread> spreads_;
    ByScenario losses_{};
    double worst_sum_ = 0;
    double drift_ = 0;
    bool was_past_ = false;
    std::int64_t marked_ns_ = -never;
    std::int64_t surveyed_until_ns_ = -never;
};

}  // namespace headroom::audit
