// Exports and archives that meet each other, missing packs, and new accounts.
#include "operate/archive_folder.h"

#include <future>

#include "client/names.h"
#include "config/files.h"
#include "csv/reader.h"
#include "operate/floor.h"
#include "operate/strays.h"
#include "operate/table.h"

namespace headroom::operate {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr journal::JournalId some_journal{0xc0'0000'0000'1234};

TEST(Tables, ASecondWriterOfOneFileIsRefusedAndHarmsNothing) {
    const support::TemporaryFolder folder;
    const auto fill = [&](Table& table) {
        table.out.text("first");
        table.end_row();
        const auto second = write_table(folder / "t.csv", {"a"}, [](Table&) { return Result<>{}; });
        EXPECT_THAT(error_of(second), HasSubstr("another command is writing it"));
        return Result<>{};
    };
    EXPECT_EQ(write_table(folder / "t.csv", {"a"}, fill), 1);
    EXPECT_EQ(must(config::read_file(folder / "t.csv")), "a\nfirst\n");
}

TEST(ArchiveFolders, KnowTheApprovalsThatAnExchangeOrALaterLifeHasBrought) {
    const support::TemporaryFolder root;
    const ArchiveFolder folder = must(ArchiveFolder::open(root / "books"));
    const Incarnation lost = make_incarnation(0, 3, 1ULL << 40);
    const Incarnation later = make_incarnation(0, 3, 2ULL << 40);
    const Header header{"event", "token"};
    const auto file = [&](journal::JournalId journal, std::uint64_t approved) {
        must(write_table(folder.draft(journal), header, [&](Table& table) {
            table.out.text("approve").text(client::text_of(Token{lost, approved}));
            table.end_row();
            table.out.text("fill").text(client::text_of(Token{lost, 3}));
            table.end_row();
            return Result<>{};
        }));
        must(folder.keep_draft(journal, {1, 10}, true));
    };
    file(journal::journal_of_shard(1), 1);
    file(journal::journal_of(later), 2);
    Serials strays{{lost, {1, 2, 3}}};
    must(strike_filed_strays(folder, header, "approve", strays));
    EXPECT_THAT(strays[lost], ElementsAre(3));
}

TEST(ArchiveFolders, HaveOneWriterWhoClearsUpAndKnowsWhatIsLacking) {
    const support::TemporaryFolder root;
    const config::Path path = root / "new" / "books";
    {
        const ArchiveFolder folder = must(ArchiveFolder::open(path));
        EXPECT_THAT(error_of(ArchiveFolder::open(path)), HasSubstr("another `archive`"));
        const auto draft = [&] { must(config::replace_file(folder.draft(some_journal), "", {})); };
        draft();
        must(folder.keep_draft(some_journal, {1, 10}, true));
        draft();
        must(folder.keep_draft(some_journal, {21, 30}, false));
        draft();
    }
    const ArchiveFolder folder = must(ArchiveFolder::open(path));
    EXPECT_FALSE(exists(folder.draft(some_journal)));
    EXPECT_THAT(folder.lacking(some_journal),
                ElementsAre(Stretch{11, 20}, Stretch{31, journal::index_max}));
}

TEST(ArchiveFolders, RememberAJournalWhoseFilesAreAllMovedAway) {
    const support::TemporaryFolder root;
    const auto lacking_after = [&](const std::function<void(const ArchiveFolder&)>& change) {
        change(must(ArchiveFolder::open(root / "books")));
        const ArchiveFolder folder = must(ArchiveFolder::open(root / "books"));
        return folder.lacking(some_journal).front().first;
    };
    const auto write = [](const ArchiveFolder& folder) {
        for (const Stretch entries : {Stretch{1, 10}, Stretch{11, 20}}) {
            must(config::replace_file(folder.draft(some_journal), "", {}));
            must(folder.keep_draft(some_journal, entries, true));
        }
        must(folder.keep_list({"event", "token"}));
    };
    const auto remove_last = [](const ArchiveFolder& folder) {
        fs::remove(folder.files_of(some_journal).back());
    };
    EXPECT_EQ(lacking_after(write), 21);
    EXPECT_EQ(lacking_after(remove_last), 11) << "the newest is written again";
    EXPECT_EQ(lacking_after(remove_last), 21);
    EXPECT_EQ(lacking_after([](const auto& folder) { must(folder.keep_list({"event"})); }), 21);
    for (const auto& file : fs::directory_iterator(root / "books")) {
        csv::Reader reader(file, {{"event"}}, csv::Scrutiny::waived);
        EXPECT_FALSE(reader.next());
        must(reader.status());
    }
}

// The account of each approval in these files.
std::vector<std::string> approved_in(const config::Path& folder) {
    std::vector<std::string> accounts;
    for (const auto& file : fs::directory_iterator(folder)) {
        csv::Reader reader(file, {{"event"}, {"account"}}, csv::Scrutiny::waived);
        while (reader.next()) {
            if (reader.text(0) == "approve") accounts.emplace_back(reader.text(1));
        }
        must(reader.status());
    }
    std::ranges::sort(accounts);
    return accounts;
}

TEST_F(Floor, AnArchiveFolderGetsWhatWasOutOfReachAndNamesNewAccounts) {
    const config::Path packs = cluster_->file().disk_folder("archiver:0");
    wait_until_saved(send({"A001"}));
    wait_until_saved(send({"A001"}));
    ASSERT_EQ(run("trim").exit_code, 0);
    wait_until_saved(send({"A002"}));
    must(cluster_->kill("archiver:0"));
    fs::rename(packs, folder_ / "away");
    must(cluster_->start("archiver:0"));
    EXPECT_THAT(run("archive books").output, HasSubstr("warning"));
    EXPECT_THAT(approved_in(folder_ / "books"), testing::Contains("A002"));

    // The export waits for the archiver, with the names that it has learnt.
    must(cluster_->kill("archiver:0"));
    auto exported = std::async([&] { return run("export approvals all.csv"); });
    ASSERT_TRUE(eventually([&] { return exists(folder_ / "partial-all.csv"); }));
    write("a.csv", "account,desk,kind,equity\nNEW,equities,client,50000\n");
    EXPECT_EQ(run("import --accounts a.csv --why new --timeout 30").exit_code, 0);
    wait_until_saved(send({"NEW"}));
    fs::copy(folder_ / "away", packs,
             fs::copy_options::recursive | fs::copy_options::skip_existing);
    must(cluster_->start("archiver:0"));
    ASSERT_EQ(exported.get().exit_code, 0);
    EXPECT_THAT(must(config::read_file(folder_ / "all.csv")), HasSubstr(",NEW,"));

    ASSERT_EQ(run("archive books").exit_code, 0);
    EXPECT_THAT(approved_in(folder_ / "books"), ElementsAre("A001", "A001", "A002", "NEW"));
}

}  // namespace
}  // namespace headroom::operate
