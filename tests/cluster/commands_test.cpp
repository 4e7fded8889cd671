// The commands, as a user runs them.
#include "cluster/children.h"
#include "cluster/node_lock.h"
#include "cluster/rig.h"
#include "config/files.h"

namespace headroom::cluster {
namespace {

class Commands : public testing::Test {
protected:
    ~Commands() override {
        run("down");
        std::error_code ignored;
        if (const auto file = config::load(home_ / "cluster.toml"))
            remove_all(file->rings_root(), ignored);
    }

    // What it printed, and then how it ended.
    std::string run(const std::string& arguments) { return run_shell(R"(exec "$0" )" + arguments); }
    std::string run_shell(const std::string& script) {
        const config::Path output = folder_ / "output";
        std::filesystem::remove(output);
        const config::Path program = own_program().parent_path() / "headroom";
        Child child =
            must(Child::start({{"sh", "-ec", R"(cd "$1"; )" + script, program, home_}, output}));
        eventually([&] { return child.ending().has_value(); }, 200s);
        return must(config::read_file(output)) + child.ending().value_or("hangs");
    }
    config::ClusterFile file() { return must(config::load(home_ / "cluster.toml")); }

    support::TemporaryFolder folder_;
    config::Path home_ = folder_.path();  // Where commands run.
};

auto succeeds() { return testing::EndsWith("status 0"); }

TEST_F(Commands, AClusterComesUpFromNothingAndAgainWithItsData) {
    ASSERT_THAT(run("up"), succeeds());
    EXPECT_TRUE(eventually([&] {
        const std::string status = run("status");
        return status.ends_with("status 0") &&
               status.find("shard leaders ledger:") != std::string::npos;
    })) << run("status");
    EXPECT_THAT(run("up"), HasSubstr("started 0 processes"));
    EXPECT_THAT(run("node keeper:0"), HasSubstr("already running"));

    EXPECT_THAT(run("down --only risk:1"), HasSubstr("stopped 1 processes"));
    EXPECT_THAT(run("status"), testing::EndsWith("status 3"));
    ASSERT_THAT(run("down"), succeeds());
    for (const std::string& name : file().process_names()) {
        EXPECT_FALSE(LockHolder::find(file().lock_file(name))) << name;
    }
    EXPECT_FALSE(is_empty(file().disk_folder("keeper:0")));
    EXPECT_THAT(run("up"), succeeds());
}

TEST_F(Commands, TheReadmesFirstClusterWorksAsPrinted) {
    const std::string readme = must(config::read_file(SOURCE_FOLDER "/README.md"));
    const std::size_t start = readme.find("```\n", readme.find("## Your own firm"));
    ASSERT_NE(start, std::string::npos);
    const std::string script = readme.substr(start + 4, readme.find("```", start + 4) - start - 4);
    create_directory_symlink(own_program().parent_path(), folder_ / "build");
    create_directory_symlink(SOURCE_FOLDER "/examples", folder_ / "examples");

    const std::string told = run_shell(script);
    home_ /= "firm";
    EXPECT_THAT(told, succeeds());
    for (const char* line :
         {"24 accounts, 12 instruments and 48 positions", "saved on two machines",
          "New: acknowledged\nCanceled", "in force everywhere", "#token="}) {
        EXPECT_THAT(told, HasSubstr(line));
    }
}

TEST_F(Commands, MovedPricesReachTheGateways) {
    ASSERT_THAT(run("up"), succeeds());
    // Zero if the order is not approved.
    const auto charge = [&] {
        const std::string told = run("order buy A001 ACME 1");
        const std::size_t at = told.find("charge ");
        return at == std::string::npos ? 0 : std::stod(told.substr(at + 7));
    };
    const double before = charge();
    ASSERT_GT(before, 0);
    EXPECT_THAT(run("move-prices 0.9 NOPE"), HasSubstr("no stock or future \"NOPE\""));
    EXPECT_THAT(run("move-prices 0.9 ACME"), HasSubstr("moved by -10%"));
    EXPECT_TRUE(eventually([&] { return std::abs(charge() / before - 0.9) < 0.03; }));
}

TEST_F(Commands, ANodeWhoseFilesMustBeSmallerThanAPipeStillJoins) {
    ASSERT_THAT(run("up --except risk:1"), succeeds());
    ASSERT_THAT(run_shell(R"(ulimit -f 1000; exec "$0" up --only risk:1)"), succeeds());
    EXPECT_TRUE(eventually([&] { return run("status").ends_with("status 0"); })) << run("status");
}

TEST_F(Commands, EachHostStartsOnlyItsOwnNodes) {
    ASSERT_THAT(run("init"), succeeds());
    config::ClusterFile edited = file();
    edited.placements["risk:1"].host = "127.0.0.2";
    must(config::save(edited, edited.path));
    EXPECT_THAT(run("up --host 127.0.0.2"), HasSubstr("started 1 processes"));
    EXPECT_TRUE(LockHolder::find(file().lock_file("risk:1")));
    EXPECT_THAT(run("up --host 127.0.0.3"), HasSubstr("has no node on"));
}

TEST_F(Commands, DownLeavesAStrangerAloneWhateverTheLockFileSays) {
    ASSERT_THAT(run("init"), succeeds());
    Child stranger = must(Child::start({.command = {"sleep", "600"}}));
    must(config::replace_file(file().lock_file("risk:0"), std::to_string(stranger.pid()),
                              config::Readers::owner));
    EXPECT_THAT(run("down"), HasSubstr("stopped 0 processes"));
    EXPECT_FALSE(stranger.ending());
}

TEST_F(Commands, ABadReferenceFileIsNamedAndCanBeMended) {
    ASSERT_THAT(run("init"), succeeds());
    const config::Path accounts = folder_ / "reference/accounts.csv";
    const std::string good = must(config::read_file(accounts));
    must(config::replace_file(accounts, good + "B1,desk\n", config::Readers::owner));
    EXPECT_THAT(run("up"), HasSubstr("accounts.csv, line 26"));
    must(config::replace_file(accounts, good, config::Readers::owner));
    EXPECT_THAT(run("up --only keeper:0"), succeeds());
}

}  // namespace
}  // namespace headroom::cluster
