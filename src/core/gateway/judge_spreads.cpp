// The Judge's part in a spread. Each leg meets the rules of an order by itself. Then one debit
// takes the sum of their charges, and the count by scenario has their netted losses.
#include <boost/container_hash/hash.hpp>

#include "gateway/judge.h"
#include "gateway/route_check.h"
#include "gateway/tuning.h"

namespace headroom::gateway {
namespace {

constexpr double net_price_max = 1e9;
// A calendar may be worth nothing at all. So a collar is taken of at least this part of the legs.
constexpr double collared_part_min = 0.01;

}  // namespace

Order Judge::leg_alone(std::size_t index) const {
    const auto& [leg, answer] = spread_->legs[index];
    Order order = leg;
    order.price = answer.worst_price;
    order.handling = without_legs(leg.handling);
    return order;
}

// Gives each leg's answer its share of the net price.
Reason Judge::share_out_price() {
    const Order& first = spread_->legs.front().order;
    ByLeg<SpreadShape::Leg> terms;
    ByLeg<double> values;
    spread_print_ = boost::hash_value(first.price.micros);
    for (const auto& [leg, answer] : spread_->legs) {
        if (index_of(leg.instrument) >= board_.instrument_count.load(std::memory_order_acquire) ||
            !board_.instruments[index_of(leg.instrument)].is_for(leg.instrument)) {
            return if_leased(Reason::unknown_instrument);
        }
        if (board_.exchange_of(leg.instrument, leg.venue) !=
                board_.exchange_of(first.instrument, first.venue) ||
            (leg.venue != usual_venue &&
             check_route(board_, board_.shards[board_.shard_of(without_generation(leg.account))],
                         leg) == Reason::invalid_order))
            return Reason::invalid_order;
        const InstrumentLine& line = board_.instruments[index_of(leg.instrument)];
        if (first.price.is_fine() && !has_fine_prices(line.tick()))
            return if_leased(Reason::off_tick);
        PricedLeg& priced = legs_[terms.size()];
        priced.basis = basis_of(line);
        const model::Specification specification = line.specification();
        priced.values.reset();
        if (specification.is_option()) priced.values.emplace(specification, priced.basis.mark);
        terms.push_back({leg.side, leg.quantity, line.multiplier(),
                         specification.kind == InstrumentKind::stock});
        values.push_back(priced.values ? priced.values->values[model::still]
                                       : priced.basis.mark.underlying);
        boost::hash_combine(spread_print_, std::uint64_t{raw(leg.instrument)} * 2 + raw(leg.side));
        boost::hash_combine(spread_print_, leg.quantity);
    }
    const std::span<const double> marks(values.data(), values.size());
    const auto shape = SpreadShape::of({terms.data(), terms.size()});
    const double net = to_double(first.price);
    if (!shape || std::abs(net) > net_price_max) return Reason::invalid_order;
    const double value = shape->value_of(marks);
    const double size = std::max(std::abs(value), collared_part_min * shape->gross_of(marks));
    net_through_ = net > value ? (net - value) / size : 0;
    const ByLeg<Price> prices = shape->share_out(first.price, marks);
    if (first.price.is_fine() && shape->net_of({prices.data(), prices.size()}) != first.price)
        return Reason::off_tick;  // A leg from 1 up can't take the billionths.
    for (std::size_t leg = 0; leg < prices.size(); ++leg) {
        // As for a credit on legs that are all bought. Only a future can trade below zero.
        if (to_double(prices[leg]) < -SpreadShape::share_min &&
            (terms[leg].is_stock || legs_[leg].values))
            return Reason::invalid_order;
        spread_->legs[leg].answer.worst_price = prices[leg];
    }
    return Reason::none;
}

Reason Judge::price_leg(std::size_t index, std::uint8_t generation) {
    const Order order = leg_alone(index);
    PricedLeg& leg = legs_[index];
    priced_.values = leg.values;
    priced_.is_ready = leg.values.has_value();
    const Reason reason = price(order, {}, generation, spread_->legs[index].answer);
    priced_.is_ready = false;
    if (reason != Reason::none) return reason;
    if (basis_.mark != leg.basis.mark) leg.values = priced_.values;
    // If its contract has been revised since it was valued, it won't stand.
    const std::uint32_t contracts = leg.basis.contracts_version;
    leg.basis = basis_;
    leg.basis.contracts_version = contracts;
    leg.pricing = credit_pricing(order, order.price);
    leg.position_limit = position_limit_;
    leg.symbol_rate = counting_ ? counting_->rates[1] : Rates::Rate{};
    leg.traded = 0;
    leg.needs_right = order.closes || counts_lots_;
    leg.counts_cost = counts_cost_;
    return reason;
}

Reason Judge::price_spread(std::uint8_t generation, Answer& whole) {
    generation_ = generation;
    blocked_for_ = Reason::none;
    keeps_charge_ = takes_credit_ = false;
    loan_ = 0;
    short_leg_ = 0;
    whole.charge = {};
    for (auto& [leg, answer] : spread_->legs) answer = {.worst_price = leg.price};
    Reason reason = share_out_price();
    bool proves = true;
    std::uint64_t terms_version = 0;
    for (std::size_t leg = 0; reason == Reason::none && leg < spread_->legs.size(); ++leg) {
        reason = price_leg(leg, generation);
        whole.charge += spread_->legs[leg].answer.charge;
        if (whole.charge > money_max) reason = Reason::invalid_order;
        proves = proves && proves_;
        if (leg == 0) terms_version = terms_version_;
    }
    proves_ = proves;
    terms_version_ = terms_version;
    // Its slope comes from the ledger.
    needs_round_trip_ = true;
    return reason;
}

Reason Judge::take_credit_for_legs() {
    takes_credit_ = true;
    for (std::size_t leg = 0; leg < spread_->legs.size(); ++leg) {
        leg_needs_[leg] =
            credit_.need_of(leg_alone(leg), {}, spread_->legs[leg].answer, legs_[leg].pricing);
    }
    return credit_.take(std::span(leg_needs_).first(spread_->legs.size()));
}

Reason Judge::begin_spread() {
    const AccountId account = spread_->legs.front().order.account;
    Netting netting(netted_);
    for (std::size_t index = 0; index < spread_->legs.size(); ++index) {
        const auto& [leg, answer] = spread_->legs[index];
        const Basis& basis = legs_[index].basis;
        const auto& values = legs_[index].values;
        const InstrumentLine& line = board_.instruments[index_of(leg.instrument)];
        const model::Specification specification = line.specification();
        const bool is_discounted = bears_discount(specification, leg.side, leg.closes);
        netting.add(
            {.line = line,
             .side = leg.side,
             .price = answer.worst_price,
             .lots = static_cast<double>(leg.quantity),
             .unit_charge = answer.token.unit_charge,
             .mark = basis.mark,
             .span = span_of(board_, board_.accounts[raw(account)].shard, leg.instrument,
                             specification, basis.mark),
             .guess = basis.guess,
             .discount = is_discounted ? board_.spans.discount(index_of(leg.instrument)) : 0,
             .values = values ? &*values : nullptr});
    }
    netting.finish();
    credit_max_ = HUGE_VAL;
    by_scenario_.begin(account, netted_);
    losses_ = Losses::known;
    return Reason::none;
}

// As is_undercharged(), but by the most that the moves since price() can have added.
bool Judge::legs_stand() const {
    double risen = 0;
    double charges = 0;
    for (std::size_t index = 0; index < spread_->legs.size(); ++index) {
        const auto& [leg, answer] = spread_->legs[index];
        const InstrumentLine& line = board_.instruments[index_of(leg.instrument)];
        Basis now = basis_of(line);
        const Basis& then = legs_[index].basis;
        const double moved = std::abs(std::exchange(now.mark.underlying, then.mark.underlying) -
                                      then.mark.underlying);
        if (now != then) return false;
        risen += moved * (1 + line.specification().scan_range) * line.multiplier() *
                 static_cast<double>(leg.quantity);
        charges += to_double(answer.charge);
    }
    return risen <= tuning::rise_ignored * (losses_ == Losses::known ? netted_.worst : charges);
}

Reason Judge::spend_right_of(std::size_t leg, Reason reason) {
    if (!legs_[leg].needs_right) return reason;
    counts_cost_ = legs_[leg].counts_cost;
    position_limit_ = legs_[leg].position_limit;
    const Reason own = spend_right(leg_alone(leg), spread_->legs[leg].answer, reason);
    legs_[leg].traded = take_traded();
    if (own != reason) short_leg_ = leg;
    return own;
}

// A right goes back only through the ledger. So none is taken unless all seem to be there.
Reason Judge::spend_rights_of_legs(Reason reason) {
    const std::size_t count = spread_->legs.size();
    const auto order_of = [&](std::size_t leg) -> const Order& { return spread_->legs[leg].order; };
    for (std::size_t leg = 0; reason == Reason::none && leg < count; ++leg) {
        const Order& order = order_of(leg);
        if (legs_[leg].needs_right && (board_.closings.held(right_of(order)) < order.quantity ||
                                       !board_.closings.can_drop(count))) {
            reason = Reason::budget_elsewhere;
        }
    }
    for (std::size_t leg = 0; leg < count; ++leg) {
        const Reason own = spend_right_of(leg, reason);
        if (own == reason) continue;
        for (std::size_t taken = 0; reason == Reason::none && taken < leg; ++taken) {
            const Order& order = order_of(taken);
            if (legs_[taken].needs_right)
                board_.closings.drop(
                    {order.id.connection.incarnation, {right_of(order), order.quantity}});
        }
        return own;
    }
    return reason;
}

// A spread is one order for its account's rate, and one for each of its instruments'.
void Judge::count_earlier_legs() {
    const Rates::Rate spare{static_cast<std::uint32_t>(board_.accounts.size())};
    for (const PricedLeg& leg : std::span(legs_).first(spread_->legs.size() - 1)) {
        if (leg.symbol_rate.per_s_max == 0) continue;
        const Instant now = clock_();
        if (rates_.admit(now, {spare, leg.symbol_rate}) == Reason::none)
            rates_.count(now, {spare, leg.symbol_rate});
    }
}

}  // namespace headroom::gateway
