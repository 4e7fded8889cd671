#include "operate/what_if.h"

#include "ledger/books/account_book.h"
#include "model/own.h"
#include "operate/fields.h"
#include "runtime/ping.h"

namespace headroom::operate {
namespace {

void add_fill(Fields& fields, const Reference& reference, const Prices& prices,
              model::Portfolio& portfolio) {
    const bool sells = fields.take_if("side", "sell");
    if (!sells && !fields.take_if("side", "buy")) fields.fail("'side' must be buy or sell");
    const Quantity lots = Quantity{fields.count("quantity", order_quantity_max)} * (sells ? -1 : 1);
    const InstrumentId id = fields.instrument("symbol", reference);
    if (!reference.is_listed(id)) return;
    const Contract contract = prices.live(id, reference.contract(id));
    const double price = fields.has("price") ? to_double(fields.price("price"))
                                             : model::value_of(contract, prices.of(contract));
    const double cost = static_cast<double>(lots) * contract.multiplier * price;
    if (std::abs(cost) > to_double(money_max)) return fields.fail("the order is worth too much");
    portfolio.cash = std::clamp(portfolio.cash - money_above(cost), Money{} - cash_max, cash_max);
    const auto held = std::ranges::find(portfolio.holdings, id, &model::Holding::instrument);
    if (held != portfolio.holdings.end()) {
        held->quantity += lots;
    } else {
        portfolio.holdings.push_back({id, 0, lots, prices.of(contract), contract});
    }
}

void move_prices(Fields& fields, const Reference& reference, model::Portfolio& portfolio) {
    const double move =
        static_cast<double>(fields.micros("move", 10 * Fields::one, 1 - Fields::one)) / Fields::one;
    const bool moves_all = !fields.has("underlying");
    const InstrumentId only =
        moves_all ? InstrumentId{} : fields.instrument("underlying", reference);
    if (!moves_all && reference.is_listed(only) && reference.contract(only).is_option()) {
        fields.fail("'underlying' must be a stock or a future");
    }
    for (model::Holding& holding : portfolio.holdings) {
        if (!moves_all && holding.contract.underlying != only) continue;
        const double price = to_double(holding.underlying_price);
        holding.underlying_price = price_near(price + move * std::abs(price));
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

Figures figures_of(const model::Outcome& outcome, const AccountDetail& detail) {
    AccountRow row = detail.row;
    const Money open = row.exposure - row.unabsorbed + detail.adopted_use;
    row.equity = outcome.equity;
    row.room = ledger::limit_of(outcome, {}, row.cap) - open;
    return {row.equity, ledger::margin_of(outcome), row.room, usage_of(row)};
}

}  // namespace

Result<WhatIf> what_if(Session& session, std::map<std::string, std::string> texts,
                       Duration timeout) {
    Fields fields(std::move(texts));
    if (!fields.has("account")) return failure("'account' is missing");
    const auto report = value_account(session, fields.text("account"), timeout);
    if (!report) return tl::unexpected(report.error());
    const Reference& reference = *session.reference();
    const AccountRow& row = report->detail.row;
    if (row.valued == 0) return failure("the account has had no risk run yet");

    model::Portfolio now{.cash = row.cash};
    for (const auto& [id, padding, quantity] : report->detail.positions) {
        const Contract contract = report->prices.live(id, reference.contract(id));
        now.holdings.push_back({id, 0, quantity, report->prices.of(contract), contract});
    }
    model::Portfolio then = now;
    const bool trades = fields.has("symbol") || fields.has("quantity");
    if (!trades && !fields.has("move")) fields.fail("give an order, a move, or both");
    if (trades) add_fill(fields, reference, report->prices, then);
    if (fields.has("move")) move_prices(fields, reference, then);
    const auto before =
        fields.finish().and_then([&] { return outcome_of(session, row.account, now, timeout); });
    if (!before) return tl::unexpected(before.error());
    return outcome_of(session, row.account, then, timeout).map([&](const model::Outcome& after) {
        return WhatIf{figures_of(*before, report->detail), figures_of(after, report->detail),
                      report->prices.are_fresh()};
    });
}

}  // namespace headroom::operate
