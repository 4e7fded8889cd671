// Repeats, races and refusals: each gives what one command after the other would.
#include <future>

#include "client/names.h"
#include "days/days.h"
#include "operate/changes.h"
#include "operate/exchanges.h"
#include "operate/plans.h"
#include "runtime/clock.h"
#include "support/known_issue.h"

namespace headroom::operate {
namespace {

const Handling lasting{.time_in_force = TimeInForce::good_till_cancelled};

class Decisions : public Days {
protected:
    using Days::Days;

    static Command signed_as(std::uint64_t id, Command command) {
        command.id = id;
        command.who = "tester";
        command.why = "a drill";
        return command;
    }
    // What a tool leaves behind if it dies.
    void give_only(std::uint32_t shard, const Command& command) {
        const auto reply = cluster_->client().ask<CommandReply>(
            cluster_->file().replicas(shard), CommandRequest{shard, command}, 30s,
            [&](const CommandReply& each) { return each.id == command.id; });
        ASSERT_TRUE(reply && reply->message.state != CommandState::rejected);
    }
    // Gives how many came into force.
    int race(const std::vector<Request>& requests) {
        while (rivals_.size() < requests.size())
            rivals_.push_back(must(Session::open(cluster_->file())));
        std::vector<std::future<bool>> runs;
        for (Request request : requests) {
            request.fields.insert({{"who", "tester"}, {"why", "a race"}});
            runs.push_back(
                std::async(std::launch::async, [request, &session = rivals_[runs.size()]] {
                    const auto receipt =
                        is_change(request.action)
                            ? perform_change(session, request, 30s).map([](const auto& each) {
                                  return each.receipt;
                              })
                            : perform(session, request, 30s);
                    return receipt && receipt->state == CommandState::in_force;
                }));
        }
        return static_cast<int>(std::ranges::count_if(runs, [](auto& each) { return each.get(); }));
    }

private:
    std::vector<Session> rivals_;
};

TEST_F(Decisions, AnIdThatOneShardHasUsedHidesNothingAndMeansOneThing) {
    act("close-day");
    order("deposit A002 5 --id 7");
    // As when A002's shard is silent.
    give_only(2,
              signed_as(7, {.kind = CommandKind::transfer, .target = 2, .amount = money_below(6)}));
    Command open = signed_as(7, {.kind = CommandKind::open_day});
    must(add_next_day(*session_, open, {}, 30s));
    give_only(0, open);
    order("deposit A003 6 --id 7");
    EXPECT_EQ(run("open-day --id 7 --why drill").exit_code, 0);
    const std::string actions = run("actions").output;
    for (const char* line : {"to A002", "to A003", "open the next"})
        EXPECT_THAT(actions, HasSubstr(line));

    EXPECT_EQ(reason({.account = "A002"}), "none");
    order("controls --quantity-max 10000 --id a1");
    order("controls --price-collar 0.5");
    order("controls --quantity-max 10000 --id a1");
    EXPECT_THAT(refusal("controls --quantity-max 100 --id a1"), HasSubstr("another command"));
    write("terms.csv", "symbol,scan_range\nCHIP,0.3\n");
    order("risk-terms terms.csv --id a2");
    write("terms.csv", "symbol,scan_range\nCHIP,0.4\n");
    EXPECT_THAT(refusal("risk-terms terms.csv --id a2"), HasSubstr("another command"));
}

TEST_F(Decisions, AShardThatWasPassedOverForItsOwnIdIsCaughtUp) {
    act("close-day");
    order("deposit A002 5 --id 7");
    Command open = signed_as(7, {.kind = CommandKind::open_day});
    must(add_next_day(*session_, open, {}, 30s));
    for (const std::uint32_t shard : {0U, 2U}) give_only(shard, open);
    for (const std::uint32_t shard : {0U, 1U, 2U})
        give_only(shard, signed_as(8, {.kind = CommandKind::close_day}));
    ASSERT_EQ(run("open-day --why drill").exit_code, 0);
    EXPECT_EQ(reason({.account = "A002"}), "none");
}

TEST_F(Decisions, OperatorsWhoRaceNeitherUndoNorRepeatEachOther) {
    for (int round = 1; round <= 10; ++round) {
        const std::string most = std::to_string(1000 + round);
        ASSERT_EQ(race({{"controls", {{"quantity_max", most}}},
                        {"controls", {{"duplicates_max", most}}}}),
                  2);
        must(session_->refresh(30s));
        ASSERT_EQ(session_->controls().quantity_max, 1000 + round);
        ASSERT_EQ(session_->controls().duplicates_max, 1000 + round);
    }
    const Request correct{
        "correct",
        {{"account", "A002"}, {"symbol", "ACME-P100"}, {"quantity", "1"}, {"price", "4"}}};
    EXPECT_EQ(race({correct, correct}), 2);
    const Request exercise{"exercise",
                           {{"account", "A002"}, {"symbol", "ACME-P100"}, {"quantity", "2"}}};
    EXPECT_EQ(race({exercise, exercise}), 1);

    act("close-day");
    act("open-day");
    act("close-day");
    const Request split{
        "split", {{"symbol", "BOLT"}, {"ratio", "2:1"}, {"price", "42"}, {"confirm", "true"}}};
    EXPECT_EQ(race({split, split}), 1);
    // Its sender's clock puts it before the day's start.
    const Plan plan = must(Planner(*session_, 30s).split("ACME", 2, 1, price_near(100)));
    const Command early = signed_as(1, {.kind = CommandKind::revise,
                                        .desk = "split ACME 2:1 at 100",
                                        .revision = {plan.revision}});
    ASSERT_EQ(session_->submit({.command = early}, 30s).state, CommandState::in_force);
    EXPECT_THAT(refusal("split ACME 2:1 --price 100 --confirm"), HasSubstr("has been done"));
}

struct TwoOperators : Decisions {
    TwoOperators()
        : Decisions(3, 1, [](config::ClusterFile& file) { file.second_operator = true; }) {}
};

TEST_F(TwoOperators, OfTwoRacingCapsTheLowerStands) {
    for (int lower = 900'000; lower > 800'000; lower -= 5000) {
        const auto cap = [](int amount) {
            return Request{"cap", {{"account", "A005"}, {"amount", std::to_string(amount)}}};
        };
        ASSERT_GE(race({cap(lower), cap(lower + 1)}), 1);
        ASSERT_EQ(to_double(account("A005").row.cap), lower);
    }
}

TEST_F(TwoOperators, OneAloneCannotHurryThroughTheDays) {
    order("close-day");
    EXPECT_THAT(refusal("open-day --date 2027-03-19"), HasSubstr("second operator"));
    const Request by_two{
        "open-day", {{"date", "2027-03-19"}, {"id", "1"}, {"who", "a"}, {"why", "b"}}, true};
    ASSERT_EQ(must(perform(*session_, by_two, 30s)).state, CommandState::in_force);
    order("open-day --date 2027-03-19 --id 1");
    order("close-day");
    for (const std::string date : {"", " --date 2027-03-22", " --date 2027-03-19"}) {
        EXPECT_THAT(refusal("open-day" + date), HasSubstr("second operator"));
    }
}

TEST_F(TwoOperators, OneAloneCannotMakeARaiseLastAndAnApprovalDoesWhatItShowed) {
    const auto by_two = [](const char* action, std::map<std::string, std::string> fields) {
        fields.insert({{"who", "tester"}, {"why", "a drill"}});
        return Request{action, std::move(fields), true};
    };
    order("cap A005 10000");
    must(perform(*session_,
                 by_two("cap", {{"account", "A005"}, {"amount", "500000"}, {"until", "close"}}),
                 30s));
    for (const std::string amount : {"500000", "10001"})
        EXPECT_THAT(refusal("cap A005 " + amount), HasSubstr("second operator"));
    order("cap A005 200000 --until close");
    order("cap A005 9000");

    Request collar = by_two("controls", {{"price_collar", "0.9"}, {"id", "c0"}});
    collar.proposed = std::make_shared<Command>(must(command_of(*session_, collar, 30s)));
    order("controls --quantity-max 7");
    EXPECT_THAT(error_of(perform(*session_, collar, 30s)), HasSubstr("propose it again"));
}

TEST_F(Decisions, ACommandReachesThePresentHolderOfItsName) {
    const AccountId former = account("A005").row.account;
    const double had = cash("A005");
    act("close-day");
    must(session_->refresh(30s));
    const Reference& names = *session_->reference();
    const Revision renaming{.extent = names.extent(),
                            .edition = names.edition(),
                            .restated = {{former, 0, "d", AccountKind::client, true, "X-7"}}};
    give_only(0, signed_as(1, {.kind = CommandKind::revise, .revision = {renaming}}));
    order("deposit X-7 3");
    write("new.csv", "account,desk,kind,equity\nA005,d,client,0\n");
    order("import --accounts new.csv");
    order("deposit A005 500");
    for (const char* words : {"kill account X-7", "kill account A005", "revive account A005"})
        order(words);
    EXPECT_EQ(cash("A005"), 500);
    EXPECT_NEAR(cash("X-7"), had + 3, 1e-3);
    order("open-day");
    EXPECT_EQ(account("A005").row.killed, 0);
    EXPECT_EQ(account("X-7").row.killed, 1);

    const Command late =
        signed_as(2, {.kind = CommandKind::transfer, .target = raw(former), .amount = Money{1}});
    EXPECT_TRUE(session_->submit({.command = late, .account = "A005"}, 30s).is_overtaken);
}

TEST_F(Decisions, ADenialNamesTheLimitThatBlockedIt) {
    order("controls --value-max 5000000");
    order("controls --account A001 --quantity-max 500");
    ASSERT_EQ(reason({.quantity = 501}), "order_too_large");
    Ran told;
    ASSERT_TRUE(eventually(
        [&] { return (told = run("explain " + client::text_of(last_id_))).exit_code == 0; }));
    EXPECT_THAT(told.output, HasSubstr("control   quantity_max 500 of account A001"));

    write("credit.csv", "name,level,parent,margin,daily_value\nG,group,,1,\nA001,account,G,,\n");
    order("set-credit credit.csv");
    ASSERT_EQ(reason({}), "credit_limit");
    EXPECT_TRUE(eventually([&] {
        return run("account A001").output.find("beyond the margin limit 1 of group G") !=
               std::string::npos;
    }));
}

TEST_F(Decisions, ASnapshotTakesNoSideInADoubt) {
    ASSERT_EQ(reason({}), "none");
    ASSERT_EQ(run("move-prices 0.6 ACME").exit_code, 0);
    ASSERT_TRUE(eventually([&] {
        return !must(session_->look({.brief = 1, .with_market = 1}, 30s))
                    .message.before_jumps.empty();
    }));
    EXPECT_THAT(run("snapshot books").output, HasSubstr("may be a bad print"));
    order("confirm-prices");
    EXPECT_EQ(run("snapshot books --timeout 40").exit_code, 0);
}

TEST_F(Decisions, ASnapshotHasTheLastBelievedPriceOfWhatNobodyHolds) {
    ASSERT_EQ(reason({}), "none");
    ASSERT_EQ(run("move-prices 0.6 CRUDE").exit_code, 0);
    ASSERT_TRUE(eventually([&] {
        return !must(session_->look({.brief = 1, .with_market = 1}, 30s))
                    .message.before_jumps.empty();
    }));
    const Reference stated = must(Planner(*session_, 30s).snapshot());
    const InstrumentId id = stated.find_instrument("CRUDE").value_or(InstrumentId{});
    EXPECT_NEAR(to_double(stated.contract(id).opening_price), 80, 10);
}

TEST_F(Decisions, OneIdIsNotTakenForAccountsOnTwoShards) {
    order("deposit A002 5 --id 7");
    order("deposit A001 5 --id 8");
    for (const char* other : {"deposit A003 5 --id 7", "close-day --id 7", "cap A002 5 --id 8",
                              "correct A002 ACME 1 --price 180 --id 7"})
        EXPECT_THAT(refusal(other), HasSubstr("another command"));
    order("deposit A002 5 --id 7");
}

TEST_F(Decisions, OneIdIsNotTakenByTwoShardsAtOnce) {
    // Its sender has asked the other shards just before this.
    order("deposit A002 5 --id 7");
    const Command second =
        signed_as(7, {.kind = CommandKind::transfer, .target = 2, .amount = money_below(5)});
    const bool is_rejected =
        session_->submit({.command = second}, 40s).state == CommandState::rejected;
    support::known_issue("one_id_on_two_shards", is_rejected, {.right = true, .wrong = false});
}

TEST_F(Decisions, WhatAnEarlierNightSettledIsValuedAtThatNightsPrice) {
    write("more.csv",
          "symbol,underlying,sector,kind,multiplier,price,scan_range\nOLD,,x,stock,1,100,0.1\n");
    order("import --instruments more.csv");
    act("close-day");
    order("delist OLD --price 50000");
    act("open-day");
    for (const std::string verb : {"correct A002", "move-position A001 A002"})
        EXPECT_THAT(refusal(verb + " OLD 100 --price 100"), HasSubstr("CHECK A002: equity"));
    order("correct A002 OLD 100 --price 50000");
    write("new.csv", "account,desk,kind,equity\nNEW,d,client,1000\n");
    write("held.csv", "account,symbol,quantity\nNEW,OLD,1\n");
    order("import --accounts new.csv --positions held.csv");
    EXPECT_TRUE(eventually([&] { return positions("NEW").empty() && cash("NEW") == 1000; }));
}

TEST_F(Decisions, ATermIsNotSaidToBeLiftedWhileItBinds) {
    for (const std::string verb : {"set-terms", "controls"}) {
        order(verb + " --account A002 --quantity-max 100");
        EXPECT_THAT(refusal(verb + " --account A002 --quantity-max 0 --until close"),
                    HasSubstr("can't take quantity_max away"));
        order(verb + " --account A002 --value-max 100 --until close");
        order(verb + " --account A002 --value-max 0 --until close");
    }
    order("set-terms --account A002 --trading close-only");
    order("close-only A002");
    EXPECT_THAT(order("close-only A002 --lift"), HasSubstr("stay blocked by the account's terms"));
}

TEST_F(Decisions, ControlsFromAnEarlierReleaseCanBeRepeatedButNotChanged) {
    must(session_->refresh(30s));
    Command old =
        signed_as(5, {.kind = CommandKind::set_controls, .controls = session_->controls()});
    old.controls.quantity_max = 9000;
    ASSERT_EQ(session_->submit({.command = old}, 30s).state, CommandState::in_force);
    order("controls --quantity-max 7000");
    order("controls --quantity-max 9000 --id 5");
    EXPECT_THAT(refusal("controls --quantity-max 100 --id 5"), HasSubstr("another command"));
    must(session_->refresh(30s));
    EXPECT_EQ(session_->controls().quantity_max, 7000);
}

TEST_F(Decisions, ALoadPutsAMistypedFirstDateRight) {
    const Date today = Date{} + runtime::wall_ns() * 1ns / std::chrono::days(1);
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    const auto load = [](Date date) { return "load files --apply --date " + date_text(date); };
    order("close-day");
    order("open-day --date " + date_text(today + 3650));
    order("close-day");
    EXPECT_THAT(refusal(load(today + 365) + " --confirm"), HasSubstr("the next must be"));
    EXPECT_THAT(refusal(load(today)), HasSubstr("CHECK the business date would go"));
    order(load(today) + " --confirm");
    order("open-day");
    EXPECT_THAT(run("rules").output, HasSubstr(date_text(today)));
    EXPECT_EQ(reason({.account = "A002"}), "none");
}

TEST_F(Decisions, ALoadAfterIdleWeeksAgesWhatItLeavesOutByAllOfThem) {
    const std::int64_t then_ns = runtime::wall_ns() - std::chrono::days(20) / 1ns;
    const Date then = Date{} + then_ns * 1ns / std::chrono::days(1);
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    write("new.csv",
          "symbol,underlying,kind,multiplier,strike,expiry_days,volatility,sector,price,"
          "scan_range\nSOON,ACME,call,100,150,10,0.3,,,\nLATE,ACME,call,100,150,50,0.3,,,\n");
    order("import --instruments new.csv");
    order("close-day");
    must(session_->refresh(30s));
    const Reference& ours = *session_->reference();
    const Command opening{.kind = CommandKind::open_day,
                          .wall_ns = then_ns,
                          .revision = {{ours.extent(), ours.edition(), 1, 0, then}}};
    ASSERT_EQ(session_->submit({.command = signed_as(1, opening)}, 30s).state,
              CommandState::in_force);
    order("close-day");
    order("load files --apply --confirm --date " + date_text(then + 20));
    EXPECT_NE(contract("SOON").retired, 0);
    EXPECT_EQ(contract("LATE").expiry_days, 30);
}

TEST_F(TwoOperators, OneAloneNeitherEasesARestrictionNorDropsAHeldFill) {
    order("restrict BOLT --allow-closing");
    order("restrict BOLT");
    EXPECT_THAT(refusal("restrict BOLT --allow-closing"), HasSubstr("second"));
    order("kill account A001");
    order("revive account A001");
    const venue::OutsideTrade trade{.id = 1,
                                    .price = price_near(1),
                                    .account = account("A001").row.account,
                                    .instrument = InstrumentId{900},
                                    .quantity = 1};
    ASSERT_TRUE(cluster_->client().ask<venue::ExchangeView>({{Role::exchange, 0}}, trade, 30s));
    ASSERT_TRUE(eventually([&] { return account("A001").row.held_fills == 1; }));
    EXPECT_THAT(refusal("revive account A001"), HasSubstr("second"));
}

TEST_F(Decisions, AKillThatOnlyOtherShardsHadIsShownSoAndFinished) {
    const Command kill = signed_as(1, {.scope = Scope::firm});
    give_only(1, stopgap_for(kill));
    EXPECT_THAT(run("rules").output, HasSubstr("the firm, but only on shard 1"));
    EXPECT_TRUE(eventually([&] { return session_->finish_kills() == 1; }));
    EXPECT_TRUE(eventually([&] {
        session_->repair();
        return run("rules").output.find("the firm\n") != std::string::npos;
    }));
    order("revive firm");
    EXPECT_EQ(session_->finish_kills(), 0U);
    EXPECT_EQ(reason({"A001"}), "none");
}

TEST_F(Decisions, AShardThatLacksAMoveApprovesNothingOnItsOldBooks) {
    ASSERT_EQ(reason({.account = "A002"}), "none");
    const Plan plan = must(Planner(*session_, 30s).trade("A001", "A002", "BOLT", 1000, {}));
    const Command move = signed_as(1, {.kind = CommandKind::revise, .revision = {plan.revision}});
    give_only(0, move);
    EXPECT_TRUE(eventually([&] {
        return reason({.account = "A002", .quantity = 1, .patience = 0s}) == "lease_expired";
    }));
    EXPECT_EQ(reason({.account = "A002", .patience = 200ms}), "lease_expired");
    EXPECT_TRUE(eventually([&] {
        session_->repair();
        return reason({.account = "A005", .patience = 100ms}) == "none";
    }));
}

struct FewPlaces : Decisions {
    FewPlaces()
        : Decisions(3, 1, [](config::ClusterFile& file) { file.settings.additions_max = 1; }) {}
};

TEST_F(FewPlaces, LastingOrdersEndOnlyWithAChangeThatTakesEffect) {
    write("new.csv", std::string(option_header) + "LAST,CHIP,,call,100,,,500,2027-03-19,0.3\n");
    act("close-day");
    order("open-day --date 2027-03-18");
    act("close-day");
    order("open-day --id a1");
    order("import --instruments new.csv");
    for (const char* symbol : {"LAST", "CRUDE"}) {
        ASSERT_EQ(reason({.symbol = symbol, .quantity = 1, .price = 0.01, .handling = lasting}),
                  "none");
    }
    ASSERT_TRUE(open_orders_become(2));
    act("close-day");
    order("open-day --id a1");
    ASSERT_EQ(exchanges().open_orders, 2);

    std::filesystem::create_directory(folder_ / "files");
    const std::string spare = "NEWCO,,industry,stock,1,20,0.1\n";
    write("files/instruments.csv",
          "symbol,underlying,sector,kind,multiplier,price,scan_range\nCRUDE,,energy,future,1000,40,"
          "0.1\n" +
              spare);
    write("files/accounts.csv", "account,desk,kind,equity\nA005,futures,house,1000000\n");
    write("files/positions.csv", "account,symbol,quantity\n");
    const std::string load = "load files --date 2027-03-22 --apply --confirm";
    EXPECT_THAT(refusal(load), HasSubstr("additions_max"));
    ASSERT_EQ(exchanges().open_orders, 2);
    edit("files/instruments.csv", spare, "");
    order(load);
    EXPECT_EQ(exchanges().open_orders, 0);
}

// A shard can't tell so small an order from none.
TEST_F(Decisions, ASplitEndsTheLastingOrderOfAVeryLargeAccount) {
    order("deposit A003 100000000000");
    ASSERT_TRUE(eventually([&] { return to_double(account("A003").row.limit) > 1e10; }));
    ASSERT_EQ(reason({.account = "A003", .quantity = 1, .handling = lasting}), "none");
    ASSERT_TRUE(open_orders_become(1));
    act("close-day");
    order("split ACME 2:1 --price 100");
    EXPECT_EQ(exchanges().open_orders, 0);
}

// With five ledger nodes, shard 0's three can be down while the other shards still have a leader.
struct WithoutShardZero : Decisions {
    WithoutShardZero() : Decisions(5) {}
};

TEST_F(WithoutShardZero, AKillNeedsNoMoreThanItStopsAndTakesEffectOnce) {
    write("new.csv", "account,desk,kind,equity\nN1,new,client,50000\nN2,new,client,50000\n");
    order("import --accounts new.csv");
    const auto kill_of = [](std::uint64_t id, const char* desk) {
        return CommandRequest{.command = signed_as(id, {.scope = Scope::desk, .desk = desk})};
    };
    ASSERT_EQ(session_->submit(kill_of(1, "options"), 30s).state, CommandState::in_force);
    order("revive desk options");
    give_only(0,
              signed_as(2, {.kind = CommandKind::revive, .scope = Scope::desk, .desk = "futures"}));
    const std::array replicas{"ledger:0", "ledger:1", "ledger:2"};
    for (const char* node : replicas) must(cluster_->kill(node));
    ASSERT_EQ(reason({"N2"}), "none");

    order("kill account N2");
    EXPECT_EQ(reason({"N2"}), "kill_switch");
    for (const CommandRequest& kill : {kill_of(1, "options"), kill_of(3, "futures")}) {
        ASSERT_TRUE(
            eventually([&] { return session_->submit(kill, 600ms).shards_stopped.size() == 2; }));
    }
    EXPECT_EQ(reason({"A003"}), "none");

    for (const char* node : replicas) must(cluster_->start(node));
    std::size_t copied = 0;
    ASSERT_TRUE(eventually([&] { return (copied += session_->repair()) >= 2; }));
    EXPECT_EQ(must(session_->look({.shard = 1, .brief = 1}, 30s)).message.halts.size(), 1U);
    order("revive desk futures");
    EXPECT_EQ(reason({"A002"}), "none");
}

TEST_F(Decisions, AKillNeedsNoReferenceFilesAndFindsAnAddedGateway) {
    config::ClusterFile older = cluster_->file();
    older.settings.topology.gateways = 1;
    Session session = must(Session::open(older));
    const Request kill{"kill", {{"scope", "gateway"}, {"target", "1"}, {"who", "a"}, {"why", "b"}}};
    EXPECT_EQ(must(perform(session, kill, 30s)).state, CommandState::in_force);

    write("reference/accounts.csv", "account,desk,kind,equity\nA002,equities,client,1\n");
    order("kill account A002");
    EXPECT_EQ(reason({"A002"}), "kill_switch");
    EXPECT_EQ(reason({"A001"}), "none");
    append("cluster.toml", "[desk]\nwarn_at = 70\n");
    EXPECT_THAT(order("kill firm"), HasSubstr("warning: "));
    EXPECT_EQ(reason({"A003"}), "kill_switch");
}

TEST_F(Decisions, ADayWithAnExpiryCanBeOpenedWithoutAnExchange) {
    write("new.csv",
          "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,"
          "volatility\nLAST,CHIP,,call,100,,,500,0,0.3\n");
    order("import --instruments new.csv");
    act("close-day");
    must(cluster_->kill("exchange:0"));
    ASSERT_EQ(run("open-day --confirm --why drill").exit_code, 0);
    EXPECT_NE(contract("LAST").retired, 0);
}

// The ledgers' cancels never come, as the kill has reached no shard.
TEST_F(Decisions, AnExchangeThatHasHadNoCancelHasNotConfirmedIt) {
    ASSERT_EQ(reason({}), "none");
    ASSERT_TRUE(open_orders_become(1));
    EXPECT_EQ(who_has_not_cancelled(*session_, {.scope = Scope::account}), "an exchange");
    EXPECT_EQ(who_has_not_cancelled(*session_, {.scope = Scope::firm}), "an exchange");
    act("kill", {{"scope", "desk"}, {"target", "equities"}, {"cancel", "true"}});
    EXPECT_TRUE(eventually(
        [&] { return who_has_not_cancelled(*session_, {.scope = Scope::desk}).empty(); }));
}

TEST_F(Decisions, AnOrderWhoseLastDayWasAHolidayEndsBeforeTheNextDayOpens) {
    const Date friday = parse_date("2027-03-19").value_or(Date{});
    act("close-day");
    order("open-day --date " + date_text(friday));
    for (const int days : {3, 4, 5}) {
        const Handling dated{.time_in_force = TimeInForce::good_till_date,
                             .last_day = static_cast<std::uint16_t>(friday + days - Date{})};
        ASSERT_EQ(reason({.handling = dated}), "none");
    }
    ASSERT_TRUE(open_orders_become(3));
    act("close-day");
    order("open-day --date " + date_text(friday + 4));
    EXPECT_EQ(exchanges().open_orders, 2);
}

TEST_F(Decisions, AHolderOfWhatSettlesAtTheOpenWaitsUntilItsPriceIsGiven) {
    write("more.csv",
          "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,volatility,"
          "settlement_time\nAM,ACME,,call,100,,,150,0,0.3,open\n");
    order("import --instruments more.csv");
    order("correct A002 AM -1 --price 0");
    const double before = cash("A002");
    act("close-day");
    act("open-day");
    EXPECT_EQ(reason({.account = "A001"}), "none");
    EXPECT_EQ(send({.account = "A002", .patience = 500ms}).verdict, Verdict::refuse_unavailable);
    order("expire ACME --price 151");
    EXPECT_EQ(reason({.account = "A002"}), "none");
    EXPECT_NEAR(cash("A002"), before - 100, 1e-6);
}

TEST_F(Decisions, NoCommandTakesAnAbsentExchangesOrdersForCancelled) {
    ASSERT_EQ(reason({}), "none");
    ASSERT_EQ(reason({.account = "A002", .handling = lasting}), "none");
    ASSERT_TRUE(open_orders_become(2));
    const auto names = cluster_->file().nodes(Role::exchange);
    for (const NodeId node : names) must(cluster_->kill(node_name(node)));
    const Ran killed = run("kill account A001 --cancel --why drill");
    EXPECT_THAT(killed.output, HasSubstr("may still be live"));
    EXPECT_EQ(killed.exit_code, 3);
    EXPECT_THAT(refusal("revive account A001 --timeout 1"), HasSubstr("has not confirmed"));
    order("revive account A001 --confirm");
    EXPECT_EQ(run("kill desk futures --cancel --why drill").exit_code, 3);
    act("close-day");
    EXPECT_THAT(refusal("open-day --timeout 1"), HasSubstr("has not confirmed"));
    for (const NodeId node : names) must(cluster_->start(node_name(node)));
    order("revive desk futures");
    order("open-day");
    EXPECT_EQ(exchanges().open_orders, 0);
}

}  // namespace
}  // namespace headroom::operate
