#include "ledger/terms/daily_loss.h"

#include "ledger/prices/doubted_room.h"
#include "ledger/terms/buying_power.h"

namespace headroom::ledger {
namespace {

using Lots = records::StartingEquity::Lots;

// A print that has gone this part of the way back when its doubt ends was false. The market moves
// meanwhile, so it is not all of the way.
constexpr double undone_part = 0.75;

double true_worth(const Lots& lots, double present) {
    if (lots.is_doubted == 0) return present;
    const double other = present < lots.shown ? lots.least : lots.most;
    const bool is_undone =
        std::abs(present - lots.shown) >= undone_part * std::abs(other - lots.shown);
    return is_undone ? other : lots.shown;
}

// What a holding seems to have gained by its doubt. Lots that were traded since the step have
// gained nothing by it, so only those count that a run from before it saw.
double doubted_gain(const Holding& holding, const Basis& basis, const Marks& marks) {
    const Quantity lots = std::clamp(holding.quantity, std::min<Quantity>(holding.in_run, 0),
                                     std::max<Quantity>(holding.in_run, 0));
    if (lots == 0 || !marks.doubts.has_any(Grade::sudden)) return 0;
    const InstrumentId id = holding.instrument;
    const Contract& listed = basis.reference.contract(id);
    Quote lasted = Quote::of(id, listed, marks.ticks());
    const auto [price, volatility] = QuoteDoubt::of(id, lasted, marks.doubts, Grade::sudden);
    if (marks.doubts.is_step_to(listed.underlying,
                                static_cast<float>(to_double(holding.run_price))) ||
        (listed.is_option() &&
         marks.doubts.is_step_to(id, static_cast<float>(basis.as_run(holding, listed).volatility))))
        return 0;
    if (price.grade != Grade::none) lasted.price = price_near(price.left_from);
    if (volatility.grade != Grade::none) lasted.contract.volatility = volatility.left_from;
    const LotWorth worth = lot_worth(id, basis.reference, marks);
    return static_cast<double>(lots) * ((lots > 0 ? worth.most : worth.least) - lasted.lot_value());
}

}  // namespace

records::StartingEquity start_of_day(const AccountBook& book) {
    records::StartingEquity start{book.cash};
    for (const Holding& each : book.holdings) {
        if (each.quantity != 0)
            start.unpriced.push_back({.instrument = each.instrument, .quantity = each.quantity});
    }
    return start;
}

bool price_start(records::StartingEquity& start, const Books& books, const Marks& marks) {
    bool has_changed = false;
    double priced = 0;
    for (Lots lots : std::exchange(start.unpriced, {})) {
        const InstrumentId id = lots.instrument;
        const Contract contract = books.reference().contract(id);
        const bool has_price =
            !awaits_settlement(contract) && !books.is_awaited(contract.underlying);
        const auto [least, most] = has_price ? lot_worth(id, books.reference(), marks) : LotWorth{};
        if (has_price && least == most) {
            priced += static_cast<double>(lots.quantity) * true_worth(lots, most);
            has_changed = true;
            continue;
        }
        if (has_price && lots.is_doubted == 0) {
            const double shown = Quote::of(id, contract, marks.ticks()).lot_value();
            lots = {id, 1, lots.quantity, shown, least, most};
            has_changed = true;
        }
        start.unpriced.push_back(lots);
    }
    if (priced != 0) start.priced = money_below(to_double(start.priced) + priced);
    return has_changed;
}

Money loss_since(const records::StartingEquity& start, const Books& books, const Marks& marks,
                 AccountId id) {
    const AccountBook& book = books.account(id);
    double equity = to_double(book.cash);
    const auto add = [&](InstrumentId instrument, Quantity lots) {
        if (lots == 0) return;
        const LotWorth worth = lot_worth(instrument, books.reference(), marks);
        equity += static_cast<double>(lots) * (lots > 0 ? worth.most : worth.least);
    };
    std::map<InstrumentId, Quantity> unpriced;
    for (const Lots& each : start.unpriced) unpriced[each.instrument] += each.quantity;
    for (const Holding& each : book.holdings) {
        const auto own = unpriced.extract(each.instrument);
        add(each.instrument, each.quantity - (own ? own.mapped() : 0));
        if (!own && !books.is_outdated(id))
            equity -= doubted_gain(each, {books.reference(), book}, marks);
    }
    for (const auto& [instrument, lots] : unpriced) add(instrument, -lots);
    return start.priced - money_below(equity);
}

}  // namespace headroom::ledger
