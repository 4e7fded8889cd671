// QuickFIX trades on real clusters that run the examples of SPAN, TIMS and historical VaR.
#include <gmock/gmock.h>

#include <fstream>

#include "clients/initiator.h"
#include "clients/live_cluster.h"
#include "fix_codec/tags.h"
#include "operate/account.h"
#include "operate/what_if.h"
#include "venue/script.h"

namespace headroom::frontend {
namespace {

using testing::StartsWith;

class Clearers : public testing::Test {
protected:
    InstrumentId list(const std::string& symbol, Contract contract) {
        contract.exchange_number = 1;
        return must(firm_.add(Instrument{symbol, "all", contract}));
    }
    InstrumentId list(const std::string& symbol, InstrumentKind kind, double multiplier,
                      double price, double scan_range) {
        return list(symbol, {.kind = kind,
                             .multiplier = multiplier,
                             .scan_range = scan_range,
                             .opening_price = price_near(price)});
    }
    void open(const std::string& name, double equity, std::vector<Position> positions = {}) {
        must(firm_.add(Account{.name = name,
                               .desk = "all",
                               .equity = money_below(equity),
                               .positions = std::move(positions)}));
    }
    void start(const std::string& model, const std::string& file) {
        live_.emplace(config::ClusterFile{.ticks_per_s = 0,
                                          .risk_model = model::Source::arrays,
                                          .risk_command = fmt::format("python3 -B {}main.py {} {}",
                                                                      examples, model, file)},
                      firm_);
        peer_.emplace(live_->nodes->file().fix_address(0).port, live_->options.secret);
        session_ = must(operate::Session::open(live_->nodes->file()));
        ASSERT_TRUE(support::eventually([&] { return peer_->logged_on(); }));
    }

    // Gives the Text of the order's rejection, or "filled". A refusal only says to try again.
    std::string trade(const std::string& account, const std::string& symbol, Quantity lots,
                      const std::string& price) {
        namespace tag = fix::tag;
        return insist("D",
                      {{tag::account, account},
                       {tag::symbol, symbol},
                       {tag::side, lots > 0 ? "1" : "2"},
                       {tag::price, price},
                       {tag::order_qty, std::to_string(std::abs(lots))},
                       {tag::venue_data, std::to_string(venue::fill_after(0, std::abs(lots)))}});
    }
    std::string insist(const std::string& type, FixFields fields,
                       const std::vector<FixFields>& legs = {}) {
        namespace tag = fix::tag;
        fields[tag::ord_type] = "2";
        std::string end = "refuse";
        support::eventually([&] {
            if (end.starts_with("refuse")) {
                fields[tag::cl_ord_id] = std::to_string(++orders_);
                peer_->send(type, fields, legs);
            }
            end.clear();
            for (FixFields& report : peer_->received()) {
                if (report[tag::cl_ord_id] != fields[tag::cl_ord_id]) continue;
                if (report[tag::ord_status] == "2") end = "filled";
                if (report[tag::ord_status] == "8") end = report[tag::text];
            }
            return !end.empty() && !end.starts_with("refuse");
        });
        return end;
    }
    // By a run that has seen every fill.
    void expect_run(const std::string& account, double equity, double margin, double near = 0.5) {
        AccountRow row;
        EXPECT_TRUE(support::eventually([&] {
            row = must(operate::account_named(*session_, account, 30s)).row;
            return row.valued != 0 && std::abs(to_double(row.equity) - equity) < near &&
                   std::abs(to_double(row.equity - row.limit) - margin) < near && row.deficit == 0;
        })) << account
            << " has " << to_double(row.equity) << ", and a limit of " << to_double(row.limit);
    }
    operate::WhatIf what_if(const std::string& account, const std::string& side,
                            const std::string& symbol, const std::string& price) {
        return must(operate::what_if(
            *session_, {{"account", account}, {"side", side}, {"symbol", symbol}, {"price", price}},
            30s));
    }
    Quantity largest_sale(const std::string& account, const std::string& symbol,
                          const std::string& price) {
        const auto fit =
            what_if(account, "sell", symbol, price).order.value_or(operate::OrderFit{});
        return fit.largest.max.value_or(-1);
    }

    const std::string examples = SOURCE_FOLDER "/examples/array_models/";
    support::TemporaryFolder files_;
    Reference firm_;
    std::optional<LiveCluster> live_;
    std::optional<Initiator> peer_;
    std::optional<operate::Session> session_;
    int orders_ = 0;
};

// A lot needs 6,300, and a calendar spread 400.
TEST_F(Clearers, SpanChargesForEachCalendarSpread) {
    const InstrumentId march = list("CLH7", InstrumentKind::future, 1000, 70, 0.09);
    list("CLJ7", InstrumentKind::future, 1000, 70, 0.09);
    list("UNKNOWN", InstrumentKind::stock, 1, 10, 0.1);
    open("LARGE", 631'000, {{march, 0, 100}});
    open("SMALL", 65'000, {{march, 0, 10}});
    start("span", examples + "span.csv");
    expect_run("LARGE", 631'000, 630'000);
    EXPECT_EQ(largest_sale("LARGE", "CLJ7", "70"), 193);
    EXPECT_THAT(trade("LARGE", "CLJ7", -199, "70"), StartsWith("block: no_headroom"));
    EXPECT_THAT(trade("LARGE", "CLJ7", -194, "70"), StartsWith("block: no_headroom"));
    EXPECT_EQ(trade("LARGE", "CLJ7", -193, "70"), "filled");
    expect_run("LARGE", 631'000, 625'900);

    EXPECT_EQ(trade("SMALL", "CLJ7", -10, "70"), "filled");
    expect_run("SMALL", 65'000, 4000);
    EXPECT_THAT(trade("SMALL", "UNKNOWN", 1, "10"), StartsWith("block: no_headroom"));
}

TEST_F(Clearers, TimsHasAMinimumAndUnevenMoves) {
    const InstrumentId low = list("LOW", InstrumentKind::stock, 1, 20, 0.15);
    list("LOW-P10", {.underlying = low,
                     .kind = InstrumentKind::put,
                     .multiplier = 100,
                     .scan_range = 0.15,
                     .strike = 10,
                     .expiry_days = 39,
                     .volatility = 0.3});
    list("SPY", InstrumentKind::stock, 1, 600, 0.08);
    const InstrumentId index =
        list("SPX", {.pays_cash = true, .scan_range = 0.08, .opening_price = price_near(6000)});
    list("SPX-P9000", {.underlying = index,
                       .kind = InstrumentKind::put,
                       .pays_cash = true,
                       .multiplier = 100,
                       .scan_range = 0.08,
                       .strike = 9000,
                       .expiry_days = 730,
                       .volatility = 0.1955,
                       .carry_rate = 4000,
                       .carry_yield = 1500});
    open("WRITER", 20'000);
    open("BEAR", 100'000);
    open("HOLDER", 60'000);
    start("tims", examples + "tims.csv");
    EXPECT_THAT(trade("WRITER", "LOW-P10", -1000, "0.01"), StartsWith("block: no_headroom"));
    EXPECT_THAT(trade("WRITER", "LOW-P10", -600, "0.01"), StartsWith("block: no_headroom"));
    EXPECT_EQ(trade("WRITER", "LOW-P10", -500, "0.01"), "filled");
    expect_run("WRITER", 20'500, 18'750);

    EXPECT_THAT(trade("BEAR", "SPY", 2500, "600"), StartsWith("block: no_headroom"));
    EXPECT_EQ(trade("BEAR", "SPY", -2500, "600"), "filled");
    expect_run("BEAR", 100'000, 90'000);

    // Without interest it would seem to gain 49,000 at once.
    EXPECT_EQ(trade("HOLDER", "SPX-P9000", 1, "2575"), "filled");
    expect_run("HOLDER", 60'000, 29'700, 50);
}

TEST_F(Clearers, HistoricalVarLetsAHedgePass) {
    const InstrumentId fund = list("FUND", InstrumentKind::stock, 1, 100, 0.1);
    list("ES", InstrumentKind::future, 50, 5500, 0.1);
    open("BOOK", 300'000, {{fund, 0, 100'000}});
    // The tenth worst day costs the fund 294,755, and gains the hedge 62,084.
    std::ofstream history(files_ / "history.csv");
    history << "day,FUND,ES\n";
    for (int day = 0; day < 1000; ++day) {
        const double market = (day - 499.5) / 490.5;
        const double own = day > 100 ? 0.003 * std::sin(day) : 0;
        history << fmt::format("{},{},{}\n", day, 0.0294755 * market + own,
                               62'084 / 2.75e6 * market);
    }
    history.close();
    start("var", files_ / "history.csv");
    expect_run("BOOK", 300'000, 294'755);
    EXPECT_THAT(trade("BOOK", "ES", 1, "5500"), StartsWith("block: no_headroom"));
    EXPECT_EQ(trade("BOOK", "ES", -10, "5500"), "filled");
    expect_run("BOOK", 300'000, 232'671);
}

}  // namespace
}  // namespace headroom::frontend
