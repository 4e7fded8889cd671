// One account's open orders on this gateway, against what the gateway holds by scenario.
//
//   used = max over s of (use[s] - held[s])
//
// That one number is all that the budget must cover. What each scenario falls short of it by is its
// gap: an order that loses only where there are gaps costs nothing more.
//
// Others bound what a move adds to these orders by what this gateway holds, and netting must not
// shrink that. So the orders' slopes are summed for each way, and no money goes back unless
//
//   slope[way] <= used + held slope
#pragma once

#include "gateway/netting.h"
#include "model/model.h"

namespace headroom::gateway {

// What lots that are not open would add to a tally.
struct Prospect {
    model::RoughCells losses;
    model::ByWay<double> slope{};
};

// What one open order brings to it.
struct Share {
    model::RoughCells losses{};
    Quantity lots = 0;
    Money slope;  // Of one lot, for the move that hurts it
    Money swing;  // and for its volatility.
    // What it holds beyond its need, as a hold never falls below its token's charge.
    float overheld = 0;
};

class Tally {
public:
    // Until it counts, every order is taken to lose its whole charge in every scenario.
    [[nodiscard]] bool counts() const { return counts_; }
    void set_counting(bool counts);
    // For an order that opens, is marked again or ends.
    void replace(const Share& before, const Share& after, model::Way way,
                 const model::CellMap& cells);
    void replace(const Netted& before, const Netted& after);
    void prefetch_sums() const { prefetch_between(this, &use_); }
    void prefetch_to_report(const model::Model& model) const {
        prefetch_sums();
        for (const std::size_t probe : model.probes) prefetch_to_read(&use_[probe]);
    }
    void prefetch_use() const { prefetch_whole(use_); }
    [[nodiscard]] double overheld() const { return std::max(overheld_, 0.0); }
    // Rounding has taken so much that its orders should be added up afresh.
    [[nodiscard]] bool is_worn() const { return error_ > worn_part * size_; }
    // Clears what rounding has left of orders that have all ended.
    void clear();

    void set_stock(const ByScenario& stock);
    void add_loan(const ByScenario& loan);
    // As in a Budget.
    void set_gap_max(float gap_max);
    [[nodiscard]] bool converts() const { return gap_max_ >= 0; }
    // The next trim gives back all that it can, however little that is.
    void press() {
        is_pressed_ = true;
        loose_ = HUGE_VAL;
    }

    // What the gateway would hold once it has given back its surplus.
    struct Trim {
        Money converted;  // Of `used`. It goes back to the ledger, and is held by scenario instead.
        Money rounding;   // The most that a report's rounding adds to what the ledger counts.
        float slope = 0;
        model::RoughLosses held;
    };
    struct Leave {
        double unseen = 0;  // Orders that it has yet to see may rest on so much of each gap.
        double pad = 0;     // Less than this is not worth a trim.
    };
    // False if it isn't worth it.
    [[nodiscard]] bool plan_trim(Money used, Leave leave, Trim& trim);
    // Call it only once the check has the smaller gaps.
    void make(const Trim& trim);

    // How much the ledger has yet to hear of it.
    enum class News : std::uint8_t { none, little, much, answer };
    [[nodiscard]] News news() const { return news_; }
    // In the account's turn, a little is enough. False if there is none.
    bool age_news() {
        if (news_ != News::none) tell(News::much);
        return news_ != News::none;
    }
    [[nodiscard]] bool holds_any() const { return holds_any_; }
    ScenarioUsage take_usage(AccountId account);

    // Working out `used` and the gaps reads every scenario. Until that is done again, the old gaps
    // stay good with `used` higher by this much, and it could be lower by at most loose().
    double take_growth() { return std::exchange(growth_, 0); }
    [[nodiscard]] double loose() const { return loose_; }
    // Gives `used`. `charges` is the sum of the open orders' charges. `paid` is what they have now,
    // of which they keep what their slopes need.
    Money work_out(Money charges, Money paid);

    // By scenario alone.
    [[nodiscard]] Money used(Money charges) const;
    // How much the order would add to `used`.
    [[nodiscard]] double cost_of(const Prospect& order, const model::CellMap& cells,
                                 Money used) const;
    [[nodiscard]] double cost_of(const Netted& spread, Money used) const;
    [[nodiscard]] float use_in(std::size_t scenario) const {
        return std::max(0.0F, use_[scenario] - error_);
    }
    [[nodiscard]] Probes use_in(const model::Model& model) const;

    // With a `trim`, as they will be after it.
    void fill_gaps(Money used, Gaps& gaps, const Trim* trim = nullptr) const;

private:
    static constexpr double worn_part = 0.002;

    void tell(News news) { news_ = std::max(news_, news); }
    // The largest rise and fall of any scenario's use, and what its order's worst loss and slope
    // have grown by.
    struct Change {
        float up = 0;
        float down = 0;
        double worst = 0;
        double steeper = 0;
    };
    void note(Change change);
    [[nodiscard]] model::RoughLosses use_with(Money used) const;
    [[nodiscard]] double cost_of(const model::RoughLosses& use, const model::ByWay<double>& slope,
                                 double whole, Money used) const;
    [[nodiscard]] float most_over_held(const model::RoughLosses& use) const;
    [[nodiscard]] double steepest() const;
    void follow_slope(double needed);

    model::ByWay<WideMicros> slopes_{};
    double overheld_ = 0;
    double growth_ = 0;
    double loose_ = HUGE_VAL;
    double size_ = 0;  // No scenario's use is above this,
    float error_ = 0;  // nor off by more than this.
    float gap_max_ = -1;
    float converted_ = 0;
    float held_slope_ = 0;
    float owed_slope_ = 0;  // The ledger is told this instead, if open orders need more.
    // With a stock, only so much more of orders may come unreported.
    float unreported_max_ = HUGE_VALF;
    News news_ = News::none;
    bool counts_ = false;
    bool holds_any_ = false;
    bool is_pressed_ = false;
    model::RoughLosses use_{};
    model::RoughLosses held_{};
    ByScenario stock_;
};

}  // namespace headroom::gateway
