#include "config/founding.h"

#include <gmock/gmock.h>

#include "config/files.h"
#include "config/secrets.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::config {
namespace {

namespace fs = std::filesystem;
using support::error_of;
using support::must;
using testing::HasSubstr;

class Founding : public testing::Test {
protected:
    Founding() {
        write("reference/instruments.csv", "instruments");
        write("reference/accounts.csv", "accounts");
    }
    void write(const Path& name, std::string_view text) {
        must(replace_file(folder_ / name, text, Readers::everyone));
    }
    ClusterFile loaded(const std::string& text = "") {
        write("cluster.toml", "cluster.ring_folder = 'rings'\n" + text);
        return must(load(folder_ / "cluster.toml"));
    }
    std::string founding_error(const std::string& text = "") {
        ClusterFile file = loaded(text);
        return error_of(found(file));
    }

    support::TemporaryFolder folder_;
};

TEST_F(Founding, ANewClusterDropsTheRingsOfADeletedOneButANewSecretDoesNot) {
    write("cluster.toml", "");
    ClusterFile file = must(load(folder_ / "cluster.toml"));
    must(found(file));
    const Path ring = file.gateway_ring_folder(0) / "ring";
    must(replace_file(ring, "unsaved", Readers::owner));

    fs::remove(file.secret_path());
    must(found(file));
    EXPECT_TRUE(exists(ring));

    fs::remove_all(file.data_folder);
    must(found(file));
    EXPECT_FALSE(exists(ring));
    EXPECT_TRUE(exists(file.founding_mark(0)));
    fs::remove_all(file.rings_root());
}

TEST_F(Founding, RemembersItsPortsAndItsSecret) {
    ClusterFile file = loaded();
    EXPECT_THAT(error_of(loop_options(file, {})), HasSubstr("never been started"));
    const Descriptor claim = must(found(file));
    ClusterFile other = loaded("cluster.data_folder = 'other'");
    must(found(other));
    ClusterFile again = loaded();
    must(found(again));

    EXPECT_EQ(again.base_port, file.base_port);
    EXPECT_NE(other.base_port, file.base_port);
    EXPECT_EQ(must(loop_options(again, {})).secret, must(loop_options(file, {})).secret);
    EXPECT_NE(must(loop_options(other, {})).secret, must(loop_options(file, {})).secret);
    EXPECT_EQ(fs::status(file.secret_path()).permissions(), fs::perms{0600});
    EXPECT_EQ(fs::status(file.data_folder).permissions(), fs::perms{0700});
}

TEST_F(Founding, AStoppedClusterKeepsItsPorts) {
    ClusterFile stopped = loaded();
    must(found(stopped));
    // There are 28 ranges, so a picker that ignored this cluster would almost surely meet it.
    for (int round = 0; round < 200; ++round) {
        ClusterFile other = loaded("cluster.data_folder = 'other'");
        must(found(other));
        ASSERT_NE(other.base_port, stopped.base_port);
        fs::remove_all(other.data_folder);
    }
}

TEST_F(Founding, RefusesToChangeWhatDecidesWhereDataLives) {
    ASSERT_EQ(founding_error(), "no error");
    EXPECT_THAT(founding_error("topology.shards = 4"), HasSubstr("founded with 3"));
    EXPECT_THAT(founding_error("topology.exchanges = 1"), HasSubstr("founded with 2"));
    EXPECT_EQ(founding_error("topology.keepers = 4\ntopology.gateways = 9"), "no error");
    EXPECT_THAT(founding_error("topology.keepers = 4\ntopology.ledger_keepers = 4"),
                HasSubstr("founded with 3"));
    EXPECT_THAT(founding_error(), HasSubstr("can only grow"));
}

TEST_F(Founding, RefusesOtherReferenceFiles) {
    ASSERT_EQ(founding_error(), "no error");
    write("reference/positions.csv", "positions");
    EXPECT_THAT(founding_error(), HasSubstr("are not those"));
}

TEST_F(Founding, SeveralHostsNeverMakeTheirOwnSecret) {
    EXPECT_THAT(founding_error("cluster.host = 'centre'\ncluster.base_port = 7000"),
                HasSubstr("headroom init"));
}

TEST_F(Founding, NodesWithOtherLeasesHaveOtherTerms) {
    ASSERT_EQ(founding_error(), "no error");
    const auto terms = [&](const std::string& text) {
        return must(loop_options(loaded(text), {})).terms;
    };
    EXPECT_NE(terms(""), terms("settings.lease_term = '2s'"));
    EXPECT_EQ(terms(""), terms("topology.keepers = 4"));
}

TEST_F(Founding, RefusesAnExposedOrShortSecret) {
    write("exposed", std::string(64, 'a'));
    EXPECT_THAT(error_of(read_secret(folder_ / "exposed")), HasSubstr("chmod 600"));
    must(replace_file(folder_ / "short", "abcd", Readers::owner));
    EXPECT_THAT(error_of(read_secret(folder_ / "short")), HasSubstr("64 hexadecimal digits"));
}

}  // namespace
}  // namespace headroom::config
