// What the tools make of nodes that are silent, unwell or started from another file.
#include "cluster/roll_call.h"

#include "cluster/key_changes.h"
#include "cluster/rig.h"
#include "cluster/setups.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "config/terms.h"
#include "runtime/keyring.h"

namespace headroom::cluster {
namespace {

using SomeNodes = ClusterTest;

TEST(RollCall, AnAdapterWithNoSessionIsWellOnlyWhileTheDayIsClosed) {
    constexpr NodeId node{Role::exchange, 0};
    RollCall call;
    EXPECT_EQ(call.state_of(node), "down");
    call.pongs[node] = {};
    call.adapters[node] = std::nullopt;
    EXPECT_EQ(call.state_of(node), "not ready");
    call.adapters[node] = runtime::AdapterView{};
    EXPECT_EQ(call.state_of(node), "no session");
    call.adapters[node] = runtime::AdapterView{.day_closed = 1};
    EXPECT_EQ(call.state_of(node), "up");
    call.adapters[node] = runtime::AdapterView{.passes_orders = 1};
    EXPECT_EQ(call.state_of(node), "up");
}

TEST_F(SomeNodes, AChangeOfSecretIsFinishedOnlyOnEveryonesWord) {
    create({.etcd_members = 1});
    const config::ClusterFile& file = cluster_->file();
    const auto start_both = [&] {
        start({"etcd:0", "risk:0"});
        ASSERT_TRUE(answers({Role::risk, 0}));
        ASSERT_TRUE(eventually([&] { return check_directory(file, {0}).has_value(); }));
    };
    start_both();
    must(begin_secret_change(file));
    for (const char* name : {"etcd:0", "risk:0"}) must(cluster_->pause(name));
    std::vector<std::string> off = file.process_names();
    for (const char* name : {"etcd:0", "risk:0"}) std::erase(off, name);
    EXPECT_THAT(error_of(finish_secret_change(file, off)),
                HasSubstr("former one: risk:0, etcd:0;"));
    for (const char* name : {"etcd:0", "risk:0"}) must(cluster_->kill(name));
    start_both();
    EXPECT_TRUE(eventually([&] { return finish_secret_change(file, off).has_value(); }));
}

TEST_F(SomeNodes, ASecondMachineRevokesTheLatestKeyWhileTheKeepersAreSilent) {
    create({.etcd_members = 0});
    constexpr NodeId worker{Role::risk, 0}, gateway{Role::gateway, 0};
    const auto secret = must(config::read_secret(cluster_->file().secret_path()));
    must(runtime::save_revocation(config::revoked_folder(cluster_->file()),
                                  runtime::revoke_key(secret, gateway, 0)));
    start({"risk:0"});
    ASSERT_TRUE(answers(worker));
    config::ClusterFile second = cluster_->file();
    second.secret_file = second.secret_path();
    second.data_folder = folder_ / "second";
    EXPECT_TRUE(eventually([&] {
        remove_all(second.data_folder);
        must(revoke(second, gateway));
        const auto made = must(runtime::read_revocations(config::revoked_folder(second)));
        return std::ranges::count(made, 1U, &runtime::Revocation::generation) != 0;
    }));
}

TEST_F(SomeNodes, EachIsToBeRestartedForTheKeysThatItReads) {
    create({.etcd_members = 0});
    start({"ledger:0", "console:0", "risk:0"});
    constexpr NodeId ledger{Role::ledger, 0}, console{Role::console, 0}, worker{Role::risk, 0};
    Setups setups;
    ASSERT_TRUE(eventually([&] {
        setups = ask_setups(cluster_->client(), {ledger, console, worker});
        return setups.size() == 3;
    }));
    config::ClusterFile file = cluster_->file();
    const auto pending = [&](NodeId node) {
        return pending_changes(setups[node], must(config::inspector_options(file)),
                               config::reported_terms(file, node));
    };
    file.settings.controls.quantity_max = 100;
    file.second_operator = true;
    EXPECT_EQ(pending(ledger), "[controls] quantity_max is 1000000000 there and 100 here");
    EXPECT_EQ(pending(console), "[desk] second_operator is false there and true here");
    EXPECT_EQ(pending(worker), "");
    file.settings.topology.keepers = 4;
    EXPECT_EQ(pending(worker), "[topology] keepers is 3 there and 4 here");
}

TEST(PendingChanges, IncludeAnEditedVenueFile) {
    const support::TemporaryFolder folder;
    config::ClusterFile file;
    file.path = folder / "cluster.toml";
    file.placements["exchange:0"].venue_file = "venue.toml";
    for (const Role role : {Role::exchange, Role::standby, Role::ledger}) {
        must(config::replace_file(folder / "venue.toml", "port = 1", config::Readers::owner));
        const runtime::Terms running = config::reported_terms(file, {role, 0});
        must(config::replace_file(folder / "venue.toml", "port = 2", config::Readers::owner));
        const std::string changes =
            runtime::differences(config::reported_terms(file, {role, 0}), running);
        EXPECT_EQ(changes.starts_with("the venue file is"), role != Role::ledger) << changes;
        EXPECT_EQ(config::objections(config::reported_terms(file, {role, 0}), running), "");
    }
}

TEST_F(SomeNodes, AMachineWithAnEmptyFolderJoinsThemWhateverTheirSites) {
    create({.etcd_members = 0});
    config::ClusterFile joining = cluster_->file();
    joining.secret_file = joining.secret_path();
    joining.data_folder = folder_ / "empty";
    joining.ring_folder = folder_ / "rings";
    for (const NodeId keeper : joining.nodes(Role::keeper))
        joining.placements[node_name(keeper)].site = keeper.index < 2 ? "east" : "west";
    EXPECT_THAT(error_of(config::found(joining)), HasSubstr("site east would have most copies"));
    start({"keeper:0"});
    EXPECT_TRUE(eventually([&] { return config::found(joining).has_value(); }));
}

}  // namespace
}  // namespace headroom::cluster
