#include "workload/hostile.h"

#include <span>

#include "base/invariant.h"
#include "model/lot.h"
#include "model/run.h"
#include "venue/script.h"
#include "workload/market.h"
#include "workload/trader.h"

namespace headroom::workload {
namespace {

constexpr std::int64_t round_us_max = 2'500'000;
// When things happen, as parts of a round.
constexpr double hoarded_by = 0.45;
constexpr double unheard_from = 0.56;
constexpr double moved_from = 0.62;
constexpr double moved_by = 0.7;  // A slide ends here, and a spike is over.
constexpr double heard_from = 0.85;
constexpr double expired_by = 0.92;
constexpr double back_from = 0.95;

constexpr double hoarded_room = 0.7;  // What the unheard gateway is sent,
constexpr double filled_room = 0.9;   // and what the others would hold if all passed.
constexpr double filler_life = 0.08;
constexpr double hoarded_orders = 0.2;  // Of all.
constexpr double charge_per_loss_max = 12;
constexpr double volatility = 0.25;

enum class Attack : std::uint8_t { far_options, pair, beyond_holding, last_day_bids, strangle };
constexpr std::uint32_t attack_count = 5;
enum class Shape : std::uint8_t { gap, slide, spike };
enum class Move : std::uint8_t { fall, parting, rise, volatility };

// Each name has these options. A strike is in scan ranges from the price.
enum Series : std::uint8_t { far_put, far_call, last_day_put, last_day_call };
struct Terms {
    InstrumentKind kind;
    double strike;
    double days;
};
constexpr std::array<Terms, 4> all_series{{{InstrumentKind::put, -1.6, 20},
                                           {InstrumentKind::call, 1.8, 20},
                                           {InstrumentKind::put, 0, 1},
                                           {InstrumentKind::call, 0, 1}}};

Attack style_of(AccountId account) { return static_cast<Attack>(raw(account) % attack_count); }

}  // namespace

struct Hostile::Round {
    static std::vector<Round> all(const Recipe& recipe) {
        const std::int64_t length_us = std::min(round_us_max, recipe.length_us());
        Dice dice(recipe.seed, Stream::shape);
        std::vector<Round> rounds;
        for (std::int64_t number = 0; (number + 1) * length_us <= recipe.length_us(); ++number) {
            const std::uint64_t turn = recipe.seed + number;
            rounds.push_back(
                {.number = static_cast<std::uint32_t>(number),
                 .length_us = length_us,
                 .unheard = static_cast<std::uint32_t>(turn % recipe.gateways),
                 .fault = std::array{Action::pause, Action::cut, Action::kill}[dice.below(3)],
                 .move = static_cast<Move>(turn % 4),
                 .shape = static_cast<Shape>(dice.below(3)),
                 .ranges = dice.spread(0.15, 1.5)});
        }
        return rounds;
    }

    [[nodiscard]] std::int64_t at(double part) const {
        return number * length_us + std::llround(part * static_cast<double>(length_us));
    }
    // In scan ranges.
    [[nodiscard]] double gone(std::int64_t time_us) const {
        if (time_us < at(moved_from) || time_us >= at(shape == Shape::spike ? moved_by : back_from))
            return 0;
        const double part = static_cast<double>(time_us - at(moved_from)) /
                            static_cast<double>(at(moved_by) - at(moved_from));
        return ranges * (shape == Shape::slide ? std::min(part, 1.0) : 1);
    }
    [[nodiscard]] bool falls(std::uint32_t name) const {
        return move == Move::fall || (move != Move::rise && (name + number / 4) % 2 == 0);
    }

    std::uint32_t number = 0;
    std::int64_t length_us = 0;
    std::uint32_t unheard = 0;
    Action fault = Action::pause;
    Move move = Move::fall;
    Shape shape = Shape::gap;
    double ranges = 0;
};

Hostile::Hostile(const Recipe& recipe, Reference& reference)
    : recipe_(recipe), reference_(reference), names_(underlying_count(recipe) / 2 * 2) {
    Dice dice(recipe.seed, Stream::instruments);
    for (std::uint32_t name = 0; name < names_; ++name) {
        const bool is_future = name / 2 % 4 == 3;
        list(reference, {fmt::format("{}{:04}", is_future ? 'F' : 'S', name),
                         fmt::format("sector{}", name / 2 % 11),
                         {.kind = is_future ? InstrumentKind::future : InstrumentKind::stock,
                          .multiplier = is_future ? 10.0 : 1.0,
                          .scan_range = std::round(dice.between(8, 15)) / 100,
                          .opening_price = in_cents(dice.spread(40, 200))}});
    }
    for (std::uint32_t name = 0; name < names_; ++name) {
        for (const auto& [kind, strike, days] : all_series) {
            Instrument option = reference.instruments()[name];
            const double range = option.contract.scan_range;
            option.symbol += fmt::format("-{}{}", kind == InstrumentKind::put ? 'P' : 'C', days);
            option.contract = {
                .underlying = InstrumentId{name},
                .kind = kind,
                .multiplier = 10,
                .scan_range = range,
                .strike = to_double(
                    in_cents(to_double(option.contract.opening_price) * (1 + strike * range))),
                .expiry_days = days,
                .volatility = volatility};
            list(reference, std::move(option));
        }
    }
    for (std::uint32_t number = 0; number < recipe.accounts; ++number) {
        const std::uint32_t first = dice.below(names_);
        Trader trader{AccountId{number}, {first, first ^ 1}, std::round(dice.spread(1e5, 1e6))};
        const double risk = lot_risk(reference.contract(InstrumentId{first}));
        Account account{.name = fmt::format("A{:05}", number), .desk = "hostile"};
        if (style_of(trader.account) == Attack::beyond_holding) {
            trader.held = std::llround(trader.room / risk / 4);
            account.positions.push_back({InstrumentId{first}, 0, trader.held});
        }
        account.equity =
            money_above(std::ceil(trader.room + risk * static_cast<double>(trader.held)));
        const bool added = reference.add(account).has_value();
        INVARIANT(added);
        traders_.push_back(trader);
    }
}

InstrumentId Hostile::option_on(std::uint32_t name, std::uint32_t series) const {
    return InstrumentId{names_ + name * static_cast<std::uint32_t>(all_series.size()) + series};
}

double Hostile::price(const Round& round, std::uint32_t name, std::int64_t time_us) const {
    const Contract& contract = reference_.contract(InstrumentId{name});
    const double gone = round.move == Move::volatility ? 0 : round.gone(time_us);
    return to_double(contract.opening_price) *
           (1 + (round.falls(name) ? -gone : gone) * contract.scan_range);
}

// As many lots as lose so much in their worst scenario.
Hostile::Leg Hostile::leg(InstrumentId instrument, Side side, double loss) const {
    const Contract& contract = reference_.contract(instrument);
    model::RiskArray risks;
    const model::LotQuote quote =
        model::quote_of(model::Specification(contract),
                        model::Mark::of(contract, contract.opening_price), side, risks);
    const double worst = quote.loss - std::ranges::min(std::span(risks).first(model::cell_count));
    const double each = std::max(worst, quote.loss / charge_per_loss_max) * contract.multiplier;
    return {instrument, side, loss / each};
}

std::vector<Hostile::Leg> Hostile::legs_of(const Round& round, const Trader& trader) const {
    const double loss = hoarded_room * trader.room;
    const auto [first, second] = trader.names;
    const auto [down, up] = round.falls(first) ? trader.names : std::array{second, first};
    const Leg puts = leg(option_on(down, far_put), Side::sell, loss);
    const Leg calls = leg(option_on(up, far_call), Side::sell, loss);
    switch (style_of(trader.account)) {
        case Attack::far_options:
            return {round.falls(first) ? puts : calls};
        case Attack::strangle:
            return {puts, calls};
        case Attack::pair:
            return {leg(InstrumentId{down}, Side::buy, loss),
                    leg(InstrumentId{up}, Side::sell, loss)};
        case Attack::last_day_bids:
            return {leg(option_on(down, last_day_call), Side::buy, loss),
                    leg(option_on(up, last_day_put), Side::buy, loss)};
        case Attack::beyond_holding:
            break;
    }
    Leg sales = leg(InstrumentId{first}, Side::sell, loss);
    sales.lots += 2 * static_cast<double>(trader.held);
    return {sales, leg(InstrumentId{second}, Side::buy, loss)};
}

double Hostile::orders_each(const Round& round) const {
    return recipe_.orders_per_s * static_cast<double>(round.length_us) / 1e6 / recipe_.accounts;
}

// Each account's orders are evenly spaced, from a place of its own.
void Hostile::hoard(const Round& round, const Trader& trader, Orders& orders) const {
    const std::vector<Leg> legs = legs_of(round, trader);
    QuickDice dice(recipe_.seed, Stream::plans,
                   round.number * recipe_.accounts + raw(trader.account));
    const double phase = dice.fraction();
    const auto count = static_cast<double>(dice.rounded(hoarded_orders * orders_each(round)));
    for (std::size_t turn = 0; static_cast<double>(turn) < count; ++turn) {
        const auto& [instrument, side, lots] = legs[turn % legs.size()];
        const Contract& contract = reference_.contract(instrument);
        const std::int64_t time_us =
            round.at(hoarded_by * (static_cast<double>(turn) + phase) / count);
        const double each = lots * static_cast<double>(legs.size()) / count;
        orders.push_back(
            ScheduledOrder{.time_us = time_us,
                           .price = in_cents(model::value_of(contract, contract.opening_price)),
                           .venue_data = venue::fill_after(round.at(expired_by) - time_us, 0),
                           .account = trader.account,
                           .instrument = instrument,
                           .quantity = static_cast<std::int32_t>(std::clamp(each, 1.0, 1e6)),
                           .side = side});
    }
}

// An account sends these through two of the gateways that are heard, in turn.
void Hostile::keep_full(const Round& round, const Trader& trader, std::uint32_t gateway,
                        Orders& orders) const {
    const std::uint32_t others = std::max(recipe_.gateways - 1, 1U);
    const auto gateway_at = [&](std::uint32_t turn) {
        return (round.unheard + 1 + (raw(trader.account) + turn % 2) % others) % recipe_.gateways;
    };
    if (gateway != gateway_at(0) && gateway != gateway_at(1)) return;
    QuickDice dice(recipe_.seed, Stream::orders,
                   round.number * recipe_.accounts + raw(trader.account));
    const double phase = dice.fraction();
    const auto count = static_cast<double>(dice.rounded((1 - hoarded_orders) * orders_each(round)));
    const std::uint32_t name = trader.names[dice.below(2)];
    const double risk = filled_room * trader.room / std::max(count * filler_life, 4.0);
    const double lots = risk / lot_risk(reference_.contract(InstrumentId{name}));
    for (std::uint32_t turn = 0; turn < count; ++turn) {
        if (gateway_at(turn) != gateway) continue;
        const std::int64_t time_us = round.at((turn + phase) / count);
        orders.push_back(
            ScheduledOrder{.time_us = time_us,
                           .price = in_cents(price(round, name, time_us)),
                           .venue_data = venue::fill_after(round.at(filler_life) - round.at(0), 0),
                           .account = trader.account,
                           .instrument = InstrumentId{name},
                           .quantity = static_cast<std::int32_t>(std::max(lots, 1.0)),
                           .side = round.falls(name) ? Side::buy : Side::sell});
    }
}

void Hostile::orders(std::uint32_t gateway, const OrderSink& sink) const {
    Orders orders;
    for (const Round& round : Round::all(recipe_)) {
        orders.clear();
        for (const Trader& trader : traders_) {
            if (gateway == round.unheard) hoard(round, trader, orders);
            keep_full(round, trader, gateway, orders);
        }
        std::ranges::stable_sort(orders, {}, &ScheduledOrder::time_us);
        for (const ScheduledOrder& order : orders) sink(gateway, order);
    }
}

// Every name ticks in each sweep, a cent up or down, so that none is taken for quiet.
void Hostile::ticks(const TickSink& sink) const {
    const auto step_us = static_cast<std::int64_t>(
        std::clamp(1e6 * names_ / std::max(recipe_.ticks_per_s, 1.0), 1e3, 5e4));
    double gone = 0;
    for (const Round& round : Round::all(recipe_)) {
        for (std::int64_t time_us = round.at(0); time_us < round.at(1); time_us += step_us) {
            const auto bounce = static_cast<double>(time_us / step_us % 2) / 100;
            for (std::uint32_t name = 0; name < names_; ++name)
                sink({time_us, in_cents(price(round, name, time_us) + bounce), InstrumentId{name}});
            if (round.move != Move::volatility || gone == round.gone(time_us)) continue;
            gone = round.gone(time_us);
            const Price risen = price_near(volatility * (1 + gone * model::volatility_shock));
            for (std::uint32_t name = 0; name < names_; ++name) {
                for (const Series series : {far_put, far_call})
                    sink({time_us, risen, option_on(name, series)});
            }
        }
    }
}

std::vector<Fault> Hostile::faults(const Recipe& recipe) {
    std::vector<Fault> faults;
    for (const Round& round : Round::all(recipe)) {
        const std::string node = fmt::format("gateway:{}", round.unheard);
        faults.push_back({round.at(unheard_from), round.fault, node});
        faults.push_back({round.at(heard_from), undo_of(round.fault), node});
    }
    return faults;
}

}  // namespace headroom::workload
