// The adapter against QuickFIX, which also validates every message that it gets.
#include <random>

#include "broker/tickets.h"
#include "config/identity.h"
#include "config/x509.h"
#include "fix_venue/rig.h"

namespace headroom::fix_venue {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using venue::fill_after;

TEST_F(VenueTest, OrdersFillAmendEndAndAreUndone) {
    expect_story(placed(buy(10, fill_after(0, 4))), "fill4 cancelled");
    expect_story(placed(buy(10, venue::pack({venue::Fate::reject}))), "rejected");

    const Token first = placed(buy(10));
    venue("fill 3");
    expect_story(first, "fill3");
    Order larger = buy(20);
    larger.replaces = {first, 10};
    const Token second = placed(larger);
    venue("fill 5");
    expect_story(second, "amended fill5");
    ASSERT_TRUE(client.cancel(second));
    expect_story(second, "amended fill5 cancelled");

    venue("undo 2");
    venue("undo 0");
    expect_story(second, "amended fill5 cancelled busted5 corrected2 busted2");
    venue("outside 7 1=A002|55=BOLT|54=2|44=42.1234567");
    expect_agreement();
    EXPECT_EQ(booked(), "A001,EMBR,7;A002,BOLT,-7;");

    // The bust puts its quantity back on the venue's book, where nothing is charged for it.
    const Token busted = placed(buy(10));
    venue("fill 6");
    venue("undo 0");
    expect_story(busted, "fill6 busted6 cancelled");
    expect_agreement();
}

TEST_F(VenueTest, HandlingAndContractsReachTheVenue) {
    const auto sent = [&](Order order, Handling handling) {
        order.handling = handling;
        placed(order);
        return venue("last");
    };
    EXPECT_THAT(sent(buy(5), {.time_in_force = TimeInForce::immediate_or_cancel}),
                AllOf(HasSubstr("|1=A001|"), HasSubstr("|38=5|40=2|44=57|54=1|55=EMBR|59=3|")));
    EXPECT_THAT(sent(buy(5), {.time_in_force = TimeInForce::fill_or_kill}), HasSubstr("|59=4|"));
    EXPECT_THAT(sent(buy(5), {.time_in_force = TimeInForce::at_the_close}), HasSubstr("|59=7|"));
    EXPECT_THAT(sent(buy(5), {.display_quantity = 2,
                              .time_in_force = TimeInForce::good_till_cancelled,
                              .post_only = true}),
                AllOf(HasSubstr("|18=6|"), HasSubstr("|59=1|"), HasSubstr("|111=2|")));
    Order sale = buy(5);
    sale.side = Side::sell;
    sale.short_sale = ShortSale::short_sale;
    EXPECT_THAT(sent(sale, {.stop_price = price_near(57.5)}),
                AllOf(HasSubstr("|40=4|44=57|54=5|"), HasSubstr("|99=57.5|")));
    Order other = buy(1, fill_after(0, 1));
    other.price = market_price;
    other.instrument = client.find_instrument("CRUDE").value();
    EXPECT_THAT(sent(other, {}), AllOf(testing::ContainsRegex("\\|40=2\\|44=8.(\\...?)?\\|"),
                                       HasSubstr("|55=CRUDE|"), HasSubstr("|167=FUT|")));
    other.instrument = client.find_instrument("ACME-P100").value();
    EXPECT_THAT(sent(other, {}), AllOf(HasSubstr("|167=OPT|"), HasSubstr("|202=100|461=OP")));
    expect_agreement();
    EXPECT_EQ(booked(), "A001,ACME-P100,1;A001,CRUDE,1;");

    must(operate::perform(session, {"close-day", {{"who", "test"}, {"why", "evening"}}}, 30s));
    EXPECT_TRUE(venue_says("open", "1"));
}

TEST_F(VenueTest, WhatTheVenueNeverReadIsNotSentLate) {
    const Token resting = placed(buy(10));
    venue("deaf orders");
    const Token lost = approved(buy(3, fill_after(0, 3)));
    ASSERT_TRUE(client.cancel(resting));
    const auto is_refused = [&] {
        const auto id = client.submit(buy(1, venue::pack({venue::Fate::reject})));
        return id && wait([&] { return answers.contains(*id); }) &&
               answers[*id].reason == Reason::exchange_unreachable;
    };
    EXPECT_TRUE(wait([&] { return client.poll(100ms), is_refused(); }));
    EXPECT_EQ(story(resting), "");
    restart_adapter();
    expect_story(lost, "rejected");
    expect_story(resting, "cancelled");
    expect_agreement();
    EXPECT_EQ(booked(), "");
}

TEST_F(VenueTest, ADeadGatewaysOrdersStayChargedUntilTheyEnd) {
    const Token kept = placed(buy(10));
    Order fleeting = buy(10);
    fleeting.handling.cancel_on_disconnect = true;
    placed(fleeting);
    const Token amended = placed(buy(10));
    venue("hold");
    Order larger = buy(50);
    larger.replaces = {amended, 10};
    placed(larger);
    const auto account = [&] { return must(session.details(0, {first_account}, 30s)).at(0); };
    const auto is_in = [&](HolderState state) {
        return std::ranges::any_of(account().holders, [&](const HolderRow& holder) {
            return holder.incarnation == kept.incarnation && holder.state == state;
        });
    };
    must(live.nodes->kill("gateway:0"));
    EXPECT_TRUE(wait([&] { return is_in(HolderState::closing_logins); }));
    restart_adapter();
    EXPECT_TRUE(venue_says("sessions", "2"));
    EXPECT_TRUE(is_in(HolderState::closing_logins));
    venue("release");
    EXPECT_TRUE(wait([&] { return !is_in(HolderState::closing_logins); }));
    // Without the amend, 20 lots would rest.
    EXPECT_GT(account().row.exposure, times(kept.unit_charge, 30));
    EXPECT_TRUE(venue_says("open", "2"));

    venue("fill 4");
    ASSERT_TRUE(wait([&] { return client.cancel(kept, first_account); }));
    expect_story(kept, "fill4 cancelled");
    EXPECT_EQ(venue("open"), "1");
    venue("fill 100");
    expect_agreement();
    EXPECT_EQ(booked(), "A001,EMBR,54;");
    EXPECT_TRUE(wait([&] {
        const AccountRow row = account().row;
        return row.exposure <= row.unabsorbed;
    }));
}

TEST_F(VenueTest, AKillSwitchCancelsWhileTheDropCopyIsDown) {
    const Token resting = placed(buy(10));
    venue("refuse drop_copy");
    venue("outside 5 1=A003|55=DATA|54=1|44=75");
    venue("fill 1");
    const operate::Request kill{"kill",
                                {{"scope", "account"},
                                 {"target", "A001"},
                                 {"cancel", "true"},
                                 {"who", "test"},
                                 {"why", "drill"}}};
    must(operate::perform(session, kill, 30s));
    expect_story(resting, "fill1 cancelled");
    venue("admit drop_copy");
    must(operate::perform(
        session,
        {"revive", {{"scope", "account"}, {"target", "A001"}, {"who", "test"}, {"why", "over"}}},
        30s));
    expect_agreement();
    EXPECT_EQ(booked(), "A001,EMBR,1;A003,DATA,5;");
}

TEST_F(VenueTest, AnOldOrEmptyDiskLosesNothing) {
    must(live.nodes->snapshot("exchange:0"));
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    const Token resting = placed(buy(10));
    must(live.nodes->rollback("exchange:0"));
    venue("fill 3");
    must(live.nodes->start("exchange:0"));
    expect_story(resting, "fill3");
    expect_agreement();  // A kill in the middle of a Logon may leave a gap, as this venue lists
                         // none.
    must(live.nodes->wipe("exchange:0"));
    venue("fill 1");
    must(live.nodes->start("exchange:0"));
    expect_agreement();
    EXPECT_EQ(exit_code_of("kill firm --cancel --why test"), 0);
    expect_story(resting, "fill3 fill1 cancelled");
}

TEST_F(VenueTest, ItIsNotAtRestWhileItDoesNotHearShardZero) {
    const auto unrest = [&] {
        const auto reply =
            live.nodes->client().ask<RestAnswer>({{Role::exchange, 0}}, RestQuery{}, 30s);
        return reply.value().message.cause;
    };
    EXPECT_TRUE(wait([&] { return unrest().empty(); }));
    for (const NodeId ledger : live.nodes->file().replicas(0)) {
        must(live.nodes->kill(node_name(ledger)));
    }
    EXPECT_TRUE(wait([&] { return unrest().find("shard 0") != std::string::npos; }));
}

TEST_F(VenueTest, ItRefusesTheFolderOfAnotherCluster) {
    must(live.nodes->stop("exchange:0"));
    const auto folder = live.nodes->file().disk_folder({Role::exchange, 0});
    std::filesystem::remove_all(folder);
    must(config::claim_folder(folder, 7));
    must(live.nodes->start("exchange:0"));
    Result<> children;
    wait([&] { return !(children = live.nodes->check_children()); });
    EXPECT_THAT(support::error_of(children), HasSubstr(config::cluster_text(7)));
}

TEST_F(VenueTest, AnOrderThatTheBooksLackIsFoundAtTheStartAndCancelled) {
    must(live.nodes->stop("exchange:0"));
    venue("rest 5 11=" + broker::RequestName::draw_books(1) + "-7|1=A002|55=BOLT|54=1|44=42");
    EXPECT_EQ(venue("open"), "1");
    must(live.nodes->start("exchange:0"));
    EXPECT_TRUE(venue_says("open", "0"));
    expect_agreement();
}

TEST_F(VenueTest, AHeldReportStopsItsAccountUntilAnOperatorDismissesIt) {
    const auto held = [&] { return must(session.details(0, {first_account}, 30s)).at(0).row; };
    venue("outside 7 1=A001|55=BOLT|167=WAR|54=1|44=2");
    EXPECT_TRUE(wait([&] { return held().held_fills == 1 && held().stop == Reason::recalled; }));
    EXPECT_EQ(must(session.details(0, {first_account}, 30s)).at(0).adapters_stops, 1U);
    EXPECT_TRUE(command("list"));
    EXPECT_FALSE(command("dismiss 2 --why warrants"));
    EXPECT_TRUE(command("dismiss 1 --why warrants"));
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    EXPECT_TRUE(wait([&] { return booked() == "A001,EMBR,2;"; }));
}

TEST_F(VenueTest, AGapThatNothingExplainsStopsEveryAccountUntilItIsDismissed) {
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    venue("refuse drop_copy");
    venue("lose drop_copy");
    venue("admit drop_copy");
    for (std::uint32_t id = 0; id < 6; ++id) {
        const auto shard = session.file().settings.topology.shard_of(AccountId{id});
        EXPECT_TRUE(wait([&] {
            return must(session.details(shard, {AccountId{id}}, 30s)).at(0).row.stop ==
                   Reason::recalled;
        }));
    }
    restart_adapter();
    EXPECT_TRUE(command("dismiss 1 --why compared"));
    EXPECT_TRUE(wait([&] {
        return session.learn_every_action(30s) &&
               std::ranges::count(session.actions(), "compared", &Command::why) == 1;
    }));
    expect_agreement();
}

TEST_F(VenueTest, TheVenuesListProvesAResetAndShowsTheTradeThatItWiped) {
    const auto held = [&](std::uint32_t id) {
        const auto shard = session.file().settings.topology.shard_of(AccountId{id});
        return must(session.details(shard, {AccountId{id}}, 30s)).at(0).row.held_fills;
    };
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    venue("list");
    venue("refuse drop_copy");
    venue("outside 7 1=A002|55=BOLT|54=1|44=42");
    venue("forget drop_copy");
    venue("admit drop_copy");
    EXPECT_TRUE(wait([&] { return log().find("the venue has listed") != std::string::npos; }));
    EXPECT_TRUE(wait([&] { return held(1) == 1 && held(0) == 0; }));
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    EXPECT_TRUE(wait([&] { return booked() == "A001,EMBR,4;"; }));
    EXPECT_EQ(venue("faults"), "0");
}

TEST_F(VenueTest, TlsTakesOnlyACertificateThatNamesTheVenue) {
    const auto holder = config::p256_holder("venue", {1});
    const auto certificate_for = [&](const std::string& host) {
        return config::issue_certificate(
            holder, holder,
            {.extensions = {{NID_subject_alt_name, config::alternative_name(host)}}});
    };
    const auto serve = [&](const std::string& host) {
        const auto path = live.folder / "venue.pem";
        must(config::replace_file(path, certificate_for(host) + config::private_key_of(holder),
                                  config::Readers::owner));
        venue("tls " + path.string());
        return fmt::format("authority_file = \"{}\"\n", path.string());
    };
    restart_adapter(serve("127.0.0.2"));
    EXPECT_TRUE(wait([&] { return log().find("address mismatch") != std::string::npos; }));
    EXPECT_EQ(venue("sessions"), "0");
    serve("127.0.0.1");
    restart_adapter();
    expect_story(placed(buy(2, fill_after(0, 2))), "fill2");
    expect_agreement();
}

// By their ids, EMBR and CHIP would both go to the first exchange, and BOLT to the second.
struct TwoVenuesTest : VenueTest {
    TwoVenuesTest() : VenueTest({}, reference()) {}

    static Reference reference() {
        const Reference sample = cluster::sample_reference(6);
        Reference named;
        named.set_date(parse_date("2027-03-01").value());
        for (Instrument each : sample.instruments()) {
            if (!each.contract.is_option())
                each.contract.exchange_number = each.symbol == "CHIP" ? 2 : 1;
            must(named.add(each));
        }
        for (const Account& each : sample.accounts()) must(named.add(each));
        return named;
    }

    Result<operate::Receipt> import(const std::string& row) {
        const auto path = live.folder / "more.csv";
        must(config::replace_file(
            path, "symbol,sector,kind,multiplier,price,scan_range,exchange_node\n" + row + "\n",
            config::Readers::owner));
        return operate::import_files(session, {.instruments = path}, "test", "listing", 30s);
    }
};

TEST_F(TwoVenuesTest, AnOrderGoesToTheExchangeThatItsInstrumentNames) {
    const auto order_for = [&](const char* symbol) {
        Order order = buy(1, fill_after(0, 1));
        order.price = market_price;
        EXPECT_TRUE(wait([&] { return client.find_instrument(symbol).has_value(); }));
        order.instrument = client.find_instrument(symbol).value();
        return order;
    };
    expect_story(placed(order_for("BOLT")), "fill1");
    expect_story(placed(order_for("ACME-P100")), "fill1");
    EXPECT_THAT(venue("last"), testing::ContainsRegex("55=ACME\\|.*541=20270415"));

    const auto refusal = [&](const std::string& row) {
        const auto receipt = import(row);
        return receipt ? receipt->error : receipt.error();
    };
    EXPECT_THAT(refusal("NEW,new,stock,1,57,0.1,"), HasSubstr("needs an exchange_node"));
    EXPECT_THAT(refusal("NEW,new,stock,1,57,0.1,exchange:2"), HasSubstr("last is exchange:1"));
    must(import("NEW,new,stock,1,57,0.1,exchange:0"));
    expect_story(placed(order_for("NEW")), "fill1");
    restart_adapter();
    venue("outside 2 1=A002|55=NEW|54=1|44=57");
    venue("outside 3 1=A002|55=ACME|54=2|44=4|167=OPT|201=1|202=100|541=20270415");
    const std::string both =
        "A001,ACME-P100,1;A001,BOLT,1;A001,NEW,1;A002,ACME-C100,-3;A002,NEW,2;";
    EXPECT_TRUE(wait([&] { return booked() == both; })) << booked();

    must(live.nodes->kill("exchange:0"));
    Token elsewhere;
    do {
        elsewhere = approved(order_for("CHIP-C250"));
    } while (wait([&] { return !story(elsewhere).empty(); }) && story(elsewhere) == "rejected");
    EXPECT_EQ(story(elsewhere), "fill1");
}

struct OwnAdapterTest : VenueTest {
    OwnAdapterTest() : VenueTest("'" BUILD_FOLDER "/example_paper_venue'") {}
};

TEST_F(OwnAdapterTest, TheExampleKeepsItsFillsThroughAKill) {
    for (int round = 0; round < 2; ++round) {
        Token token;
        do {
            token = approved(buy(3));
        } while (wait([&] { return !story(token).empty(); }) && story(token) == "rejected");
        EXPECT_EQ(story(token), "fill3");
        restart_adapter();
    }
    EXPECT_TRUE(wait([&] { return view().drop_backlog == 0; }));
    EXPECT_EQ(booked(), "A001,EMBR,6;");
}

TEST_F(VenueTest, AnEndThatAResetLostIsAskedFor) {
    restart_adapter("reset_on_logon = true\n");
    const Token resting = placed(buy(10));
    const Token filled = placed(buy(2));
    venue("mute orders");
    venue("fill 2");
    venue("cancel");
    expect_story(filled, "fill2");
    venue("forget orders");
    expect_story(resting, "fill2 cancelled");
    expect_agreement();
}

TEST_F(VenueTest, PositionsAreTheVenuesAfterEveryKindOfFault) {
    const auto restart = [&](const char* node) {
        must(live.nodes->kill(node));
        must(live.nodes->start(node));
    };
    const std::vector<std::pair<std::function<void()>, std::function<void()>>> faults{
        {[&] { restart("exchange:0"); }, [] {}},
        {[&] { must(live.nodes->pause("exchange:0")); },
         [&] { must(live.nodes->resume("exchange:0")); }},
        {[&] { venue("mute orders"), venue("mute drop_copy"); },
         [&] { venue("hangup orders"), venue("hangup drop_copy"); }},
        {[&] { venue("deaf orders"); }, [&] { venue("hangup orders"); }},
        {[&] { venue("skip orders"), venue("undo 0"); }, [&] { venue("undo 1"); }},
        {[&] { venue("mute orders"); }, [&] { restart("exchange:0"); }},
        {[&] { must(live.nodes->stop("exchange:0")), venue("fill 1"), venue("undo 0"); },
         [&] { must(live.nodes->start("exchange:0")); }},
        {[&] { venue.signal(SIGSTOP); }, [&] { venue.signal(SIGCONT); }},
        {[&] { restart("gateway:0"); }, [&] { venue("fill 1"); }},
        {[&] { must(live.nodes->kill("ledger:leader")); },
         [&] { must(live.nodes->start("ledger:leader")); }}};
    std::mt19937 random(1);
    const auto trade = [&](int count) {
        for (; count > 0; --count) {
            Order order = buy(4, venue::pack({static_cast<venue::Fate>(random() % 4),
                                              static_cast<std::uint32_t>(random() % 300'000),
                                              static_cast<std::uint32_t>(random() % 5)}));
            order.account = AccountId{static_cast<std::uint32_t>(random() % 6)};
            order.side = random() % 2 == 0 ? Side::buy : Side::sell;
            std::ignore = client.submit(order, 100ms);
            for (const Instant until = runtime::now() + 5ms; runtime::now() < until;) {
                client.poll(1ms);
            }
        }
    };
    for (const auto& [begin, end] : faults) {
        placed(buy(4, fill_after(0, 4)));
        trade(30);
        begin();
        trade(120);
        end();
        trade(30);
    }
    expect_agreement();
    EXPECT_GT(view().fills, faults.size());
    venue("cancel");
    expect_agreement();
    EXPECT_EQ(view().open_orders, 0);
}

}  // namespace
}  // namespace headroom::fix_venue
