// Who sent an order, at what market, and who ended it.
#include "client/names.h"
#include "csv/reader.h"
#include "journal/messages.h"
#include "operate/floor.h"
#include "operate/journals.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

class Trail : public Floor {
protected:
    struct Sent {
        std::string id;
        Token token;
    };

    explicit Trail(const std::function<void(config::ClusterFile&)>& adjust = {})
        : Floor(1, 1, adjust) {}

    Sent rest(const Ticket& ticket) {
        const Answer answer = send(ticket);
        EXPECT_EQ(answer.verdict, Verdict::approve);
        wait_until_saved(answer);
        return {client::text_of(last_id_), answer.token};
    }
    void expect_told(const Sent& order, const std::string& words) {
        std::string text;
        EXPECT_TRUE(eventually([&] {
            text = run("explain " + order.id).output;
            return text.find(words) != std::string::npos;
        })) << words
            << "\n"
            << text;
    }
    std::vector<std::string> archived(const std::vector<csv::Column>& columns) {
        EXPECT_EQ(run("archive old").exit_code, 0);
        std::vector<std::string> rows;
        for (const auto& file : std::filesystem::directory_iterator(folder_ / "old")) {
            for (csv::Reader reader(file, columns, csv::Scrutiny::waived); reader.next();) {
                std::string& row = rows.emplace_back();
                for (std::size_t at = 0; at < columns.size(); ++at)
                    row.append(reader.text(at)) += "|";
            }
        }
        return rows;
    }
};

TEST_F(Trail, NamesTheSenderTheMarketAndWhoeverCancelled) {
    Gateway& own = *entrances_[0].gateway;
    Gateway& other = *entrances_[1].gateway;
    rest({.account = "A004"});
    const Connection connection = entrances_[0].connection;
    const std::string long_name(64, 'c');
    ASSERT_TRUE(own.label({connection}, {.client = "fund"}));
    ASSERT_TRUE(
        own.label({connection, last_id_.sequence + 1}, {.cl_ord_id = long_name, .trader = "T1"}));
    const OrderId labelled{connection, last_id_.sequence + 1};
    const Sent asked = rest({});
    const Sent foreign = rest({});
    const Sent swept = rest({.account = "A002"});
    const Sent killed = rest({.account = "A003"});
    expect_told({client::text_of(labelled)},
                "sent by   client fund, trader T1, ClOrdID " + long_name + "\nmarket    ACME at ");
    ASSERT_TRUE(open_orders_become(5));

    ASSERT_TRUE(own.label_cancel(asked.token, {"fund", "c1", "fat finger"}) &&
                own.cancel(asked.token));
    ASSERT_TRUE(other.label_cancel(foreign.token, {"desk"}) && other.cancel(foreign.token));
    const AccountId account = *other.find_account("A002");
    ASSERT_TRUE(other.label_cancel_all(account, any_instrument, {"risk"}) &&
                other.cancel_all(account));
    act("kill", {{"scope", "account"}, {"target", "A003"}, {"cancel", "true"}, {"why", "runaway"}});
    expect_told(asked, "ended by  client fund, ClOrdID c1 (a cancel request: fat finger)");
    expect_told(foreign, "ended by  client desk (a cancel request)");
    expect_told(swept, "ended by  client risk (a mass cancel)");
    expect_told(
        killed,
        "ended by  operator tester (a kill switch, or the closing of its account: runaway)");

    EXPECT_THAT(archived({{"event"}, {"reason"}, {"account"}, {"client"}, {"cancelled_by"}}),
                testing::IsSupersetOf({"approve||A001|fund||",
                                       "cancelled|request|A001|fund|client fund, ClOrdID c1|",
                                       "cancelled|mass_request|A002|fund|a caller of gateway:1|",
                                       "cancel_request||A002||client risk|",
                                       "cancelled|kill_switch|A003|fund|operator tester|"}));
    EXPECT_THAT(archived({{"trader"}, {"cl_ord_id"}, {"market_price"}}),
                testing::Contains(testing::ContainsRegex("T1.c{64}.[0-9.]+.$")));
}

TEST_F(Trail, GoodTillDateEndsWithItsLastDayThoughItsGatewayHasGone) {
    const auto until = [](std::string_view date) {
        return Ticket{
            .handling = {.time_in_force = TimeInForce::good_till_date,
                         .last_day = static_cast<std::uint16_t>(*parse_date(date) - Date{})}};
    };
    act("close-day");
    ASSERT_EQ(run("open-day --date 2027-03-18 --why test").exit_code, 0);
    const Sent thursday = rest(until("2027-03-18"));
    const Sent saturday = rest(until("2027-03-20"));
    rest(until("2027-03-22"));
    ASSERT_TRUE(open_orders_become(3));
    act("close-day");
    expect_told(thursday, "its last day was closed");
    ASSERT_TRUE(open_orders_become(2));
    ASSERT_EQ(run("open-day --why test").exit_code, 0);
    entrances_ = {};
    for (const char* gateway : {"gateway:0", "gateway:1"}) must(cluster_->start(gateway));
    expect_told(saturday, "adopted");
    EXPECT_EQ(exchanges().open_orders, 2);
    act("close-day");
    expect_told(saturday, "ended by  operator tester (its last day was closed");
    EXPECT_TRUE(open_orders_become(1));
}

TEST_F(Trail, TheArchiveFolderHasAFillThatCameAfterItsGatewaysEnd) {
    const auto rows = [&] { return archived({{"event"}, {"account"}, {"quantity"}}); };
    const auto has = [&](const std::string& row) {
        return eventually([&] { return std::ranges::count(rows(), row) != 0; });
    };
    rest({.account = "A002", .quantity = 4, .venue_data = venue::fill_after(0, 4)});
    ASSERT_TRUE(has("fill|A002|4|"));
    rest({.quantity = 7});
    // One fills before its login is closed, and the other after.
    rest({.account = "A003", .venue_data = venue::fill_after(300'000, 10)});
    rest({.venue_data = venue::fill_after(2'000'000, 10)});
    ASSERT_TRUE(eventually([&] { return exchanges().orders == 4; }));
    entrances_[0] = {};
    ASSERT_TRUE(has("fill|A003|10|") && has("fill|A001|10|"));
    ASSERT_TRUE(eventually([&] { return account("A001").adopted.size() == 1; }));
    act("close-day");
    EXPECT_TRUE(has("cancelled|A001|7|"));
    EXPECT_THAT(rows(), testing::UnorderedElementsAre("approve|A001|10|", "approve|A002|4|",
                                                      "approve|A003|10|", "fill|A001|10|",
                                                      "fill|A002|4|", "fill|A003|10|",
                                                      "approve|A001|7|", "cancelled|A001|7|"));

    // A restored cluster has another entry under the number of the last that was copied, or none.
    ASSERT_EQ(run("trim").exit_code, 0);
    EXPECT_EQ(rows().size(), 8U);
    std::set<std::string> late;
    for (const auto& file : std::filesystem::directory_iterator(folder_ / "old")) {
        if (file.path().stem().string().find("-of-") != std::string::npos)
            late.insert(file.path().filename());
    }
    ASSERT_FALSE(late.empty());
    // Idle entries are all alike, so each file ends with one that has a time.
    for (const std::string& each : late) {
        const std::size_t dash = each.find('-');
        bool has_events = false;
        const auto visit = [&](const journal::Entry& entry) {
            return for_each<records::Dropped>(entry.bytes, [&](const auto&) { has_events = true; })
                .and_then([&] {
                    return for_each<Command>(entry.bytes, [&](const auto&) { has_events = true; });
                });
        };
        must(read_from(*session_, journal::JournalId{std::stoull(each, nullptr, 16)},
                       std::stoull(each.substr(dash + 1)), visit, [] { return true; }));
        EXPECT_TRUE(has_events) << each;
    }
    const std::string& name = *late.begin();
    std::filesystem::create_directory(folder_ / "other");
    for (const std::string& other : {name.substr(0, name.find("-of-")) + "-of-0.csv.zst",
                                     name.substr(0, name.find('-')) + "-999999999-of-0.csv.zst"}) {
        write("other/" + other, "");
        EXPECT_THAT(run("archive other").output, HasSubstr("archive into a new one"));
    }
}

TEST_F(Trail, TheArchiveFolderHasACancelFromBeforeTheReclaim) {
    rest({.quantity = 7, .handling = {.cancel_on_disconnect = true}});
    rest({});
    ASSERT_TRUE(open_orders_become(2));
    entrances_[0] = {};
    ASSERT_TRUE(eventually([&] { return account("A001").adopted.size() == 1; }));
    for (int run = 0; run < 2; ++run) {
        EXPECT_THAT(archived({{"event"}, {"quantity"}}),
                    testing::UnorderedElementsAre("approve|7|", "approve|10|", "cancelled|7|"));
    }
}

TEST_F(Trail, ARetiredExchangesOrdersEndInTheArchiveFolder) {
    const std::string exchange = std::to_string(cluster_->file().settings.topology.exchange_of(
        session_->reference()->find_instrument("ACME").value_or(InstrumentId{})));
    rest({.quantity = 7});
    rest({.quantity = 8, .gateway = 1});
    ASSERT_TRUE(open_orders_become(2));
    entrances_[0] = {};
    ASSERT_TRUE(eventually([&] { return account("A001").adopted.size() == 1; }));
    must(cluster_->kill("exchange:" + exchange));
    entrances_[1] = {};
    entrances_[1].gateway = std::make_unique<Gateway>(GatewayOptions{cluster_->file().path, 1});
    ASSERT_TRUE(
        eventually([&] { return run("retire-exchange --why gone " + exchange).exit_code == 0; }));
    const auto rows = [&] { return archived({{"event"}, {"quantity"}}); };
    EXPECT_TRUE(eventually([&] { return rows().size() >= 4; }));
    EXPECT_THAT(rows(), testing::UnorderedElementsAre("approve|7|", "approve|8|", "cancelled|7|",
                                                      "cancelled|8|"));
}

class TrailWithoutArchiver : public Trail {
protected:
    TrailWithoutArchiver()
        : Trail([](config::ClusterFile& file) { file.settings.archivers = 0; }) {}
};

TEST_F(TrailWithoutArchiver, ALifeWhoseFirstRecordsAreDeletedHasEachFillAndEndOnce) {
    const auto rows = [&] { return archived({{"event"}, {"quantity"}}); };
    rest({.quantity = 3, .venue_data = venue::fill_after(0, 3)});
    rest({.quantity = 7,
          .handling = {.time_in_force = TimeInForce::good_till_cancelled,
                       .cancel_on_disconnect = true}});
    ASSERT_TRUE(eventually([&] { return std::ranges::count(rows(), "fill|3|") == 1; }));
    act("close-day");
    ASSERT_EQ(run("archive old --delete").exit_code, 0);
    act("open-day");
    rest({.quantity = 4, .venue_data = venue::fill_after(300'000, 4)});
    ASSERT_TRUE(eventually([&] { return exchanges().orders == 3; }));
    entrances_[0] = {};
    EXPECT_TRUE(eventually([&] {
        const auto all = rows();
        return std::ranges::count(all, "cancelled|7|") + std::ranges::count(all, "fill|4|") >= 2;
    }));
    EXPECT_THAT(rows(), testing::UnorderedElementsAre("approve|3|", "fill|3|", "approve|7|",
                                                      "cancelled|7|", "approve|4|", "fill|4|"));
}

class UnsavedTrail : public Trail {
protected:
    UnsavedTrail()
        : Trail([](config::ClusterFile& file) { file.settings.unsaved_age_max = 60s; }) {}
};

TEST_F(UnsavedTrail, TheArchiveFolderHasAnApprovalThatOnlyTheExchangeKnew) {
    rest({.quantity = 7});
    const NodeId keepers{Role::keeper, runtime::Faults::every_index};
    must(cluster_->inject("gateway:0", {.cut_out = true, .peer_count = 1, .peers = {keepers}}));
    const auto rows = [&] { return archived({{"event"}, {"account"}, {"quantity"}}); };
    ASSERT_EQ(send({.quantity = 8}).verdict, Verdict::approve);
    ASSERT_TRUE(open_orders_become(2));
    entrances_[0] = {};
    EXPECT_TRUE(eventually([&] { return rows().size() >= 2; }));
    EXPECT_THAT(rows(), testing::UnorderedElementsAre("approve|A001|7|", "approve|A001|8|"));
}

TEST_F(UnsavedTrail, AnApprovalThatOnlyTheRingKnewHasAnEnd) {
    rest({.quantity = 7});
    ASSERT_TRUE(open_orders_become(1));
    const NodeId keepers{Role::keeper, runtime::Faults::every_index};
    const NodeId venues{Role::exchange, runtime::Faults::every_index};
    must(cluster_->inject("gateway:0", {.cut_out = true, .peer_count = 1, .peers = {keepers}}));
    ASSERT_EQ(send({.quantity = 8}).verdict, Verdict::approve);
    ASSERT_TRUE(open_orders_become(2));
    must(cluster_->inject("gateway:0",
                          {.cut_out = true, .peer_count = 2, .peers = {keepers, venues}}));
    ASSERT_EQ(send({.quantity = 9}).verdict, Verdict::approve);
    entrances_[0] = {};
    must(cluster_->inject("gateway:0", {}));
    entrances_[0].gateway = std::make_unique<Gateway>(GatewayOptions{cluster_->file().path, 0});
    const auto rows = [&] { return archived({{"event"}, {"quantity"}}); };
    EXPECT_TRUE(eventually([&] { return rows().size() >= 4; }));
    EXPECT_THAT(rows(), testing::UnorderedElementsAre("approve|7|", "approve|8|", "approve|9|",
                                                      "cancelled|9|"));
}

TEST_F(Trail, AChangeOfLeaderIsNoGapInTheArchiveFolder) {
    for (std::size_t round = 1; round <= 2; ++round) {
        rest({.handling = {.cancel_on_disconnect = true}});
        ASSERT_TRUE(open_orders_become(1));
        restart();
        ASSERT_TRUE(eventually([&] { return archived({{"event"}}).size() >= 2 * round; }));
    }
    for (const auto& file : std::filesystem::directory_iterator(folder_ / "old"))
        EXPECT_THAT(file.path().string(), Not(HasSubstr("-from-")));
}

class ShortTrail : public Trail {
protected:
    ShortTrail()
        : Trail([](config::ClusterFile& file) {
              file.small_files = true;
              file.settings.additions_max = 1;
          }) {}

    // All that has happened so far.
    void trim_all() {
        const auto list = [&] {
            const NodeId keeper{Role::keeper, 0};
            return cluster_->client()
                .ask_each<journal::Listing>({keeper}, journal::List{}, 30s)[keeper]
                .journals;
        };
        for (std::uint32_t shard = 0; shard < session_->shards(); ++shard) {
            journal::Index last = 0;
            must(read_from(
                *session_, journal::journal_of_shard(shard), 1,
                [&](const journal::Entry& entry) { return last = entry.index, Result<>{}; }));
            ASSERT_TRUE(eventually([&] { return run("trim"), list().at(shard).dropped >= last; }));
        }
    }
    void delete_records() {
        trim_all();
        must(cluster_->wipe("archiver:0"));
        must(cluster_->start("archiver:0"));
    }
};

TEST_F(ShortTrail, ALifeWhoseLastSecondsWereAwayGetsItsEndsOnceTheyAreBack) {
    rest({.quantity = 7, .handling = {.cancel_on_disconnect = true}});
    rest({.quantity = 8});
    ASSERT_TRUE(open_orders_become(2));
    trim_all();
    must(cluster_->kill("archiver:0"));
    const config::Path packs = cluster_->file().disk_folder("archiver:0");
    std::filesystem::rename(packs, folder_ / "away");
    must(cluster_->start("archiver:0"));
    entrances_[0] = {};
    ASSERT_TRUE(eventually([&] { return account("A001").adopted.size() == 1; }));
    ASSERT_EQ(run("kill account A001 --cancel --why test").exit_code, 0);
    const auto rows = [&] { return archived({{"event"}, {"quantity"}}); };
    ASSERT_TRUE(eventually([&] { return std::ranges::count(rows(), "cancelled|8|") == 1; }));

    must(cluster_->kill("archiver:0"));
    std::filesystem::copy(
        folder_ / "away", packs,
        std::filesystem::copy_options::recursive | std::filesystem::copy_options::skip_existing);
    must(cluster_->start("archiver:0"));
    EXPECT_TRUE(eventually([&] { return rows().size() >= 4; }));
    EXPECT_THAT(rows(), testing::UnorderedElementsAre("approve|7|", "approve|8|", "cancelled|7|",
                                                      "cancelled|8|"));
}

TEST_F(ShortTrail, NewRecordsNeedNoDeletedOnes) {
    const auto import = [&](const std::string& row) {
        write("new.csv", "account,desk,kind,equity\n" + row + "\n");
        return eventually(
            [&] { return run("import --accounts new.csv --why test").exit_code == 0; });
    };
    ASSERT_TRUE(import("OLD,equities,client,0"));
    ASSERT_EQ(run("close-account OLD --why test").exit_code, 0);
    act("close-day");
    ASSERT_TRUE(import("NEW,equities,client,1000000"));
    act("open-day");
    rest({.quantity = 7});
    ASSERT_TRUE(open_orders_become(1));
    entrances_[0] = {};
    ASSERT_TRUE(eventually([&] { return account("A001").adopted.size() == 1; }));
    const auto rows = [&] { return archived({{"event"}, {"account"}, {"quantity"}}); };
    ASSERT_THAT(rows(), testing::Contains("approve|A001|7|"));
    delete_records();

    ASSERT_EQ(run("kill account A001 --cancel --why test").exit_code, 0);
    EXPECT_TRUE(eventually([&] { return std::ranges::count(rows(), "cancelled|A001|7|") == 1; }));
    rest({.account = "NEW", .venue_data = venue::fill_after(0, 10), .gateway = 1});
    std::string lines;
    ASSERT_TRUE(eventually([&] {
        lines = run("stream --no-follow --only fills").output;
        return lines.find("quantity") != std::string::npos;
    }));
    EXPECT_THAT(lines, HasSubstr(R"("account":"NEW")"));
}

TEST_F(Trail, AnEmbeddedGatewayFollowsTheOrdersOfOneThatHasEnded) {
    struct Sender : Listener {
        void on_report(const Report& report) override { heard.push_back(report); }
        std::vector<Report> heard;
    } sender;
    const Answer answer = send({.quantity = 7});
    wait_until_saved(answer);
    ASSERT_TRUE(open_orders_become(1));
    entrances_[0] = {};
    Gateway& heir = *entrances_[1].gateway;
    heir.follow({.id = last_id_, .account = heir.find_account("A001").value(), .quantity = 7},
                answer);
    ASSERT_EQ(run("kill account A001 --cancel --why test").exit_code, 0);
    ASSERT_TRUE(eventually([&] { return heir.poll(sender), !sender.heard.empty(); }));
    EXPECT_EQ(sender.heard[0].kind, ReportKind::cancelled);
    EXPECT_EQ(sender.heard[0].token, answer.token);
    EXPECT_EQ(sender.heard[0].quantity, 7);
}

TEST_F(Trail, TheArchiveFolderHasDenialsThatWereNeverJudged) {
    Gateway& gateway = *entrances_[0].gateway;
    const Connection connection = entrances_[0].connection;
    Order order{.id = {connection, 1'000},
                .account = any_account,
                .instrument = gateway.find_instrument("ACME").value(),
                .quantity = 3};
    ASSERT_TRUE(gateway.record_denial(order, Reason::not_permitted,
                                      {.client = "fund", .cl_ord_id = "c1", .text = "for B"}));
    order.account = gateway.find_account("A001").value();
    ++order.id.connection.number;
    EXPECT_EQ(gateway.check(order).reason, Reason::stale_connection);
    rest({});
    EXPECT_THAT(archived({{"reason"}, {"account"}, {"symbol"}, {"client"}, {"cl_ord_id"}, {"why"}}),
                testing::UnorderedElementsAre("not_permitted||ACME|fund|c1|for B|",
                                              "stale_connection|A001|ACME||||", "|A001|ACME||||"));
}

}  // namespace
}  // namespace headroom::operate
