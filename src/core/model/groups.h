// Slack for each group of a portfolio, as a model gives it that adds up its groups' worst losses:
//
//   margin(portfolio + x)  <=  margin(portfolio) + sum over g of max over c of (x[g][c] -
//   slack[g][c])
//
// Each group may be in any cell, which is far too many scenarios to list. So gateways count under
// such a model as if every instrument did its worst, and only a ledger knows what groups spare.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/result.h"
#include "model/arrays.h"
#include "model/losses.h"
#include "model/run.h"

namespace headroom::model {

struct Group {
    // Underlyings. Under Source::limit it is one instrument, and the slack is only for trades.
    std::vector<InstrumentId> members;
    std::array<float, cell_count> slack{};
};

// So that a run fits a record of the journal. Any more get no slack.
inline constexpr std::size_t group_numbers_max = 400'000;

// An Outcome keeps its groups one after another in `slack`: the number of members, the index and
// generation of each, and the slack of each cell.
void append(const Group& group, Outcome& outcome);
// Fails unless the outcome has whole groups, and nothing is in two of them.
Result<std::vector<Group>> groups_of(const Outcome& outcome);

// Adds up changes to a run's portfolio, group by group.
class GroupSums {
public:
    enum class Part : std::uint8_t { fills, open_orders, moves };

    // What some losses are of. Only a model's own arrays need to know.
    struct Lots {
        Price price;  // Of the underlying.
        Side side = Side::buy;
        double count = 0;
        double bid_max = -HUGE_VAL;  // As in a ledger's Lot, if their prices differ.
    };

    GroupSums() = default;
    // One with arrays must outlive this.
    explicit GroupSums(const Outcome& outcome);

    // The worst of the losses must be set.
    void add(Part part, InstrumentId id, const Contract& contract, const CellLosses& losses) {
        if (!sums_.empty()) [[unlikely]]
            add_to_group(part, id, contract, losses);
    }
    void add(Part part, InstrumentId id, const Contract& contract, const CellLosses& losses,
             const Lots& lots) {
        if (arrays_) [[unlikely]]
            return add_to_arrays(part, id, contract, losses, lots);
        add(part, id, contract, losses);
    }
    // Null unless the model gives them, and has for all that was added.
    [[nodiscard]] const ArraySums* arrays() const {
        return arrays_ && !lacks_arrays_ ? &*arrays_ : nullptr;
    }
    // How much less this part needs than the sum of its worst cells, on top of the earlier parts.
    // By arrays it may need more.
    [[nodiscard]] double spared(Part part) const;

private:
    static constexpr std::size_t parts = 3;
    struct Sum {
        std::array<float, cell_count> slack{};
        std::array<ByCell, parts> losses{};
        std::array<double, parts> worst{};
    };

    void add_to_group(Part part, InstrumentId id, const Contract& contract,
                      const CellLosses& losses);
    void add_to_arrays(Part part, InstrumentId id, const Contract& contract,
                       const CellLosses& losses, const Lots& lots);

    std::optional<ArraySums> arrays_;
    std::array<double, parts> by_cells_{};  // The margin that the cells give what has arrays.
    bool lacks_arrays_ = false;
    bool is_by_instrument_ = false;
    boost::unordered_flat_map<InstrumentId, std::size_t> places_;
    std::vector<Sum> sums_;
};

}  // namespace headroom::model
