#include "ledger/terms/daily_loss.h"

#include "ledger/prices/doubted_room.h"
#include "ledger/terms/market_power.h"

namespace headroom::ledger {
namespace {

using Lots = records::StartingEquity::Lots;

// A print that has gone this part of the way back when its doubt ends was false. The market moves
// meanwhile, so it is not all of the way.
constexpr double undone_part = 0.75;

// Such an entry is no part of the start. It tells a successor how many lots were held through their
// present doubt.
constexpr std::uint32_t held_note = 2;
constexpr std::size_t held_notes_max = 1024;

bool is_note(const Lots& lots) { return lots.is_doubted == held_note; }

std::map<InstrumentId, Quantity> notes_in(const records::StartingEquity& start) {
    std::map<InstrumentId, Quantity> notes;
    for (const Lots& each : start.unpriced) {
        if (is_note(each)) notes[each.instrument] = each.quantity;
    }
    return notes;
}

// By instrument, ascending: its lots beyond those that have no price in the start.
std::vector<Holding> priced_holdings(const AccountBook& book,
                                     const records::StartingEquity& start) {
    std::vector<Holding> all = book.holdings;
    std::map<InstrumentId, Quantity> unpriced;
    for (const Lots& each : start.unpriced) {
        if (!is_note(each)) unpriced[each.instrument] += each.quantity;
    }
    for (Holding& each : all) {
        if (const auto own = unpriced.extract(each.instrument)) each.quantity -= own.mapped();
    }
    for (const auto& [id, lots] : unpriced) all.push_back({.instrument = id, .quantity = -lots});
    if (!unpriced.empty()) std::ranges::sort(all, {}, &Holding::instrument);
    return all;
}

// As it was before its doubt began.
Quote before_doubt(Quote quote, const QuoteDoubt& doubt) {
    if (doubt.price.grade != Grade::none) quote.price = price_near(doubt.price.left_from);
    if (doubt.volatility.grade != Grade::none)
        quote.contract.volatility = doubt.volatility.left_from;
    return quote;
}

double true_worth(const Lots& lots, double present) {
    if (lots.is_doubted == 0) return present;
    const double other = present < lots.shown ? lots.least : lots.most;
    const bool is_undone =
        std::abs(present - lots.shown) >= undone_part * std::abs(other - lots.shown);
    return is_undone ? other : lots.shown;
}

Quantity within(Quantity lots, Quantity had) {
    return std::clamp(lots, std::min<Quantity>(had, 0), std::max<Quantity>(had, 0));
}

// What a new leader takes to have been held at the step. Without a note, only an earlier run tells.
Quantity lots_before_step(const Holding& holding, const Contract& contract, const Marks& marks,
                          const std::map<InstrumentId, Quantity>& notes) {
    if (const auto noted = notes.find(holding.instrument); noted != notes.end())
        return noted->second;
    const auto price = static_cast<float>(to_double(holding.run_price));
    return marks.doubts.is_step_to(contract.underlying, price) ? 0 : holding.in_run;
}

void add_trade(HeldLots& held, Quantity lots, double cost) {
    const Quantity had = std::exchange(held.traded, held.traded + lots);
    if (had != 0 && (had > 0) == (lots > 0)) {
        held.cost +=
            (cost - held.cost) * static_cast<double>(lots) / static_cast<double>(held.traded);
    } else if (std::abs(lots) > std::abs(had)) {
        held.cost = cost;
    }
}

// Lots that were bought after a fall have not gained by the price before it, nor those sold after a
// rise.
double gain_by_going_back(const HeldLots& held, double shown, double before) {
    const double worth = held.traded > 0 ? std::max(held.cost, shown) : std::min(held.cost, shown);
    return std::max(0.0, static_cast<double>(held.traded) * (before - worth));
}

// What the lots seem to have gained by their doubts. A move of the market may be a sudden step for
// only one leg of a hedge, so such a gain is believed as far as the other leg has lost by it.
double doubted_gain(const HeldThrough& held, const Reference& reference, const Marks& marks) {
    struct Way {
        double sudden_gain = 0;
        double undoubted_loss = 0;
    };
    std::array<Way, 2> ways{};
    double gain = 0;
    for (const auto& [id, each] : held) {
        const auto lots = static_cast<double>(each.lots);
        Quote left = Quote::of(id, reference.contract(id), marks.ticks());
        const auto doubt = QuoteDoubt::of(id, left, marks.doubts, Grade::sudden);
        const auto [least, most] = lot_worth(id, reference, marks);
        Way& way = ways[(lots > 0) == (left.contract.kind == InstrumentKind::put) ? 1 : 0];
        if (doubt.grade() == Grade::none) {
            left.price = price_near(marks.doubts.lasted(left.contract.underlying));
            way.undoubted_loss +=
                std::max(lots * (each.calm_worth - most), lots * (left.lot_value() - most));
            continue;
        }
        const double before = before_doubt(left, doubt).lot_value();
        const double own = lots * ((lots > 0 ? most : least) - before);
        gain += own + gain_by_going_back(each, left.lot_value(), std::clamp(before, least, most));
        if (doubt.grade() != Grade::sudden) continue;
        way.sudden_gain += own;
        // What it lost before its own doubt began is as sure as it was.
        way.undoubted_loss += std::max(0.0, lots * (each.calm_worth - before));
    }
    for (std::size_t each = 0; each < ways.size(); ++each)
        gain -= std::max(0.0, std::min(ways[each].sudden_gain, ways[1 - each].undoubted_loss));
    return gain;
}

// What lots that began at a doubted price have made since, if that price proves true.
struct Unpriced {
    double gains = 0;
    double net = 0;
};
Unpriced made_by_unpriced(const records::StartingEquity& start, const Books& books,
                          const Marks& marks) {
    Unpriced made;
    for (const Lots& each : start.unpriced) {
        if (each.is_doubted == 0 || is_note(each)) continue;
        const Contract contract = books.reference().contract(each.instrument);
        const double present = Quote::of(each.instrument, contract, marks.ticks()).lot_value();
        const double gain = static_cast<double>(each.quantity) * (present - each.shown);
        made.gains += std::max(0.0, gain);
        made.net += gain;
    }
    return made;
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
        const bool has_price = !is_note(lots) && !books.is_awaited(contract.underlying);
        const auto [least, most] = has_price ? lot_worth(id, books.reference(), marks) : LotWorth{};
        // A later step does not prolong the doubt that they began in.
        if (has_price && true_worth(lots, least) == true_worth(lots, most)) {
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

HeldThrough held_through(const HeldThrough* before, const records::StartingEquity& start,
                         const Books& books, const Marks& marks, AccountId id) {
    const std::vector<Holding> holdings = priced_holdings(books.account(id), start);
    const auto is_doubted = [&](const Holding& each) {
        return grade_of(each.instrument, books.reference(), marks) != Grade::none;
    };
    const bool has_doubts =
        marks.doubts.has_any(Grade::sudden) && std::ranges::any_of(holdings, is_doubted);
    const std::map<InstrumentId, Quantity> notes = notes_in(start);
    HeldThrough held;
    for (const Holding& each : holdings) {
        const Contract contract = books.reference().contract(each.instrument);
        HeldLots now{each.quantity,
                     Quote::of(each.instrument, contract, marks.ticks()).lot_value()};
        if (has_doubts && before == nullptr) {
            if (is_doubted(each) && books.watches().of(id, records::Watch::doubted_loss) == 0)
                now.lots = within(now.lots, lots_before_step(each, contract, marks, notes));
        } else if (has_doubts) {
            const auto found = before->find(each.instrument);
            const HeldLots had =
                found != before->end() ? found->second : HeldLots{0, now.calm_worth};
            now.calm_worth = had.calm_worth;
            if (is_doubted(each)) {
                now.lots = within(each.quantity, had.lots);
                now.traded = within(each.quantity, had.traded);
                now.cost = had.cost;
            }
        }
        if (now.lots != 0 || now.traded != 0) held.emplace_hint(held.end(), each.instrument, now);
    }
    return held;
}

void add_fill(HeldThrough& held, const DropEvent& fill, const Reference& reference,
              const Marks& marks) {
    const InstrumentId id = fill.instrument;
    const Quote now = Quote::of(id, reference.contract(id), marks.ticks());
    const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::sudden);
    if (doubt.grade() == Grade::none) return;
    const Quantity lots = signed_quantity(fill.side, fill.quantity);
    const double cost = to_double(fill.price) * now.contract.multiplier;
    HeldLots& own = held.try_emplace(id, HeldLots{0, now.lot_value()}).first->second;
    add_trade(own, lots, cost);
    const auto [least, most] = lot_worth(id, reference, marks);
    const double best = fill.side == Side::buy ? most : least;
    const double whole_gain = best - before_doubt(now, doubt).lot_value();
    if (whole_gain * sign_of(fill.side) <= 1e-6 * std::abs(best)) return;
    own.lots +=
        std::llround(static_cast<double>(lots) * std::clamp((best - cost) / whole_gain, 0.0, 1.0));
}

void add_delivery(HeldThrough& held, const Adjustment& delivery, const Reference& reference,
                  const Marks& marks) {
    const auto is_option = [&](const Position& each) {
        return reference.contract(each.instrument).is_option();
    };
    double part = 1;
    for (const Position& each : delivery.positions) {
        if (!is_option(each) || each.quantity == 0) continue;
        const auto found = held.find(each.instrument);
        const Quantity had = found != held.end() ? found->second.lots : 0;
        part =
            static_cast<double>(within(-each.quantity, had)) / static_cast<double>(-each.quantity);
    }
    for (const Position& each : delivery.positions) {
        const InstrumentId id = each.instrument;
        if (is_option(each) || grade_of(id, reference, marks) == Grade::none) continue;
        const double worth = Quote::of(id, reference.contract(id), marks.ticks()).lot_value();
        held.try_emplace(id, HeldLots{0, worth}).first->second.lots +=
            std::llround(part * static_cast<double>(each.quantity));
    }
}

bool note_held(records::StartingEquity& start, const HeldThrough& held, const Books& books,
               const Marks& marks, AccountId id) {
    if (!marks.doubts.has_any(Grade::sudden)) return std::erase_if(start.unpriced, is_note) != 0;
    const std::map<InstrumentId, Quantity> notes = notes_in(start);
    std::vector<Lots> due;
    bool is_needed = false;
    for (const Holding& each : priced_holdings(books.account(id), start)) {
        if (due.size() == held_notes_max) break;
        const LotWorth worth = lot_worth(each.instrument, books.reference(), marks);
        if (worth.least == worth.most) continue;
        const Contract contract = books.reference().contract(each.instrument);
        const double shown = Quote::of(each.instrument, contract, marks.ticks()).lot_value();
        if (shown == (each.quantity > 0 ? worth.least : worth.most)) continue;  // It is no gain.
        const auto found = held.find(each.instrument);
        const Quantity lots = found != held.end() ? found->second.lots : 0;
        due.push_back({each.instrument, held_note, lots});
        is_needed |= lots != within(each.quantity, lots_before_step(each, contract, marks, notes));
    }
    if (!is_needed && (notes.empty() || !due.empty())) return false;
    std::erase_if(start.unpriced, is_note);
    start.unpriced.insert(start.unpriced.end(), due.begin(), due.end());
    return true;
}

DailyLoss loss_since(const records::StartingEquity& start, const HeldThrough& held,
                     const Books& books, const Marks& marks, AccountId id) {
    const AccountBook& book = books.account(id);
    double equity = to_double(book.cash);
    double shown = equity;
    for (const Holding& each : priced_holdings(book, start)) {
        if (each.quantity == 0) continue;
        const LotWorth worth = lot_worth(each.instrument, books.reference(), marks);
        equity +=
            static_cast<double>(each.quantity) * (each.quantity > 0 ? worth.most : worth.least);
        const Contract& contract = books.reference().contract(each.instrument);
        shown += static_cast<double>(each.quantity) *
                 (worth.least == worth.most
                      ? worth.most
                      : Quote::of(each.instrument, contract, marks.ticks()).lot_value());
    }
    const Unpriced made = made_by_unpriced(start, books, marks);
    const double gain =
        marks.doubts.has_any(Grade::sudden) ? doubted_gain(held, books.reference(), marks) : 0;
    return {start.priced - money_below(equity + made.gains),
            start.priced - money_below(equity - gain),
            start.priced - money_below(shown + made.net)};
}

}  // namespace headroom::ledger
