// The commands, as a user runs them.
#include <fcntl.h>

#include "cluster/children.h"
#include "cluster/node_lock.h"
#include "cluster/probes.h"
#include "cluster/rig.h"
#include "config/files.h"
#include "config/founding.h"
#include "directory/member.h"
#include "disk/lock.h"
#include "headroom/gateway.h"
#include "runtime/socket.h"

namespace headroom::cluster {
namespace {

auto succeeds() { return testing::EndsWith("status 0"); }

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
    void allow_stalls() {
        ASSERT_THAT(run("init"), succeeds());
        config::ClusterFile edited = file();
        edited.settings.blind_max = support::stall_max;
        must(config::save(edited, home_ / "cluster.toml"));
    }

    support::TemporaryFolder folder_;
    config::Path home_ = folder_.path();  // Where commands run.
};

TEST_F(Commands, TwoEmptyKeepersWaitForConsent) {
    allow_stalls();
    ASSERT_THAT(run("up"), succeeds());
    EXPECT_THAT(run("accept-loss"), HasSubstr("nothing was changed"));
    ASSERT_THAT(run("down"), succeeds());
    // The last keeper may lack what the others had only just saved.
    for (const char* lost : {"keeper-0", "keeper-2", "ledger-0", "ledger-1", "ledger-2", "ledger-3",
                             "ledger-4", "ledger-5", "archiver-0", "archiver-1"}) {
        std::filesystem::remove_all(home_ / "data" / lost);
    }
    EXPECT_THAT(run("up"), HasSubstr("run `headroom accept-loss`"));
    EXPECT_THAT(run("status"), testing::EndsWith("status 3"));
    EXPECT_THAT(run("accept-loss"), HasSubstr("the keepers go on"));
    EXPECT_THAT(run("up"), succeeds());
}

TEST_F(Commands, WithoutEtcdAGatewayUsesOnlyKeepersThatRunningNodesKnow) {
    allow_stalls();
    config::ClusterFile edited = file();
    edited.etcd_members = 0;
    const auto start_keepers = [&](std::uint32_t count) {
        edited.settings.topology.keepers = count;
        must(config::save(edited, home_ / "cluster.toml"));
        EXPECT_THAT(run("up --only keeper"), succeeds());
    };
    const auto uses = [&](std::uint32_t count) {
        return eventually([&] {
            const auto member = must(directory::Member::join(file(), {Role::gateway, 0}));
            return member->settings().topology.keepers == count;
        });
    };
    start_keepers(3);
    start_keepers(4);
    EXPECT_TRUE(uses(3));
    ASSERT_THAT(run("down"), succeeds());
    start_keepers(4);
    EXPECT_TRUE(uses(4));
}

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

TEST_F(Commands, TwoUpsAtOnceBothSucceed) {
    ASSERT_THAT(run("init"), succeeds());
    EXPECT_THAT(run_shell(R"("$0" up --only keeper,risk & "$0" up --only keeper,risk; wait $!)"),
                succeeds());
    EXPECT_THAT(run("up --only keeper,risk"), HasSubstr("started 0 processes"));
}

TEST_F(Commands, UpFinishesAChangeThatOnlyShardZeroHas) {
    allow_stalls();
    ASSERT_THAT(run("up --except gateway,console,etcd"), succeeds());
    const Reference firm = must(config::founding_reference(file()));
    Revision revision{.extent = firm.extent(), .commands_seen = UINT64_MAX};
    for (const InstrumentId id : firm.ids_beyond({})) {
        Contract contract = firm.contract(id);
        contract.volatility *= 2;
        if (contract.is_option()) revision.contracts.push_back({id, 0, contract});
    }
    runtime::Client client = must(connect(file()));
    const CommandRequest request{
        .command = {
            .id = 1, .kind = CommandKind::revise, .who = "a", .why = "b", .revision = {revision}}};
    const auto reply = client.ask<CommandReply>(file().nodes(Role::ledger), request, 30s);
    ASSERT_TRUE(reply);
    ASSERT_EQ(reply.value_or(runtime::Reply<CommandReply>{}).message.error, "");
    EXPECT_THAT(run("up --except console,etcd --timeout 1"), testing::Not(succeeds()));
    EXPECT_THAT(run("up --except console,etcd"), succeeds());
}

TEST_F(Commands, ALeaderIsRestartedWhileTheFeedIsOff) {
    allow_stalls();
    config::ClusterFile edited = file();
    edited.etcd_members = 0;
    edited.settings.topology.shards = 1;
    edited.settings.topology.ledgers = 2;
    must(config::save(edited, home_ / "cluster.toml"));
    ASSERT_THAT(run("up --except gateway,console"), succeeds());
    ASSERT_THAT(run("down --only feed"), succeeds());
    EXPECT_THAT(run("restart --only ledger"), succeeds());
}

TEST_F(Commands, DownStopsTheNodesOfAFileThatHasGoneBad) {
    ASSERT_THAT(run_shell(R"("$0" init; mv data books; sed -i 's/"data"/"books"/' cluster.toml;)"
                          R"("$0" up; cp cluster.toml good.toml)"),
                succeeds());
    const config::ClusterFile good = file();
    const auto down_after = [&](const std::string& edit, const std::string& options) {
        return run_shell(
            fmt::format(R"(sed '{}' good.toml >bad.toml; "$0" down bad.toml {})", edit, options));
    };
    EXPECT_THAT(down_after("s/books\"/books/", ""),
                testing::AllOf(HasSubstr("nothing was stopped"), testing::EndsWith("status 1")));
    EXPECT_THAT(down_after("s/^shards = .*/shards = 0/", "--only risk:1"),
                testing::AllOf(HasSubstr("warning: "), HasSubstr("stopped 1 processes")));
    EXPECT_THAT(down_after("s/^.cluster.$/[cluster/", ""), succeeds());
    for (const std::string& name : good.process_names()) {
        EXPECT_FALSE(LockHolder::find(good.lock_file(name))) << name;
    }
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

TEST_F(Commands, AClosingOrderPassesAtTheFirstTryAndOnlyOnce) {
    allow_stalls();
    ASSERT_THAT(run("up"), succeeds());
    ASSERT_THAT(run("order buy A001 EMBR 5 --fill 5"), succeeds());
    EXPECT_THAT(run("order sell A001 EMBR 5 --closes --patience-ms 0"), succeeds());
    EXPECT_THAT(run("order sell A001 EMBR 1 --closes --gateway 1"), HasSubstr("block: would_open"));
    EXPECT_THAT(run("order buy A001 ACME 10000000 --patience-ms 1000"),
                testing::ContainsRegex("no_headroom.needed +[0-9.]+.room left +[1-9]"));
}

// With the default `blind_max`, the price guard must refuse after a stall of this machine. Nothing
// else may. `StalePrices.WithNoStallAMoveIsChargedAtTheFirstTry` allows no refusal at all.
TEST_F(Commands, MovedPricesReachTheGateways) {
    ASSERT_THAT(run("up"), succeeds());
    std::string told;
    // Zero if the order is not approved.
    const auto charge = [&] {
        told = run("order buy A001 ACME 1");
        const std::size_t at = told.find("charge ");
        return at == std::string::npos ? 0 : std::stod(told.substr(at + 7));
    };
    double before = 0;
    eventually(
        [&] { return (before = charge()) > 0 || told.find(": price") == std::string::npos; });
    ASSERT_GT(before, 0) << told;
    EXPECT_THAT(run("move-prices 0.9 NOPE"), HasSubstr("no stock or future \"NOPE\""));
    EXPECT_THAT(run("move-prices 0.9 ACME"), HasSubstr("moved by -10%"));
    EXPECT_TRUE(eventually([&] { return std::abs(charge() / before - 0.9) < 0.03; }));
}

TEST_F(Commands, ANodeWhoseFilesMustBeSmallerThanAPipeStillJoins) {
    ASSERT_THAT(run("up --except risk:1"), succeeds());
    ASSERT_THAT(run_shell(R"(ulimit -f 1000; exec "$0" up --only risk:1)"), succeeds());
    EXPECT_TRUE(eventually([&] { return run("status").ends_with("status 0"); })) << run("status");
}

// The test stands in for a dead process whose files the kernel has yet to free.
TEST_F(Commands, UpOutwaitsThePortRingAndDiskOfAKilledNode) {
    const std::string up = "up --only gateway:0,keeper:0";
    ASSERT_THAT(run(up), succeeds());
    EXPECT_TRUE(runtime::is_listening(file().fix_address(0))) << "a part too waits for its ports";
    const auto lock = [](const config::Path& path) {
        Descriptor held(open(path.c_str(), O_RDONLY | O_CLOEXEC));
        EXPECT_TRUE(disk::lock_as_successor(held.get())) << path;
        return held;
    };
    const std::vector<std::function<Descriptor()>> holds{
        [&] {
            return must(runtime::listen_on(file().address({Role::gateway, 0})));
        },
        [&] { return lock(file().gateway_ring_folder(0) / "ring"); },
        [&] { return lock(file().disk_folder("keeper:0")); }};
    for (const auto& hold : holds) {
        ASSERT_THAT(run("down"), succeeds());
        const std::jthread kernel([held = hold()]() mutable {
            std::this_thread::sleep_for(1600ms);
            held = {};
        });
        EXPECT_THAT(run(up), succeeds());
        EXPECT_TRUE(LockHolder::find(file().lock_file("keeper:0")));
    }
}

// The test holds the lock of a killed node, until `up` has passed over it and started the next.
TEST_F(Commands, UpStartsANodeThatWasStillDyingWhenItLooked) {
    ASSERT_THAT(run("up --only keeper:0"), succeeds());
    ASSERT_THAT(run("down"), succeeds());
    const config::ClusterFile cluster = file();
    const std::jthread dying(
        [&, held = must(take_node_lock(cluster.lock_file("keeper:0")))]() mutable {
            eventually([&] { return LockHolder::find(cluster.lock_file("keeper:1")).has_value(); });
            held = {};
        });
    EXPECT_THAT(run("up --only keeper:0,keeper:1 --timeout 20"), succeeds());
    EXPECT_TRUE(LockHolder::find(cluster.lock_file("keeper:0")));
}

// A long list of listings keeps the FIX port shut after the gateway's node is ready.
TEST_F(Commands, UpReturnsOnlyOnceTheGatewaysTakeClients) {
    const std::string blank_rows(8 << 20, '\n');
    must(config::replace_file(folder_ / "listings.csv", "symbol\n" + blank_rows,
                              config::Readers::owner));
    ASSERT_THAT(run("up"), succeeds());
    const config::ClusterFile cluster = file();
    for (std::uint32_t gateway = 0; gateway < cluster.settings.topology.gateways; ++gateway) {
        EXPECT_TRUE(runtime::is_listening(cluster.binary_address(gateway)));
        EXPECT_TRUE(runtime::is_listening(cluster.fix_address(gateway)));
    }
}

TEST_F(Commands, EtcdIgnoresTheEnvironmentsOptions) {
    ASSERT_THAT(run_shell(R"(ETCD_NAME=x ETCD_DATA_DIR=y ETCD_ELECTION_TIMEOUT=1 exec "$0" up)"),
                succeeds());
    EXPECT_THAT(run("status"), HasSubstr("nodes registered"));
}

TEST_F(Commands, UpFailsWhileEtcdCrashes) {
    must(config::replace_file(folder_ / "bin/etcd", "#!/bin/sh\necho out of order; exit 1\n",
                              config::Readers::owner));
    permissions(folder_ / "bin/etcd", std::filesystem::perms::owner_all);
    for (const std::string nodes : {"", "--only etcd:1"}) {
        EXPECT_THAT(run_shell(R"(PATH="$PWD/bin:$PATH" exec "$0" up )" + nodes),
                    testing::AllOf(HasSubstr("out of order"), testing::EndsWith("status 1")));
    }
}

TEST_F(Commands, ANodeWithOtherSettingsIsRefusedByName) {
    ASSERT_THAT(run("up --except gateway:1,risk:1"), succeeds());
    config::ClusterFile other = file();
    other.settings.additions_max = 7;
    must(config::save(other, home_ / "other.toml"));
    EXPECT_THAT(run("up --only gateway:1 --timeout 5 other.toml"),
                testing::AllOf(HasSubstr("additions_max is 4096 there and 7 here"),
                               testing::EndsWith("status 1")));

    // Started by hand, it runs, but alone.
    const Child worker = must(Child::start(
        {{own_program().parent_path() / "headroom", "node", "risk:1", home_ / "other.toml"},
         folder_ / "worker.log"}));
    const auto comes_to_say = [](const config::Path& log, std::string_view text) {
        return eventually(
            [&] { return must(config::read_file(log)).find(text) != std::string::npos; });
    };
    EXPECT_TRUE(comes_to_say(folder_ / "worker.log", "is 4096 there and 7 here"));
    EXPECT_TRUE(comes_to_say(file().log_file("ledger:0"),
                             "risk:1 is set up otherwise: additions_max is 7 there"));
    EXPECT_THAT(run("status"), testing::ContainsRegex("risk:1 .* refuses .* additions_max is 7"));
}

TEST_F(Commands, SettingsSecretProtocolAndLedgersChangeOneNodeAtATime) {
    allow_stalls();
    config::ClusterFile edited = file();
    const auto save = [&] { must(config::save(edited, home_ / "cluster.toml")); };
    edited.etcd_members = 1;
    edited.settings.topology = {
        .gateways = 1, .ledgers = 2, .risk_workers = 1, .exchanges = 1, .shards = 2};
    save();
    ASSERT_THAT(run("up"), succeeds());
    ASSERT_THAT(run("order buy A001 EMBR 5 --fill 5"), succeeds());
    config::ClusterFile former = edited;
    former.secret_file = home_ / "former.key";
    former.next_protocol = 1;
    copy_file(edited.secret_path(), former.secret_file);
    must(config::save(former, home_ / "former.toml"));

    edited.settings.lease_term *= 2;
    save();
    EXPECT_THAT(run("restart"), testing::ContainsRegex("nothing was restarted.*lease_term is 1s"));
    edited.settings.lease_term /= 2;
    edited.next_protocol = 2;
    save();
    EXPECT_THAT(run("restart"), testing::ContainsRegex("nothing was restarted.*speaks version"));

    // Shard 1 moves from ledgers 1 and 0 to ledgers 2 to 4.
    edited.settings.topology.ledgers = 5;
    edited.settings.gain_wait = 30s;
    edited.next_protocol = 1;
    save();
    ASSERT_THAT(run("secret change"), succeeds());
    ASSERT_THAT(run("up"), succeeds());
    ASSERT_THAT(run("restart --only keeper,ledger:0,ledger:1"), succeeds());
    EXPECT_THAT(run("status"),
                testing::ContainsRegex("to be restarted: gateway:0.*gain_wait is 1m there"));
    EXPECT_THAT(run("secret finish"), HasSubstr("would be shut out: gateway:0"));
    for (const std::string account : {"A002", "A003"})
        EXPECT_THAT(run("order buy " + account + " EMBR 1"), succeeds());

    ASSERT_THAT(run("restart --except keeper,ledger"), succeeds());
    EXPECT_THAT(run("secret finish"), succeeds());
    EXPECT_THAT(run("status"), testing::Not(HasSubstr("to be restarted")));
    EXPECT_THAT(run("restart former.toml"), HasSubstr("our key is revoked"));
    EXPECT_THAT(run("order sell A001 EMBR 5 --closes"), succeeds());
}

TEST_F(Commands, AStreamOutlivesTheSecretThatItBeganWith) {
    allow_stalls();
    config::ClusterFile edited = file();
    edited.etcd_members = edited.consoles = 0;
    edited.settings.topology = {
        .gateways = 1, .ledgers = 1, .risk_workers = 1, .exchanges = 1, .shards = 1};
    must(config::save(edited, edited.path));
    ASSERT_THAT(run("up"), succeeds());
    const config::Path lines = home_ / "stream.json";
    Child stream = must(Child::start({{own_program().parent_path() / "headroom", "stream", "--to",
                                       lines, "--cluster", edited.path},
                                      folder_ / "stream.log"}));
    const auto comes_to_have = [&](const std::string& text) {
        const auto has = [&] {
            return config::read_file(lines).value_or("").find(text) != text.npos;
        };
        return eventually([&] { return has() || stream.ending(); }) && has();
    };
    ASSERT_TRUE(comes_to_have("cursor"));
    for (const char* step : {"secret change", "restart", "secret finish", "order buy A002 EMBR 1"})
        ASSERT_TRUE(eventually([&] { return run(step).ends_with("status 0"); })) << step;
    EXPECT_TRUE(comes_to_have("A002")) << must(config::read_file(folder_ / "stream.log"));
}

TEST_F(Commands, AnEmbeddedGatewayTradesWithOnlyItsOwnKeyUntilThatIsRevoked) {
    allow_stalls();
    ASSERT_THAT(run("up --except gateway:1,etcd"), succeeds());
    config::ClusterFile edge = file();
    edge.data_folder = home_ / "edge";
    edge.ring_folder = home_ / "rings";
    must(config::save(edge, home_ / "edge.toml"));
    const std::string issue = "key issue gateway:1 --to edge/secrets/keys";
    const GatewayOptions options{.cluster_file = home_ / "edge.toml", .index = 1};
    ASSERT_THAT(run(issue), succeeds());
    {
        const Gateway gateway(options);
        ASSERT_TRUE(gateway.wait_until_ready(60s));
        for (const std::string words : {"deposit A001 5 --why test", "venue list"}) {
            EXPECT_THAT(run(words + " --cluster edge.toml"),
                        HasSubstr("the key of gateway:1 allows no command"));
        }
        EXPECT_THAT(run("key issue ledger:0 --cluster edge.toml"),
                    HasSubstr("needs the cluster's secret"));
        ASSERT_THAT(run("key revoke gateway:1"), succeeds());
        EXPECT_TRUE(eventually([&] { return !gateway.wait_until_ready(0s); }));
        EXPECT_THAT(run("status"), testing::ContainsRegex("gateway:1 .* refuses .* is revoked"));
        EXPECT_THAT(run("restart --only risk:0"), succeeds());
    }
    EXPECT_THAT(run("order buy A001 EMBR 1"), succeeds());
    ASSERT_THAT(run(issue), succeeds());
    EXPECT_TRUE(Gateway(options).wait_until_ready(60s));
}

// As on another machine, which has the secret and its own copy of the files, but no pins.
TEST_F(Commands, ResortedAccountsReachNobodyButStillStopTheFirm) {
    ASSERT_THAT(run("up --except gateway:1"), succeeds());
    config::ClusterFile other = file();
    other.secret_file = other.secret_path();
    other.data_folder = home_ / "elsewhere";
    other.ring_folder = home_ / "rings";
    other.reference_folder = home_ / "resorted";
    must(config::save(other, home_ / "other.toml"));
    ASSERT_THAT(run_shell("cp -r reference resorted; cd reference; { head -1 accounts.csv; "
                          "tail -n +2 accounts.csv | sort -r; } > ../resorted/accounts.csv"),
                succeeds());
    const auto names_the_file = HasSubstr("the digest of reference file accounts.csv is");

    // If the cluster is slow to answer, the gateway starts, and is refused later.
    std::string error;
    eventually([&] {
        try {
            const Gateway gateway({.cluster_file = home_ / "other.toml", .index = 1});
            EXPECT_FALSE(gateway.wait_until_ready(2s));
        } catch (const std::runtime_error& refusal) {
            error = refusal.what();
        }
        return !error.empty();
    });
    EXPECT_THAT(error, names_the_file);
    EXPECT_THAT(run("deposit A001 5 --why test --timeout 2 --cluster other.toml"),
                testing::AllOf(names_the_file, testing::EndsWith("status 1")));
    EXPECT_THAT(run("actions"), testing::Not(HasSubstr("deposit")));
    EXPECT_THAT(run("kill firm --why test --cluster other.toml"), succeeds());
}

TEST_F(Commands, AdditionsMaxCannotBeLoweredBelowWhatWasImported) {
    ASSERT_THAT(run("up"), succeeds());
    must(config::replace_file(home_ / "new.csv",
                              "account,desk,kind,equity\nN1,d,house,900\nN2,d,house,900\n",
                              config::Readers::owner));
    ASSERT_THAT(run("import --accounts new.csv --why test"), succeeds());
    ASSERT_THAT(run("down"), succeeds());
    const auto up_with = [&](std::uint32_t additions_max) {
        config::ClusterFile edited = file();
        edited.settings.additions_max = additions_max;
        must(config::save(edited, edited.path));
        return run("up");
    };
    EXPECT_THAT(up_with(1), HasSubstr("additions_max is 1, but imports have used 2"));
    EXPECT_THAT(up_with(2), succeeds());
    EXPECT_THAT(run("account N2"), HasSubstr("900.00"));
}

TEST_F(Commands, AKillLeavesItsCancelsOnlyToExchangesThatAnOperatorHasStopped) {
    allow_stalls();
    ASSERT_THAT(run("up"), succeeds());
    ASSERT_THAT(run("down --only exchange"), succeeds());
    const std::string kill = "kill firm --cancel --why test --timeout 60";
    EXPECT_THAT(run(kill), testing::AllOf(HasSubstr("may still be live"), succeeds()));
    ASSERT_THAT(run("up --only exchange:0"), succeeds());
    const auto holder = LockHolder::find(file().lock_file("exchange:0"));
    ASSERT_TRUE(holder && holder->signal(SIGKILL) && holder->wait_ended(60s));
    EXPECT_THAT(run(kill), testing::EndsWith("status 3"));
}

TEST_F(Commands, StatusFailsWhenAShardHasNoLeader) {
    ASSERT_THAT(run("up"), succeeds());
    ASSERT_THAT(run("down --only ledger"), succeeds());
    EXPECT_THAT(run("status"),
                testing::AllOf(HasSubstr("0      none"), testing::EndsWith("status 3")));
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
