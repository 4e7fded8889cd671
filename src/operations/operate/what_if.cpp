#include "operate/what_if.h"

#include "ledger/books/account_book.h"
#include "model/own.h"
#include "operate/fields.h"
#include "runtime/ping.h"

namespace headroom::operate {
namespace {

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
    ledger::RoomQuery query{.shard = session.file().settings.topology.shard_of(id), .account = id};
    std::set<InstrumentId> instruments;
    if (question.order) instruments.insert(question.order->instrument);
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

Result<model::Outcome> outcome_of(Session& session, AccountId account,
                                  const model::Portfolio& portfolio, Duration timeout) {
    const config::ClusterFile& file = session.file();
    if (file.risk_model == model::Source::built_in) return model::stand_in.opening_run(portfolio);
    const auto worker =
        session.client().ask<runtime::Pong>(file.nodes(Role::risk), runtime::Ping{}, timeout);
    if (!worker) return failure("no risk worker answers");
    return cluster::ask_worker(session.client(), worker->from, portfolio,
                               model::names_of(*session.reference(), account, portfolio), timeout);
}

Figures figures_of(const model::Outcome& outcome, ledger::Outlook& outlook, AccountRow row) {
    row.equity = outcome.equity;
    const ledger::Left room = outlook.room_after(outcome);
    const double bound = 2 * to_double(money_max);
    return {outcome.equity, ledger::margin_of(outcome),
            money_below(std::clamp(room.min, -bound, bound)), usage_of(backing_of(row), room.max)};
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
    const auto question = read_question(fields, reference);
    if (!question) return tl::unexpected(question.error());
    const auto held = ask_what_is_held(session, detail, *question, timeout);
    if (!held) return tl::unexpected(held.error());

    const auto holding_of = [&](InstrumentId id, Quantity quantity) {
        const Contract contract = prices.live(id, reference.contract(id));
        return model::Holding{id, 0, quantity, prices.of(contract), contract};
    };
    model::Portfolio portfolio{.cash = row.cash};
    for (const Position& each : detail.positions)
        portfolio.holdings.push_back(holding_of(each.instrument, each.quantity));
    const auto before = outcome_of(session, row.account, portfolio, timeout);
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
        model::Holding fill = holding_of(order->instrument, 0);
        const Price price = order->price.value_or(
            price_near(model::value_of(fill.contract, fill.underlying_price)));
        const ledger::LargestOrder largest =
            outlook->largest(order->instrument, order->side, price);
        answer.order = {order->lots.value_or(largest.min), largest};
        fill.quantity = signed_quantity(order->side, answer.order->lots);
        if (auto added = add_fill(portfolio, fill, price); !added)
            return tl::unexpected(added.error());
    }
    if (question->move != 0) {
        move_prices(*question, reference, ticks);
        for (model::Holding& each : portfolio.holdings)
            each.underlying_price = ticks[index_of(each.contract.underlying)];
        outlook.emplace(reference, model, ticks, held->room, held->gateways);
    }
    return outcome_of(session, row.account, portfolio, timeout)
        .map([&](const model::Outcome& after) {
            answer.then = figures_of(after, *outlook, row);
            return answer;
        });
}

}  // namespace headroom::operate
