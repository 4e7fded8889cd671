// A firm's model that gives each instrument's loss in its own scenarios, as SPAN, TIMS and
// historical VaR do. See docs/own-model.md for the margin of a group.
//
// A run keeps what each group's holdings lose, and the arrays of the instruments that the account
// may trade. So a ledger can work out the model's own margin after any fills, and a bound on it for
// any part of the open orders. In each scenario the margin is convex in every position, but for the
// spread charge. That is the lesser of two convex sums, so each is bounded and the lesser taken.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "base/result.h"
#include "model/run.h"
#include "protocol/risk.h"

namespace headroom::model {

inline constexpr std::size_t own_scenarios_max = 10'000;

// For one lot that is held long.
struct LotArray {
    std::string symbol;
    std::vector<double> losses;
    double delta = 0;   // In spreads' legs.
    double charge = 0;  // Long or short.
    double long_minimum = 0;
    double short_minimum = 0;
};

struct ArrayGroup {
    std::vector<LotArray> instruments;
    double rank = 1;    // Of the scenario that counts, from the worst.
    double offset = 1;  // The part of one underlying's gain that offsets another's loss.
    double spread_charge = 0;
};

// Gives the margin, and packs the groups into `numbers`. Holdings of no lots are only asked about.
// The arrays of the `needed` are kept first, and others as far as there is room.
Result<double> pack_arrays(std::span<const ArrayGroup> groups, const Portfolio& portfolio,
                           const RunNames& names, std::span<const Position> needed,
                           std::vector<float>& numbers);

// The most by which one lot's loss in any cell differs between two of its quotes.
double change_of_risk(const Contract& one, Price one_price, const Contract& other,
                      Price other_price);

// Adds up changes to a run's portfolio. The numbers must outlive it.
class ArraySums {
public:
    // Empty if the numbers are malformed.
    explicit ArraySums(std::span<const float> numbers);

    [[nodiscard]] bool is_well_formed() const { return is_well_formed_; }
    [[nodiscard]] bool has(InstrumentId id) const { return lots_.contains(id); }
    // Those that have arrays, in the order in which they were kept.
    [[nodiscard]] std::vector<InstrumentId> instruments() const;
    // What the run held in the group of one that it has().
    [[nodiscard]] std::vector<InstrumentId> holdings_beside(InstrumentId id) const;

    // Some open lots on one side. Those that end are added with `lots` and `cost` turned.
    struct Open {
        double lots = 0;
        double cost = 0;      // What they lose against the market by their prices,
        double cost_max = 0;  // and the most that one does.
    };

    // These two are for one that it has(), at its present figures.
    void add_fill(InstrumentId id, const Contract& contract, Price price, double lots);
    void add_orders(InstrumentId id, const Contract& contract, Price price, Side side, Open open);
    // By so much for each open lot.
    void raise_costs(const std::function<double(InstrumentId, Side)>& rise);
    // Among those in the group of one that it has().
    void drop_orders(InstrumentId id, const std::function<bool(InstrumentId, Side)>& is_dropped);

    // What the fills add to the margin, and the most that any part of the orders adds to that.
    [[nodiscard]] double need_of_fills() const;
    [[nodiscard]] double need_of_orders() const;
    // The same for the group of one that it has(), if the holdings' loss in any scenario may be
    // off by so much.
    [[nodiscard]] double need_beside(InstrumentId id, double unsure) const;

private:
    struct Trades {
        std::size_t at = 0;  // Of its arrays.
        double growth = 0;   // What a lot may lose more than they say, as prices have moved.
        double filled = 0;
        std::array<Open, 2> open{};  // By side.
    };
    // By underlying, and then by instrument.
    using GroupTrades = std::map<std::uint32_t, std::map<InstrumentId, Trades>>;
    struct Place {
        std::size_t group = 0;
        std::size_t lot = 0;
    };
    enum class Counted : std::uint8_t { nothing, fills, orders };
    class Margins;

    Trades& trades_in(InstrumentId id, const Contract& contract, Price price);
    [[nodiscard]] double need_of_orders(std::size_t group, double unsure) const;

    std::span<const float> numbers_;
    bool is_well_formed_ = false;
    boost::unordered_flat_map<InstrumentId, Place> lots_;
    std::map<std::size_t, GroupTrades> traded_;  // By where the group begins.
};

}  // namespace headroom::model
