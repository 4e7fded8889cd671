// Each node's key, what it allows, and its end.
#include <gmock/gmock.h>

#include "config/files.h"
#include "config/node_keys.h"
#include "config/secrets.h"
#include "journal/keeper_view.h"
#include "journal/messages.h"
#include "prices/protocol.h"
#include "protocol/absence.h"
#include "protocol/budget.h"
#include "protocol/exchange.h"
#include "protocol/kept_kill.h"
#include "protocol/risk.h"
#include "rights/rights.h"
#include "runtime/keyring.h"
#include "runtime/rig.h"
#include "support/known_issue.h"
#include "support/temporary_folder.h"

namespace headroom::config {
namespace {

using support::error_of;
using support::eventually;
using support::must;
using testing::HasSubstr;

constexpr NodeId gateway{Role::gateway, 0}, other_gateway{Role::gateway, 1};
constexpr NodeId ledger{Role::ledger, 0}, keeper{Role::keeper, 0}, exchange{Role::exchange, 0};
constexpr Incarnation own = make_incarnation(0, 3, ~0ULL), others = make_incarnation(1, 3, ~0ULL);

template <class Message>
bool may(NodeId holder, NodeId to, const Message& message) {
    return rights::may_send(holder, to, {Message::type, wire::encode(message)});
}

journal::Append append_to(journal::JournalId id) { return {{.journal = id}}; }

TEST(Rights, OnlyLedgersAndOperatorsGrantOrDeposit) {
    const CommandRequest deposit{.command = {.kind = CommandKind::transfer}};
    for (const Role role : {Role::gateway, Role::keeper, Role::risk, Role::prices, Role::feed,
                            Role::exchange, Role::standby, Role::archiver}) {
        EXPECT_FALSE(may({role}, ledger, deposit)) << raw(role);
        EXPECT_FALSE(may({role}, ledger, KeepKill{})) << raw(role);
        EXPECT_FALSE(may({role}, other_gateway, BudgetUpdate{})) << raw(role);
        EXPECT_FALSE(may({role}, other_gateway, LoanReply{})) << raw(role);
        EXPECT_FALSE(may({role}, keeper, append_to(journal::journal_of_shard(0)))) << raw(role);
        EXPECT_FALSE(may({role}, keeper, journal::KeeperQuery{.accepts_loss = 1})) << raw(role);
        EXPECT_TRUE(may({role}, ledger, ShardQuery{})) << raw(role);
    }
    EXPECT_FALSE(may(rights::viewer, ledger, deposit));
    EXPECT_TRUE(may(runtime::an_operator, ledger, deposit));
    EXPECT_TRUE(may({Role::console}, ledger, deposit));
}

TEST(Rights, AGatewayWritesNoOthersJournalAndErasesNotEvenItsOwn) {
    using namespace journal;
    EXPECT_TRUE(may(gateway, keeper, append_to(journal_of(own))));
    EXPECT_FALSE(may(gateway, keeper, Drop{.journal = journal_of(own)}));
    for (const JournalId id : {journal_of(others), journal_of_shard(0), journal_of_adapter(0)}) {
        EXPECT_FALSE(may(gateway, keeper, append_to(id)));
        EXPECT_FALSE(may(gateway, keeper, Canvass{.journal = id, .epoch = 9}));
        EXPECT_FALSE(may(gateway, keeper, Drop{.journal = id}));
        EXPECT_FALSE(may(gateway, keeper, Attest{.journal = id}));
        EXPECT_FALSE(may(gateway, keeper, Fetched{.journal = id}));
        EXPECT_TRUE(may(gateway, keeper, Canvass{.journal = id}));
    }
}

TEST(Rights, AGatewayBidsForASessionAndWritesItOnlyInItsOwnName) {
    using namespace journal;
    constexpr JournalId session = journal_of_session(0, ~0ULL);
    constexpr Epoch of_other = 5ULL << 32 | 1U << 22 | 77;
    for (const NodeId holder : {gateway, other_gateway}) {
        const bool is_own = holder == other_gateway;
        EXPECT_EQ(may(holder, keeper, Append{{.journal = session, .epoch = of_other}}), is_own);
        EXPECT_EQ(may(holder, keeper, Canvass{.journal = session, .epoch = of_other}), is_own);
        EXPECT_TRUE(may(holder, keeper, Canvass{.journal = session}));
        EXPECT_FALSE(may(holder, keeper, Attest{.journal = session}));
    }
}

TEST(Rights, AGatewaySpeaksOnlyForItself) {
    for (const Incarnation named : {own, others}) {
        const bool is_own = named == own;
        EXPECT_EQ(may(gateway, ledger, BudgetReport{.incarnation = named}), is_own);
        EXPECT_EQ(may(gateway, ledger, BudgetReport{.incarnation = own, .predecessor = named}),
                  is_own);
        EXPECT_EQ(may(gateway, ledger, LeaderProbe{.incarnation = named}), is_own);
        EXPECT_EQ(may(gateway, ledger, AbsenceReport{.incarnation = named}), is_own);
        EXPECT_EQ(may(gateway, ledger, LoanAsk{.incarnation = named}), is_own);
        EXPECT_EQ(may(gateway, exchange, OrderBatch{.login = named}), is_own);
        EXPECT_EQ(may(gateway, exchange, LabelledBatch{{.login = named}}), is_own);
    }
}

TEST(Rights, AGatewayStatesNoFillPriceOrMargin) {
    EXPECT_FALSE(may(gateway, ledger, DropBatch{}));
    EXPECT_FALSE(may(gateway, ledger, RunReply{}));
    EXPECT_FALSE(may(gateway, exchange, CloseLogin{}));
    EXPECT_FALSE(rights::may_send(gateway, ledger, {prices::Moves::type}));
}

// A loop with the options of the cluster file, which notes what reaches its node.
struct Listener final : Node {
    void on_message(Instant /*now*/, NodeId /*from*/, Frame frame) override {
        heard.insert(frame.type);
    }
    void on_hangup(Instant /*now*/, NodeId peer) override { lost.insert(peer); }
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }

    std::unique_ptr<runtime::Loop> loop;
    std::set<MessageType> heard;
    std::set<NodeId> lost;
};

class Keys : public testing::Test {
protected:
    Keys() { must(create_secret(file.secret_path())); }

    // Each has a machine of its own, so it finds only the revocations that it has saved itself.
    runtime::Loop& start(NodeId self, const std::optional<runtime::NodeKey>& key = {}) {
        nodes.erase(self);
        runtime::LoopOptions options = must(loop_options(file, self));
        options.addresses = ports.options(self).addresses;
        options.addresses.insert(more_addresses.begin(), more_addresses.end());
        options.revoked_folder = folder / node_name(self);
        if (key) options.key = std::make_shared<runtime::NodeKey>(*key);
        return *(nodes[self].loop = must(runtime::Loop::open(options)));
    }
    bool comes_to(const std::function<bool()>& condition) {
        return eventually([&] {
            for (auto& [id, node] : nodes) node.loop->turn(node, {});
            return condition();
        });
    }
    bool is_heard(runtime::Loop& caller, NodeId by) {
        nodes[by].heard.erase(ShardQuery::type);
        return comes_to([&] {
            caller.send(by, ShardQuery{});
            return nodes[by].heard.contains(ShardQuery::type);
        });
    }
    std::string refusal_of(runtime::Loop& caller, NodeId by) {
        comes_to([&] {
            caller.send(by, ShardQuery{});
            return !caller.refusal(by).empty();
        });
        return caller.refusal(by);
    }
    [[nodiscard]] runtime::Secret secret() const { return must(read_secret(file.secret_path())); }

    support::TemporaryFolder folder;
    ClusterFile file{.data_folder = folder / "data", .base_port = 7000};
    runtime::Rig ports;
    std::map<NodeId, runtime::Address> more_addresses;
    std::map<NodeId, Listener> nodes;
};

TEST_F(Keys, AGatewayHoldsNeitherTheSecretNorTheKeyOfAKeeper) {
    const runtime::LoopOptions keepers = must(loop_options(file, keeper));
    must(write_key_file(keys_folder(file), {.cluster = 1, .key = must(key_for(file, gateway))}));
    remove(file.secret_path());
    const runtime::LoopOptions gateways = must(loop_options(file, gateway));
    EXPECT_NE(gateways.key->seed, keepers.key->seed);
    EXPECT_THAT(error_of(loop_options(file, keeper)), HasSubstr("keeper-0.key is missing"));
    EXPECT_THAT(error_of(check_may_command(file)), HasSubstr("key of gateway:0 allows no command"));

    const Path path = key_path(keys_folder(file), gateway);
    copy_file(path, key_path(keys_folder(file), keeper));
    EXPECT_THAT(error_of(loop_options(file, keeper)), HasSubstr("holds the key of gateway:0"));
    runtime::NodeKey edited = *gateways.key;
    edited.certificate.holder = keeper;
    must(write_key_file(keys_folder(file), {.cluster = 1, .key = edited}));
    EXPECT_THAT(error_of(loop_options(file, keeper)), HasSubstr("is damaged"));
}

TEST_F(Keys, TheToolsOfAGatewayHaveOnlyItsRights) {
    start(ledger);
    file.acts_as = gateway;
    runtime::Loop& tool = start({Role::tool});
    ASSERT_TRUE(is_heard(tool, ledger));
    tool.send(ledger, CommandRequest{});
    const std::set<MessageType>& heard = nodes[ledger].heard;
    ASSERT_TRUE(
        comes_to([&] { return nodes[{Role::tool}].lost.contains(ledger) || heard.size() > 1; }));
    EXPECT_THAT(heard, testing::ElementsAre(ShardQuery::type));
}

TEST_F(Keys, ARevocationSpreadsOutlastsARestartAndSparesTheNextKey) {
    start(keeper);
    ASSERT_TRUE(is_heard(start(ledger), keeper));
    runtime::Loop& revoked = start(gateway);
    ASSERT_TRUE(is_heard(revoked, keeper));
    EXPECT_FALSE(revoked.is_revoked());

    // Only the ledger is told.
    must(runtime::save_revocation(folder / "tool:0", runtime::revoke_key(secret(), gateway, 0)));
    ASSERT_TRUE(is_heard(start({Role::tool}), ledger));
    EXPECT_THAT(refusal_of(revoked, keeper), HasSubstr("says that our key is revoked"));
    EXPECT_TRUE(revoked.is_revoked());
    EXPECT_FALSE(nodes[keeper].loop->is_revoked());

    nodes.erase(ledger);
    nodes.erase({Role::tool});
    start(keeper);
    EXPECT_THAT(refusal_of(start(gateway), keeper), HasSubstr("says that our key is revoked"));
    EXPECT_TRUE(is_heard(start(other_gateway), keeper));
    EXPECT_TRUE(is_heard(start(gateway, runtime::issue_key(secret(), gateway, 1)), keeper));
}

TEST_F(Keys, KnownIssueANodeOnAnEmptyDiskTakesNoRevokedKey) {
    constexpr NodeId relay{Role::prices, 0};
    more_addresses[relay] = ports.left_port.address();
    must(runtime::save_revocation(folder / node_name(relay),
                                  runtime::revoke_key(secret(), gateway, 0)));
    start(relay);
    ASSERT_THAT(refusal_of(start(gateway), relay), HasSubstr("our key is revoked"));
    nodes.clear();
    for (const NodeId node : {gateway, relay}) remove_all(folder / node_name(node));
    start(relay);
    support::known_issue("node-keys", is_heard(start(gateway), relay),
                         {.right = false, .wrong = true});
}

TEST_F(Keys, OnlyTheSecretRevokes) {
    runtime::Keyring keys(runtime::issue_key(secret(), keeper));
    runtime::Revocation edited = runtime::revoke_key(secret(), gateway, 0);
    edited.holder = ledger;
    EXPECT_FALSE(keys.learn({{runtime::revoke_key({7}, ledger, 0), edited}}, keys.certificate()));
}

}  // namespace
}  // namespace headroom::config
