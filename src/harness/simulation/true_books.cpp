#include "simulation/true_books.h"

#include "base/invariant.h"
#include "model/run.h"
#include "protocol/spread.h"

namespace headroom::sim {
namespace {

using venue::EventKind;

bool is_trade(const venue::Event& event) {
    return event.kind == EventKind::fill || event.kind == EventKind::bust;
}

class OrderBook {
public:
    void take(const venue::Event& event) {
        const Quantity lots = signed_quantity(event.side, event.quantity);
        if (event.kind == EventKind::accepted) {
            open[event.token] = {event.instrument, lots, event.price};
        } else if (event.kind == EventKind::amended) {
            amend(event, lots);
        } else if (event.kind == EventKind::fill && open.contains(event.token)) {
            filled_[event.token] += lots;
            Quantity& left = open[event.token].quantity;
            left -= lots;
            if (left * lots <= 0) open.erase(event.token);
        } else if (!is_trade(event) && event.kind != EventKind::amend_rejected) {
            open.erase(event.token);
        }
    }

    OpenOrders open;

private:
    // It may name either token of the order's last amend.
    void amend(const venue::Event& event, Quantity total) {
        const auto old = std::ranges::find_if(open, [&](const auto& each) {
            return each.first.incarnation == event.token.incarnation &&
                   first_of(each.first.incarnation, each.first.serial) ==
                       first_of(event.token.incarnation, event.replaces);
        });
        INVARIANT(old != open.end());
        const Quantity filled = filled_[event.token] = filled_[old->first];
        firsts_[{event.token.incarnation, event.token.serial}] =
            first_of(event.token.incarnation, event.replaces);
        open.erase(old);
        open[event.token] = {event.instrument, total - filled, event.price};
    }
    [[nodiscard]] std::uint64_t first_of(Incarnation incarnation, std::uint64_t serial) const {
        const auto found = firsts_.find({incarnation, serial});
        return found == firsts_.end() ? serial : found->second;
    }

    std::map<Token, Quantity> filled_;
    std::map<std::pair<Incarnation, std::uint64_t>, std::uint64_t> firsts_;
};

}  // namespace

TrueBooks::TrueBooks(const Cluster& cluster, AccountId account)
    : cluster_(cluster), account_(account), cells_(audit::cells_by_instrument(cluster.firm())) {}

OpenOrders TrueBooks::open_during(Duration from, Duration to) const {
    OrderBook book;
    OpenOrders all;
    std::map<std::pair<Incarnation, std::uint64_t>, audit::Spread> begun;  // By the next serial.
    for (const auto& [time, exchange, event] : cluster_.exchange_events()) {
        if (time > to) break;
        if (event.kind == EventKind::login_closed || event.account != account_) continue;
        if (time >= from) all.insert(book.open.begin(), book.open.end());
        book.take(event);
        if (event.legs_before == 0 && event.legs_after == 0) continue;
        const Token& token = event.token;
        audit::Spread spread = begun[{token.incarnation, token.serial}];
        spread.legs.push_back(book.open.at(token));
        if (event.legs_after == 0) {
            book.open.at(token).spread = &(spreads_[token] = spread);
        } else {
            book.open.erase(token);
            begun[{token.incarnation, token.serial + serials_per_leg}] = spread;
        }
    }
    all.insert(book.open.begin(), book.open.end());
    return all;
}

std::vector<const venue::Event*> TrueBooks::traded_by(Duration time) const {
    std::vector<const venue::Event*> fills;
    for (const ExchangeEvent& each : cluster_.exchange_events()) {
        if (each.time <= time && is_trade(each.event) && each.event.account == account_) {
            fills.push_back(&each.event);
        }
    }
    return fills;
}

std::vector<audit::Lot> TrueBooks::unapproved_since(Duration from) const {
    OrderBook book;
    std::vector<audit::Lot> trades;
    for (const auto& [time, exchange, event] : cluster_.exchange_events()) {
        if (event.kind == EventKind::login_closed || event.account != account_) continue;
        if (is_trade(event) && time >= from) {
            const auto order = book.open.find(event.token);
            const bool has_order = event.kind == EventKind::fill && order != book.open.end();
            const Quantity beyond =
                event.quantity - (has_order ? std::abs(order->second.quantity) : 0);
            if (beyond > 0)
                trades.push_back(
                    {event.instrument, signed_quantity(event.side, beyond), event.price});
        }
        book.take(event);
    }
    return trades;
}

std::vector<const venue::Event*> TrueBooks::booked_by(Duration time) const {
    std::map<std::pair<std::int64_t, std::int64_t>, const venue::Event*> unbooked;
    for (const auto& [at, exchange, event] : cluster_.exchange_events()) {
        if (is_trade(event) && event.account == account_) {
            unbooked[{exchange, event.fill_id}] = &event;
        }
    }
    std::vector<const venue::Event*> fills;
    for (const Traced& each : cluster_.traces()) {
        const Trace& trace = each.trace;
        if (each.time > time) break;
        if (trace.kind != TraceKind::fill_saved || trace.subject != raw(account_)) continue;
        if (const auto fill = unbooked.extract({trace.values[0], trace.values[1]})) {
            fills.push_back(fill.mapped());
        }
    }
    return fills;
}

std::vector<std::vector<Price>> TrueBooks::prices_during(Duration from, Duration to) const {
    std::vector<std::vector<Price>> states{cluster_.firm().opening_prices()};
    for (const auto& [time, ticks] : cluster_.tape()) {
        if (time > to) break;
        if (time >= from) states.push_back(states.back());
        for (const prices::Tick& tick : ticks) states.back()[raw(tick.underlying)] = tick.price;
    }
    std::ranges::reverse(states);
    return states;
}

Footing TrueBooks::poorest_during(Duration from, Duration to) const {
    Footing footing;
    const std::vector<Operator::Given>& all = cluster_.tool().given();
    for (const auto& [command, given_at, finished_at, is_rejected] : all) {
        if (command.target != raw(account_) || given_at > to || is_rejected) continue;
        const auto lifts = [&, after = finished_at](const Operator::Given& later) {
            return later.command.kind == CommandKind::cap_limit &&
                   later.command.target == raw(account_) && later.command.amount == money_max &&
                   later.given_at >= after && later.finished_at < from;
        };
        if (command.kind == CommandKind::transfer) {
            if (command.amount < Money{} || finished_at < from) {
                footing.transferred += command.amount;
            }
        } else if (command.kind == CommandKind::cap_limit && std::ranges::none_of(all, lifts)) {
            footing.cap = std::min(footing.cap, command.amount);
        }
    }
    return footing;
}

Book TrueBooks::book(const Footing& footing) const {
    const Reference& firm = cluster_.firm();
    const Account& account = firm.account(account_);
    Book book{.cash = to_double(model::opening_cash(firm, account) + footing.transferred)};
    for (const Position& each : account.positions) book.held[each.instrument] += each.quantity;
    for (const venue::Event* fill : footing.fills) {
        const Quantity lots = signed_quantity(fill->side, fill->quantity);
        book.held[fill->instrument] += lots;
        book.cash -= static_cast<double>(lots) * to_double(fill->price) *
                     firm.contract(fill->instrument).multiplier;
    }
    return book;
}

double TrueBooks::excess(const Footing& footing, const OpenOrders& orders) const {
    return excess(cluster_.firm(), book(footing), footing, orders);
}

double TrueBooks::excess(const Reference& firm, const Book& book, const Footing& footing,
                         const OpenOrders& orders) const {
    const auto contract_of = [&](InstrumentId id) {
        return model::at_tick(firm.contract(id), footing.prices[raw(id)]);
    };
    const auto price_for = [&](const Contract& contract) {
        return footing.prices[raw(contract.underlying)];
    };
    model::Portfolio portfolio{.cash = money_below(book.cash)};
    for (const auto& [id, quantity] : book.held) {
        const Contract contract = contract_of(id);
        if (quantity == 0) continue;
        portfolio.holdings.push_back({id, 0, quantity, price_for(contract), contract});
    }
    const model::Outcome outcome = model::run_from_tables(portfolio);

    std::map<InstrumentId, std::pair<audit::Values, audit::ByCell>> lines;
    audit::ByScenario use{};
    for (const auto& [token, order] : orders) {
        if (order.spread != nullptr) {
            audit::SpreadLoss sum;
            for (const audit::Lot& leg : audit::legs_of(order)) {
                const Contract contract = contract_of(leg.instrument);
                sum.add(leg, contract, audit::Values(contract, {price_for(contract)}),
                        cells_[raw(leg.instrument)]);
            }
            audit::add_to(use, sum.total());
            continue;
        }
        const Contract contract = contract_of(order.instrument);
        const auto [line, is_new] = lines.try_emplace(order.instrument);
        auto& [values, losses] = line->second;
        if (is_new) values = audit::Values(contract, {price_for(contract)});
        const double price = to_double(order.price);
        const bool is_left_behind = footing.takes_bids_at_their_price && order.quantity > 0 &&
                                    price >= 0 && price < values.now;
        audit::add_open_loss(losses, order, is_left_behind ? price / values.now : 1, contract,
                             values);
    }
    for (const auto& [id, line] : lines) audit::spread(use, line.second, cells_[raw(id)]);
    for (std::size_t s = 0; s < std::min(use.size(), outcome.slack.size()); ++s) {
        use[s] -= outcome.slack[s];
    }
    const Money over_cap = std::max(Money{}, outcome.equity - footing.cap);
    return audit::largest(use) - to_double(outcome.limit - over_cap);
}

}  // namespace headroom::sim
