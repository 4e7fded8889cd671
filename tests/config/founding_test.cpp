#include "config/founding.h"
#include "config/exchanges.h"

#include <gmock/gmock.h>

#include "config/fault_hooks.h"
#include "config/faulty_file.h"
#include "config/files.h"
#include "config/reference_image.h"
#include "config/secrets.h"
#include "config/sites.h"
#include "config/terms.h"
#include "runtime/node_key.h"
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

TEST_F(Founding, NoEditTurnsAShadowClusterIntoALiveOneOrBack) {
    const std::string live = "topology.exchanges = 1\nnodes.'exchange:0'.venue_file = 'v.toml'\n";
    const std::string shadow = "cluster.shadow = true\n" + live;
    for (const auto& [first, then] : {std::pair{shadow, live}, {live, shadow}}) {
        fs::remove_all(folder_ / "data");
        ClusterFile file = loaded(first);
        must(found(file));
        must(claim_folder(folder_ / "data/keeper-0", must(cluster_id(file))));
        EXPECT_THAT(founding_error(then), HasSubstr("cluster and can't change"));
        EXPECT_THAT(runtime::differences(tool_terms(file), tool_terms(loaded(then))),
                    HasSubstr("cluster.shadow"));
        fs::remove(folder_ / "data/founding.toml");
        EXPECT_THAT(
            error_of(claim_folder(folder_ / "data/keeper-0", must(cluster_id(loaded(then))))),
            HasSubstr("another cluster"));
    }
    EXPECT_THAT(error_of(parse("cluster.shadow = true", folder_ / "cluster.toml")),
                HasSubstr("exchange:0 needs a venue_file"));
}

TEST_F(Founding, TheImageOfLargeFilesCountsOnlyWhileItIsWholeAndTheyAreUntouched) {
    std::string accounts = "account,desk,kind,equity\n";
    for (int number = 0; number < 50'000; ++number)
        accounts += fmt::format("A{:06},desk,client,100\n", number);
    write("reference/instruments.csv",
          "symbol,kind,multiplier,price,scan_range,sector\nS,stock,1,9,0.1,toys\n");
    write("reference/accounts.csv", accounts);
    write("reference/positions.csv", "account,symbol,quantity\nA049999,S,7\n");
    ClusterFile file = loaded();
    const AccountId last{49'999};
    const Buffer parsed = wire::encode(must(new_reference(file)).account(last));
    must(found(file));
    const auto kept = [&] {
        return ReferenceImage(file)
            .reference(csv::Numbering::by_name, Positions::needed)
            .has_value();
    };
    EXPECT_TRUE(kept());
    EXPECT_EQ(wire::encode(must(founding_reference(file)).account(last)), parsed);
    EXPECT_EQ(must(founding_reference(file, Positions::unneeded)).find_account("A049999"), last);

    const Path image = file.data_folder / "reference.image";
    std::string bytes = must(read_file(image));
    bytes[bytes.find("A049999")] = 'B';
    write(image, bytes);
    EXPECT_FALSE(kept());
    EXPECT_EQ(wire::encode(must(founding_reference(file)).account(last)), parsed);
    EXPECT_TRUE(kept());

    accounts[accounts.size() - 2] = '1';
    write("reference/accounts.csv", accounts);
    EXPECT_THAT(founding_error(), HasSubstr("are not those that"));
}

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

TEST_F(Founding, ANewClusterSetsAsideTheRingsInAFolderThatItsFileNames) {
    const Path kept = folder_ / "kept.key";
    must(create_secret(kept));
    for (const std::string secret : {"made", "copied", "kept"}) {
        ClusterFile file = loaded(secret == "kept" ? "cluster.secret_file = 'kept.key'" : "");
        must(found(file));
        const Path ring = file.gateway_ring_folder(0) / "ring";
        must(replace_file(ring, "unsaved", Readers::owner));
        must(found(file));
        EXPECT_TRUE(exists(ring)) << secret;

        fs::remove_all(file.data_folder);
        if (secret == "copied") must(create_secret(file.secret_path()));
        must(found(file));
        EXPECT_FALSE(exists(ring)) << secret;
        fs::remove_all(file.data_folder);
    }
}

TEST_F(Founding, TheClustersIdOutlastsItsSecretAndTravelsWithTheNextOne) {
    ClusterFile file = loaded();
    must(found(file));
    const ClusterId id = must(cluster_id(file));
    const runtime::Secret first = must(read_secret(file.secret_path()));
    fs::remove(file.secret_path());
    must(create_cluster_secret(file));
    EXPECT_NE(must(read_secret(file.secret_path())), first);
    EXPECT_EQ(must(cluster_id(file)), id);

    ClusterFile replacement = file;
    replacement.data_folder = folder_ / "replacement";
    replacement.secret_file = file.secret_path();
    EXPECT_EQ(must(cluster_id(replacement)), id);
}

TEST_F(Founding, AnotherClustersFolderIsRefusedAndSoIsItsWholeDataFolder) {
    ClusterFile file = loaded();
    ClusterFile other = loaded("cluster.data_folder = 'other'");
    must(found(file));
    must(found(other));
    const NodeId keeper{Role::keeper, 0};
    must(claim_folder(other.disk_folder(keeper), must(cluster_id(other))));
    must(claim_folder(other.disk_folder(keeper), must(cluster_id(other))));
    EXPECT_THAT(error_of(claim_folder(other.disk_folder(keeper), must(cluster_id(file)))),
                HasSubstr("another cluster"));

    other.secret_file = file.secret_path();
    EXPECT_THAT(runtime::differences(must(loop_options(file, keeper)).terms,
                                     must(loop_options(other, keeper)).terms),
                HasSubstr("the cluster that founding.toml names"));
}

TEST_F(Founding, WhatAnEarlierReleaseStoredIsExpectedOnlyInItsDataFolderAndIsNotClaimedUnseen) {
    ClusterFile file = loaded();
    must(found(file));
    EXPECT_FALSE(must(predates_ids(file)));
    write("data/founding.toml", "version = 1\n");
    must(found(file));
    EXPECT_TRUE(must(predates_ids(file)));

    write("old/ledger-0000000000.log", "");
    for (const std::string name : {"old", "new"}) {
        must(claim_keepers_folder(folder_ / name, 7));
        EXPECT_EQ(exists(folder_ / name / "cluster-id"), name == "new");
    }
    EXPECT_THAT(error_of(claim_keepers_folder(folder_ / "new", 8)), HasSubstr("another cluster"));
}

TEST_F(Founding, ASecretThatCantBeLookedAtIsNotReplaced) {
    ClusterFile file = loaded();
    must(found(file));
    fs::remove(file.secret_path());
    fs::create_symlink(file.secret_path(), file.secret_path());
    EXPECT_THAT(error_of(found(file)), HasSubstr("Too many levels"));
    EXPECT_TRUE(is_symlink(file.secret_path()));

    write("there", "first");
    must(create_file(folder_ / "there", "second", Readers::owner));
    EXPECT_EQ(must(read_file(folder_ / "there")), "first");
}

TEST_F(Founding, AFileWithFaultsStillLeadsToItsClusterUnlessTheyHideWhichThatIs) {
    ClusterFile file = loaded("cluster.data_folder = 'books'\ntopology.shards = 2");
    must(found(file));
    const std::string sound = must(read_file(file.path)) + "\n";
    std::string warning;
    for (const std::string fault : {"[desk]\nwarn_at = 70", "[desk\nwarn_at = 0.7",
                                    "[dusk]\na = 1\nb = 'open", "topology.shards = 2"}) {
        write("cluster.toml", sound + fault);
        const ClusterFile read = must(load_despite_faults(file.path, warning));
        EXPECT_THAT(warning, HasSubstr("cluster.toml:")) << fault;
        EXPECT_EQ(to_toml(read), to_toml(file)) << fault;
    }
    write("cluster.toml", "cluster.data_folder = 'books");
    EXPECT_FALSE(load_despite_faults(file.path, warning));
}

TEST_F(Founding, ByDefaultTheArchiveHasTwoCopiesBesideDifferentKeepers) {
    const ClusterFile file =
        loaded("cluster.host = 'a'\ncluster.base_port = 7000\nnodes.'keeper:1'.host = 'b'");
    ASSERT_EQ(file.count(Role::archiver), 2);
    EXPECT_NE(file.host_of("archiver:0"), file.host_of("archiver:1"));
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
    EXPECT_EQ(must(loop_options(again, {})).key->seed, must(loop_options(file, {})).key->seed);
    EXPECT_NE(must(loop_options(other, {})).key->seed, must(loop_options(file, {})).key->seed);
    EXPECT_EQ(fs::status(file.secret_path()).permissions(), fs::perms{0600});
    EXPECT_EQ(fs::status(file.data_folder).permissions(), fs::perms{0700});
}

TEST_F(Founding, FaultHooksBeyondLoopbackOrWithAVenueNeedLeaveFromTheEnvironment) {
    ClusterFile file = loaded("testing.fault_hooks = true");
    must(found(file));
    const NodeId keeper{Role::keeper, 0};
    EXPECT_FALSE(must(loop_options(file, keeper)).fault_file.empty());
    ClusterFile trading = file;
    trading.placements["exchange:0"].venue_file = "venue.toml";
    EXPECT_THAT(error_of(loop_options(trading, keeper)), HasSubstr("has a venue"));
    for (const std::string host : {"127.0.0.1", "venue.example"}) {
        must(replace_file(file.path.parent_path() / "venue.toml",
                          "orders.address = '127.0.0.1:1'\ndrop_copy.address = '" + host + ":2'",
                          Readers::owner));
        EXPECT_EQ(loop_options(trading, keeper).has_value(), host == "127.0.0.1");
    }
    file.placements["gateway:0"].host = "edge-0";
    EXPECT_THAT(error_of(loop_options(file, keeper)), HasSubstr("HEADROOM_FAULT_HOOKS=1"));
    setenv(fault_hooks_variable, "1", 1);
    EXPECT_FALSE(must(loop_options(file, keeper)).fault_file.empty());
    unsetenv(fault_hooks_variable);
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

TEST_F(Founding, TheNumberOfCopiesIsChosenOnce) {
    const std::string five = "topology.keepers = 5\ntopology.ledger_keepers = 5\n";
    ASSERT_EQ(founding_error(five), "no error");
    EXPECT_THAT(founding_error(five + "topology.copies = 5"), HasSubstr("founded with 3"));
}

// Each letter is the site of the node with that number.
std::string in_sites(std::string_view keepers, std::string_view ledgers = "abc") {
    std::string text = fmt::format("topology.keepers = {}\ntopology.ledgers = {}\n", keepers.size(),
                                   ledgers.size());
    for (const auto& [role, sites] : {std::pair{"keeper", keepers}, {"ledger", ledgers}}) {
        for (std::size_t index = 0; index < sites.size(); ++index)
            text += fmt::format("nodes.'{}:{}'.site = '{}'\n", role, index, sites[index]);
    }
    return text;
}

TEST_F(Founding, ANewClusterMustSpreadItsLedgersJournalsButAnOldOneStartsAnywhere) {
    EXPECT_THAT(founding_error(in_sites("aabbcc")), HasSubstr("site a would have most copies"));
    EXPECT_THAT(founding_error(in_sites("aab", "aab")), HasSubstr("site a would have most copies"));
    ASSERT_EQ(founding_error(in_sites("abcaab")), "no error");
    EXPECT_EQ(founding_error(in_sites("aabbcc")), "no error");
}

TEST(Sites, EachLossThatWouldStopSomethingIsNamed) {
    const auto losses = [](const std::string& text) {
        const std::array running{make_incarnation(0, 6, 0), make_incarnation(3, 6, 0)};
        std::string all;
        for (const auto& [place, stops] : weak_points(parse(text, "c.toml").value(), running)) {
            for (const std::string& each : stops) {
                if (place.starts_with("site")) all += fmt::format("{}: {}\n", place, each);
            }
        }
        return all;
    };
    EXPECT_EQ(losses(in_sites("abcabc")), "");
    EXPECT_EQ(losses(in_sites("abcaab", "bbb")),
              "site a: gateway 3 (too few other keepers)\n"
              "site b: shard 0, 1, 2 (no other ledger)\n");
    EXPECT_THAT(losses(in_sites("aabbcc")), HasSubstr("site a: shard 0, 1, 2 (too few other"));
    EXPECT_EQ(
        losses(in_sites("abcabc") + "nodes.'gateway:0'.site = 'd'\nnodes.'gateway:1'.site = 'd'"),
        "site d: the firm (no other gateway)\n");
    EXPECT_THAT(parse("nodes.'keeper:0'.site = 'a'", "c.toml").error(),
                HasSubstr("keeper:1 needs a site"));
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

TEST_F(Founding, NodesCompareWhatTheyRelyOnButNotWhatMayGrow) {
    const runtime::Terms usual = node_terms(loaded());
    const auto unlike = [&](const std::string& text) {
        return objections(usual, node_terms(loaded(text)));
    };
    EXPECT_EQ(unlike("settings.lease_term = '2s'"), "lease_term is 2s there and 1s here");
    for (const std::string line :
         {"settings.lease_margin = '60ms'", "settings.additions_max = 7",
          "settings.answer_when = 'saved'", "settings.answer_deadline = '30ms'",
          "topology.shards = 2", "topology.exchanges = 1",
          "topology.ledger_keepers = 4\ntopology.keepers = 4"}) {
        const std::size_t key = line.find('.') + 1;
        EXPECT_THAT(unlike(line), testing::StartsWith(line.substr(key, line.find(' ') - key)));
    }
    for (const char* line :
         {"settings.lease_renewal = '90ms'", "settings.unsaved_age_max = '1500ms'",
          "settings.price_threshold = 0.021", "settings.blind_max = '50ms'",
          "settings.gain_wait = '1s'", "settings.price_grace = '20ms'",
          "settings.price_age_max = '1s'", "settings.market_collar = 0.02",
          "settings.leader_timeout = '1s'", "settings.leader_heartbeat = '30ms'",
          "topology.ledgers = 4"}) {
        EXPECT_EQ(unlike(line), "");
    }
    EXPECT_THAT(unlike("settings.lease_renewal = '50ms'"), HasSubstr("lease_renewal of 100ms"));
    EXPECT_THAT(unlike("settings.unsaved_age_max = '2s'"), HasSubstr("unsaved_age_max of 2s"));
    EXPECT_THAT(unlike("[settings]\nleader_heartbeat = '150ms'\nleader_timeout = '1s'"),
                HasSubstr("another node's leader_timeout of 200ms"));
    EXPECT_EQ(unlike("[topology]\nkeepers = 4\ngateways = 9\nrisk_workers = 5\nconsoles = 0"), "");
    EXPECT_EQ(unlike("[settings]\ntick = '1ms'\nring_records = 4096\nloan_wait = '0s'"), "");

    write("reference/accounts.csv", "abc");
    // BLAKE2b-512 of "abc" begins so.
    EXPECT_THAT(unlike(""), HasSubstr("accounts.csv is ba80a53f981c4d0d there"));
    EXPECT_THAT(runtime::differences(usual, tool_terms(loaded())), HasSubstr("accounts.csv"));
}

TEST_F(Founding, ARunningNodeKeepsTheTermsOfTheFilesThatItRead) {
    ClusterFile file = loaded();
    must(found(file));
    const runtime::Terms before = tool_terms(file);
    write("reference/accounts.csv", "edited");
    EXPECT_EQ(tool_terms(file), before);
    EXPECT_THAT(error_of(check_reference(file)), HasSubstr("are not those"));
}

TEST_F(Founding, AnEarlierReleasesClusterKeepsItsIdsByRowAndRefusesWhoeverWouldNot) {
    ClusterFile file = loaded();
    must(found(file));
    const runtime::Terms by_name = tool_terms(file);
    EXPECT_EQ(numbering_of(file), csv::Numbering::by_name);

    const Path path = file.data_folder / "founding.toml";
    std::string pins = must(read_file(path));
    const std::size_t line = pins.find("ids =");
    must(replace_file(path, pins.erase(line, pins.find('\n', line) - line), Readers::everyone));
    must(found(file));
    EXPECT_EQ(numbering_of(file), csv::Numbering::by_row);
    EXPECT_THAT(runtime::differences(by_name, tool_terms(file)),
                HasSubstr("is by row there and by name here"));
}

TEST_F(Founding, ADateThatAnEarlierReleaseDroppedStaysDropped) {
    write("reference/instruments.csv",
          "symbol,sector,kind,multiplier,price,scan_range,business_date\n"
          "ACME,tech,stock,1,100,0.1,20270319\n");
    write("reference/accounts.csv", "account,desk,kind,equity\nA,d,client,1\n");
    ClusterFile file = loaded();
    must(found(file));
    const runtime::Terms dated = tool_terms(file);
    EXPECT_EQ(date_text(must(founding_reference(file)).date()), "2027-03-19");

    const Path path = file.data_folder / "founding.toml";
    std::string pins = must(read_file(path));
    const std::size_t line = pins.find("compact_dates =");
    must(replace_file(path, pins.erase(line, pins.find('\n', line) - line), Readers::everyone));
    must(found(file));
    EXPECT_EQ(must(founding_reference(file)).date(), Date::unknown);
    EXPECT_THAT(runtime::differences(dated, tool_terms(file)), HasSubstr("business_date"));
}

TEST_F(Founding, ATickColumnThatAnEarlierReleaseSkippedStaysSkipped) {
    write("reference/instruments.csv",
          "symbol,sector,kind,multiplier,price,scan_range,tick\nACME,tech,stock,1,100,0.1,0.05\n");
    write("reference/accounts.csv", "account,desk,kind,equity\nA,d,client,1\n");
    ClusterFile file = loaded();
    must(found(file));
    EXPECT_NE(must(founding_reference(file)).contract(InstrumentId{0}).tick, TickSize::none);

    const Path path = file.data_folder / "founding.toml";
    std::string pins = must(read_file(path));
    const std::size_t line = pins.find("ticks =");
    must(replace_file(path, pins.erase(line, pins.find('\n', line) - line), Readers::everyone));
    must(found(file));
    EXPECT_EQ(must(founding_reference(file)).contract(InstrumentId{0}).tick, TickSize::none);
}

TEST_F(Founding, RefusesAnExposedOrShortSecret) {
    write("exposed", std::string(64, 'a'));
    EXPECT_THAT(error_of(read_secret(folder_ / "exposed")), HasSubstr("chmod 600"));
    must(replace_file(folder_ / "short", "abcd", Readers::owner));
    EXPECT_THAT(error_of(read_secret(folder_ / "short")), HasSubstr("64 hexadecimal digits"));
}

TEST(Exchanges, BesideARealVenueEveryInstrumentNamesOneThatExists) {
    const auto problem = [](const char* nodes, std::uint8_t exchange_number) {
        Reference reference;
        EXPECT_TRUE(
            reference.add({"S", "all", {.exchange_number = exchange_number, .scan_range = 0.1}}));
        const auto fits = check_exchanges(parse(nodes, "cluster.toml").value(), reference);
        return fits ? "" : fits.error();
    };
    const char* adapter = "[nodes.'exchange:1']\nvenue_file = 'venue.toml'";
    EXPECT_EQ(problem("", 0), "");
    EXPECT_EQ(problem(adapter, 2), "");
    EXPECT_THAT(problem(adapter, 0), testing::HasSubstr("'S' has no exchange_node"));
    EXPECT_THAT(problem("", 3), testing::HasSubstr("'S' names exchange:2"));
}

}  // namespace
}  // namespace headroom::config
