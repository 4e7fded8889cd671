#include "workload/day.h"

#include "base/parallel.h"
#include "protocol/home.h"
#include "workload/day_plan.h"
#include "workload/full.h"
#include "workload/funding.h"
#include "workload/need.h"

namespace headroom::workload {
namespace {

struct Range {
    double low, high;
    double draw(Dice& dice) const { return dice.spread(low, high); }
};

struct Habits {
    Style style;
    double account_share;
    double order_share;  // Each day draws its own around this.
    Range names;
    Range burst_orders;
    Range patience;
    double gateway_share;  // The most that it uses at a time.
};

// Small accounts come last, and are all that are left.
constexpr std::array<Habits, 5> all_habits{{
    {Style::maker, 0.005, 0.58, {150, 800}, {10, 120}, {0.002, 0.05}, 1},
    {Style::fund, 0.03, 0.17, {50, 500}, {40, 300}, {0.01, 0.2}, 0.07},
    {Style::futures, 0.02, 0.1, {2, 6}, {3, 20}, {0.002, 0.1}, 0.15},
    {Style::options, 0.02, 0.12, {10, 100}, {6, 60}, {0.005, 0.1}, 0.15},
    {Style::small, 1, 0.03, {1, 1}, {1, 1}, {0.05, 1}, 0},
}};

constexpr double tape_open_s = 30;  // How long the tape's mean order is open, without the far tail.

const Habits& habits_of(Style style) {
    const Style like = style == Style::wholesaler ? Style::maker : style;
    return *std::ranges::find(all_habits, like, &Habits::style);
}

// The busiest of each style first.
std::vector<Part> draw_seats(Dice& dice, const Recipe& recipe, double swell) {
    std::vector<Part> seats;
    double total = 0;
    for (const Habits& habits : all_habits) {
        const double wanted = std::ceil(habits.account_share * recipe.accounts);
        const auto count =
            std::min(static_cast<std::size_t>(wanted), recipe.accounts - seats.size());
        const double share = habits.order_share * dice.heavy_tailed(0.3);
        for (const double part : zipf_shares(count, 1, 1 + static_cast<double>(count) / 15)) {
            seats.push_back({habits.style, share * part});
            total += share * part;
        }
    }
    for (Part& seat : seats) seat.orders *= recipe.orders_per_s * recipe.seconds * swell / total;
    if (recipe.kind == Kind::full) fill_a_tenth(seats);
    if (recipe.rush == Rush::makers) let_three_makers_lead(seats);
    return seats;
}

InstrumentId draw_name(Dice& dice, const Listing& listing, Style style) {
    const double choice = style == Style::small ? dice.fraction() : 1;
    if (style == Style::options || choice < 0.1) return listing.draw_option(dice);
    if (style == Style::futures || choice < 0.11) return listing.draw_future(dice);
    return listing.draw_stock(dice);
}

DayTrader draw_trader(Dice& dice, const Listing& listing, Style style) {
    const Habits& habits = habits_of(style);
    const bool small = habits.style == Style::small;
    DayTrader trader{.style = style,
                     .order_risk = (small ? 800 : 2500) * dice.heavy_tailed(0.8),
                     .patience = habits.patience.draw(dice)};
    const std::size_t count =
        small ? draw_holding_count(dice) + 2 : std::lround(habits.names.draw(dice));
    trader.names = draw_names(count, [&] { return draw_name(dice, listing, habits.style); });
    return trader;
}

// A small account's holdings are of the size of its orders. The others' are in proportion to what
// they have open at a time, and only a fund leans one way.
std::vector<Position> draw_portfolio(Dice& dice, const Reference& reference,
                                     const DayTrader& trader, double open_orders) {
    const bool small = trader.style == Style::small;
    const std::size_t names = trader.names.size();
    const std::size_t count =
        small ? std::max<std::size_t>(names, 3) - 2 : std::min(names, 2 * draw_holding_count(dice));
    const auto held = std::span(trader.names).first(std::min<std::size_t>(count, 200));
    const double orders =
        small ? static_cast<double>(held.size()) * dice.spread(0.5, 3)
              : open_orders * dice.spread(0.2, trader.style == Style::fund ? 20 : 3);
    const double long_share = small || trader.style == Style::fund ? draw_long_share(dice) : 0.5;
    return draw_positions(dice, reference, held, orders * trader.order_risk, long_share);
}

// An account is funded before the day, so it knows what it means to trade but not where prices will
// go. Most keep something for losses too.
double draw_limit(Dice& dice, const Need& need, double order_risk, double tight_chance) {
    const double wanted = std::max(need.most(), order_risk);
    if (dice.chance(tight_chance)) return wanted * draw_tightness(dice);
    return wanted * dice.spread(1.1, 6) + need.opening_margin() * dice.spread(0.05, 1);
}

// In `full`, where the others stay clear of their limits.
double draw_full_limit(Dice& dice, const Need& need, double order_risk, const Part& part) {
    if (part.full && need.most() > 0)
        return need.most() * (part.leads ? leading_fullness : draw_fullness(dice));
    return 1.2 * draw_limit(dice, need, order_risk, 0);
}

}  // namespace

Day::Day(const Recipe& recipe, Reference& reference)
    : recipe_(recipe),
      market_(recipe, reference),
      traders_(recipe.accounts),
      bursts_(recipe.gateways) {
    Dice firm(recipe.seed, Stream::firm);
    const double tight_chance = firm.spread(0.02, 0.15);
    const std::vector<Part> seats = draw_seats(firm, recipe, market_.swell());
    const std::vector<std::uint32_t> id_of_seat = firm.permutation(recipe.accounts);
    const Weights by_gateway(zipf_shares(recipe.gateways, 0.5, 2));
    const LossTable losses(reference, reference.opening_prices());

    std::vector<Account> accounts(recipe.accounts);
    std::vector<std::vector<Burst>> planned(recipe.accounts);
    on_all_cores(seats.size(), [&](std::size_t index) {
        const Style style = seats[index].style;
        const double orders = seats[index].orders;
        const Habits& habits = habits_of(style);
        const std::uint32_t id = id_of_seat[index];
        Dice dice(recipe.seed, Stream::account, id);
        DayTrader& trader = traders_[id] = draw_trader(dice, market_.listing(), style);
        const Plan plan{AccountId{id}, orders, habits.burst_orders.draw(dice),
                        std::max(1.0, habits.gateway_share * recipe.gateways),
                        style == Style::wholesaler};
        const double open_part = std::min(1.0, trader.patience * tape_open_s / recipe.seconds);
        Account& account = accounts[id];
        label(dice, account, id, habits.style == Style::maker ? 0.7 : 0.1);
        const double open_orders = plan.burst_orders + orders * open_part;
        account.positions =
            style == Style::wholesaler
                ? open_wholesaler(dice, market_, trader,
                                  open_orders * trader.order_risk * dice.spread(0.5, 3))
                : draw_portfolio(dice, reference, trader, open_orders);

        Dice timing(recipe.seed, Stream::plans, id);
        planned[id] = draw_bursts(timing, plan, market_, by_gateway, recipe.seconds);
        if (trader.style == Style::small)
            choose_trades(timing, market_, trader, account.positions, planned[id]);
        Need need(losses, account.positions);
        play_bursts(recipe, market_, traders_, planned[id], [&](const ScheduledOrder& order) {
            need.add(order, market_.value(order.instrument, order.time_us));
        });
        set_limit(account, reference,
                  recipe.kind == Kind::full
                      ? draw_full_limit(dice, need, trader.order_risk, seats[index])
                      : draw_limit(dice, need, trader.order_risk, tight_chance));
    });
    enrol(accounts, reference);

    for (std::vector<Burst>& bursts : planned) {
        for (Burst burst : std::exchange(bursts, {})) {
            if (recipe.routed) burst.gateway = usual_home(burst.account, recipe.gateways);
            bursts_[burst.gateway].push_back(burst);
        }
    }
    on_all_cores(bursts_.size(), [&](std::size_t gateway) {
        std::ranges::stable_sort(bursts_[gateway], {}, &Burst::time_us);
    });
}

void Day::orders(std::uint32_t gateway, const OrderSink& sink) const {
    play_bursts(recipe_, market_, traders_, bursts_[gateway],
                [&](const ScheduledOrder& order) { sink(gateway, order); });
}

}  // namespace headroom::workload
