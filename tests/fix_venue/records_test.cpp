// What passes between an adapter and the ledgers beside fills: the venue's ids, and the cutoffs.
#include <sstream>

#include "csv/reader.h"
#include "fix_venue/rig.h"
#include "operate/explain.h"

namespace headroom::fix_venue {
namespace {

using testing::ElementsAre;
using testing::MatchesRegex;
using Rows = std::vector<std::string>;

// Those that end with a venue's id.
void read_rows(const config::Path& file, const std::vector<csv::Column>& columns, Rows& rows) {
    for (csv::Reader reader(file, columns, csv::Scrutiny::waived); reader.next();) {
        std::string row;
        for (std::size_t at = 0; at < columns.size(); ++at) row.append(reader.text(at)) += " ";
        if (!reader.text(columns.size() - 1).empty()) rows.push_back(row);
    }
}

TEST_F(VenueTest, ItsIdsReachTheRecordsAndItsTradeFromBeforeASplitIsHeld) {
    expect_story(placed(buy(10, venue::fill_after(0, 4))), "fill4 cancelled");
    ASSERT_TRUE(wait([&] { return view().drop_backlog == 0; }));
    const support::TemporaryFolder folder;
    const auto rows_of = [&](const std::string& command, const std::vector<csv::Column>& columns) {
        const config::Path path = folder / command.substr(command.find(' ') + 1);
        EXPECT_EQ(exit_code_of(fmt::format("{} '{}'", command, path.string())), 0);
        Rows rows;
        if (!is_directory(path)) return read_rows(path, columns, rows), rows;
        for (const auto& file : std::filesystem::directory_iterator(path))
            read_rows(file, columns, rows);
        return rows;
    };
    const Rows orders =
        rows_of("export approvals", {{"order"}, {"venue_cl_ord_id"}, {"venue_order_id"}});
    ASSERT_THAT(orders, ElementsAre(MatchesRegex("[^ ]+ [A-Z]{6}-[A-Z]{5}[0-9A-Z]+ [^ ]+ ")));
    const std::vector<csv::Column> columns{
        {"order"}, {"venue_cl_ord_id"}, {"venue_order_id"}, {"venue_exec_id"}};
    const Rows fills = rows_of("export fills", columns);
    EXPECT_THAT(fills, ElementsAre(testing::StartsWith(orders.front())));
    EXPECT_EQ(rows_of("archive", columns), fills);
    operate::Session session = must(operate::Session::open(live.nodes->file()));
    std::istringstream ids(fills.at(0));
    const std::string order = fills.at(0).substr(0, fills.at(0).find(' '));
    for (std::string id; ids >> id;) {
        EXPECT_THAT(must(explain_any_id(session, id)),
                    testing::AllOf(testing::StartsWith("order     " + order),
                                   testing::HasSubstr("venue     ClOrdID ")));
    }

    ASSERT_EQ(exit_code_of("close-day --why test"), 0);
    ASSERT_EQ(exit_code_of("split EMBR 2:1 --price 57 --why test"), 0);
    // The venue gives no times. Until the adapter has heard of the split, the ledger holds them.
    EXPECT_TRUE(wait([&] {
        venue("outside 7 1=A002|55=EMBR|54=2|44=28");
        return client.poll(100ms), log().find("from before a split") != std::string::npos;
    }));
}

class VenueWithoutArchiver : public VenueTest {
protected:
    VenueWithoutArchiver() : VenueTest({}, cluster::sample_reference(6), false, no_archiver()) {}

    static config::ClusterFile no_archiver() {
        config::ClusterFile file;
        file.settings.archivers = 0;
        return file;
    }
    bool archive(std::string_view flags = {}) {
        return exit_code_of(fmt::format("archive '{}' {}", (folder / "old").string(), flags)) == 0;
    }
    // The order and the client of each such row.
    Rows archived(const std::string& event) {
        Rows all;
        if (!archive()) return all;
        for (const auto& file : std::filesystem::directory_iterator(folder / "old"))
            read_rows(file, {{"event"}, {"order"}, {"client"}, {"quantity"}}, all);
        Rows rows;
        for (const std::string& row : all) {
            if (row.starts_with(event + " ")) rows.push_back(row.substr(event.size() + 1));
        }
        return rows;
    }

    support::TemporaryFolder folder;
};

TEST_F(VenueWithoutArchiver, ATradeNamesItsClientThoughItsApprovalIsDeleted) {
    Order lasting = buy(10);
    lasting.handling.time_in_force = TimeInForce::good_till_cancelled;
    placed(lasting);
    Rows approvals;
    ASSERT_TRUE(wait([&] { return !(approvals = archived("approve")).empty(); }));
    // A gateway's last entry is never deleted.
    expect_story(placed(buy(1, venue::fill_after(0, 1))), "fill1");
    ASSERT_TRUE(wait([&] { return archived("fill").size() == 1; }));
    ASSERT_EQ(exit_code_of("close-day --why test"), 0);
    ASSERT_TRUE(archive("--delete"));
    ASSERT_EQ(exit_code_of("open-day --why test"), 0);
    venue("fill 10");
    Rows trades;
    ASSERT_TRUE(wait([&] { return (trades = archived("venue_trade")).size() == 2; }));
    std::erase_if(trades, [](const std::string& row) { return !row.ends_with(" 10 "); });
    ASSERT_THAT(trades, ElementsAre(MatchesRegex("[^ ]+ [^ ]+ 10 ")));
    EXPECT_THAT(archived("approve"), testing::Contains(trades.front()));
}

}  // namespace
}  // namespace headroom::fix_venue
