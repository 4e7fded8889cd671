// Closed accounts give their places to new ones, and nothing else of theirs.
#include "client/names.h"
#include "days/days.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

class Reassignments : public Days {
protected:
    Reassignments()
        : Days(3, 1, [](config::ClusterFile& file) { file.settings.additions_max = 1; }) {}

    std::string opening(const std::string& name, const std::string& positions = "") {
        write("new.csv", "account,desk,kind,equity\n" + name + ",equities,client,50000\n");
        write("held.csv", "account,symbol,quantity\n" + positions);
        return "import --accounts new.csv --positions held.csv";
    }
    void pass_a_night() {
        act("close-day");
        act("open-day");
    }
    void trade(const std::string& name, Side side, Quantity lots) {
        const Lots before = positions(name);
        wait_until_saved(send({.account = name,
                               .quantity = lots,
                               .price = 100,
                               .venue_data = venue::fill_after(100, lots),
                               .side = side}));
        ASSERT_TRUE(eventually([&] { return positions(name) != before; }));
    }
    AccountId client_id(const std::string& name) {
        return entrances_[0].gateway->find_account(name).value_or(any_account);
    }
    std::string ledgers_logs() {
        std::string text;
        for (const NodeId ledger : cluster_->file().nodes(Role::ledger)) {
            text += must(config::read_file(cluster_->file().log_file(node_name(ledger))));
        }
        return text;
    }
    std::string exported(const std::string& table) {
        EXPECT_EQ(run("export " + table + " table.csv").exit_code, 0);
        return must(config::read_file(folder_ / "table.csv"));
    }
};

TEST_F(Reassignments, ANewAccountInheritsOnlyThePlace) {
    order(opening("OLD"));
    trade("OLD", Side::buy, 7);
    const std::string old_order = client::text_of(last_id_);
    trade("OLD", Side::sell, 7);
    const AccountId old = client_id("OLD");
    order("cap OLD 1");
    order("controls --account OLD --quantity-max 1");
    order("kill account OLD");
    EXPECT_THAT(refusal(opening("NEW")), HasSubstr("additions_max leaves 0"));
    order("close-account OLD");
    EXPECT_THAT(refusal(opening("NEW")), HasSubstr("after the next close-day"));
    pass_a_night();
    EXPECT_THAT(order(opening("NEW", "NEW,BOLT,100\n")), HasSubstr("NEW: takes the place of OLD"));
    trade("NEW", Side::buy, 3);
    const std::string new_order = client::text_of(last_id_);

    for (int life = 0; life < 2; ++life) {
        for (const std::uint32_t gateway : {0, 1}) {
            EXPECT_EQ(reason({.account = "NEW", .gateway = gateway}), "none");
            EXPECT_EQ(reason({.account = "OLD", .gateway = gateway}), "unknown_account");
            EXPECT_EQ(reason({.gateway = gateway, .account_id = old}), "unknown_account");
        }
        ASSERT_EQ(without_generation(client_id("NEW")), old);
        EXPECT_EQ(positions("NEW"), (Lots{{"ACME", 3}, {"BOLT", 100}}));
        EXPECT_NEAR(cash("NEW"), 50'000 - 4200 - 300, 5);
        EXPECT_THAT(refusal("deposit OLD 5"), HasSubstr("no account"));
        EXPECT_THAT(run("explain " + old_order).output, HasSubstr(" for OLD\n"));
        EXPECT_THAT(run("explain " + new_order).output, HasSubstr(" for NEW\n"));
        EXPECT_THAT(run("actions").output,
                    testing::AllOf(HasSubstr("cap OLD at"), HasSubstr("kill account OLD"),
                                   HasSubstr("for account OLD")));
        for (const char* table : {"approvals", "fills"}) {
            EXPECT_THAT(exported(table),
                        testing::AllOf(HasSubstr("OLD,ACME,buy,7,"), HasSubstr("NEW,ACME,buy,3,")));
        }
        if (life == 1) break;
        ASSERT_EQ(run("trim").exit_code, 0);
        restart();
    }

    Gateway& gateway = *entrances_[0].gateway;
    ASSERT_TRUE(gateway.cancel_all(old));
    trade("NEW", Side::buy, 1);
    EXPECT_GT(exchanges().open_orders, 0);
    ASSERT_TRUE(gateway.cancel_all(client_id("NEW")));
    EXPECT_TRUE(open_orders_become(0));
    order("controls --account NEW --quantity-max 5");
    EXPECT_EQ(reason({.account = "NEW"}), "order_too_large");
    order("kill account NEW");
    EXPECT_EQ(reason({.account = "NEW", .quantity = 1}), "kill_switch");
}

TEST_F(Reassignments, TheTrailNamesWhoClosedAnOrdersAccount) {
    order(opening("OLD"));
    wait_until_saved(send({.account = "OLD"}));
    const std::string explain = "explain " + client::text_of(last_id_);
    order("close-account OLD");
    ASSERT_TRUE(
        eventually([&] { return run(explain).output.find("ended by") != std::string::npos; }));
    EXPECT_THAT(run(explain).output, HasSubstr("ended by  operator tester"));
    pass_a_night();
    order(opening("NEW"));
    EXPECT_THAT(run(explain).output, HasSubstr("ended by  operator tester"));
}

TEST_F(Reassignments, AnAccountADayNeverRunsOutOfPlaces) {
    std::set<AccountId> ids;
    for (int day = 0; day < 8; ++day) {
        const std::string name = fmt::format("DAY{}", day % 3);
        order(opening(name));
        trade(name, Side::buy, 1 + day);
        trade(name, Side::sell, 1 + day);
        EXPECT_TRUE(ids.insert(client_id(name)).second);
        order("close-account " + name);
        pass_a_night();
    }
}

TEST_F(Reassignments, ALoadReplacesOnlyClosedAccountsThatItLacks) {
    order(opening("OLD"));
    order("close-account OLD");
    act("close-day");
    ASSERT_EQ(run("snapshot files").exit_code, 0);
    append("files/accounts.csv", "NEW,equities,client,5000,yes\n");
    append("files/positions.csv", "NEW,BOLT,10\n");
    EXPECT_THAT(refusal("load files --date 2027-03-19 --apply"), HasSubstr("additions_max"));
    edit("files/accounts.csv", "OLD,equities,client,50000,yes\n", "");
    EXPECT_THAT(order("load files --date 2027-03-19 --apply"),
                HasSubstr("NEW: takes the place of OLD, which was closed with 50,000.00 of cash"));
    EXPECT_THAT(order("load files --date 2027-03-19"), HasSubstr("no differences"));
    EXPECT_THAT(ledgers_logs(), HasSubstr("OLD leaves the books with 50000.00 of cash"));
    act("open-day");
    EXPECT_EQ(positions("NEW"), (Lots{{"BOLT", 10}}));
    for (const std::uint32_t gateway : {0, 1}) {
        EXPECT_EQ(reason({.account = "NEW", .quantity = 500, .price = 100, .gateway = gateway}),
                  "no_headroom");
    }
    EXPECT_NEAR(limit("NEW"), 5000, 100);
}

// Every new process starts from the files, which have the name in its first place.
TEST_F(Reassignments, AFoundersNameComesBackInAnotherPlace) {
    order(opening("SPARE"));
    for (const auto& [symbol, lots] : positions("A001")) {
        order(fmt::format("correct --price 1 --confirm A001 {} {}", symbol, -lots));
    }
    order("close-account A001");
    pass_a_night();
    order(opening("NEW"));
    order("close-account SPARE");
    pass_a_night();
    order(opening("A001"));
    restart();
    order("deposit A001 7");
    EXPECT_EQ(cash("A001"), 50'007);
    EXPECT_EQ(cash("NEW"), 50'000);
    trade("A001", Side::buy, 2);
    EXPECT_EQ(positions("NEW"), Lots{});
}

}  // namespace
}  // namespace headroom::operate
