// What the risk desk is told of an account, and the rules that are not the whole firm's.
#include "client/names.h"
#include "operate/floor.h"
#include "operate/words.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

using testing::ContainsRegex;

// A012 has 250,000, and is long FUND and short 300 ACME.
TEST_F(Floor, AnAccountThatHasFilledUpReadsAsFullBeforeAndAfterItsRun) {
    const AccountRow before = account("A012").row;
    EXPECT_LT(usage_of(before), 0.1);
    const WhatIf foreseen = must(what_if(*session_,
                                         {{"account", "A012"},
                                          {"side", "buy"},
                                          {"symbol", "ACME"},
                                          {"quantity", "16000"},
                                          {"price", "100.5"}},
                                         30s));
    ASSERT_TRUE(eventually([&] {
        return reason({"A012", "ACME", 16'000, 100.5, venue::fill_after(0, 16'000)}) == "none";
    }));
    ASSERT_TRUE(eventually([&] { return account("A012").row.cash != before.cash; }));
    EXPECT_GT(usage_of(account("A012").row), 0.8);
    AccountRow row;
    ASSERT_TRUE(eventually([&] {
        row = account("A012").row;
        return row.margin > money_above(150'000) && row.exposure == Money{};
    }));
    EXPECT_NEAR(usage_of(row), 0.87, 0.07);
    EXPECT_EQ(row.room, row.capacity);
    EXPECT_EQ(row.limit, row.equity - row.margin);
    EXPECT_NEAR(to_double(foreseen.then.margin), to_double(row.margin), 4000);
    EXPECT_NEAR(to_double(foreseen.now.margin), to_double(before.margin), 500);
    EXPECT_THAT(run("account A012").output, ContainsRegex("room +[0-9,.]+  what is left; [89]"));
}

TEST_F(Floor, AWhatIfNetsOpenOrdersByScenarioAndGivesTheLargestOrder) {
    write("a.csv", "account,desk,kind,equity\nN1,equities,client,100000\n");
    ASSERT_EQ(run("import --accounts a.csv --why new --timeout 30").exit_code, 0);
    ASSERT_TRUE(eventually([&] { return reason({"N1", "ACME", 6000, 95}) == "none"; }));
    const auto ask = [&](std::map<std::string, std::string> fields) {
        fields["account"] = "N1";
        return must(what_if(*session_, fields, 30s));
    };
    const WhatIf sale = ask({{"side", "sell"}, {"symbol", "ACME"}, {"quantity", "4,000"}});
    EXPECT_EQ(sale.unlisted, Money{});
    EXPECT_NEAR(to_double(sale.now.room), 100'000 - 72'000, 1500);
    EXPECT_NEAR(to_double(sale.then.room), 100'000 - 48'000, 1500);
    EXPECT_NEAR(sale.order.value().largest.max.value(), 8333, 150);
    // At 90, each share is bought 5 above the market and has a margin of 10.80.
    EXPECT_NEAR(to_double(ask({{"move", "-0.1"}}).then.room), 100'000 - 94'800, 6000);
    EXPECT_THAT(run("what-if N1 buy ACME 3000").output,
                ContainsRegex("fits +no: there is no room for 3,000 lots\nlargest +2,[23].. lots"));
}

TEST_F(Floor, AnUrgentCommandReadsNoReferenceFile) {
    const config::Path files = cluster_->file().reference_folder;
    std::filesystem::rename(files, files.string() + "-away");
    for (const char* command :
         {"kill account A002", "restrict BOLT", "cap A003 500000", "withdraw A003 1",
          "controls --symbol ACME --quantity-max 20", "controls --account A004 --quantity-max 5"}) {
        const Ran ran = run(std::string(command) + " --why test --timeout 30");
        EXPECT_THAT(ran.output, HasSubstr("in force everywhere")) << command;
    }
    EXPECT_EQ(reason({"A002"}), "kill_switch");
    EXPECT_EQ(reason({"A001", "BOLT", 1, 40}), "restricted");
    EXPECT_EQ(reason({.quantity = 21}), "order_too_large");
    EXPECT_EQ(reason({.account = "A004", .quantity = 6}), "order_too_large");
}

TEST_F(Floor, AFallShowsAsLostRoomAndAStopWhileNoRunCanTellOfIt) {
    ASSERT_TRUE(eventually([&] {
        return reason({"A012", "ACME", 12'000, 100, venue::fill_after(0, 12'000)}) == "none";
    }));
    ASSERT_TRUE(eventually([&] { return account("A012").row.margin > money_above(100'000); }));
    for (const NodeId worker : cluster_->file().nodes(Role::risk))
        must(cluster_->kill(node_name(worker)));
    const WhatIf foreseen = must(what_if(*session_, {{"account", "A012"}, {"move", "-0.3"}}, 30s));
    EXPECT_LT(foreseen.then.room, money_below(-150'000));
    ASSERT_EQ(run("move-prices 0.7").exit_code, 0);
    AccountRow row;
    ASSERT_TRUE(eventually([&] {
        const auto rows = must(cluster_->view({.shard = 2, .with_accounts = 1}, 30s)).accounts;
        row = *std::ranges::find(rows, AccountId{11}, &AccountRow::account);
        return is_stopped(row) && row.move > 0.25;
    }));
    EXPECT_GT(row.limit, Money{});
    EXPECT_NEAR(to_double(row.room), to_double(foreseen.then.room), 30'000);
    EXPECT_GT(usage_of(row), 1);
    EXPECT_THAT(run("account A012").output,
                testing::AllOf(HasSubstr(": stopped"),
                               ContainsRegex("ACME at [67].*, -[23][0-9].*% since")));
}

TEST_F(Floor, ABlockedClientIsToldTheRoomThatOpenOrdersOnAnyGatewayHaveLeft) {
    ASSERT_EQ(reason({.quantity = 1}), "none");
    Gateway& gateway = *entrances_[0].gateway;
    const Order order{.account = gateway.find_account("A001").value_or(AccountId{}),
                      .instrument = gateway.find_instrument("ACME").value_or(InstrumentId{})};
    const double limit = to_double(account("A001").row.limit);
    double charged = 0;
    for (const std::uint32_t through : {0, 1}) {
        const Answer resting = send({.quantity = 25'000, .gateway = through});
        ASSERT_EQ(resting.reason, Reason::none);
        charged += to_double(resting.charge);
        ASSERT_TRUE(
            eventually([&] { return to_double(account("A001").row.exposure) > 0.99 * charged; }));
        std::this_thread::sleep_for(1s);
        const Answer denied = send({.quantity = 200'000});
        const double told = to_double(gateway.room_left(order, denied).value_or(money_max));
        EXPECT_LT(told, 1.01 * limit - charged);
        // Open orders also hold an allowance for prices, which comes and goes.
        EXPECT_GT(told, limit - 1.25 * charged);
    }
}

TEST_F(Floor, AnAccountListsItsOpenOrdersAndWhatEachDenialLacked) {
    ASSERT_EQ(reason({.quantity = 7, .gateway = 1}), "none");
    const Answer denied = send({.quantity = 200'000});
    ASSERT_EQ(denied.reason, Reason::no_headroom);
    Gateway& gateway = *entrances_[0].gateway;
    const Order order{.account = gateway.find_account("A001").value_or(AccountId{}),
                      .instrument = gateway.find_instrument("ACME").value_or(InstrumentId{})};
    const Money told = gateway.room_left(order, denied).value_or(money_max);
    EXPECT_LT(told, denied.charge);
    EXPECT_EQ(gateway.room_left({.account = any_account}, denied), std::nullopt);
    EXPECT_EQ(gateway.room_left(order, {Verdict::block, Reason::price_collar}), std::nullopt);
    AccountReport report;
    ASSERT_TRUE(eventually([&] {
        report = must(report_on(*session_, "A001", 30s));
        const Activity& activity = report.activity;
        return !activity.orders.empty() && !activity.denials.empty() &&
               order_id_of(activity.denials.front()) == last_id_;
    }));
    ASSERT_EQ(report.activity.orders.size(), 1U);
    EXPECT_EQ(report.activity.orders[0].first, 1U);
    EXPECT_EQ(report.activity.orders[0].second.open, 7);
    const DenialRow& denial = report.activity.denials.front();
    EXPECT_EQ(denial.charge, denied.charge);
    EXPECT_GE(denial.room, report.detail.row.room) << "it is an upper bound";
    EXPECT_GE(told, report.detail.row.room);
    const double room = to_double(report.detail.row.room);
    EXPECT_NEAR(to_double(denial.room), room, 0.02 * room);
    EXPECT_NEAR(to_double(told), room, 0.02 * room);
    EXPECT_LT(denial.room, denial.charge) << "and it explains the block";
    EXPECT_TRUE(eventually([&] {
        return run("explain " + client::text_of(last_id_)).output.find(describe(denial)) !=
               std::string::npos;
    }));
    EXPECT_THAT(must(report_on(*session_, "A002", 30s)).activity.denials, testing::IsEmpty());
    for (const auto& [cover, words] :
         {std::pair{0.0, "all budgets\n"}, {0.0004, "all budgets\n"}, {0.25, "may go 25.0%\n"}}) {
        report.detail.row.cover = cover;
        EXPECT_THAT(describe(report, *session_->reference()), HasSubstr(words));
    }
    entrances_[1] = {};
    EXPECT_THAT(run("account A001").output,
                HasSubstr("the orders of gateway 1, which gave no answer"));
}

TEST_F(Floor, ARestrictionCoversOptionsAndMayLetAPositionClose) {
    const Ticket call{.symbol = "ACME-C100", .quantity = 1, .price = 1};
    const Ticket sale{.price = 110, .side = Side::sell};
    const Ticket closing{.price = 110, .side = Side::sell, .closes = true};
    act("restrict", {{"symbol", "ACME"}});
    EXPECT_EQ(reason(call), "restricted");
    EXPECT_EQ(reason(closing), "restricted");
    EXPECT_EQ(reason({.symbol = "CHIP-C250", .quantity = 1, .price = 1}), "none");
    ASSERT_EQ(run("restrict ACME --allow-closing --why test").exit_code, 0);
    restart();
    EXPECT_EQ(reason(call), "restricted");
    EXPECT_EQ(reason(sale), "restricted");
    EXPECT_EQ(reason(closing), "none");
    EXPECT_THAT(run("rules").output, HasSubstr("restricted  ACME, except for closing"));
    act("unrestrict", {{"symbol", "ACME"}});
    EXPECT_EQ(reason(call), "none");
    act("restrict", {{"symbol", "ACME-C100"}});
    EXPECT_EQ(reason(call), "restricted");
    EXPECT_EQ(reason(sale), "none");
}

TEST_F(Floor, NothingClosesOnAPriceFromBeforeASplit) {
    act("restrict", {{"symbol", "ACME"}, {"allow_closing", "true"}});
    act("close-day");
    const Ran split = run("split ACME 2:1 --price 100 --why test --timeout 30");
    ASSERT_EQ(split.exit_code, 0) << split.output;
    act("open-day");
    const Ticket closing{.price = 55, .side = Side::sell, .closes = true};
    EXPECT_EQ(reason(closing), "restricted");
    ASSERT_EQ(run("move-prices 0.5 ACME").exit_code, 0);
    EXPECT_TRUE(eventually([&] { return reason(closing) == "none"; }));
    EXPECT_EQ(reason({.price = 45}), "restricted");
}

// A001 and A004 are on the equities desk, and A002 on futures.
TEST_F(Floor, OwnControlsBindOnlyTheirOwnersAndNeverLoosenTheFirms) {
    act("controls", {{"quantity_max", "100"}});
    act("controls", {{"account", "A001"}, {"quantity_max", "20"}});
    act("controls", {{"account", "A001"}, {"price_collar", "0.1"}});
    act("controls", {{"account", "A002"}, {"quantity_max", "500"}});
    act("controls", {{"desk", "equities"}, {"quantity_max", "50"}});
    act("controls", {{"symbol", "BOLT"}, {"value_max", "300"}});
    write("a.csv", "account,desk,kind,equity\nN1,equities,client,50000\n");
    ASSERT_EQ(run("import --accounts a.csv --why new --timeout 30").exit_code, 0);
    const auto check = [&] {
        for (const auto& [name, most] : std::map<std::string, Quantity>{
                 {"A001", 20}, {"A004", 50}, {"N1", 50}, {"A002", 100}}) {
            EXPECT_EQ(reason({.account = name, .quantity = most}), "none") << name;
            EXPECT_EQ(reason({.account = name, .quantity = most + 1}), "order_too_large") << name;
        }
        EXPECT_EQ(reason({.price = 130}), "price_collar");
        EXPECT_EQ(reason({.account = "A004", .price = 130}), "none");
        EXPECT_EQ(reason({"A003", "BOLT", 5, 40}), "none");
        EXPECT_EQ(reason({"A003", "BOLT", 10, 40}), "order_too_large");
    };
    check();
    restart();
    check();
    EXPECT_THAT(run("rules").output, HasSubstr("for desk equities: quantity_max 50,"));

    act("controls", {{"account", "A001"}, {"quantity_max", "0"}});
    EXPECT_EQ(reason({.quantity = 50}), "none");
    act("controls", {{"desk", "futures"}, {"orders_per_s_max", "2"}});
    EXPECT_TRUE(eventually([&] { return reason({"A002"}) == "message_rate"; }));
    for (int order = 0; order < 10; ++order) EXPECT_EQ(reason({"A003"}), "none");
    for (const auto& [arguments, cause] : std::map<std::string, std::string>{
             {"--desk bonds --quantity-max 5", "no desk 'bonds'"},
             {"--desk futures", "name at least one term"},
             {"--desk futures --account A001", "'desk' does not belong"},
             {"--product ACME --orders-per-s-max 5", "is for a whole account"},
             {"--position-max 5", "a position limit is for an account"}}) {
        EXPECT_THAT(run("controls --why test " + arguments).output, HasSubstr(cause));
    }
}

TEST_F(Floor, APositionLimitHoldsOverGatewaysAndARestart) {
    EXPECT_EQ(run("controls --account A001 --position-max 1100 --why test").exit_code, 0);
    EXPECT_THAT(run("rules").output, HasSubstr("position_max 1100"));
    wait_until_saved(send({.quantity = 70}));
    ASSERT_TRUE(open_orders_become(1));
    EXPECT_EQ(reason({.quantity = 31, .gateway = 1}), "position_limit");
    restart();
    EXPECT_EQ(reason({.quantity = 31, .gateway = 1}), "position_limit");
    EXPECT_EQ(reason({.quantity = 30, .gateway = 1}), "none");
}

TEST_F(Floor, AnUndoSaysWhatStillStopsTheOrdersAndNeedsAReason) {
    act("kill", {{"scope", "desk"}, {"target", "equities"}});
    act("kill", {{"scope", "account"}, {"target", "A001"}});
    EXPECT_THAT(run("revive account A001 --why ' '").output, HasSubstr("'why' is missing"));
    EXPECT_THAT(run("revive account A001 --why over").output,
                HasSubstr("stay blocked by the kill of desk equities"));
    EXPECT_THAT(run("revive account A002 --why over").output, HasSubstr("nothing was changed"));
    EXPECT_THAT(run("revive desk equities --why over").output, HasSubstr("in force everywhere"));
    EXPECT_THAT(run("kill symbol ACME --why test").output, HasSubstr("'scope' must be"));
}

}  // namespace
}  // namespace headroom::operate
