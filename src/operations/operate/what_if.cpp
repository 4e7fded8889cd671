#include "operate/what_if.h"

#include "ledger/books/account_book.h"
#include "ledger/limits/array_fit.h"
#include "model/own.h"
#include "operate/credit.h"
#include "operate/fields.h"
#include "runtime/ping.h"

namespace headroom::operate {
namespace {

constexpr Duration credit_patience = 2s;

struct AskedOrder {
    InstrumentId instrument{};
    Side side = Side::buy;
    std::optional<Quantity> lots;
    std::optional<Price> price;
};

struct Question {
    std::optional<AskedOrder> order;
    double move = 0;
    std::optional<InstrumentId> mover;  // Otherwise all underlyings move.
};

// What the gateways and the leader have of one account, at about one moment.
struct Held {
    std::vector<OpenLotsView> gateways;
    ledger::RoomView room;
};

AskedOrder read_order(Fields& fields, const Reference& reference) {
    AskedOrder order{.side = fields.take_if("side", "sell") ? Side::sell : Side::buy};
    if (order.side == Side::buy && !fields.take_if("side", "buy"))
        fields.fail("'side' must be buy or sell");
    if (fields.has("quantity")) order.lots = fields.count("quantity", order_quantity_max);
    order.instrument = fields.instrument("symbol", reference);
    if (fields.has("price")) order.price = fields.price("price");
    return order;
}

Result<Question> read_question(Fields& fields, const Reference& reference) {
    Question question;
    if (fields.has("symbol") || fields.has("quantity"))
        question.order = read_order(fields, reference);
    if (!question.order && !fields.has("move")) fields.fail("give an order, a move, or both");
    if (fields.has("move")) {
        const std::int64_t micros = fields.micros("move", 10 * Fields::one, 1 - Fields::one);
        question.move = static_cast<double>(micros) / Fields::one;
        if (fields.has("underlying")) question.mover = fields.instrument("underlying", reference);
    }
    if (auto read = fields.finish(); !read) return tl::unexpected(read.error());
    if (question.mover && reference.contract(*question.mover).is_option())
        return failure("'underlying' must be a stock or a future");
    return question;
}

// The leader is asked last, so an order that fills meanwhile counts twice, and none is missed.
Result<Held> ask_what_is_held(Session& session, const AccountDetail& detail,
                              const Question& question, Duration timeout) {
    const AccountId id = detail.row.account;
    ledger::RoomQuery query{.shard = session.shard_of(id), .account = id};
    std::set<InstrumentId> instruments;
    if (const auto& order = question.order) {
        instruments.insert(order->instrument);
        query.asked = {{.price = order->price.value_or(Price{}),
                        .instrument = order->instrument,
                        .side = order->side}};
    }
    const Gateways gateways = gateways_of(session, detail);
    std::vector<NodeId> leased;
    std::ranges::set_difference(gateways.all, gateways.unleased, std::back_inserter(leased));
    Held held;
    for (auto& [node, view] :
         session.client().ask_each<OpenLotsView>(leased, OpenLotsQuery{id}, gateway_patience)) {
        if (view.account != id || view.is_whole == 0) continue;
        for (const OpenLots& row : view.rows) instruments.insert(row.instrument);
        query.listed.push_back(view.incarnation);
        held.gateways.push_back(std::move(view));
    }
    query.instruments.assign(instruments.begin(), instruments.end());
    auto reply = session.client().ask<ledger::RoomView>(
        session.file().nodes(Role::ledger), query, timeout,
        [&](const ledger::RoomView& view) { return view.account == id; });
    if (!reply) return failure("shard {} did not answer", query.shard);
    held.room = std::move(reply->message);
    return held;
}

Price market_of(const model::Holding& lot) {
    return price_near(model::value_of(lot.contract, lot.underlying_price));
}

Result<> add_fill(model::Portfolio& portfolio, model::Holding fill, Price price) {
    const double cost = model::units_of(fill) * to_double(price);
    if (std::abs(cost) > to_double(money_max)) return failure("the order is worth too much");
    portfolio.cash = std::clamp(portfolio.cash - money_above(cost), Money{} - cash_max, cash_max);
    const auto held =
        std::ranges::find(portfolio.holdings, fill.instrument, &model::Holding::instrument);
    if (held != portfolio.holdings.end()) {
        held->quantity += fill.quantity;
    } else {
        portfolio.holdings.push_back(fill);
    }
    return {};
}

void move_prices(const Question& question, const Reference& reference, std::vector<Price>& ticks) {
    for (std::uint32_t index = 0; index < ticks.size(); ++index) {
        if (reference.instruments()[index].contract.is_option()) continue;
        if (question.mover && index_of(*question.mover) != index) continue;
        const double price = to_double(ticks[index]);
        ticks[index] = price_near(price + question.move * std::abs(price));
    }
}

// Under a model that gives arrays, a run must keep those of all that is on order or in question.
std::vector<Position> needed_arrays(const Session& session, const ledger::RoomView& room,
                                    const Question& question) {
    std::vector<Position> needed;
    if (session.file().risk_model != model::Source::arrays) return needed;
    for (const InstrumentId id :
         ledger::instruments_on_order({.closings = room.closings, .resting = room.adopted}))
        needed.push_back({id});
    if (question.order) needed.push_back({question.order->instrument});
    return needed;
}

Result<model::Outcome> outcome_of(Session& session, AccountId account,
                                  const model::Portfolio& portfolio, Duration timeout,
                                  std::vector<Position> needed = {}) {
    const config::ClusterFile& file = session.file();
    if (file.risk_model == model::Source::built_in) return model::stand_in.opening_run(portfolio);
    const auto worker =
        session.client().ask<runtime::Pong>(file.nodes(Role::risk), runtime::Ping{}, timeout);
    if (!worker) return failure("no risk worker answers");
    return cluster::ask_worker(session.client(), worker->from, portfolio,
                               model::names_of(*session.reference(), account, portfolio), timeout,
                               std::move(needed));
}

Figures figures_of(const model::Outcome& outcome, ledger::Outlook& outlook, AccountRow row) {
    row.equity = outcome.equity;
    const ledger::Left room = outlook.room_after(outcome);
    const double bound = 2 * to_double(money_max);
    return {outcome.equity, ledger::margin_of(outcome),
            money_below(std::clamp(room.min, -bound, bound)), usage_of(backing_of(row), room.max)};
}

// What silent gateways hold may yet be free.
void bound_by_credit(OrderFit& fit, std::span<const CreditLine> lines, bool is_whole, ByKind lot) {
    for (const CreditLine& line : lines) {
        if (lot[line.kind] <= Money{}) continue;
        const auto lots_in = [&](Money left) {
            return std::max<Quantity>(0, left.micros / lot[line.kind].micros);
        };
        // Gateways charge a little more than the model's loss.
        const Money left = line.limit - line.used();
        const Money sure = money_below(to_double(left - line.held) * (1 - 1e-4));
        fit.bound(is_whole ? lots_in(sure) : 0, lots_in(left), limit_name(line));
    }
}

// A firm's model may ask for more than the check charges. The order then passes, and its fill makes
// a deficit. `spare_after` gives the room after so many lots, beyond any deficit that there is.
Result<> bound_by_model(OrderFit& fit, double spare_now,
                        const std::function<Result<double>(Quantity)>& spare_after) {
    constexpr int runs_max = 3;
    const auto refuse = [&](Quantity lots) { fit.bound(lots - 1, lots - 1, "the firm's model"); };
    for (int run = 0; fit.largest.min > 0; ++run) {
        const Quantity lots = fit.largest.min;
        const auto spare = spare_after(lots);
        if (!spare) return tl::unexpected(spare.error());
        if (*spare >= 0) break;
        refuse(lots);
        const double part = run + 1 < runs_max ? spare_now / (spare_now - *spare) : 0;
        fit.largest.min =
            std::min(lots - 1, static_cast<Quantity>(part * static_cast<double>(lots)));
    }
    if (fit.verdict() != OrderFit::Verdict::maybe || fit.lots == 0) return {};
    return spare_after(fit.lots).map([&](double spare) {
        if (spare < 0) refuse(fit.lots);
    });
}

// The order in question, at any size.
struct Trial {
    Session& session;
    AccountId account{};
    const model::Portfolio& portfolio;
    model::Holding lot;
    Side side = Side::buy;
    Price price;
    Duration timeout{};

    [[nodiscard]] Result<model::Portfolio> with_fill(Quantity lots) const {
        model::Portfolio filled = portfolio;
        model::Holding fill = lot;
        fill.quantity = signed_quantity(side, lots);
        return add_fill(filled, fill, price).map([&] { return std::move(filled); });
    }
};

Result<OrderFit> fit_of(const Trial& trial, std::optional<Quantity> lots,
                        const ledger::RoomView& room, ledger::Outlook& outlook,
                        const model::Outcome& before, bool& lacks_credit) {
    Session& session = trial.session;
    const InstrumentId id = trial.lot.instrument;
    const bool has_arrays = before.source == model::Source::arrays;
    OrderFit fit{lots.value_or(0), has_arrays ? outlook.largest(before, id, trial.side, trial.price)
                                              : outlook.largest(id, trial.side, trial.price)};
    fit.bound(room.lots_by_power, room.lots_by_power, "its buying power");
    const auto credit = look_at_credit(session, std::min(trial.timeout, credit_patience));
    lacks_credit = !credit;
    if (credit) {
        const Price traded =
            trial.side == Side::buy ? trial.price : std::max(trial.price, market_of(trial.lot));
        bound_by_credit(fit, lines_over(*credit, *session.reference(), trial.account),
                        credit->is_whole != 0,
                        {money_above(outlook.charge(id, trial.side, trial.price)),
                         lot_value(traded, trial.lot.contract.multiplier)});
    }
    if (session.file().risk_model != model::Source::built_in && !has_arrays) {
        const double now = outlook.room_after(before).max;
        const double least = std::min(now, 0.0) - 0.005;
        const auto bounded = bound_by_model(fit, now - least, [&](Quantity quantity) {
            return trial.with_fill(quantity)
                .and_then([&](const auto& filled) {
                    return outcome_of(session, trial.account, filled, trial.timeout);
                })
                .map([&](const auto& run) { return outlook.room_after(run).max - least; });
        });
        if (!bounded) return tl::unexpected(bounded.error());
    }
    fit.lots = lots.value_or(fit.largest.min);
    return fit;
}

}  // namespace

Result<WhatIf> what_if(Session& session, std::map<std::string, std::string> texts,
                       Duration timeout) {
    Fields fields(std::move(texts));
    if (!fields.has("account")) return failure("'account' is missing");
    const auto report = value_account(session, fields.text("account"), timeout);
    if (!report) return tl::unexpected(report.error());
    const Reference& reference = *session.reference();
    const AccountDetail& detail = report->detail;
    const Prices& prices = report->prices;
    const AccountRow& row = detail.row;
    if (row.valued == 0) return failure("the account has had no risk run yet");
    auto question = read_question(fields, reference);
    if (!question) return tl::unexpected(question.error());
    const auto holding_of = [&](InstrumentId id, Quantity quantity) {
        const Contract contract = prices.live(id, reference.contract(id));
        return model::Holding{id, 0, quantity, prices.of(contract), contract};
    };
    if (auto& order = question->order; order && !order->price)
        order->price = market_of(holding_of(order->instrument, 0));
    const auto held = ask_what_is_held(session, detail, *question, timeout);
    if (!held) return tl::unexpected(held.error());

    model::Portfolio portfolio{.cash = row.cash};
    for (const Position& each : detail.positions)
        portfolio.holdings.push_back(holding_of(each.instrument, each.quantity));
    const std::vector<Position> needed = needed_arrays(session, held->room, *question);
    for (const Position& each : needed) {
        if (reference.is_listed(each.instrument))
            std::ignore = add_fill(portfolio, holding_of(each.instrument, 0), {});
    }
    const auto before = outcome_of(session, row.account, portfolio, timeout, needed);
    if (!before) return tl::unexpected(before.error());
    const model::Model& model = model::model_of(session.file().risk_model);
    std::vector<Price> ticks = prices.ticks(reference);
    std::optional<ledger::Outlook> outlook(std::in_place, reference, model, ticks, held->room,
                                           held->gateways);
    WhatIf answer{.now = figures_of(*before, *outlook, row),
                  .prices_fresh = prices.are_fresh(),
                  .unlisted = money_above(std::ranges::max(held->room.unlisted)),
                  .stop = held->room.stop,
                  .has_doubts = held->room.has_doubts != 0};

    if (const auto& order = question->order) {
        const Trial trial{session,     row.account,
                          portfolio,   holding_of(order->instrument, 0),
                          order->side, order->price.value_or(Price{}),
                          timeout};
        const auto fit =
            fit_of(trial, order->lots, held->room, *outlook, *before, answer.lacks_credit);
        if (!fit) return tl::unexpected(fit.error());
        auto filled = trial.with_fill(fit->lots);
        if (!filled) return tl::unexpected(filled.error());
        answer.order = *fit;
        portfolio = std::move(*filled);
    }
    if (question->move != 0) {
        move_prices(*question, reference, ticks);
        for (model::Holding& each : portfolio.holdings)
            each.underlying_price = ticks[index_of(each.contract.underlying)];
        outlook.emplace(reference, model, ticks, held->room, held->gateways);
    }
    return outcome_of(session, row.account, portfolio, timeout, needed)
        .map([&](const model::Outcome& after) {
            answer.then = figures_of(after, *outlook, row);
            return answer;
        });
}

}  // namespace headroom::operate
