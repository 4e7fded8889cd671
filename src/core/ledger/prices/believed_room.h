// The room that an account would have if lone jumps of prices were bad prints.
//
// An order must fit that too. It rests on all that the account has, not on what has changed since
// its run, since a run may itself have been at the print. One that loses is in as much doubt as one
// that gains: it makes a false deficit, and a false slack for orders that don't deepen that.
#pragma once

#include <map>

#include "ledger/prices/marks.h"

namespace headroom::ledger {

class BelievedRoom {
public:
    void add_holdings(const Basis& basis, const Marks& marks);
    // How much more some open orders would lose.
    void add_orders(Beliefs::Origin origin, Marks::Slot slot, const model::CellLosses& more);
    void clear() { names_ = {}; }
    [[nodiscard]] bool empty() const { return std::ranges::all_of(names_, &Names::empty); }

    // With every price believed.
    struct Present {
        const model::Losses& room;     // Gains count, and open orders don't.
        const model::Losses& adopted;  // What those lose.
        double over_cap = 0;           // The equity, less the cap.
        double depth = 0;              // Of the deficit that orders may use.
    };
    // Gives the most that it took from any scenario.
    double bound(const Present& present, const Marks& marks, model::Losses& room) const;
    // The same for orders that close what has jumped, which are charged at the jump and may take
    // away a hedge. Only a deficit needs it: any other room has lost more than they are spared.
    double bound_closes(const Present& present, const Marks& marks, model::Losses& room) const;
    // Whether bound() took slack that orders would need to close the holdings that have jumped.
    [[nodiscard]] bool hinders_closing(const model::Losses& before, const model::Losses& after,
                                       double depth, const Marks& marks) const;
    // The room for reduce-only orders alone, if bound() took slack from `before` that those need
    // for which gateways have the right. It keeps that wherever closing all would fit in truth.
    [[nodiscard]] std::optional<model::Losses> for_wanted_closes(const Basis& basis,
                                                                 const Present& present,
                                                                 const Marks& marks,
                                                                 const model::Losses& before,
                                                                 const model::Losses& after) const;

private:
    struct Name {
        model::CellLosses closing{};         // What orders to close its holdings can lose,
        model::CellLosses closing_before{};  // and could before the jump.
        model::CellLosses held{};            // These two are lost by going back from the jump.
        model::CellLosses orders{};
        double overpaid = 0;  // By closes that trade at the jump, if that is false.
    };
    using Names = std::map<Marks::Slot, Name>;
    struct World;

    double sum_over_worlds(const Marks& marks, auto fit) const;

    std::array<Names, Beliefs::origins.size()> names_;  // By origin.
};

}  // namespace headroom::ledger
