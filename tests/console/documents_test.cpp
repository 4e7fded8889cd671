#include "console/documents.h"

#include <gmock/gmock.h>

#include <semaphore>

#include "console/json.h"
#include "console/metrics.h"
#include "console/scrapes.h"

namespace headroom::console {
namespace {

TEST(Documents, AWaitingStopAndADeniedMarketOrderShowNoMadeUpPrice) {
    Reference firm;
    ASSERT_TRUE(firm.add(
        Instrument{"ACME", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}}));
    ASSERT_TRUE(firm.add(Account{.name = "A", .desk = "D"}));
    operate::AccountReport report;
    for (const double price : {1e9, -1e9, 99.5}) {
        report.activity.orders.push_back({0, {.price = price_near(price), .open = 1, .closes = 1}});
    }
    report.activity.denials.emplace_back().price = market_price;
    EXPECT_THAT(account_json(report, firm, {}),
                testing::AllOf(testing::ContainsRegex("(\"price\":null.*){3}"),
                               testing::HasSubstr("\"price\":99.5")));
}

TEST(Documents, ASumThatLacksAnAccountIsNullButWhatIsKnownStillAlerts) {
    Snapshot snapshot{.reference = std::make_shared<Reference>(),
                      .shards = {Shard{}},
                      .firm = {.accounts = 2, .deficits = 1, .unknown = 1, .equity = 5}};
    Json overview = Json::parse(overview_json(snapshot, {}, {}));
    for (const char* sum : {"equity", "room", "shortfall", "deficits"})
        EXPECT_EQ(overview["firm"].at(sum), nullptr) << sum;
    EXPECT_EQ(overview["firm"]["at_least"]["deficits"], 1);
    EXPECT_EQ(overview["credit"]["unknown"], true);
    snapshot.firm.unknown = 0;
    EXPECT_EQ(Json::parse(overview_json(snapshot, {}, {}))["firm"]["equity"], 5);
}

TEST(Documents, AReceiptThatNeedsTheOperatorHasAWarning) {
    const auto warns = [](operate::Receipt receipt) {
        receipt.state = CommandState::in_force;
        return Json::parse(receipt_json(receipt)).at("has_warning") == true;
    };
    EXPECT_FALSE(warns({}));
    EXPECT_TRUE(warns({.not_cancelled_at = "exchange:0"}));
    EXPECT_TRUE(warns({.still_stopped_by = "its terms"}));
    EXPECT_TRUE(warns({.may_be_mistyped = true}));
}

TEST(Metrics, ShowANodeThatOnlyAnswersAndEscapeANameThatIsNotUtf8) {
    Snapshot snapshot{.reference = std::make_shared<Reference>(),
                      .nodes = {{.name = "exchange:0", .up = true, .trouble = "no session"}},
                      .shards = {Shard{.leader = NodeId{Role::ledger, 0}}}};
    for (const char* name : {"Ren\xe9", "René"}) {
        TraderRow& trader = snapshot.shards[0].view.traders.emplace_back();
        trader.name = name;
        trader.latched = 1;
    }
    for (const char* line :
         {R"(node_ready{node="exchange:0"} 0)", R"(trader_latched{trader="Ren\\xe9"} 1)",
          R"(trader_latched{trader="René"} 1)"}) {
        EXPECT_THAT(metrics_text(snapshot, 0), testing::HasSubstr(line));
    }
}

TEST(Metrics, NameOnlyTheWorstOfAMillionAccounts) {
    constexpr std::uint32_t count = 1'000'000;
    const auto firm = std::make_shared<Reference>();
    Snapshot snapshot{.reference = firm, .shards = {Shard{}}, .levels = {0.8, 0.95}};
    for (std::uint32_t id = 0; id < count; ++id) {
        ASSERT_TRUE(firm->add(Account{.name = "A" + std::to_string(id), .desk = "D"}));
        // By turns in deficit, stopped, at the alarm level and at the warning level.
        const std::int64_t room = std::array{-1, -1, 2'000'000, 10'000'000}[id % 4];
        snapshot.accounts.push_back({.account = AccountId{id},
                                     .deficit = id % 4 == 0,
                                     .equity = money_above(1e8),
                                     .room = Money{(room - id) * 1'000'000},
                                     .stop = id % 4 == 1 ? Reason::price_move : Reason::none,
                                     .valued = 1});
    }
    const std::string text = metrics_text(snapshot, 0);
    EXPECT_LT(std::ranges::count(text, '\n'), 700);
    for (const char* line :
         {R"(account_shortfall{account="A999996",desk="D",state="deficit"} 999997)",
          R"(account_shortfall{account="A999600",desk="D",state="deficit"} 999601)",
          R"(account_shortfall{account="A999997",desk="D",state="stopped"} 999998)",
          R"(account_room{account="A999998",desk="D",state="alarm"} 1000002)",
          R"(account_room{account="A999999",desk="D",state="warning"} 9000001)",
          R"(accounts_unnamed{state="deficit"} 249900)"}) {
        EXPECT_THAT(text, testing::HasSubstr(line));
    }
}

TEST(Metrics, NameTheFullestCreditLimitsAndNoUseThatIsUnknown) {
    Snapshot snapshot{.reference = std::make_shared<Reference>(),
                      .shards = {Shard{}},
                      .levels = {0.8, 0.95},
                      .credit = {.is_whole = 1}};
    const auto add = [&](const std::string& name, CreditLevel level, double limit, double used) {
        snapshot.credit.rows.push_back({name, level, "", {money_below(limit), unlimited}});
        snapshot.credit.uses.push_back({.booked = {money_below(used / 2)},
                                        .open = {money_below(used / 2)},
                                        .held = {money_below(limit / 8)}});
    };
    add("FIRM", CreditLevel::firm, 1000, 790);
    add("SHUT", CreditLevel::desk, 0, 0);
    add("OVER", CreditLevel::group, 1000, 1700);
    add("FULL", CreditLevel::account, 1000, 1000);
    for (int more = 0; more < 5000; ++more)
        add("G" + std::to_string(more), CreditLevel::group, 100'000, 80'000 + more);
    const std::string text = metrics_text(snapshot, 0);
    EXPECT_LT(std::ranges::count(text, '\n'), 400);
    for (const char* line :
         {R"(credit_used{name="FIRM",level="firm",kind="margin"} 790)",
          R"(credit_limit{name="SHUT",level="desk",kind="margin"} 0)",
          R"(credit_room{name="OVER",level="group",kind="margin",state="over"} -700)",
          R"(credit_room{name="FULL",level="account",kind="margin",state="alarm"} 0)",
          R"(credit_room{name="G4999",level="group",kind="margin",state="warning"} 15001)",
          "credit_unnamed 4902\n", "credit_known 1\n"}) {
        EXPECT_THAT(text, testing::HasSubstr(line));
    }
    EXPECT_THAT(text, Not(testing::ContainsRegex("credit_room.name=.(FIRM|SHUT)")));
    snapshot.credit.is_whole = 0;
    EXPECT_THAT(metrics_text(snapshot, 0),
                AllOf(testing::HasSubstr("credit_known 0\n"),
                      Not(testing::ContainsRegex("credit_(used|room|unnamed)"))));
}

TEST(Metrics, ASlowLookHoldsUpOnlyAScrapeThatComesAfterAPause) {
    std::counting_semaphore<> may_end(1);
    std::int64_t looks = 0;
    Scrapes scrapes([&] {
        may_end.acquire();
        return std::make_shared<Snapshot>(Snapshot{.wall_ns = ++looks});
    });
    const auto look_at = [&](Duration time) { return scrapes.serve(Instant{} + time)->wall_ns; };
    EXPECT_EQ(look_at(1s), 1);
    EXPECT_EQ(look_at(2s), 1);
    auto late = std::async(std::launch::async, look_at, 60s);
    EXPECT_EQ(late.wait_for(700ms), std::future_status::timeout);
    may_end.release(2);
    EXPECT_GE(late.get(), 2);
}

}  // namespace
}  // namespace headroom::console
