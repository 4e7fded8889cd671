// Explanations, exports and archives, through the command line.
#include "client/names.h"
#include "config/files.h"
#include "csv/reader.h"
#include "operate/floor.h"
#include "operate/journals.h"
#include "venue/script.h"

namespace headroom::operate {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::StartsWith;
using testing::UnorderedElementsAreArray;

std::vector<std::string> column_of(const config::Path& file, std::string_view name) {
    csv::Reader reader(file, {{name}}, csv::Scrutiny::waived);
    std::vector<std::string> values;
    while (reader.next()) values.emplace_back(reader.text(0));
    must(reader.status());
    return values;
}

TEST_F(Floor, ExplainsAnApprovalAndADenial) {
    act("kill", {{"scope", "desk"}, {"target", "futures"}, {"why", "runaway algorithm"}});
    ASSERT_EQ(reason({"A002"}), "kill_switch");
    const std::string denied = client::text_of(last_id_);
    const Answer answer = send({.price = 101.5, .venue_data = venue::fill_after(0, 4)});
    const std::string approved = client::text_of(last_id_);
    wait_until_saved(answer);

    EXPECT_THAT(run("explain " + denied).output,
                AllOf(HasSubstr("buy 10 ACME at 90 for A002"), HasSubstr("block kill_switch"),
                      HasSubstr("tester: kill desk futures (runaway algorithm)")));
    EXPECT_TRUE(eventually([&] {
        return run("explain " + approved).output.find("booked    4 filled") != std::string::npos;
    }));
    EXPECT_THAT(
        run("explain " + approved).output,
        AllOf(HasSubstr("approve, from gateway:0"), HasSubstr(client::text_of(answer.token)),
              HasSubstr("limit  "), Not(HasSubstr("runaway"))));
    EXPECT_THAT(run("explain " + approved + "999").output, HasSubstr("not saved yet"));
    EXPECT_THAT(run("explain 0-0-1").output, HasSubstr("not an order id of this cluster"));
}

TEST_F(Floor, ExportsEachApprovalAndFillOnceThoughFillsRepeatAndKeepersMissedSome) {
    exchanges({.action = venue::ExchangeAction::set_mischief, .mischief = {.repeat_chance = 1}});
    std::vector<std::string> tokens;
    const auto trade = [&](std::uint32_t count) {
        for (std::uint32_t i = 0; i < count; ++i) {
            const Answer answer = send(
                {fmt::format("A00{}", i % 3 + 1), "FUND", 2, 140, venue::fill_after(0, 2), i % 2});
            ASSERT_EQ(answer.verdict, Verdict::approve);
            tokens.push_back(client::text_of(answer.token));
        }
        ASSERT_TRUE(eventually([&] { return exchanges().fills == tokens.size(); }));
    };
    trade(30);
    ASSERT_EQ(reason({.quantity = 10'000'000}), "no_headroom");
    // These reach the exchanges, but their gateways end before any keeper has the approvals.
    const std::array keepers{"keeper:0", "keeper:1", "keeper:2"};
    for (const char* keeper : keepers) must(cluster_->kill(keeper));
    Answer last;
    for (int i = 0; i < 3; ++i) {
        Gateway& gateway = *entrances_[0].gateway;
        last = gateway.check({.id = {entrances_[0].connection, ++last_id_.sequence},
                              .instrument = InstrumentId{5},
                              .quantity = 2,
                              .price = price_near(100)});
        if (last.verdict == Verdict::approve) tokens.push_back(client::text_of(last.token));
    }
    entrances_ = {};
    for (const char* keeper : keepers) must(cluster_->start(keeper));
    for (const char* gateway : {"gateway:0", "gateway:1"}) must(cluster_->start(gateway));
    must(cluster_->wait_gateways_ready(60s));

    EXPECT_TRUE(eventually([&] {
        return run("export approvals a.csv").exit_code == 0 &&
               column_of(folder_ / "a.csv", "token").size() >= tokens.size();
    }));
    EXPECT_THAT(column_of(folder_ / "a.csv", "token"), UnorderedElementsAreArray(tokens));
    ASSERT_TRUE(eventually([&] { return exchanges().drop_backlog == 0; }));
    EXPECT_THAT(run("export fills f.csv.zst").output, HasSubstr("wrote 30 rows"));
    EXPECT_THAT(column_of(folder_ / "f.csv.zst", "token"),
                UnorderedElementsAreArray(tokens.data(), 30));
    ASSERT_EQ(run("export positions p.csv").exit_code, 0);
    EXPECT_THAT(
        must(config::read_file(folder_ / "p.csv")),
        AllOf(HasSubstr("A001,ACME,1000"), HasSubstr("A001,FUND,20"), HasSubstr("A003,FUND,20")));
    EXPECT_THAT(run("export fills missing/f.csv").output, HasSubstr("missing"));
}

TEST_F(Floor, TrimmedRecordsAreStillExplainedAndExportedWithAllTheirParticulars) {
    wait_until_saved(
        send({.account = "A002", .price = 101.5, .venue_data = venue::fill_after(0, 4)}));
    const std::string order = client::text_of(last_id_);
    wait_until_saved(send({}));
    const auto is_explained = [&] {
        const std::string text = run("explain " + order).output;
        return text.find("booked    4 filled") != std::string::npos &&
               text.find("exchange  fill") != std::string::npos;
    };
    ASSERT_TRUE(eventually(is_explained));
    // The cancel comes in a later file than its approval.
    ASSERT_EQ(run("archive old").exit_code, 0);
    act("close-day");
    ASSERT_TRUE(eventually([&] {
        return run("explain " + order).output.find("exchange  cancel") != std::string::npos;
    }));
    ASSERT_EQ(run("archive old --delete").exit_code, 0);
    ASSERT_TRUE(
        eventually([&] { return must(list_gateway_journals(*session_)).front().dropped > 0; }));
    EXPECT_TRUE(is_explained());

    for (const std::string file : {"./reference/positions.csv", "cluster.toml"})
        EXPECT_THAT(run("export positions " + file).output, HasSubstr("starts from that file"));
    ASSERT_EQ(run("export fills f.csv").exit_code, 0);
    EXPECT_THAT(column_of(folder_ / "f.csv", "order"), ElementsAre(order));
    EXPECT_THAT(column_of(folder_ / "f.csv", "time"), ElementsAre(StartsWith("20")));
    std::vector<std::string> rows;
    for (const auto& file : std::filesystem::directory_iterator(folder_ / "old")) {
        EXPECT_THAT(column_of(file, "time"), testing::Each(StartsWith("20")));
        const auto ids = column_of(file, "order");
        for (std::size_t row = 0; row < ids.size(); ++row) {
            if (ids[row] != order) continue;
            rows.push_back(column_of(file, "event")[row] + " " + column_of(file, "account")[row] +
                           " " + column_of(file, "symbol")[row]);
        }
    }
    EXPECT_THAT(rows, testing::IsSupersetOf(
                          {"approve A002 ACME", "fill A002 ACME", "cancelled A002 ACME"}));
}

TEST_F(Floor, ABackupOfTheStoppedClusterRestoresPositionsKillsAndArchivedOrders) {
    namespace fs = std::filesystem;
    const auto buy = [&] {
        wait_until_saved(send({"A001", "FUND", 2, 140, venue::fill_after(0, 2)}));
        ASSERT_TRUE(eventually(
            [&] { return exchanges().open_orders == 0 && exchanges().drop_backlog == 0; }));
    };
    const auto positions = [&] {
        EXPECT_EQ(run("export positions p.csv").exit_code, 0);
        return must(config::read_file(folder_ / "p.csv"));
    };
    const auto stop = [&] {
        entrances_ = {};
        for (const std::string& name : cluster_->file().process_names()) must(cluster_->stop(name));
    };
    buy();
    const std::string order = client::text_of(last_id_);
    buy();
    act("kill", {{"scope", "account"}, {"target", "A002"}});
    ASSERT_EQ(run("trim").exit_code, 0);
    const std::string before = positions();
    stop();
    fs::copy(folder_ / "data", folder_ / "backup", fs::copy_options::recursive);
    restart();
    buy();
    ASSERT_NE(positions(), before);

    stop();
    fs::remove_all(folder_ / "data");
    fs::remove_all(cluster_->file().rings_root());
    fs::rename(folder_ / "backup", folder_ / "data");
    restart();
    EXPECT_EQ(positions(), before);
    EXPECT_EQ(reason({"A002"}), "kill_switch");
    EXPECT_THAT(run("explain " + order).output, HasSubstr("booked    2 filled"));
    buy();
    EXPECT_EQ(run("trim").exit_code, 0);
    EXPECT_THAT(run("status").output, HasSubstr("GiB free"));
}

struct FloorWithoutArchiver : Floor {
    FloorWithoutArchiver() : Floor(3, 0) {}
};

TEST_F(FloorWithoutArchiver, ArchivesEachRecordOnceAndDeletesOnlyAfterTheClose) {
    std::vector<std::string> orders;
    const auto trade = [&] {
        for (int i = 0; i < 5; ++i) {
            wait_until_saved(send({}));
            orders.push_back(client::text_of(last_id_));
        }
    };
    trade();
    ASSERT_EQ(run("archive old").exit_code, 0);
    trade();
    EXPECT_THAT(run("archive old --delete").output, HasSubstr("only while the day is closed"));
    EXPECT_EQ(run("explain " + orders.front()).exit_code, 0);
    act("close-day");
    ASSERT_EQ(run("archive old --delete").exit_code, 0);
    EXPECT_TRUE(eventually([&] {
        return run("explain " + orders.front()).output.find("moved to an archive") !=
               std::string::npos;
    }));
    act("open-day");
    trade();
    ASSERT_EQ(run("archive old").exit_code, 0);

    std::vector<std::string> archived;
    for (const auto& file : std::filesystem::directory_iterator(folder_ / "old")) {
        const auto events = column_of(file, "event");
        const auto ids = column_of(file, "order");
        for (std::size_t row = 0; row < events.size(); ++row) {
            if (events[row] == "approve") archived.push_back(ids[row]);
        }
    }
    EXPECT_THAT(archived, UnorderedElementsAreArray(orders));
}

}  // namespace
}  // namespace headroom::operate
