// A gateway's key is used to say that the keepers have lost what they never had.
#include "journal/attestation.h"
#include "journal/site.h"
#include "support/known_issue.h"

namespace headroom::journal {
namespace {

class FalseWitness : public testing::Test {
protected:
    FalseWitness() { site.world.run_for(62s); }

    JournalId journal_of_gateway(std::uint32_t index) {
        return *std::ranges::find(site.incarnations, index,
                                  [](JournalId id) { return gateway_of(incarnation_of(id)); });
    }
    void claim_a_loss(std::uint32_t index, JournalId journal) {
        attest(site.world.host(gateway(index)), site.settings.topology, journal,
               {first_epoch, 1 << 30});
        site.world.run_for(1s);
    }

    Site site{1, {.gateways = 2, .ledgers = 1, .shards = 1}};
};

TEST_F(FalseWitness, StopsOnlyItselfUntilASecondAgrees) {
    claim_a_loss(0, journal_of_gateway(0));
    EXPECT_TRUE(site.logged("only gateway:0 says so"));
    EXPECT_FALSE(site.advances(journal_of_gateway(0), 1s));
    EXPECT_TRUE(site.advances(journal_of_gateway(1), 1s));
    EXPECT_TRUE(site.advances(journal_of_shard(0), 1s));
    claim_a_loss(1, journal_of_gateway(1));
    EXPECT_FALSE(site.advances(journal_of_shard(0), 1s));
}

TEST_F(FalseWitness, StopsNoKeepersThatHaveJustStarted) {
    for (const std::uint32_t index : {0, 1}) site.restart(keeper(index));
    ASSERT_TRUE(site.advances(journal_of_gateway(1), 5s));
    claim_a_loss(0, journal_of_gateway(0));
    EXPECT_TRUE(site.logged("only gateway:0 says so"));
    EXPECT_TRUE(site.advances(journal_of_gateway(1), 1s));
    site.restart(keeper(2));
    site.restart(keeper(0));
    claim_a_loss(0, journal_of_gateway(0));
    EXPECT_TRUE(site.advances(journal_of_gateway(1), 1s));
}

TEST_F(FalseWitness, StopsNoKeepersThatHaveAllJustStarted) {
    for (const std::uint32_t index : {0, 1, 2}) site.restart(keeper(index));
    ASSERT_TRUE(site.advances(journal_of_gateway(1), 5s));
    claim_a_loss(0, journal_of_gateway(0));
    support::known_issue("early_false_witness", site.advances(journal_of_gateway(1), 1s),
                         {.right = true, .wrong = false});
}

// To the keepers, this is the same as the first false claim above.
TEST(LateWitness, StopsTheKeepersThatHaveLostItsRecords) {
    Site site{1, {.gateways = 1, .ledgers = 1, .shards = 1}};
    site.world.run_for(1s);
    const JournalId lost = site.incarnations.front();
    for (const NodeId node : site.world.nodes()) site.crash(node);
    site.witness = {};
    for (const NodeId node : {keeper(0), keeper(1), keeper(2), ledger(0)}) {
        site.disk(node).wipe();
        site.world.start(node);
    }
    site.world.run_for(62s);
    attest(site.world.host({Role::tool, 999}), site.settings.topology, lost, {first_epoch, 1});
    site.world.run_for(1s);
    ASSERT_TRUE(site.logged("Refusing to count"));
    support::known_issue("late_witness", site.advances(journal_of_shard(0), 1s),
                         {.right = false, .wrong = true});
}

}  // namespace
}  // namespace headroom::journal
