#include "directory/directory.h"

#include "cluster/key_changes.h"
#include "cluster/rig.h"
#include "config/files.h"
#include "config/ports.h"
#include "config/secrets.h"
#include "directory/member.h"
#include "rights/rights.h"
#include "runtime/keyring.h"

namespace headroom::cluster {
namespace {

using directory::Listing;

TEST(Listing, GrowsOnlyWithoutGapsAndNamesTheHighestEpoch) {
    Listing listing;
    listing.entries[{Role::keeper, 3}] = listing.entries[{Role::keeper, 5}] = {};
    listing.entries[{Role::ledger, 0}].epochs = {{0, 4}, {1, 2}};
    listing.entries[{Role::ledger, 1}].epochs = {{0, 3}, {1, 7}};
    Topology topology;
    listing.grow(topology);
    EXPECT_EQ(topology.keepers, 4U);
    EXPECT_EQ(listing.leader(0), (NodeId{Role::ledger, 0}));
    EXPECT_EQ(listing.leader(1), (NodeId{Role::ledger, 1}));
    EXPECT_EQ(listing.leader(2), std::nullopt);
}

TEST_F(ClusterTest, AGatewaysKeyFileLacksTheLoginOfEtcdsMembers) {
    create({});
    const config::ClusterFile& file = cluster_->file();
    const runtime::Secret secret = must(config::read_secret(file.secret_path()));
    config::KeyFile gateways{.key =
                                 runtime::issue_key(secret, {Role::gateway, 0}, 0, std::nullopt)};
    directory::add_tls(file, secret, gateways);
    const std::string members = must(config::read_file(must(directory::prepare_tls(file)).key));
    EXPECT_NE(gateways.etcd.key, members);
}

TEST_F(ClusterTest, AKeyComesWithTheRevocationsAndNoneOfThemStopsEtcd) {
    create({});
    const config::ClusterFile& file = cluster_->file();
    const runtime::Secret secret = must(config::read_secret(file.secret_path()));
    config::ClusterFile edge = file;
    edge.data_folder = folder_ / "edge";
    must(issue_keys(file, {rights::viewer}, config::keys_folder(edge)));
    const runtime::Revocation revocation = runtime::revoke_key(secret, rights::viewer, 0);
    must(runtime::save_revocation(config::revoked_folder(file), revocation));
    constexpr NodeId gateway{Role::gateway, 0};
    must(issue_keys(file, {gateway}, config::keys_folder(edge)));

    must(config::key_for(edge, gateway));
    EXPECT_EQ(must(runtime::read_revocations(config::revoked_folder(edge))),
              std::vector{revocation});
    EXPECT_TRUE(must(directory::prepare_tls(edge)).is_gateways);
    EXPECT_FALSE(must(directory::prepare_members_tls(edge)).is_gateways);
}

struct Etcd : ClusterTest {
    Etcd() {
        create({});
        start({"etcd:0", "etcd:1", "etcd:2", "risk:0"});
        tls = must(directory::prepare_tls(cluster_->file()));
    }
    std::unique_ptr<directory::Etcd> member(std::uint32_t index) {
        return directory::Etcd::open(tls, {cluster_->file().etcd_client_address(index)});
    }
    bool all_list_the_worker() {
        return eventually(
            [&] {
                for (std::uint32_t index = 0; index < 3; ++index) {
                    auto listing = must(directory::Directory::open(cluster_->file(), index)).list();
                    if (!listing || !listing->entries.contains({Role::risk, 0})) return false;
                }
                return true;
            },
            120s);
    }

    directory::TlsFiles tls;
};

TEST_F(Etcd, AReturningMemberIsANewOneAndHasCaughtUp) {
    ASSERT_TRUE(all_list_the_worker());
    const auto id_of_second = [&] {
        for (const auto& each : must(member(0)->members())) {
            if (each.peer_url.ends_with(cluster_->file().etcd_peer_address(1).text()))
                return each.id;
        }
        return std::string();
    };
    const std::string before = id_of_second();
    must(cluster_->rollback("etcd:1"));
    ASSERT_TRUE(eventually([&] { return member(0)->put("missed", "yes").has_value(); }));
    start({"etcd:1"});
    ASSERT_TRUE(all_list_the_worker());
    EXPECT_NE(id_of_second(), before);
    EXPECT_EQ(must(member(1)->get("missed")).values["missed"], "yes");
}

TEST_F(Etcd, IsFoundedAndFilledAgainAfterLosingItsQuorum) {
    ASSERT_TRUE(all_list_the_worker());
    must(cluster_->wipe("etcd:1"));
    must(cluster_->wipe("etcd:2"));
    EXPECT_TRUE(answers({Role::risk, 0}));
    start({"etcd:1", "etcd:2"});
    EXPECT_TRUE(all_list_the_worker());
}

TEST_F(Etcd, RefusesAClientOfAnotherCluster) {
    ASSERT_TRUE(all_list_the_worker());
    config::ClusterFile other = cluster_->file();
    other.data_folder = folder_ / "other";
    must(config::create_secret(other.secret_path()));
    directory::TlsFiles foreign = must(directory::prepare_tls(other));
    foreign.authority = tls.authority;
    EXPECT_FALSE(directory::has_quorum(foreign, other.etcd_client_address(0)));
}

TEST_F(Etcd, AGatewaysKeyReadsAndWritesOnlyItsOwnEntry) {
    ASSERT_TRUE(all_list_the_worker());
    constexpr NodeId gateway{Role::gateway, 0};
    config::ClusterFile file = cluster_->file();
    must(issue_keys(file, {gateway}, config::keys_folder(file)));
    file.acts_as = gateway;
    auto own = must(directory::Directory::open(file));
    ASSERT_TRUE(
        eventually([&] { return own.publish(gateway, {file.address(gateway)}).has_value(); }));

    const directory::TlsFiles login = must(directory::prepare_tls(file));
    EXPECT_FALSE(directory::has_quorum(login, file.etcd_client_address(0)));
    const auto hatch = directory::Etcd::open(login, {config::etcd_hatch_address(file, 0)});
    const auto is_refused = [](const auto& result) {
        return !result && result.error().find("may only read") != std::string::npos;
    };
    for (const NodeId other : {NodeId{Role::risk, 0}, NodeId{Role::gateway, 1}})
        EXPECT_TRUE(
            eventually([&] { return is_refused(hatch->put(directory::key_of(other), "")); }));
    EXPECT_TRUE(eventually([&] { return is_refused(hatch->remove_member("1")); }));
    EXPECT_TRUE(
        eventually([&] { return own.list().value_or(directory::Listing{}).entries.size() == 2; }));
}

TEST_F(Etcd, AnEntryCountsOnlyIfItsOwnNodeHasSignedIt) {
    ASSERT_TRUE(all_list_the_worker());
    const std::string workers = "/headroom/v1/nodes/risk:0";
    ASSERT_TRUE(eventually([&] {
        auto found = member(0)->get(workers);
        return found && member(0)->put("/headroom/v1/nodes/ledger:0", found->values[workers]);
    }));
    Result<directory::Listing> listing;
    ASSERT_TRUE(eventually([&] {
        return (listing = must(directory::Directory::open(cluster_->file())).list()).has_value();
    }));
    EXPECT_FALSE(listing->entries.contains({Role::ledger, 0}));
}

TEST_F(Etcd, ARunningNodeLearnsOfAnAddedKeeper) {
    struct Prober final : Node {
        void on_message(Instant, NodeId from, Frame) override { answered = from; }
        Instant on_tick(Instant) override { return Instant::max(); }
        NodeId answered;
    } prober;
    const NodeId added{Role::keeper, 3};
    const auto running = must(directory::Member::join(cluster_->file(), {Role::gateway, 0}));
    config::ClusterFile grown = cluster_->file();
    grown.settings.topology.keepers = 4;
    const auto keeper = must(directory::Member::join(grown, added));

    EXPECT_TRUE(eventually([&] {
        if (running->settings().topology.keepers == 4) running->loop().send(added, runtime::Ping{});
        running->loop().turn(prober, {});
        keeper->loop().turn(prober, {});
        return prober.answered == added;
    }));
}

}  // namespace
}  // namespace headroom::cluster
