#include "ledger/terms/buying_power.h"

#include "ledger/prices/doubted_room.h"

namespace headroom::ledger {
namespace {

constexpr double rounding = 1e-4;

}  // namespace

LotWorth lot_worth(InstrumentId id, const Reference& reference, const Marks& marks) {
    const Quote now = Quote::of(id, reference.contract(id), marks.ticks());
    const double present = now.lot_value();
    LotWorth worth{present, present};
    if (!marks.doubts.has_any(Grade::sudden)) return worth;
    const auto doubt = QuoteDoubt::of(id, now, marks.doubts, Grade::sudden);
    if (doubt.grade() == Grade::none) return worth;
    for (const float price : {doubt.price.span.low, doubt.price.span.high}) {
        for (const float volatility : {doubt.volatility.span.low, doubt.volatility.span.high}) {
            Quote there{now.contract, price_near(price)};
            there.contract.volatility = volatility;
            const double value = there.lot_value();
            worth = {std::min(worth.least, value), std::max(worth.most, value)};
        }
    }
    return worth;
}

void BuyingPower::edit(Line& line, const auto& change) {
    excess_ -= line.excess();
    change(line);
    excess_ += line.excess();
}

BuyingPower::BuyingPower(const Books& books, const Marks& marks, AccountId account,
                         bool with_adopted)
    : reference_(books.reference()),
      marks_(marks),
      part_(1 - static_cast<double>(books.client_terms_of(account)[Term::margin]) / term::one),
      excess_(to_double(books.account(account).cash)) {
    const AccountBook& book = books.account(account);
    for (const Holding& each : book.holdings) {
        if (each.quantity != 0)
            edit(line_of(each.instrument), [&](Line& line) { line.held = each.quantity; });
    }
    for (const Lot& lot : book.resting) {
        if (lot.seat != adopted_seat || !with_adopted) continue;
        add(lot.instrument, lot.side, lot.quantity,
            lot.is_protective != 0 ? std::nullopt : std::optional(lot.bids));
    }
    for (auto& [id, line] : lines_) line.adopted = line;
}

// Nothing is lent on an option. A future is no purchase, so only a cash account pays for one.
BuyingPower::Line& BuyingPower::line_of(InstrumentId id) {
    const auto [found, is_new] = lines_.try_emplace(id);
    if (!is_new) return found->second;
    if (marks_.doubts.has_any(Grade::jump) && grade_of(id, reference_, marks_) == Grade::jump)
        has_jumps_ = true;
    const Contract contract = reference_.contract(id);
    double part = contract.is_option() ? 1 : part_;
    if (contract.kind == InstrumentKind::future && part_ < 1) part = 0;
    return found->second = {{}, part, contract.multiplier, lot_worth(id, reference_, marks_)};
}

void BuyingPower::add(InstrumentId id, Side side, Quantity lots, std::optional<double> cost) {
    if (lots <= 0 || !reference_.is_listed(id)) return;
    edit(line_of(id), [&](Line& line) {
        (side == Side::buy ? line.bought : line.sold) += lots;
        if (side == Side::sell) return;
        // Below zero, a lot is paid for as it will be held.
        line.cost +=
            std::max(static_cast<double>(lots) * std::max(0.0, -line.worth.least),
                     cost ? *cost * line.multiplier : static_cast<double>(lots) * line.worth.most);
    });
}

void BuyingPower::forget(InstrumentId id) {
    edit(line_of(id), [](Line& line) { static_cast<Orders&>(line) = line.adopted; });
}

double BuyingPower::Line::need(Side side, double lot) const {
    const auto above_zero = [](Quantity lots) {
        return static_cast<double>(std::max<Quantity>(lots, 0));
    };
    if (side == Side::sell) return part * above_zero(sold - held) * std::abs(lot);
    const double opening = above_zero(bought + std::min<Quantity>(held, 0));
    return part * (above_zero(held) * std::abs(lot) +
                   (opening > 0 ? cost * opening / static_cast<double>(bought) : 0));
}

double BuyingPower::Line::excess(std::optional<Side> side) const {
    const auto at = [&](double lot) {
        return static_cast<double>(held) * lot - (side ? need(*side, lot) : need(lot));
    };
    return std::min(at(worth.least), at(worth.most));
}

Quantity BuyingPower::lots_left(InstrumentId id, Side side, double price) {
    const Line& line = line_of(id);
    const Quantity closing =
        std::max<Quantity>(0, side == Side::buy ? -line.held - line.bought : line.held - line.sold);
    const double left = excess() + rounding;
    if (line.part != 0 && left < 0) return closing;
    const double each =
        line.part * (side == Side::buy
                         ? std::max(price * line.multiplier, -line.worth.least)
                         : std::max(std::abs(line.worth.least), std::abs(line.worth.most)));
    if (each <= 0) return any_quantity;
    return closing +
           static_cast<Quantity>(std::min((left - line.excess() + line.excess(side)) / each, 1e15));
}

}  // namespace headroom::ledger
