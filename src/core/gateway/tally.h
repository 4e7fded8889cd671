// One account's open orders on this gateway, by scenario, against its part of the account's slack.
//
//   used = max over s of (use[s] - weight x slack[s] - earmark[s])
//
// That one number is all that the budget must cover. What each scenario falls short of it by is its
// gap: an order that loses only where there are gaps costs nothing more.
//
// Others bound what a move adds to these orders by what this gateway holds, and netting must not
// shrink that. So the orders' slopes are summed for each way, and no money goes back unless
//
//   slope[way] <= used + weight x largest slack + largest earmark + noted slope
#pragma once

#include "gateway/board.h"
#include "gateway/slope_note.h"
#include "model/model.h"

namespace headroom::gateway {

// What lots that are not open would add to a tally.
struct Prospect {
    model::RoughCells losses;
    model::ByWay<double> slope{};
};

class Tally {
public:
    // Until it counts, every order is taken to lose its whole charge in every scenario.
    [[nodiscard]] bool counts() const { return counts_; }
    void set_counting(bool counts);
    void add(const model::RoughCells& losses, const model::CellMap& cells);
    void add(const model::ByWay<Money>& slope, Quantity lots) {
        for (const model::Way way : model::ways)
            slopes_[way] += WideMicros{slope[way].micros} * lots;
    }
    // What its orders hold beyond their need, as a hold never falls below its token's charge.
    void add_overheld(double amount) { overheld_ += amount; }
    [[nodiscard]] double overheld() const { return std::max(overheld_, 0.0); }
    // Rounding has taken so much that its orders should be added up afresh.
    [[nodiscard]] bool is_worn() const { return error_ > worn_part * size_; }
    // Clears what rounding has left of orders that have all ended.
    void clear();

    void set_slack(const Slack& slack) {
        slack_ = slack;
        steps_max_ = std::ranges::max(slack.steps);
        loose_ = HUGE_VAL;
    }
    [[nodiscard]] Weight weight() const { return weight_; }
    void add_weight(Weight added) {
        weight_ += added;
        loose_ = HUGE_VAL;
    }
    // Gives up weight beyond `keep` that no open order rests on, and returns how much.
    Weight shed_weight(Weight keep);

    [[nodiscard]] bool has_earmark() const { return has_earmark_; }
    [[nodiscard]] const Earmark& earmark() const { return has_earmark_ ? *earmark_ : no_earmark; }
    // Gives up all weight. Of the slack that it had, it earmarks what open orders lose.
    void trade_weight_for_earmark(Arena& arena);
    // Gives up what of the earmark they no longer need. False if that is too little to tell of.
    bool trim_earmark();

    // Working out `used` and the gaps reads every scenario. Until that is done again, the old gaps
    // stay good with `used` higher by this much, and it could be lower by at most loose().
    double take_growth() { return std::exchange(growth_, 0); }
    [[nodiscard]] double loose() const { return loose_; }
    // Gives `used`. `charges` is the sum of the open orders' charges. `paid` is what they have now,
    // of which they keep what their slopes need.
    Money work_out(Money charges, Money paid);

    [[nodiscard]] const SlopeNote& note() const { return note_; }
    void on_noted(Total noted);
    // For an order that was refused, while the others had `used`.
    void on_wish(const Prospect& order, const model::CellMap& cells, Money used);
    // These two are true if the ledger must hear of it.
    bool ask_for_note() { return note_.ask(); }
    bool trim_note();

    // By scenario alone.
    [[nodiscard]] Money used(Money charges) const;
    // How much an order with these losses would add to `used`.
    [[nodiscard]] double cost_of(const model::RoughCells& losses, const model::CellMap& cells,
                                 Money used) const;
    [[nodiscard]] float use_in(std::size_t scenario) const {
        return std::max(0.0F, use_[scenario] - error_);
    }
    [[nodiscard]] Probes use_in(const model::Model& model) const;

    void fill_gaps(Money used, Gaps& gaps) const;

private:
    static constexpr double worn_part = 0.002;
    // An earmark bears a few ticks, until its gateway has weight again.
    static constexpr float earmark_margin = 1.01F;

    [[nodiscard]] float worth_earmarking(std::size_t scenario) const {
        return use_[scenario] > 0 ? (use_[scenario] + 2 * error_) * earmark_margin : 0;
    }

    [[nodiscard]] float lent_step() const { return float_below(part_of(weight_) * slack_.step); }
    [[nodiscard]] float most_over_slack(const model::RoughLosses& use) const;
    [[nodiscard]] double used_with(const model::RoughCells& losses, const model::CellMap& cells,
                                   Money used) const;
    // What slack doesn't stand for.
    [[nodiscard]] model::ByWay<double> bare_slopes() const;

    model::ByWay<WideMicros> slopes_{};
    SlopeNote note_;
    double overheld_ = 0;
    double growth_ = 0;
    double loose_ = HUGE_VAL;
    double size_ = 0;  // No scenario's use is above this,
    float error_ = 0;  // nor off by more than this.
    Weight weight_ = 0;
    std::uint8_t steps_max_ = 0;
    bool counts_ = false;
    bool has_earmark_ = false;
    Earmark* earmark_ = nullptr;  // Few accounts ever have one.
    Slack slack_;
    model::RoughLosses use_{};
};

}  // namespace headroom::gateway
