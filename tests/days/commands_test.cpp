#include "days/days.h"
#include "venue/feed.h"

namespace headroom::operate {
namespace {

TEST_F(Days, OptionsDecayAndThenAreExercisedAssignedOrLapse) {
    write(
        "new.csv",
        "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,volatility\n"
        "DEEP,ACME,,call,100,,,50,1,0.3\nFAR,ACME,,put,100,,,50,1,0.3\n"
        "OIL,CRUDE,,put,1500,,,120,1,0.3\n");
    order("import --instruments new.csv");
    order("move-position A002 A001 DEEP 3 --price 50");
    order("correct A001 FAR 7 --price 0");
    order("correct A004 OIL 1 --price 40");
    const double long_cash = cash("A001");
    const double short_cash = cash("A002");
    const double oil_cash = cash("A004");

    act("close-day");
    act("open-day");
    act("open-day");  // The day is open, so no time passes.
    EXPECT_EQ(contract("ACME-C100").expiry_days, 44);
    EXPECT_EQ(reason({.symbol = "DEEP", .quantity = 1, .price = 40}), "none");

    act("close-day");
    act("open-day");
    for (int life = 0; life < 2; ++life) {
        EXPECT_EQ(reason({.symbol = "DEEP", .quantity = 1, .price = 40, .gateway = 1}),
                  "restricted");
        EXPECT_EQ(reason({}), "none");
        EXPECT_EQ(positions("A001"), (Lots{{"ACME", 1300}, {"BOLT", -300}}));
        EXPECT_EQ(positions("A002"), (Lots{{"ACME", -300}, {"BOLT", 1000}, {"CHIP", -300}}));
        EXPECT_EQ(cash("A001"), long_cash - 15'000);
        EXPECT_EQ(cash("A002"), short_cash + 15'000);
        // One future is delivered, and half of one is paid out.
        EXPECT_EQ(positions("A004").at("CRUDE"), -1);
        EXPECT_NEAR(cash("A004") - oil_cash, 1500 * 120 - 500 * 80, 2000);
        EXPECT_EQ(contract("ACME-C100").expiry_days, 43);
        if (life == 0) restart();
    }
}

TEST_F(Days, ALastingOrderOutlivesNightsAndLoadsButNotItsContract) {
    write("new.csv", std::string(option_header) + "LAST,CHIP,,call,100,,,500,2027-03-19,0.3\n");
    act("close-day");
    order("open-day --date 2027-03-19");
    order("import --instruments new.csv");
    const Handling lasting{.time_in_force = TimeInForce::good_till_cancelled};
    for (const char* symbol : {"ACME", "ACME-C100", "LAST", "BOLT"}) {
        ASSERT_EQ(reason({.symbol = symbol, .quantity = 1, .price = 0.01, .handling = lasting}),
                  "none");
    }
    ASSERT_EQ(reason({}), "none");
    ASSERT_TRUE(open_orders_become(5));
    act("close-day");
    EXPECT_TRUE(open_orders_become(4));
    order("split ACME 2:1 --price 100");
    EXPECT_EQ(exchanges().open_orders, 2);
    order("open-day");
    EXPECT_EQ(exchanges().open_orders, 1);

    restart();
    act("close-day");
    ASSERT_EQ(run("snapshot morning").exit_code, 0);
    order("load morning --date 2027-03-22 --apply");
    order("open-day");
    EXPECT_EQ(exchanges().open_orders, 1);
    Gateway& gateway = *entrances_[1].gateway;
    ASSERT_TRUE(gateway.cancel_all(gateway.find_account("A001").value()));
    EXPECT_TRUE(open_orders_become(0));

    // The symbol passes to the next month.
    write("roll.csv", std::string(option_header) + "ROLL,CHIP,,call,100,,,500,2027-11-19,0.3\n");
    order("import --instruments roll.csv");
    ASSERT_EQ(reason({.account = "A004",
                      .symbol = "ROLL",
                      .quantity = 1,
                      .price = 0.01,
                      .handling = lasting}),
              "none");
    ASSERT_TRUE(open_orders_become(1));
    act("close-day");
    ASSERT_EQ(run("snapshot rolled").exit_code, 0);
    edit("rolled/instruments.csv", "2027-11-19", "2027-12-17");
    edit("rolled/instruments.csv", ",242,", ",270,");
    order("load rolled --date 2027-03-23 --apply");
    EXPECT_EQ(exchanges().open_orders, 0);
}

TEST_F(Days, ExpiriesAreDatesOnceTheBusinessDateIsKnown) {
    write("new.csv", std::string(option_header) + "SAT,ACME,,call,100,,,500,2027-03-20,0.3\n");
    EXPECT_THAT(refusal("import --instruments new.csv"), HasSubstr("today's date is unknown"));
    EXPECT_THAT(refusal("open-day --date 2027-03-19"), HasSubstr("close it first"));
    act("close-day");
    EXPECT_THAT(refusal("open-day --date 2027-02-30"), HasSubstr("like 2027-03-19"));
    order("open-day --date 2027-03-19");
    order("import --instruments new.csv");
    EXPECT_EQ(contract("SAT").expiry_days, 1);
    act("close-day");
    EXPECT_THAT(refusal("open-day --date 2028-03-22"), HasSubstr("0 to 14 days later"));
    EXPECT_THAT(refusal("open-day --date 2027-03-18"), HasSubstr("0 to 14 days later"));
    order("open-day");
    EXPECT_THAT(run("rules").output, HasSubstr("2027-03-22"));
    EXPECT_EQ(contract("ACME-C100").expiry_days, 41);
    EXPECT_EQ(reason({.symbol = "SAT", .quantity = 1, .price = 1}), "restricted");
}

TEST_F(Days, AnImportsDateCountsThoughTheClusterHasNone) {
    write("new.csv", "business_date," + std::string(option_header) +
                         "2027-03-19,MON,ACME,,call,100,,,500,2027-03-22,0.3\n");
    order("import --instruments new.csv");
    act("close-day");
    write("new.csv", "business_date," + std::string(option_header) +
                         "2027-03-22,NIGHT,ACME,,call,100,,,500,2027-03-23,0.3\n");
    order("import --instruments new.csv");
    const double founded = contract("ACME-C100").expiry_days;
    order("open-day --date 2027-03-22");
    EXPECT_EQ(contract("MON").expiry_days, 0);
    EXPECT_EQ(contract("NIGHT").expiry_days, 1);
    EXPECT_EQ(contract("ACME-C100").expiry_days, founded - 1);
}

TEST_F(Days, NewVolatilitiesAndRangesReachChargesAndLimits) {
    order("correct A001 ACME-P100 -500 --price 4.2");
    const Ticket put{.account = "A002", .symbol = "ACME-P100", .quantity = 1, .price = 1};
    const Ticket stock{.account = "A002", .symbol = "CHIP", .quantity = 1, .price = 200};
    const double put_charge = to_double(send(put).charge);
    const double stock_charge = to_double(send(stock).charge);
    const double before = limit("A001");

    write("bad.csv", "symbol,volatility\nACME-P100,60%\nACME-C100,60\n");
    EXPECT_THAT(refusal("risk-terms bad.csv"), HasSubstr("line 3"));
    EXPECT_EQ(contract("ACME-P100").volatility, 0.3);

    write("terms.csv", "symbol,scan_range,volatility\nACME-P100,,60%\nCHIP,0.36,\n");
    EXPECT_THAT(order("risk-terms terms.csv"), HasSubstr("ACME-P100: volatility 0.3 -> 0.6"));
    EXPECT_EQ(contract("CHIP-C250").scan_range, 0.36);
    EXPECT_GT(to_double(send(put).charge), 1.3 * put_charge);
    EXPECT_NEAR(to_double(send(stock).charge) / stock_charge, 2, 0.1);
    // The puts are worth 4.2 more, and lose about 1.2 less in the worst scenario.
    EXPECT_NEAR(before - limit("A001"), 50'000 * 3.0, 50'000);
    EXPECT_THAT(run("actions").output, HasSubstr("set scan ranges and volatilities"));

    // The feed's volatility is the one that tells a gift.
    const venue::MovePrices quote{.id = 1, .set = {{id_of("ACME-P100"), 0, price_near(0.3)}}};
    ASSERT_TRUE(cluster_->client().ask<venue::PricesMoved>({{Role::feed, 0}}, quote, 30s));
    ASSERT_TRUE(eventually([&] {
        const auto view = must(session_->look({.brief = 1, .with_market = 1}, 30s)).message;
        return view.prices[index_of(id_of("ACME-P100"))] == price_near(0.3);
    }));
    EXPECT_THAT(refusal("correct A003 ACME-P100 -5000 --price 8.4"), HasSubstr("CHECK A003"));
    order("correct A003 ACME-P100 -5000 --price 4.2");

    // The contract's own volatility is news to a feed that has another.
    write("again.csv", "symbol,volatility\nACME-P100,60%\nACME-C100,30%\n");
    const std::string again = order("risk-terms again.csv");
    EXPECT_THAT(again, HasSubstr("ACME-P100: volatility"));
    EXPECT_THAT(again, Not(HasSubstr("ACME-C100")));
}

TEST_F(Days, ALoadShowsItsDifferencesAppliesWholeAndKeepsControls) {
    act("kill", {{"scope", "account"}, {"target", "A003"}});
    act("cap", {{"account", "A005"}, {"amount", "300000"}});
    act("restrict", {{"symbol", "DATA"}});
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    EXPECT_EQ(run("snapshot files").exit_code, 1);
    EXPECT_THAT(refusal("load files --date 2027-03-19"), HasSubstr("close it first"));
    act("close-day");
    EXPECT_THAT(order("load files --date 2027-03-19"), Not(HasSubstr("A00")));

    edit("files/positions.csv", "A002,BOLT,1000", "A002,BOLT,750");
    append("files/instruments.csv", "NEWCO,,industry,stock,1,20,0.1,,,\n");
    append("files/accounts.csv", "B001,equities,client,5000,yes\n");
    append("files/positions.csv", "B001,NEWCO,100\nA001,NEWCO,-10\nA001,TYPO,1\n");
    EXPECT_THAT(refusal("load files --date 2027-03-19 --apply"),
                HasSubstr("'TYPO' is not a known"));
    edit("files/positions.csv", "A001,TYPO,1\n", "");
    const std::string shown = order("load files --date 2027-03-19");
    EXPECT_THAT(shown, HasSubstr("A002: BOLT 1000 -> 750"));
    EXPECT_THAT(shown, HasSubstr("B001: new"));
    EXPECT_EQ(positions("A002").at("BOLT"), 1000);
    EXPECT_FALSE(session_->reference()->find_instrument("NEWCO"));

    const double before = cash("A002");
    order("load files --date 2027-03-19 --apply");
    EXPECT_THAT(order("load files --date 2027-03-19"), HasSubstr("no differences"));
    act("open-day");
    restart();
    EXPECT_THAT(run("rules").output, HasSubstr("2027-03-19"));
    EXPECT_THAT(run("rules").output, HasSubstr("A005 at 300,000.00"));
    EXPECT_EQ(positions("A002").at("BOLT"), 750);
    EXPECT_NEAR(cash("A002") - before, 250 * 42, 300);  // The stated equity is the same.
    EXPECT_EQ(positions("A001").at("NEWCO"), -10);
    EXPECT_NEAR(limit("B001"), 4800, 1);
    EXPECT_EQ(reason({.account = "A003"}), "kill_switch");
    EXPECT_EQ(reason({.symbol = "DATA"}), "restricted");
    EXPECT_THAT(run("actions").output, HasSubstr("kill account A003"));
    EXPECT_THAT(run("actions").output, HasSubstr("load the start of 2027-03-19"));
}

TEST_F(Days, ASplitLeavesLimitsAsTheyWereAndWaitsForTheFeed) {
    order("correct A001 ACME-C100 10 --price 4");
    const double long_limit = limit("A001");
    const double short_limit = limit("A006");
    EXPECT_THAT(refusal("split ACME 2:1 --price 100"), HasSubstr("close it first"));
    act("close-day");
    order("split ACME 2:1 --price 100 --id 5b");
    order("split ACME 2:1 --price 100 --id 5b");
    EXPECT_THAT(refusal("split ACME 2:1 --price 100"), HasSubstr("has been done"));
    act("open-day");
    EXPECT_EQ(reason({.account = "A002", .price = 45}), "restricted");
    EXPECT_EQ(reason({.account = "A002", .symbol = "BOLT", .price = 40}), "none");

    ASSERT_EQ(run("move-prices 0.5 ACME").exit_code, 0);
    EXPECT_NEAR(limit("A001"), long_limit, 5000);
    EXPECT_NEAR(limit("A006"), short_limit, 5000);
    EXPECT_EQ(positions("A001"), (Lots{{"ACME", 2000}, {"ACME-C100", 20}, {"BOLT", -300}}));
    EXPECT_EQ(positions("A006").at("ACME"), -600);
    EXPECT_EQ(contract("ACME-C100").strike, 50);
    EXPECT_EQ(reason({.price = 45}), "none");

    // Two thirds of a share are paid out, and an option is for fewer shares.
    const double before = cash("A001");
    act("close-day");
    order("split ACME 1:3 --price 50");
    EXPECT_EQ(positions("A001"), (Lots{{"ACME", 666}, {"ACME-C100", 20}, {"BOLT", -300}}));
    EXPECT_NEAR(cash("A001") - before, 100, 1e-5);
    EXPECT_EQ(contract("ACME-C100").strike, 50);
    EXPECT_NEAR(in_delivered_units(contract("ACME-C100")).multiplier, 100.0 / 3, 1e-9);
    EXPECT_EQ(in_delivered_units(contract("ACME-C100")).strike, 150);
    EXPECT_EQ(session_->reference()->root_of(id_of("ACME-C100")), "ACME1");
    EXPECT_THAT(entrances_[0].gateway->find_options(id_of("ACME"), price_near(50)),
                testing::IsEmpty());
    act("open-day");
    ASSERT_EQ(run("move-prices 3 ACME").exit_code, 0);
    // A put on a third of the shares at 150 risks what one on all of them did at 50.
    const Ticket put{
        .account = "A002", .symbol = "ACME-P100", .quantity = 1, .price = 2, .side = Side::sell};
    // Until the gateway and its shard both have the new price, it is charged at the worse of the
    // two. The wait is under `gain_wait`, which would end a doubt that is wrong.
    double charge = 0;
    const auto is_charged_at_one_price = [&] {
        const Answer answer = send(put);
        if (answer.verdict != Verdict::approve) return false;
        EXPECT_TRUE(entrances_[0].gateway->cancel(answer.token));
        charge = to_double(answer.charge);
        return charge <= 460 + 80;
    };
    EXPECT_TRUE(eventually(is_charged_at_one_price, 30s));
    EXPECT_NEAR(charge, 460, 80);
}

TEST_F(Days, OptionsThatExpireOnTheNightOfASplitAreSettledInNewShares) {
    write(
        "new.csv",
        "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,volatility\n"
        "C150,ACME,,call,100,,,150,0,0.3\nP150,ACME,,put,100,,,150,0,0.3\n"
        "CENT,ACME,,call,100,,,99.99,0,0.3\nLEVEL,ACME,,put,100,,,100,0,0.3\n");
    order("import --instruments new.csv");
    order("correct A002 C150 1 --price 0");
    order("correct A003 P150 1 --price 0");
    order("correct A001 CENT 1 --price 0");
    order("correct A001 LEVEL 3 --price 0");
    act("close-day");
    order("split ACME 2:1 --price 100");
    act("open-day");
    EXPECT_FALSE(positions("A002").contains("ACME"));
    EXPECT_EQ(positions("A003").at("ACME"), -200);
    EXPECT_EQ(positions("A001").at("ACME"), 2200) << "the cent is one of the old shares";

    // The new price never comes, and whoever no longer holds the stock need not wait for it.
    act("close-day");
    order("delist ACME --price 50");
    act("open-day");
    EXPECT_EQ(reason({.symbol = "BOLT", .price = 40}), "none");
}

TEST_F(Days, AStockThatTheFeedHasNotQuotedTakesItsPriceFromTheSplit) {
    write("new.csv", "symbol,sector,kind,multiplier,price,scan_range\nTHIN,thin,stock,1,80,0.1\n");
    write("accounts.csv", "account,desk,kind,equity\nB001,equities,client,50000\n");
    write("held.csv", "account,symbol,quantity\nB001,THIN,1000\n");
    order("import --instruments new.csv --accounts accounts.csv --positions held.csv");
    act("close-day");
    order("split THIN 4:1 --price 80");
    act("open-day");
    for (int life = 0; life < 2; ++life) {
        EXPECT_NEAR(limit("B001"), 42'000, 1);
        const Answer answer = send({.symbol = "THIN", .quantity = 100, .price = 20});
        EXPECT_NEAR(to_double(answer.charge), 200, 5);
        if (life == 0) restart();
    }
}

TEST_F(Days, AGiftOrASecondSplitNeedsConfirming) {
    EXPECT_THAT(refusal("correct A001 BOLT 10000 --price 0"), HasSubstr("CHECK A001"));
    EXPECT_THAT(refusal("correct A001 BOLT 1 --price -1 --confirm"), HasSubstr("be negative"));
    EXPECT_EQ(positions("A001").at("BOLT"), -300);
    order("correct A001 BOLT 10000 --price 0 --confirm");
    EXPECT_THAT(run("actions").output, HasSubstr("confirmed against a check"));

    order("correct A002 ACME-P100 -3 --price 4");
    EXPECT_THAT(refusal("exercise A002 ACME-P100 2"), HasSubstr("doesn't hold"));
    const double before = cash("A002");
    order("exercise A002 ACME-P100 -2");
    EXPECT_EQ(positions("A002"),
              (Lots{{"ACME", 200}, {"ACME-P100", -1}, {"BOLT", 1000}, {"CHIP", -300}}));
    EXPECT_NEAR(cash("A002"), before - 20'000, 1e-5);

    act("close-day");
    EXPECT_THAT(refusal("split ACME 2:1 --price 200"), HasSubstr("the new shares already?"));
}

// Only a stock's first few prices of the day are watched, so the feed must not use them up.
class QuietMorning : public Days {
protected:
    QuietMorning() : Days(3, 1, [](config::ClusterFile& file) { file.ticks_per_s = 1; }) {}
};

TEST_F(QuietMorning, ASplitThatNobodyEnteredStopsItsHoldersUntilItIs) {
    const double before = limit("A001");
    act("close-day");
    act("open-day");
    ASSERT_EQ(run("move-prices 0.75 DATA").exit_code, 0);
    ASSERT_EQ(run("move-prices 10 ACME").exit_code, 0);
    const Ticket buy{.account = "A002", .quantity = 1, .price = 900};
    ASSERT_TRUE(eventually([&] { return reason(buy) == "restricted"; }));
    EXPECT_EQ(account("A001").row.limit_pending, 1);
    EXPECT_NEAR(to_double(account("A001").row.limit), before, 5000);
    EXPECT_EQ(reason({.account = "A004", .symbol = "DATA", .price = 50}), "none");

    act("close-day");
    order("split ACME 1:10 --price 100");
    act("open-day");
    EXPECT_NEAR(limit("A001"), before, 5000);
    EXPECT_EQ(positions("A001").at("ACME"), 100);
    EXPECT_EQ(reason(buy), "none");
}

TEST_F(Days, OptionsExpireAtTheCloseWhateverTheFeedDoesInTheNight) {
    write(
        "new.csv",
        "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,volatility\n"
        "C90,ACME,,call,100,,,90,0,0.3\n");
    order("import --instruments new.csv");
    order("correct A002 C90 1 --price 10");
    act("close-day");
    ASSERT_TRUE(eventually([&] {
        return must(session_->look({.brief = 1, .with_market = 1}, 30s)).message.has_closes != 0;
    }));
    ASSERT_EQ(run("move-prices 0.8 ACME").exit_code, 0);
    act("open-day");
    EXPECT_EQ(positions("A002").at("ACME"), 100);
}

TEST_F(Days, RenamesAndMovesKeepRulesAndOrdersAndTakeTheNewDesksControls) {
    const Handling lasting{.time_in_force = TimeInForce::good_till_cancelled};
    ASSERT_EQ(reason({.handling = lasting}), "none");
    act("restrict", {{"symbol", "DATA"}});
    act("controls", {{"desk", "options"}, {"quantity_max", "5"}});
    order("rename DATA BYTE");
    EXPECT_THAT(refusal("rename BYTE ACME"), HasSubstr("exists already"));
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    edit("files/accounts.csv", "A001,equities", "A001,options");
    edit("files/accounts.csv", "A003,options", "A003,equities");
    edit("files/instruments.csv", "ACME,ACME,industry", "ACME,ACME,energy");
    act("close-day");
    order("load files --date 2027-03-19 --apply");
    act("open-day");
    for (int life = 0; life < 2; ++life) {
        EXPECT_EQ(reason({.account = "A002", .symbol = "BYTE", .price = 70}), "restricted");
        EXPECT_NE(reason({}), "none");
        EXPECT_EQ(reason({.account = "A003"}), "none");
        EXPECT_EQ(contract("ACME-C100").sector, contract("EMBR").sector);
        if (life != 0) break;
        EXPECT_TRUE(open_orders_become(2));
        restart();
    }
}

TEST_F(Days, ADesksRulesCanBeLiftedOnceItHasNoAccounts) {
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    act("close-day");
    edit("files/accounts.csv", "A003,options", "A003,passing");
    order("load files --date 2027-03-19 --apply");
    act("controls", {{"desk", "passing"}, {"quantity_max", "5"}});
    edit("files/accounts.csv", "A003,passing", "A003,options");
    order("load files --date 2027-03-19 --apply");
    EXPECT_THAT(run("rules").output, HasSubstr("passing: quantity_max 5"));
    act("controls", {{"desk", "passing"}, {"quantity_max", "0"}});
    EXPECT_THAT(run("rules").output, testing::Not(HasSubstr("passing")));
}

TEST_F(Days, NoAccountSlipsOutOfACreditLimitByAFilesSpelling) {
    write("credit.csv",
          "name,level,parent,margin,daily_value,group\nG,group,,9,,\nA003,account,,,,G\n");
    EXPECT_THAT(refusal("set-credit credit.csv"), HasSubstr("only parent"));
    write("credit.csv", "name,level,parent,margin,daily_value\noptions,desk,,1500,\n");
    order("set-credit credit.csv");
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    act("close-day");
    edit("files/accounts.csv", "A003,options", "A003,OPTIONS");
    EXPECT_THAT(refusal("load files --date 2027-03-19 --apply"),
                HasSubstr("A003: it would leave the controls of desk options"));
}

TEST_F(Days, ADelistingPaysOutAndAnEmptyAccountCanBeClosed) {
    order("correct A001 ACME-P100 2 --price 0");
    const double before = cash("A001");
    act("close-day");
    EXPECT_THAT(refusal("delist ACME --price -30 --confirm"), HasSubstr("can't be negative"));
    EXPECT_THAT(refusal("delist ACME --price 30"), HasSubstr("CHECK A001: equity would go from"));
    order("delist ACME --price 30 --confirm");
    act("open-day");
    EXPECT_EQ(positions("A001"), (Lots{{"BOLT", -300}}));
    EXPECT_NEAR(cash("A001") - before, 1000 * 30 + 200 * 70, 1e-5);
    EXPECT_EQ(reason({}), "restricted");
    EXPECT_EQ(reason({.symbol = "ACME-C100", .price = 1}), "restricted");

    const Ticket bolt{.symbol = "BOLT", .price = 40};
    EXPECT_THAT(refusal("close-account A001"), HasSubstr("still has positions"));
    order("move-position A001 A002 BOLT -300 --price 42");
    EXPECT_EQ(positions("A002").at("BOLT"), 700);
    wait_until_saved(send(bolt));
    order("close-account A001");
    EXPECT_TRUE(open_orders_become(0));
    act("revive", {{"scope", "account"}, {"target", "A001"}});
    EXPECT_EQ(reason(bolt), "kill_switch");
    order("reopen-account A001");
    EXPECT_EQ(reason(bolt), "none");
}

}  // namespace
}  // namespace headroom::operate
