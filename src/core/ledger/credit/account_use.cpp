#include "ledger/credit/account_use.h"

#include "ledger/prices/doubted_room.h"
#include "model/lot.h"

namespace headroom::ledger {
namespace {

// The stand-in's margin of some lots, wherever their figures may truly be.
class Margin {
public:
    explicit Margin(Marks& marks) : marks_(marks) {}

    void add(InstrumentId id, const Quote& quote, const QuoteDoubt& doubt, Quantity quantity) {
        if (quantity == 0) return;
        const auto lots = static_cast<double>(quantity);
        const Marks::Slot slot = marks_.underlyings().slot_of(id);
        model::CellLosses cells{};
        model::value_by_cell(quote.contract, quote.price, lots, cells);
        const double value = cells[model::still];
        for (double& each : cells) each = value - each;
        cells.set_worst();
        model::add(losses_, cells, marks_.underlyings().cells(slot));
        if (doubt.grade() != Grade::none) doubted_.push_back({slot, id, quote, doubt, lots});
    }

    struct Range {
        double least = 0;
        double quoted = 0;
        double most = 0;
    };
    Range range() {
        const auto margin = [](auto loss_in) { return std::max(0.0, model::most_of(loss_in)); };
        const double quoted = margin([&](std::size_t s) { return losses_[s]; });
        if (doubted_.empty()) return {quoted, quoted, quoted};
        const auto swing = MarginSwing::of(doubted_, marks_);
        return {margin([&](std::size_t s) { return losses_[s] - swing.less[s]; }), quoted,
                margin([&](std::size_t s) { return losses_[s] + swing.more[s]; })};
    }

private:
    Marks& marks_;
    model::Losses losses_{};
    std::vector<DoubtedLots> doubted_;
};

// A stock that awaits its first price in new shares counts at the price that was stated.
std::pair<Quote, QuoteDoubt> quote_of(InstrumentId id, const Books& books, const Marks& marks) {
    Quote quote = Quote::of(id, books.reference().contract(id), marks.ticks());
    if (books.is_awaited(quote.contract.underlying)) {
        quote.price = books.close_of(quote.contract.underlying);
        return {quote, {}};
    }
    if (!marks.doubts.has_any(Grade::sudden)) return {quote, {}};
    return {quote, QuoteDoubt::of(id, quote, marks.doubts, Grade::sudden)};
}

// A firm's own model may have been run at a print. The stand-in tells by what part that is off.
Margin::Range margin_by_run(const Books& books, const AccountBook& book, Marks& marks) {
    constexpr double scale_max = 10;  // The stand-in may find next to no margin in a hedged book.
    const double run = to_double(margin_of(book.outcome));
    if (!marks.doubts.has_any(Grade::sudden)) return {run, run, run};
    const Basis basis{books.reference(), book};
    Margin stand_in(marks);
    for (const Holding& holding : book.holdings) {
        const Contract& listed = books.reference().contract(holding.instrument);
        stand_in.add(holding.instrument, {basis.as_run(holding, listed), holding.run_price},
                     quote_of(holding.instrument, books, marks).second, holding.in_run);
    }
    const auto [least, quoted, most] = stand_in.range();
    const double scale = run < scale_max * quoted ? run / quoted : scale_max;
    return {std::max(0.0, run - scale * (quoted - least)), run, run + scale * (most - quoted)};
}

// Only its runs tell the margin under a firm's own model. The trades since count beside that.
Margin::Range margin_now(const Books& books, const AccountBook& book, Marks& marks) {
    const bool is_by_run = marks.model.source != model::Source::built_in;
    Margin margin(marks);
    for (const Holding& holding : book.holdings) {
        const Quantity lots = holding.quantity - (is_by_run ? holding.in_run : 0);
        if (lots == 0) continue;
        const auto [quote, doubt] = quote_of(holding.instrument, books, marks);
        margin.add(holding.instrument, quote, doubt, lots);
    }
    const Margin::Range own = margin.range();
    const Margin::Range run = is_by_run ? margin_by_run(books, book, marks) : Margin::Range{};
    return {run.least + own.least, run.quoted + own.quoted, run.most + own.most};
}

// If each of the lots has this bid. Reduce-only orders take no margin.
ByKind use_at(const Lot& lot, double bid, const Quote& quote) {
    const auto& [contract, underlying] = quote;
    const Price market = price_near(model::value_of(contract, underlying));
    const Price price = price_near(bid * sign_of(lot.side));
    Money value = lot_value(price, contract.multiplier);
    if (lot.side == Side::sell) value = std::max(value, lot_value(market, contract.multiplier));
    const Money charge = lot.is_protective != 0
                             ? Money{}
                             : model::unit_charge(contract, underlying, lot.side, price);
    return {for_lots(charge, lot.quantity), for_lots(value, lot.quantity)};
}

// How many of these lots are reduce-only, as the rights that ended gateways left tell. Stops have
// such rights too.
Quantity closing_in(const Lot& lot, const Books& books, AccountId id) {
    const AccountBook& book = books.account(id);
    const ClosingKey key{id, lot.instrument, lot.side};
    Quantity rights = lot.quantity - book.adopted_in(key);
    for (const ClosingStake& stake : book.closings_beside(key)) {
        if (stake.key == key && !books.seat_of(stake.incarnation)) rights += stake.held();
    }
    return std::clamp<Quantity>(rights, 0, lot.quantity);
}

// Both amounts are convex in the bid, so they are least with all the lots at their mean, and most
// with all at the two ends. Nothing says which bids are those of reduce-only orders.
AccountUse use_of_adopted(const Lot& lot, const Books& books, AccountId id, const Quote& quote) {
    const double mean =
        std::clamp(lot.bids / static_cast<double>(lot.quantity), lot.bid_min, lot.bid_max);
    const double span = lot.bid_max - lot.bid_min;
    const double eager = span > 0 ? (mean - lot.bid_min) / span : 0;
    const ByKind low = use_at(lot, lot.bid_min, quote);
    const ByKind high = use_at(lot, lot.bid_max, quote);
    ByKind least = use_at(lot, mean, quote);
    ByKind most;
    for (const CreditKind kind : credit_kinds)
        most[kind] = low[kind] + money_above(eager * to_double(high[kind] - low[kind]));
    if (lot.is_protective != 0) {  // Stops tell no mean.
        most.daily_value = std::max(low.daily_value, high.daily_value);
        least = use_at(lot, std::clamp(0.0, lot.bid_min, lot.bid_max), quote);
    }
    if (const Quantity closing = closing_in(lot, books, id); closing > 0) {
        Lot others = lot;
        others.quantity -= closing;
        least.margin = use_at(others, lot.bid_min, quote).margin;
        most.margin = std::min(most.margin, use_at(others, lot.bid_max, quote).margin);
    }
    return {most, least};
}

void add_adopted(const Lot& lot, const Books& books, AccountId id, const Marks& marks,
                 AccountUse& use) {
    const auto [quote, doubt] = quote_of(lot.instrument, books, marks);
    AccountUse own = use_of_adopted(lot, books, id, quote);
    const auto widen = [&](const Quote& corner) {
        const AccountUse there = use_of_adopted(lot, books, id, corner);
        for (const CreditKind kind : credit_kinds) {
            own.most[kind] = std::max(own.most[kind], there.most[kind]);
            own.least[kind] = std::min(own.least[kind], there.least[kind]);
        }
    };
    if (doubt.grade() != Grade::none) for_each_corner(quote, doubt, widen);
    for (const CreditKind kind : credit_kinds) {
        use.most[kind] = bounded((use.most[kind] + own.most[kind]).micros);
        use.least[kind] = bounded((use.least[kind] + own.least[kind]).micros);
    }
}

}  // namespace

AccountUse use_of(const Books& books, AccountId id, Marks& marks) {
    const AccountBook& book = books.account(id);
    const Margin::Range margin = margin_now(books, book, marks);
    const auto with_trades = [&](double amount) {
        return ByKind{amount < to_double(money_max) ? money_above(amount) : money_max,
                      std::max(books.credit().traded_by(books.place_of(id)), Money{})};
    };
    AccountUse use{with_trades(margin.most), with_trades(margin.least)};
    for (const Lot& lot : book.resting) {
        if (lot.seat == adopted_seat) add_adopted(lot, books, id, marks, use);
    }
    return use;
}

}  // namespace headroom::ledger
