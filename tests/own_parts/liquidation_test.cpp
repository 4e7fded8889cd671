// QuickFIX takes an account out of deficit, on a real cluster that runs the example model.
#include <gmock/gmock.h>

#include "clients/initiator.h"
#include "clients/live_cluster.h"
#include "fix_codec/tags.h"
#include "operate/account.h"
#include "venue/script.h"

namespace headroom::frontend {
namespace {

namespace tag = fix::tag;

// Its 1,000 ACME need 12,000, and its short of 1,000 FUND 15,600.
Reference firm_with_a_deficit() {
    Reference firm = cluster::sample_reference(0);
    must(firm.add(Account{.name = "BROKE",
                          .desk = "equities",
                          .equity = money_below(9000),
                          .positions = {{InstrumentId{0}, 0, 1000}, {InstrumentId{5}, 0, -1000}}}));
    return firm;
}

class Liquidation : public testing::TestWithParam<model::Source> {
protected:
    // A market order that is to fill at once. Gives the Text of its rejection, or "filled".
    std::string trade(const std::string& symbol, Quantity lots, FixFields fields) {
        const std::string name = std::to_string(++orders_);
        fields.insert({{tag::cl_ord_id, name},
                       {tag::account, "BROKE"},
                       {tag::symbol, symbol},
                       {tag::side, lots > 0 ? "1" : "2"},
                       {tag::ord_type, "1"},
                       {tag::order_qty, std::to_string(std::abs(lots))},
                       {tag::venue_data, std::to_string(venue::fill_after(0, std::abs(lots)))},
                       {tag::patience_us, "1000000"}});
        peer_.send("D", fields);
        std::string end;
        support::eventually([&] {
            for (FixFields& report : peer_.received()) {
                if (report[tag::cl_ord_id] != name) continue;
                if (report[tag::ord_status] == "2") end = "filled";
                if (report[tag::ord_status] == "8") end = report[tag::text];
            }
            return !end.empty();
        });
        return end;
    }
    // A refusal only says to try again.
    std::string insist(const std::string& symbol, Quantity lots, const FixFields& fields = {}) {
        std::string end;
        support::eventually(
            [&] { return !(end = trade(symbol, lots, fields)).starts_with("refuse"); });
        return end;
    }
    AccountDetail account() { return must(operate::account_named(session_, "BROKE", 30s)); }

    LiveCluster live_{{.risk_model = GetParam(),
                       .risk_command = "python3 -B " SOURCE_FOLDER "/examples/span_model/main.py"},
                      firm_with_a_deficit()};
    Initiator peer_{live_.nodes->file().fix_address(0).port, live_.options.secret};
    operate::Session session_ = must(operate::Session::open(live_.nodes->file()));
    int orders_ = 0;
};

TEST_P(Liquidation, ClosesEveryHoldingOfAnAccountInDeficitAndOpensNone) {
    const FixFields closes{{tag::position_effect, "C"}};
    ASSERT_TRUE(
        support::eventually([&] { return peer_.logged_on() && account().row.deficit != 0; }));
    EXPECT_THAT(insist("ACME", 1), testing::StartsWith("block: deficit"));
    // Neither of these is a hedge, though each moves against one of its holdings.
    EXPECT_THAT(insist("BOLT", -1), testing::StartsWith("block: deficit"));
    EXPECT_THAT(insist("FUND", -1), testing::StartsWith("block: deficit"));
    if (GetParam() == model::Source::groups) {
        EXPECT_EQ(insist("ACME", -100), "filled");
    } else {
        EXPECT_EQ(insist("ACME", -100, closes), "filled");
    }
    EXPECT_EQ(insist("ACME", -900, closes), "filled");
    EXPECT_NE(account().row.deficit, 0);
    EXPECT_EQ(insist("FUND", 1000, closes), "filled");
    EXPECT_TRUE(support::eventually([&] {
        const AccountDetail after = account();
        return after.positions.empty() && after.row.deficit == 0;
    }));
    // The gateway hears that a moment after the ledger shows it.
    EXPECT_TRUE(support::eventually([&] { return trade("ACME", 1, {}) == "filled"; }));
}

INSTANTIATE_TEST_SUITE_P(, Liquidation,
                         testing::Values(model::Source::groups, model::Source::limit),
                         [](const auto& each) { return each.index == 0 ? "Groups" : "Limit"; });

}  // namespace
}  // namespace headroom::frontend
