#include "gateway/orders/marker.h"

namespace headroom::gateway {
namespace {

constexpr Share nothing{};
constexpr std::array figures{&model::Mark::underlying, &model::Mark::volatility};

// What one lot would add if its price went some times as far again as since its last mark.
Money pad_for(const model::Rise& rise, Quantity lots, float marked_at, double stride,
              Money needed) {
    const auto band = static_cast<float>(std::min(tuning::pad_moves * std::abs(rise.at - marked_at),
                                                  tuning::pad_strides_max * stride));
    const double most = std::max(rise.to(rise.at - band), rise.to(rise.at + band));
    return money_above(std::min(most / static_cast<double>(std::max<Quantity>(lots, 1)),
                                tuning::pad_part_max * to_double(needed)));
}

Share linear_share(float range, Money held, Quantity lots, float overheld = 0) {
    return {.losses = model::losses_of(range, held, static_cast<double>(lots)),
            .lots = lots,
            .slope = held,
            .overheld = overheld};
}

}  // namespace

// One lot of an order at present prices.
struct Marker::Lot {
    Lot(const InstrumentLine& line, model::Mark mark) : line(line), mark(mark) {}

    const InstrumentLine& line;
    const model::Specification specification = line.specification();
    const double multiplier = line.multiplier();
    const model::Mark mark;
    Money needed;
    Money feared;  // What it may need wherever its figures may truly be, if that is more.
    Money held;
    Money counted;  // By scenario. It lacks what an option's token has beyond all that it may need.
    MarkSpan span;
    float discount = 0;
    bool has_jumped = false;
    double drift = 0;        // The most that the whole order's need may fall before its next mark.
    model::RiskArray risks;  // Of an option.
};

const model::OptionValues& Marker::values_of(InstrumentId option, model::Mark mark) {
    if (std::exchange(valued_option_, option) != option || !valued_ || valued_->mark != mark)
        valued_.emplace(prices_.instrument(option).specification(), mark);
    return *valued_;
}

Prospect Marker::prospect(InstrumentId instrument, Side side, Money unit_charge, double lots) {
    Lot lot(prices_.instrument(instrument), prices_.mark(instrument));
    model::ByWay<Money> slope;
    if (lot.specification.is_option()) {
        const model::OptionValues& values = values_of(instrument, lot.mark);
        values.quote(side, lot.risks);
        slope = values.slope(side, lot.multiplier, unit_charge);
    } else {
        model::quote_of(lot.specification, lot.mark, side, lot.risks);
        slope = model::slope_of(lot.specification, lot.mark, side, lot.multiplier, unit_charge);
    }
    Prospect prospect{model::losses_of(lot.risks, lot.multiplier, unit_charge, lots)};
    for (const model::Way way : model::ways) prospect.slope[way] = to_double(slope[way]) * lots;
    return prospect;
}

// The wider instruction sets need a quarter fewer instructions for plain numbers too.
Row Marker::mark(Place place, OpenOrder& order, Purse& purse, const Claim& claim,
                 const float* padded_from) {
    return model::vectorised([&] { return set_hold(place, order, purse, claim, padded_from); });
}

Row Marker::set_hold(Place place, OpenOrder& order, Purse& purse, const Claim& claim,
                     const float* padded_from) {
    Lot lot(prices_.instrument(order.instrument), prices_.mark(order.instrument));
    const Side side = order.side;
    const bool is_option = lot.specification.is_option();
    const std::uint32_t slot = lot.line.slot.load(std::memory_order_relaxed);
    const auto lots = static_cast<double>(claim.lots);
    const model::LotQuote quote =
        is_option ? values_of(order.instrument, lot.mark).quote(side, lot.risks)
                  : model::linear_quote(lot.specification, lot.mark.underlying, side);
    const model::Rise rise = model::rise_of(lot.specification, lot.mark.underlying, side,
                                            claim.price, lot.multiplier * lots);
    lot.held = lot.needed = model::unit_charge(quote, lot.multiplier, side, claim.price);
    if (padded_from != nullptr) {
        const double stride = prices_.strides()[slot];
        const Money pad = pad_for(rise, claim.lots, *padded_from, stride, lot.needed);
        lot.held = std::min(lot.needed + pad, money_max);
        lot.drift = std::min(tuning::padded_drift_max * rise.steepest() * stride,
                             to_double(lot.needed) * lots);
    }
    lot.span = prices_.span_of(order.account, order.instrument, lot.specification, lot.mark);
    lot.has_jumped = lot.span.is_jump();
    if (is_option && order.is_option && order.lots != 0 &&
        !model::Scale{}.is_near(order.figure, lot.mark.volatility, model::sudden_ranges))
        on_left(place, order, {lot.mark.underlying, order.figure});
    if (order.is_doubted) [[unlikely]] {
        // An amend was charged at the present mark, like a new order.
        const bool chases =
            side == Side::buy ? claim.price > order.price : claim.price < order.price;
        if (order.lots != 0 && (chases || claim.lots > order.lots)) left_.erase(place);
        lot.span = with_left(place, order, lot.span);
    }
    // A stock's token keeps its guess in every cell.
    const float guess = is_option ? prices_.guess(slot) : 0;
    if (bears_discount(lot.specification, side, order.closes))
        lot.discount = prices_.discount(order.instrument);
    if (guess != 0 || lot.discount != 0 || lot.span.is_jump()) [[unlikely]]
        lot.feared = feared_for(lot, quote, guess, side, claim.price);
    const Money at_market = lot.held = std::max(lot.held, lot.feared);
    if (is_option) {
        publish(lot.line.is_marked, true);
        // A bid is valued at the market like any order, but can't lose more than its price.
        if (side == Side::buy)
            lot.held = std::min(lot.held, money_above(to_double(claim.price) * lot.multiplier));
    }
    lot.held = std::max(lot.held, claim.unit_charge);
    const bool counts = purse.counts() && !order.is_leg;
    lot.counted = is_option && counts ? std::min(lot.held, at_market) : lot.held;

    // An order that nobody ends can outlive its instrument.
    if (order.is_counted && (order.slot != slot || order.is_option != is_option)) [[unlikely]]
        clear(place, order, purse);
    if (is_option) order.figure = lot.mark.volatility;
    // No mark shows the change of a discount, so a bid that has one is marked at each look.
    if (lot.span.is_jump() || lot.discount != 0) [[unlikely]] {
        doubt(place, order);
    } else if (order.is_doubted) {
        forget_doubt(place, order);
    }
    if (counts) count(order, *purse.tally, lot, claim.lots);
    // The flags share a word with the account, and a read of that would wait for them.
    order.is_counted = counts;
    order.is_option = is_option;
    order.way = model::way_of(lot.specification, side);
    order.slot = slot;
    purse.charges += WideMicros{lot.held.micros} * claim.lots -
                     WideMicros{order.held.micros} * Quantity{order.lots};
    order.price = claim.price;
    order.held = lot.held;
    order.lots = static_cast<std::int32_t>(claim.lots);
    const double credit = to_double(std::max(lot.counted - lot.needed, Money{})) * lots;
    return Row::of(rise, static_cast<float>(credit * (1 - Row::rounding)), slot,
                   padded_from != nullptr);
}

void Marker::clear(Place place, OpenOrder& order, Purse& purse) {
    if (order.is_doubted) forget_doubt(place, order);
    if (purse.counts() && order.is_counted) {
        purse.tally->replace(share_of(order), nothing, order.way,
                             prices_.underlyings().cells(order.slot));
    }
    if (order.option_losses != SerialMap::none)
        options_.remove(std::exchange(order.option_losses, SerialMap::none));
    order.is_counted = false;
    purse.charges -= WideMicros{order.held.micros} * Quantity{std::exchange(order.lots, 0)};
}

// As Judge::quote_of().
Money Marker::feared_for(const Lot& lot, model::LotQuote quote, float guess, Side side,
                         Price price) {
    if (guess != 0) quote = with_guess(quote, lot.specification, lot.mark, guess, side);
    if (lot.span.is_jump())
        quote.loss = std::max<double>(
            quote.loss, loss_within(lot.specification, lot.mark, lot.span, side, price));
    quote.value -= lot.discount;
    return model::unit_charge(quote, lot.multiplier, side, price);
}

void Marker::doubt(Place place, OpenOrder& order) {
    order.is_doubted = true;
    doubted_.insert(place);
}

// What one lot may truly need less.
float Marker::unproved_of(const OpenOrder& order, const Lot& lot) {
    return unproved_within(lot.line, order.side,
                           prospect(order.instrument, order.side, lot.needed, 1).losses, lot.span);
}

void Marker::forget_doubt(Place place, OpenOrder& order) {
    order.is_doubted = false;
    doubted_.erase(place);
    left_.erase(place);
}

void Marker::on_left(Place place, OpenOrder& order, model::Mark left) {
    doubt(place, order);
    MarkSpan& kept = left_.try_emplace(place, MarkSpan{left, left}).first->second;
    for (const auto figure : figures) {
        kept.low.*figure = std::min(kept.low.*figure, left.*figure);
        kept.high.*figure = std::max(kept.high.*figure, left.*figure);
    }
}

MarkSpan Marker::with_left(Place place, const OpenOrder& order, MarkSpan span) const {
    const auto kept = left_.find(place);
    if (kept == left_.end()) return span;
    const InstrumentId id = order.instrument;
    const MarkSpan possible =
        prices_.span_of(order.account, id, prices_.instrument(id).specification(), prices_.mark(id),
                        model::sudden_ranges);
    for (const auto figure : figures) {
        span.low.*figure =
            std::min(span.low.*figure, std::max(kept->second.low.*figure, possible.low.*figure));
        span.high.*figure =
            std::max(span.high.*figure, std::min(kept->second.high.*figure, possible.high.*figure));
    }
    return span;
}

MarkSpan Marker::span_of(Place place, const OpenOrder& order) const {
    const InstrumentId id = order.instrument;
    const MarkSpan span = prices_.span_of(order.account, id, prices_.instrument(id).specification(),
                                          prices_.mark(id));
    return with_left(place, order, span);
}

Share Marker::share_of(const OpenOrder& order) const {
    if (!order.is_option) return linear_share(order.figure, order.held, order.lots, order.overheld);
    const OptionLosses& kept = options_[order.option_losses];
    const auto losses = [&] {
        model::RoughCells all;
        std::fill(std::ranges::copy(kept.cells, all.begin()).out, all.end(), 0.0F);
        return all;
    };
    return {losses(), order.lots, kept.slope, order.held, order.overheld};
}

Share Marker::option_share(OpenOrder& order, const Lot& lot, Quantity lots) {
    const auto times = static_cast<double>(lots);
    const auto slope =
        values_of(order.instrument, lot.mark).slope(order.side, lot.multiplier, lot.held);
    const Money charge = std::max({lot.counted, lot.needed, lot.feared});
    Share share{model::losses_of(lot.risks, lot.multiplier, charge, times), lots, slope[order.way],
                slope[model::swing]};
    if (charge > lot.held) {
        const float most = float_above(to_double(lot.held) * times);
        for (float& loss : share.losses) loss = std::min(loss, most);
    }
    if (order.option_losses == SerialMap::none) order.option_losses = options_.take();
    OptionLosses& kept = options_[order.option_losses];
    kept.slope = share.slope;
    std::copy_n(share.losses.begin(), kept.cells.size(), kept.cells.begin());
    std::fill(share.losses.begin() + kept.cells.size(), share.losses.end(), 0.0F);
    return share;
}

// The order still says what it held before.
void Marker::count(OpenOrder& order, Tally& tally, const Lot& lot, Quantity lots) {
    const Share before = order.is_counted ? share_of(order) : nothing;
    const bool is_option = lot.specification.is_option();
    if (!is_option) {
        order.figure =
            model::range_of(lot.specification, lot.mark.underlying, order.side, lot.multiplier);
    }
    Share after =
        is_option ? option_share(order, lot, lots) : linear_share(order.figure, lot.held, lots);
    double overheld = to_double(
        std::max({lot.counted - lot.needed, std::min(lot.feared - lot.needed, lot.held), Money{}}));
    if (lot.has_jumped) [[unlikely]]
        overheld += unproved_of(order, lot);
    after.overheld = order.overheld = float_above(overheld * static_cast<double>(lots) + lot.drift);
    tally.replace(before, after, model::way_of(lot.specification, order.side),
                  prices_.cells(order.instrument));
}

}  // namespace headroom::gateway
